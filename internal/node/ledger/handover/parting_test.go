package handover_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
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
