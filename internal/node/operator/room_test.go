package operator

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

func TestLargeDealingsWaitForMemoryAndSmallOnesPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newSeats(t.Context(), &node{cpu: sched.New(8, func(int) {}), metrics: newMetrics(prometheus.NewRegistry())}, nil)
		var dealing sync.WaitGroup
		var begunMiB atomic.Int64
		finish := make(chan struct{})
		for _, mib := range []int64{200, 200, 200, 900, 8} {
			w := &worker{seats: all, memory: mib << 20}
			dealing.Go(func() {
				w.compute(t.Context(), seat.Action{Kind: seat.Deal}, "deal", func() error {
					begunMiB.Add(mib)
					<-finish
					return nil
				})
			})
			synctest.Wait()
		}
		atOnce := begunMiB.Load()
		close(finish)
		if dealing.Wait(); atOnce != 208 || begunMiB.Load() != 1508 {
			t.Errorf("dealings of %d MiB ran at once, and of %d in all", atOnce, begunMiB.Load())
		}
	})
}
