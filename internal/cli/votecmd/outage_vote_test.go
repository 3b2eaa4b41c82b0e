package votecmd

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// cutOffAcross has the ledger out from 8 s before a close until some time after it, and returns 2 s before the close.
func (a assembly) cutOffAcross(poll *bubble.Poll, after time.Duration) {
	time.Sleep(time.Until(poll.Closes) - 8*time.Second)
	a.Replicas[0].Cut()
	time.AfterFunc(8*time.Second+after, a.Replicas[0].Heal)
	time.Sleep(6 * time.Second)
}

func TestAVoteAndItsChangeNeedNoLedgerUntilAfterTheClose(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := booth{dir: t.TempDir()}
		poll := a.open(20*time.Second, 2)
		first, err := a.vote(home, "red")
		a.must(err)
		home.code, _ = ballot.ParseChangeCode(first.ChangeCode)
		_, err = a.vote(home, "green")
		a.must(err)
		a.cutOffAcross(poll, 3*time.Second)
		if got, err := a.vote(home, "red"); err != nil || got.Turn != 2 {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestAChangeFromAnotherDeviceNeedsNoLedgerUntilAfterTheClose(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		poll := a.open(20*time.Second, 2)
		first, err := a.vote(booth{dir: t.TempDir()}, "red")
		a.must(err)
		code, _ := ballot.ParseChangeCode(first.ChangeCode)
		_, err = a.vote(booth{dir: t.TempDir(), code: code}, "green")
		a.must(err)
		a.cutOffAcross(poll, 3*time.Second)
		if got, err := a.vote(booth{dir: t.TempDir(), code: code}, "red"); err != nil || got.Turn != 2 {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestAChangeReplacesOneThatWasMadeElsewhere(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := booth{dir: t.TempDir()}
		a.open(time.Hour, 2)
		first, err := a.vote(home, "red")
		a.must(err)
		home.code, _ = ballot.ParseChangeCode(first.ChangeCode)
		_, err = a.vote(booth{dir: t.TempDir(), code: home.code}, "green")
		a.must(err)
		if got, err := a.vote(home, "red"); err != nil || got.Turn != 2 {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestAChangeOfOneMadeElsewhereNeedsNoLedgerUntilAfterTheClose(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		a.changeOvertakenAcrossAClose()
	})
}

func TestAChangeOfOneMadeElsewhereOutlastsItsGatewaysRestart(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) { a.changeOvertakenAcrossAClose(a.Gateways...) })
}

func (a assembly) changeOvertakenAcrossAClose(restarted ...*bubble.Node) *bubble.Poll {
	t := a.t
	home := booth{dir: t.TempDir()}
	poll := a.open(20*time.Second, 2)
	first, err := a.vote(home, "red")
	a.must(err)
	home.code, _ = ballot.ParseChangeCode(first.ChangeCode)
	_, err = a.vote(booth{dir: t.TempDir(), code: home.code}, "green")
	a.must(err)
	for _, gateway := range restarted {
		gateway.Restart()
	}
	a.cutOffAcross(poll, 3*time.Second)
	if got, err := a.vote(home, "red"); err != nil || got.Turn != 2 {
		t.Errorf("got %+v, %v", got, err)
	}
	return poll
}

func TestAChangeThatIsRunAgainAfterTheCloseKeepsItsTicket(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		poll := a.open(20*time.Second, 2)
		first, err := a.vote(booth{dir: t.TempDir()}, "red")
		a.must(err)
		away := booth{dir: t.TempDir()}
		away.code, _ = ballot.ParseChangeCode(first.ChangeCode)
		a.cutOffAcross(poll, 3*time.Second)
		if _, err := a.voteFor(3*time.Second, away, "green"); err == nil {
			t.Fatal("it needed no ledger")
		}
		if got, err := a.vote(away, "green"); err != nil || got.Turn != 1 {
			t.Errorf("got %+v, %v", got, err)
		}
		if left, _ := filepath.Glob(filepath.Join(away.dir, "*.notice")); left != nil {
			t.Errorf("%v is left, which with the code shows the vote", left)
		}
	})
}

func TestTheFirstFolderRefusesAWrongCodeWithNoLedger(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := booth{dir: t.TempDir()}
		a.open(time.Hour, 2)
		_, err := a.vote(home, "red")
		a.must(err)
		a.Replicas[0].Cut()
		home.code = ballot.NewChangeCode()
		a.wantRefusal("not the code", home, "green")
	})
}

func TestBugAnOvertakenChangeThatIsCountedLeavesAWarning(t *testing.T) {
	if bugtest.Open(t, `the seal says that a voter was given up`) {
		return
	}
	inAssembly(t, func(t *testing.T, a assembly) {
		poll := a.changeOvertakenAcrossAClose()
		if troubles := a.AwaitStage(poll.ID, api.Stage_STAGE_DECRYPTING).Sealed.Troubles; troubles != nil && troubles[0].GivenUp > 0 {
			t.Error("the seal says that a voter was given up")
		}
	})
}

func TestAVoterInLineWaitsUntilThePollsDeadline(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		spec := a.Spec(20 * time.Second)
		spec.DecryptWindowMs = time.Hour.Milliseconds()
		poll := a.Request(spec)
		made, err := poll.Make(organising.New(a.Client).Issue(a.Treasury, poll.ID, 0, 1), []voting.Answer{{0}})
		a.must(err)
		b := booth{Session: &command.Session{JSON: true, Timeout: 5 * time.Second}, client: voting.New(a.Client), dir: t.TempDir(), id: poll.ID, disk: new(disk)}
		time.Sleep(time.Second)
		a.Replicas[0].Kill()
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
		defer cancel()
		if _, err := b.send(ctx, keptBallot{data: made.Data}); ctx.Err() == nil {
			t.Errorf("it gave up %v after the close: %v", time.Since(poll.Closes), err)
		}
	})
}

func TestAVoteThatNamesItsPollLeavesAnothersPending(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := booth{dir: t.TempDir()}
		first := a.open(time.Hour, 0)
		time.Sleep(time.Second)
		a.Replicas[0].Cut()
		a.wantRefusal("", booth{dir: home.dir, id: first.ID}, "red")
		a.Replicas[0].Heal()
		_, err := a.vote(booth{dir: home.dir, id: a.open(time.Hour, 0).ID}, "green")
		a.must(err)
		if got, err := a.vote(home, "red"); err != nil || got.Poll != first.ID {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestTheEarlierOfTwoChangesInAnOutageNeverReplacesTheLater(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := booth{dir: t.TempDir()}
		a.open(time.Hour, 2)
		first, err := a.vote(home, "red")
		a.must(err)
		home.code, _ = ballot.ParseChangeCode(first.ChangeCode)
		phone := a.Net.NewHost()
		phone.SetLag(time.Second)
		dial := func(ctx context.Context, _, address string) (net.Conn, error) { return phone.Dial(ctx, address) }
		away := booth{dir: t.TempDir(), code: home.code, id: first.Poll}
		reader, err := client.New(client.Config{Genesis: a.Genesis, Gateways: []string{a.Genesis.Gateways[0].URL},
			HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}}})
		a.must(err)
		away.client = voting.New(reader)
		defer away.client.Close()

		a.Replicas[0].Cut()
		time.AfterFunc(25*time.Second, a.Replicas[0].Heal)
		time.AfterFunc(25*time.Second, phone.Reset) // so that it asks again once the other change is counted
		var earlier printedReceipt
		var sending sync.WaitGroup
		sending.Go(func() {
			var refusal error // which would be right
			earlier, refusal = a.voteFor(time.Minute, away, "green")
			t.Log("the earlier change gives", refusal)
		})
		time.Sleep(20 * time.Second)
		later, err := a.voteFor(time.Minute, home, "blue")
		sending.Wait()
		a.must(err)
		if earlier.Turn > later.Turn {
			t.Errorf("the earlier change has turn %d, and the later %d", earlier.Turn, later.Turn)
		}
	})
}
