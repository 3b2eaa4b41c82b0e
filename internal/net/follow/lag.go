package follow

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// awaitLag returns once the followed replica is shown to keep leaves back, or ctx ends. No
// stream can show that by itself, so the other replicas are asked in turn how long the log is.
// The first leaves have the stream's own patience, which grows while no replica gives any: it may be this node's link that is slow.
func (f *Follower) awaitLag(ctx context.Context, ledger *ledgerclient.Client, followed int, first time.Duration, waits *stopwatch) error {
	pool, from := ledger.Pool, f.Read()
	for turn := 0; sleep.For(ctx, f.cfg.Patience) == nil; turn++ {
		if pool.Len() == 1 {
			continue
		}
		signed := f.signedAt(ctx, ledger, (followed+1+turn%(pool.Len()-1))%pool.Len())
		for began := waits.total(); f.Read() < signed && sleep.For(ctx, f.cfg.Patience/4) == nil; {
			patience := f.cfg.Patience
			if f.Read() == from {
				patience = first
			}
			if f.Read() < signed && waits.total()-began >= pool.Allow(patience/2) {
				return errLags
			}
		}
	}
	return ctx.Err()
}

// signedAt returns the size of a replica's cosigned log, or zero if it shows nothing that is unread.
// Its status is only its word, but costs little, and keeps the client's leader and time fresh.
func (f *Follower) signedAt(ctx context.Context, ledger *ledgerclient.Client, replica int) uint64 {
	ctx, cancel := context.WithTimeout(hedge.Pin(ctx, replica), f.cfg.Patience)
	defer cancel()
	if status, _ := ledger.Status(ctx); status.GetHead().GetSize() <= f.Read() {
		return 0
	}
	tree, _, _ := f.checkpoint(ctx, ledger) // one that fails has no length
	return uint64(tree.N)
}

// A stopwatch adds up the time spent waiting for a stream.
type stopwatch struct {
	mu    sync.Mutex
	sum   time.Duration
	since time.Time // zero while it is stopped
}

func (s *stopwatch) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since = time.Now()
}

func (s *stopwatch) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sum, s.since = s.sum+time.Since(s.since), time.Time{}
}

func (s *stopwatch) total() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since.IsZero() {
		return s.sum
	}
	return s.sum + time.Since(s.since)
}
