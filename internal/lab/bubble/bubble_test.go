package bubble_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// crowd has ten people vote at once. It returns a wait for their receipts.
func crowd(t *testing.T, poll *bubble.Poll) (wait func()) {
	var voters sync.WaitGroup
	for serial := range 10 {
		voters.Go(func() {
			if _, err := poll.Vote(uint32(serial), voting.Answer{serial % 3}); err != nil {
				t.Errorf("voter %d: %v", serial, err)
			}
		})
	}
	return voters.Wait
}

func wantTheCrowdsResult(t *testing.T, n *bubble.Network, poll *bubble.Poll) *observing.Result {
	t.Helper()
	result := poll.Result()
	if want := []uint64{4, 3, 3}; !slices.Equal(result.Counts, want) {
		t.Errorf("counted %v, want %v", result.Counts, want)
	}
	if report, err := audit.Live(n.Context(), n.Client, poll.ID, audit.Options{}); err != nil || !report.Established {
		t.Errorf("the audit gave %+v, %v", report, err)
	}
	return result
}

func TestAQuietPoll(t *testing.T) {
	t.Parallel()
	for _, edition := range []uint32{1, 2, genesis.FifthEdition} {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			config := bubble.Config{Genesis: func(g *genesis.Genesis) { g.Edition = edition }}
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				poll := n.Request(n.Spec(30 * time.Second))
				crowd(t, poll)()
				final := wantTheCrowdsResult(t, n, poll).Job.GetFinal()
				if took := time.UnixMilli(final.GetTimeMs()).Sub(poll.Closes); took > time.Second {
					t.Errorf("the result came %v after the close", took)
				}
			})
		})
	}
}

func leader(t *testing.T, n *bubble.Network) *bubble.Node {
	status, err := n.Ledger.Status(n.Context())
	if err != nil || status.Leader == 0 {
		t.Fatalf("no leader: %v", err)
	}
	return n.Replicas[status.Leader-1]
}

func TestFaultsNearTheClose(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Replicas: 4, Gateways: 2, Operators: 3, Genesis: func(g *genesis.Genesis) { g.Signers = 3 }}
	for name, fault := range map[string]struct{ do, undo func(*bubble.Node) }{
		"stop": {(*bubble.Node).Stop, (*bubble.Node).Start},
		"kill": {(*bubble.Node).Kill, (*bubble.Node).Start},
		"wipe": {(*bubble.Node).Wipe, (*bubble.Node).Start},
		"cut":  {(*bubble.Node).Cut, (*bubble.Node).Heal},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				poll := n.Request(n.Spec(10 * time.Second))
				struck := []*bubble.Node{poll.Members()[0], n.Gateways[0], leader(t, n)}
				time.Sleep(time.Until(poll.Closes) - 2*time.Second)
				wait := crowd(t, poll)
				time.Sleep(200 * time.Millisecond) // the ballots are on their way
				for _, node := range struck {
					fault.do(node)
				}
				wait()
				wantTheCrowdsResult(t, n, poll)

				if struck[2].Ready() == nil {
					t.Error("the old leader has not noticed")
				}
				for _, node := range struck {
					fault.undo(node)
				}
				for _, node := range struck {
					node.AwaitReady()
				}
			})
		})
	}
}

func TestEveryNodeRestartsBeforeTheClose(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3}, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(10 * time.Second))
		crowd(t, poll)()
		time.Sleep(time.Until(poll.Closes) - time.Second)
		for _, node := range n.Nodes() {
			node.Restart()
		}
		wantTheCrowdsResult(t, n, poll)
	})
}
