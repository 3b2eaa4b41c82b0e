package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A backlog orders the certified batches that an outage of the ledger has held up.
// A ledger that has just come back is slow, and would otherwise spend a poll's last
// second on batches that have a minute left. The zero value is ready.
type backlog struct {
	mu       sync.Mutex
	out      bool
	outAt    time.Time // when the ledger was last seen to be out
	underWay map[*submission]bool
}

type submission struct{ sent, closes time.Time }

// noteLedger takes the latest word on whether every replica is out.
func (b *backlog) noteLedger(out bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.out = out; out {
		b.outAt = time.Now()
	}
}

// admit waits for a batch's turn, or for ctx to end. Only one with time to spare waits at all.
// The batch is then under way until done is called.
func (b *backlog) admit(ctx context.Context, left time.Duration) (done func()) {
	now := time.Now()
	s := &submission{closes: now.Add(left)}
	until := now.Add(min(left-relaxedBeyond, maxDeferral))
	for time.Now().Before(until) && b.pressing() && sleep.For(ctx, reviewEvery) == nil {
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	if b.underWay == nil {
		b.underWay = map[*submission]bool{}
	}
	s.sent, b.underWay[s] = time.Now(), true
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.underWay, s)
	}
}

// pressing reports whether the ledger is out, or has yet to answer an urgent batch from its outage.
func (b *backlog) pressing() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.out || time.Since(b.outAt) > maxDeferral {
		return b.out
	}
	for s := range b.underWay {
		if !s.sent.After(b.outAt) && time.Until(s.closes) < urgentWithin {
			return true
		}
	}
	return false
}

// unsettled reports whether another gateway's urgent batches may still be on their
// way from an outage. This one can only judge by its own, and by the time.
func (b *backlog) unsettled() bool {
	b.mu.Lock()
	recent := time.Since(b.outAt) < overdueAfter
	b.mu.Unlock()
	return recent || b.pressing()
}
