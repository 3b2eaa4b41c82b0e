package votecmd

import (
	"bufio"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func TestARunWithNoAnswersSendsTheBallotsOfAGuessedElection(t *testing.T) {
	for _, terminal := range []*bufio.Reader{nil, typing()} {
		for _, away := range []time.Duration{0, 6 * time.Second} { // by then the gateway's list is fresh
			inAssembly(t, func(t *testing.T, a assembly) {
				polls, home := a.elect(30*time.Second, 0, 1), booth{dir: t.TempDir()}
				a.cutOffAcross(polls[0], 2*time.Second)
				if _, err := a.voteFor(time.Second, home, "red", "green"); err == nil {
					t.Fatal("it had receipts with no ledger")
				}
				time.Sleep(away)
				home.terminal = terminal
				_, err := a.vote(home)
				a.must(err)
				a.wantCounts(polls, "[1 0 0][0 1 0]")
			})
		}
	}
}

func TestARunWithNoAnswersHoldsAGuessedElectionToItsFirstTry(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		a, home := convene(t, n, 2), booth{dir: t.TempDir()}
		first := a.launch(a.contests(time.Hour, time.Hour))
		time.Sleep(time.Second)
		n.Gateways[0].Host.Shun(n.Replicas[0].Host)
		meant := a.launch(a.contests(time.Hour, time.Hour))
		home.client = a.behindFirstGateway()
		if _, err := a.voteFor(5*time.Second, home, "red", "green"); err == nil {
			t.Fatal("it had receipts with no ledger")
		}
		for _, poll := range meant {
			a.must(organising.New(a.Client).Cancel(a.Context(), a.Treasury, poll.ID))
			a.AwaitStage(poll.ID, api.Stage_STAGE_FAILED)
		}
		time.Sleep(10 * time.Second)
		n.Gateways[0].Host.Shun()
		time.Sleep(10 * time.Second)
		home.client = a.behindFirstGateway()
		if _, err := a.voteFor(time.Minute, home); !command.Is[*voting.ChoiceError](err) {
			t.Errorf("got %v; want a choice", err)
		}
		a.wantNoBallots(first)
	})
}
