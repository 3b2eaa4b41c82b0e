package ledger

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// stall is less than any wait after which a replica calls itself Unavailable.
const stall = touchTimeout / 2

// A witness keeps reading from one replica, and so knows when that stalled. It is
// for tests to which Unavailable is a failure, unless the machine has caused it.
type witness struct {
	mu       sync.Mutex
	answered time.Time // the latest read
	stalled  time.Time // the end of the latest stall
	longest  time.Duration
}

// witnessStalls waits for every replica to serve, and gives each a new witness.
func (c *cluster) witnessStalls() {
	c.settle()
	c.witnesses = c.newWitnesses()
}

func (c *cluster) newWitnesses() (witnesses []*witness) {
	for i := range c.replicas {
		w := &witness{answered: time.Now()}
		witnesses = append(witnesses, w)
		go w.run(hedge.Pin(c.ctx, i), c.world)
	}
	return witnesses
}

func (w *witness) run(ctx context.Context, world *world) {
	every(ctx, stall/10, func() {
		if _, err := world.client.GetAccount(ctx, &api.GetAccountRequest{Account: keyfile.Public(world.treasury)}); err != nil {
			return
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if gap := time.Since(w.answered); gap >= stall {
			w.stalled, w.longest = time.Now(), max(w.longest, gap)
		}
		w.answered = time.Now()
	})
}

func (w *witness) longestStall() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.longest, time.Since(w.answered))
}

// explains reports whether a stall may be the cause of a call's error.
func (w *witness) explains(err error, called time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE && (w.stalled.After(called) || time.Since(w.answered) >= stall)
}

// despiteStalls makes a call again for as long as stalls explain its errors.
func (w *witness) despiteStalls(call func() error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		called := time.Now()
		if err := call(); !w.explains(err, called) || called.After(deadline) {
			return err
		}
	}
}
