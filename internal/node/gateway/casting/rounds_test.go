package casting_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
)

func TestSteadyTrafficGoesInRoundsUntilTheClose(t *testing.T) {
	const round, gap, voters, steady = time.Second, 100 * time.Millisecond, 100, 60
	run(t, bubble.Config{Gateway: func(_ *bubble.Node, c *gateway.Config) { c.Tunables.Round = round }}, func(r *rig) {
		p := r.poll(2*open, func(spec *api.JobSpec) { spec.ClosesMs += 1300 - spec.ClosesMs%1000 })
		var took [voters]time.Duration
		var all sync.WaitGroup
		var leaves float64
		for serial := range voters {
			if p.at(time.Duration(serial-voters) * gap); serial == steady {
				leaves = r.metric(0, "log_read")
			}
			all.Go(func() {
				began := time.Now()
				r.cast(0, p.ballot(uint32(serial))).receipt()
				took[serial] = time.Since(began)
			})
		}
		p.sealedCleanly(voters, 0, 2*prompt)
		all.Wait()
		leaves = r.metric(0, "log_read") - leaves
		if first, slowest := slices.Max(took[:10]), slices.Max(took[:]); first > round/3 || slowest > round+2*prompt || leaves > (voters-steady)/2 {
			r.t.Errorf("the first receipts took up to %v, and the slowest %v; the last %d made %v leaves", first, slowest, voters-steady, leaves)
		}
	})
}

func TestACheckedStubVouchesForNoOtherSignature(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		data := r.poll(open).ballot(0)
		r.stub(0, data).room()
		forged := slices.Clone(data)
		forged[len(forged)-9]++
		r.cast(0, forged).refused(api.Reason_REASON_BAD_SIGNATURE)
		r.cast(0, data).receipt()
	})
}
