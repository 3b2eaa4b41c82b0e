package casting

// A link that serves packets in their order shows that it is full by a queue that never empties. A transfer on an old
// connection can still be quick there, at the cost of voters' new ones. Kernels answer and time a dial, so nobody's load is in that.

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// standingQueue is what a full link adds to every one of queueSamples dials, which are spread over a Retry.
	standingQueue, queueSamples = 20 * time.Millisecond, 8
	// usualLasts is how long the dials of a quiet time stand for the link, while there is another such time to be had.
	usualLasts = time.Minute
)

// dialTimes has the least that a dial took, by the URL of each replica that answered.
type dialTimes map[string]time.Duration

func (k knocker) timeDials(ctx context.Context) dialTimes {
	ctx, cancel := context.WithTimeout(ctx, k.env.Retry+intake.W/3)
	defer cancel()
	var mu sync.Mutex
	var dials sync.WaitGroup
	times, pool := dialTimes{}, k.env.keepers().Ledger.Pool
	for range queueSamples {
		for replica := range pool.Len() {
			dials.Go(func() {
				site := pool.URL(replica)
				took, err := k.connect(ctx, site)
				if err != nil {
					return
				}
				mu.Lock()
				defer mu.Unlock()
				if least, timed := times[site]; !timed || took < least {
					times[site] = took
				}
			})
		}
		sleep.For(ctx, k.env.Retry/queueSamples)
	}
	dials.Wait()
	return times
}

// hasQueue reports whether the way to enough replicas has been longer than usual throughout a timing.
func (k knocker) hasQueue(ctx context.Context, usual dialTimes, enough int) bool {
	times := k.timeDials(ctx)
	maps.DeleteFunc(times, func(site string, took time.Duration) bool {
		least, timed := usual[site]
		return !timed || took < least+standingQueue
	})
	return len(times) >= enough
}
