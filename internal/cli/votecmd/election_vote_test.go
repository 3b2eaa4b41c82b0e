package votecmd

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// elect launches an election's contests in some order of their places, and returns them by place.
func (a assembly) elect(closesIn time.Duration, order ...int) []*bubble.Poll {
	specs, polls := make([]*api.JobSpec, len(order)), make([]*bubble.Poll, len(order))
	for place := range specs {
		specs[place] = a.Spec(closesIn)
		specs[place].Title, specs[place].Roll, specs[place].MinBallots = fmt.Sprint("Seat ", place), a.roll.Id, 1
	}
	election := records.NewElection("Elections", "", specs)
	for _, place := range order {
		details := &api.Details{Election: election, Contest: uint32(place)}
		_, err := organising.Describe(specs[place], details)
		a.must(err)
		id, err := organising.New(a.Client).RequestDescribedOnRoll(a.Context(), a.Treasury, a.Treasury, a.roll, specs[place], details)
		a.must(err)
		polls[place] = a.Open(id)
	}
	return polls
}

// wantCounts has those of red, green and blue in each poll.
func (a assembly) wantCounts(polls []*bubble.Poll, want string) {
	a.t.Helper()
	var got string
	for _, poll := range polls {
		got += fmt.Sprint(poll.Result().Questions[0].Totals)
	}
	if got != want {
		a.t.Errorf("the counts are %s, want %s", got, want)
	}
}

func TestAnElectionsBallotNeedsNoLedgerUntilAfterTheClose(t *testing.T) {
	for want, answers := range map[string][]string{"[1 0 0][0 1 0]": {"red", "green"}, "[0 0 1]": {"blue"}} {
		inAssembly(t, func(t *testing.T, a assembly) {
			polls := a.elect(30*time.Second, []int{0, 1}[:len(answers)]...)
			a.cutOffAcross(polls[0], 5*time.Second)
			_, err := a.voteFor(time.Minute, booth{dir: t.TempDir()}, answers...)
			a.must(err)
			a.wantCounts(polls, want)
		})
	}
}

func TestATerminalAsksForEveryContestBeforeItCastsAny(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		polls, dir := a.elect(time.Minute, 0, 1), t.TempDir()
		a.wantRefusal("no answer was given", booth{dir: dir, terminal: bufio.NewReader(strings.NewReader("red\n"))})
		_, err := a.vote(booth{dir: dir, terminal: bufio.NewReader(strings.NewReader("blue\npink\ngreen\n"))})
		a.must(err)
		a.wantCounts(polls, "[0 0 1][0 1 0]")
	})
}

func TestAWrongGuessAtAnElectionsOrderIsNeverUploaded(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		polls := a.elect(time.Minute, 1, 0)
		a.Replicas[0].Cut()
		time.AfterFunc(15*time.Second, a.Replicas[0].Heal)
		time.Sleep(6 * time.Second)
		_, err := a.voteFor(time.Minute, booth{dir: t.TempDir()}, "red", "green")
		a.must(err)
		a.wantCounts(polls, "[1 0 0][0 1 0]")
	})
}

func TestAnswersGivenAgainStayOutOfTheNextElection(t *testing.T) {
	for name, cut := range map[string]func(assembly) *bubble.Node{
		"no gateway": func(a assembly) *bubble.Node { return a.Gateways[0] },
		"no ledger":  func(a assembly) *bubble.Node { return a.Replicas[0] },
	} {
		t.Run(name, func(t *testing.T) {
			inAssembly(t, func(t *testing.T, a assembly) {
				home, first := booth{dir: t.TempDir()}, a.elect(time.Minute, 0, 1)
				cut(a).Cut()
				time.Sleep(6 * time.Second)
				a.wantRefusal("", home, "red", "green")
				cut(a).Heal()
				time.Sleep(time.Until(first[1].Closes) + 2*time.Minute)
				next := a.elect(time.Minute, 0, 1)
				a.wantRefusal("has opened since this vote was first tried", home, "red", "green")
				_, err := a.vote(booth{dir: home.dir, electionID: next[1].Job.Id}, "blue", "red")
				a.must(err)
				a.wantCounts(next, "[0 0 1][1 0 0]")
			})
		})
	}
}

func TestARerunGivesTheRestOfABallotTheSameChangeCode(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		specs := a.contests(time.Minute, time.Minute)
		specs[0].Changes, specs[1].Changes = 1, 1
		polls, home := a.launch(specs), booth{dir: t.TempDir()}
		// This leaves one contest's ballot in the folder, as does a kill between saving two.
		first, err := a.vote(booth{dir: home.dir, id: polls[1].ID}, "red")
		a.must(err)
		_, err = a.vote(home, "red", "red")
		a.must(err)
		code, _ := ballot.ParseChangeCode(first.ChangeCode)
		_, err = a.vote(booth{dir: t.TempDir(), code: code}, "green", "blue")
		a.must(err)
		a.wantCounts(polls, "[0 1 0][0 0 1]")
	})
}
