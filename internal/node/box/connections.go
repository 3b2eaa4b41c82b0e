package box

// A new connection costs a store three round trips: two for the handshake, and one to learn how much it may send.
// So a box keeps those for work open, and no key or tally waits for one.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// The pause before a box is dialled again doubles between these, for as long as its connections fail or do not last.
const leastRedial, longestRedial = 50 * time.Millisecond, time.Second

// stayConnected also tells the line how far off the other boxes are, by their quickest answers, since load makes those slower.
func (o *opening) stayConnected(ctx context.Context) {
	var mu sync.Mutex
	quickest := make([]time.Duration, o.fetcher.peers.Keepers())
	var links sync.WaitGroup
	for i := range quickest {
		if keeper := uint32(i + 1); keeper != o.keeper {
			links.Go(func() {
				o.stayConnectedTo(ctx, keeper, func(roundTrip time.Duration) {
					mu.Lock()
					defer mu.Unlock()
					quickest[i] = min(cmp.Or(quickest[i], intake.W), roundTrip)
					o.totals.setDistance(slices.Max(quickest))
				})
			})
		}
	}
	links.Wait()
}

// stayConnectedTo has stores ask a box last from when it drops a connection until it is back. Each would lose a round trip or more to find that out.
func (o *opening) stayConnectedTo(ctx context.Context, keeper uint32, answered func(took time.Duration)) {
	peers, peer := o.fetcher.peers, int(keeper-1)
	timed := false
	for pause := leastRedial; ctx.Err() == nil; {
		began := time.Now()
		calling, cancel := context.WithTimeout(ctx, intake.W)
		err := peers.ConnectForWork(calling, keeper)
		if cancel(); err == nil {
			took := time.Since(began)
			if peers.CarrierHealth.IsSuspect(peer) {
				peers.CarrierHealth.Check(peer)
			}
			if !timed {
				took, timed = min(took, o.quickestAnswer(ctx, keeper)), true
			}
			answered(took)
			select {
			case <-time.After(intake.HeldLife):
				pause = leastRedial
				continue
			case <-peers.Disconnected(keeper):
				peers.CarrierHealth.Suspect(peer)
			case <-ctx.Done():
			}
		}
		sleep.For(ctx, pause)
		pause = min(2*pause, longestRedial)
	}
}

// quickestAnswer asks a box that is connected a few times. The first answer alone includes a
// handshake, so boxes that restart in a rush would take each other to be far off, and widen their line.
func (o *opening) quickestAnswer(ctx context.Context, keeper uint32) time.Duration {
	const tries = 4
	ctx, cancel := context.WithTimeout(ctx, intake.W)
	defer cancel()
	quickest := intake.W
	for range tries {
		if began := time.Now(); o.fetcher.peers.ConnectForWork(ctx, keeper) == nil {
			quickest = min(quickest, time.Since(began))
		}
	}
	return quickest
}
