package handover_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func committedEntries(metrics *prometheus.Registry) float64 {
	for _, family := range must(metrics.Gather()) {
		if family.GetName() == "quorumglass_ledger_committed_index" {
			return family.Metric[0].Gauge.GetValue()
		}
	}
	panic("the replica does not count its entries")
}

// Replicas that wait for a silent newcomer take no beats. Unless the log shows that time as an outage,
// the gateways' runs may lapse, and then no seal waits for their voters.
func TestTheWaitForASilentNewcomerIsAnOutage(t *testing.T) {
	t.Parallel()
	var metrics atomic.Pointer[prometheus.Registry]
	config := threeOfFour(0)
	config.Replica = func(node *bubble.Node, cfg *ledger.Config) {
		if node.Index == 0 && metrics.CompareAndSwap(nil, prometheus.NewRegistry()) {
			cfg.Metrics = metrics.Load()
		}
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		poll, h, stayer := n.Request(n.Spec(25*time.Second)), n.PrepareHandover(4), n.Replicas[0]
		var fault sync.WaitGroup
		fault.Go(func() {
			for !strings.Contains(fmt.Sprint(stayer.Ready()), "its log is in era") {
				if sleep.For(t.Context(), time.Millisecond) != nil {
					return
				}
			}
			h.Newcomers[0].Cut()
			defer h.Newcomers[0].Heal()
			time.Sleep(time.Second)
			before := committedEntries(metrics.Load())
			time.Sleep(900 * time.Millisecond)
			if more := committedEntries(metrics.Load()) - before; more > 0 {
				t.Errorf("the old era logged %v entries in the second half of its wait", more)
			}
			time.Sleep(time.Second)
		})
		h.Begin()
		fault.Wait()
		time.Sleep(time.Until(poll.Closes))
		if troubles := n.AwaitStage(poll.ID, api.Stage_STAGE_COMPLETE).Sealed.Troubles; len(troubles) > 0 {
			t.Errorf("the seal warns of %v", troubles)
		}
	})
}

// The others wait for it at their gates. A replica that expects no handover first asks for records after 2 s.
func TestAReplicaThatMissedTheRecordAsksAsItStarts(t *testing.T) {
	for _, name := range []string{"stayer", "newcomer"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
				h := n.PrepareHandover(4)
				seats, request := gather(n, h)
				defer seats.Close()
				victim := h.Newcomers[0]
				if name == "stayer" {
					victim = n.Replicas[2]
				}
				victim.Kill()
				n.Await(func(ctx context.Context) error {
					_, refusal := seats[0].Handover.SubmitCharter(ctx, request) // it may restart before it answers
					if known, err := seats[0].Ledger.GetEras(ctx, new(api.GetErasRequest)); len(known.GetRecords()) == 0 {
						return fmt.Errorf("the era has no record: %v, %v", refusal, err)
					}
					return nil
				})
				time.Sleep(5 * time.Second)
				victim.Start()
				time.Sleep(1900 * time.Millisecond)
				if victim.Kill(); !hasEntered(h, victim) {
					t.Error("it has yet to enter the era")
				}
				victim.Start()
				h.Begin()
				h.Finish()
			})
		})
	}
}

// Gateways and boxes must enter the era while the replicas restart, or receipts wait for one after the other.
func TestTheLogsFollowersHaveTheRecordBeforeTheReplicasRestart(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		h, old := n.PrepareHandover(4), slices.Clone(n.Replicas)
		hasRecord := func(node *bubble.Node) bool { return home.Exists(filepath.Join(node.KeysDir, erawatch.FileName)) }
		var watching sync.WaitGroup
		defer watching.Wait()
		watching.Go(func() {
			for !slices.ContainsFunc(old, hasRecord) && !t.Failed() {
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(100 * time.Millisecond) // for a record that is on its way
			for _, node := range n.Gateways {
				if !hasRecord(node) {
					t.Errorf("%s has yet to hear of the era", node.Name)
				}
			}
		})
		h.Begin()
	})
}

// P54 says a second or two. A handover takes some twenty round trips, one after another.
func TestBugAHandoverOfFarKeepersHoldsReceiptsForOverTwoSeconds(t *testing.T) {
	if bugtest.Open(t, `a voter waited \S+ longer than usual`) {
		return
	}
	config := threeOfFour(1)
	config.RoundTrip = 200 * time.Millisecond
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		open, h := openPoll(t, n, time.Minute), n.PrepareHandover(4)
		awaitLevel(n, h, h.From)
		usual := open.during(func() {})
		if pause := open.during(h.Begin) - usual; pause > 2*time.Second {
			t.Errorf("a voter waited %v longer than usual", pause)
		}
	})
}
