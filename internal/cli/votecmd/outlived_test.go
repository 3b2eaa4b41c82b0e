package votecmd

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// afterARetention gives three contests, of which the first has ended so long ago that its details have gone.
func afterARetention(t *testing.T, isCancelled bool, test func(assembly, []*bubble.Poll)) {
	bubble.Run(t, bubble.Config{Genesis: func(g *genesis.Genesis) { g.RetentionMs, g.DropHistory = 2000, true }}, func(t *testing.T, n *bubble.Network) {
		a := convene(t, n, 2)
		specs := a.contests(10*time.Second, 3*time.Minute, 3*time.Minute)
		specs[0].MinBallots = 1
		polls := a.launch(specs)
		if isCancelled {
			a.must(organising.New(a.Client).Cancel(a.Context(), a.Treasury, polls[0].ID))
		} else {
			_, err := polls[0].VoteWith(organising.New(a.Client).PassFor(a.Treasury, polls[0].Job, organising.Voter{Serial: 1, Weight: 1}), voting.Answer{0})
			a.must(err)
		}
		time.Sleep(150 * time.Second)
		if _, err := a.Client.Details(a.Context(), polls[0].Job); api.ReasonOf(err) != api.Reason_REASON_GONE {
			t.Fatalf("the first contest's details are still kept: %v", err)
		}
		test(a, polls)
	})
}

func TestAContestPastItsRetentionCostsNoMemberTheirTickets(t *testing.T) {
	for name, vote := range map[string]booth{"a terminal": {terminal: typing("green", "blue")}, "answers": {args: []string{"red", "green", "blue"}}} {
		t.Run(name, func(t *testing.T) {
			afterARetention(t, true, func(a assembly, polls []*bubble.Poll) {
				a.cutOffAcross(polls[1], 3*time.Second)
				vote.dir = a.t.TempDir()
				_, err := a.vote(vote, vote.args...)
				a.must(err)
				a.wantCounts(polls[1:], "[0 1 0][0 0 1]")
			})
		})
	}
}

func TestARestartedGatewayListsAContestPastItsRetention(t *testing.T) {
	afterARetention(t, true, func(a assembly, polls []*bubble.Poll) {
		a.Gateways[0].Restart()
		a.cutOffAcross(polls[1], 3*time.Second)
		_, err := a.vote(booth{dir: a.t.TempDir(), terminal: typing("green", "blue")})
		a.must(err)
		a.wantCounts(polls[1:], "[0 1 0][0 0 1]")
	})
}

func TestAContestPastItsRetentionLeavesNoVoteToCarryOn(t *testing.T) {
	afterARetention(t, false, func(a assembly, polls []*bubble.Poll) {
		home := booth{dir: a.t.TempDir()}
		a.wantRefusal("in 1 of 3 contests", home, "red", "green", "blue")
		if notes, _ := filepath.Glob(filepath.Join(home.dir, "*.election")); notes != nil {
			a.t.Errorf("every later vote would be taken for this one: %v", notes)
		}
	})
}

// A voter of version 4.0 asks for them, and so does one whose clock is slow.
func TestDetailsPastTheirRetentionThatTheLedgerHoldsUpLeaveAWarning(t *testing.T) {
	afterARetention(t, true, func(a assembly, polls []*bubble.Poll) {
		_, err := a.vote(booth{dir: a.t.TempDir()}, "green", "blue")
		a.must(err)
		a.cutOffAcross(polls[1], 3*time.Second)
		g, err := client.NewGateway(a.Genesis.Gateways[0].URL, a.NewHTTPClient())
		a.must(err)
		g.Ledger.GetBlobs(a.Context(), &api.GetBlobsRequest{Hashes: [][]byte{polls[0].Job.Spec().DetailsHash}})
		if sealed := a.AwaitStage(polls[1].ID, api.Stage_STAGE_DECRYPTING).Sealed; !sealed.Warns() {
			a.t.Errorf("the seal is %v", sealed)
		}
	})
}

func TestAVoteCarriesOnThoughItsFirstContestIsPastItsRetention(t *testing.T) {
	afterARetention(t, false, func(a assembly, polls []*bubble.Poll) {
		home := booth{dir: a.t.TempDir()}
		a.Replicas[0].Cut()
		time.Sleep(6 * time.Second)
		home.terminal = typing("green", "blue")
		if _, err := a.voteFor(3*time.Second, home); err == nil {
			a.t.Fatal("it had receipts with no ledger")
		}
		a.Replicas[0].Heal()
		_, err := os.Stat(filepath.Join(home.dir, fmt.Sprintf("roll-%d-serial-0.election", a.roll.Id)))
		a.must(err)
		a.wantRefusal("in 1 of 3 contests", home)
		a.wantCounts(polls[1:], "[0 1 0][0 0 1]")
	})
}
