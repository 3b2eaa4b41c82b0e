package backlog

import (
	"context"
	"sync"
	"time"
)

// A Bench is where spares wait to be called. One goroutine looks after them all:
// if each looked for itself, a rush's thousand would crowd out the work that they
// are waiting on. It is safe for concurrent use.
type Bench[Round comparable] struct {
	// Need reports whether a round's spares should be answered now, and with what.
	Need func(Round) (missing int, due bool)

	mu      sync.Mutex
	waiting map[Round]*call // nil while no goroutine is looking
}

type call struct {
	spares  int
	missing int
	made    chan struct{}
}

// Await returns how many messages a round lacks, once its spares are due an answer.
func (b *Bench[Round]) Await(ctx context.Context, round Round) (missing int, err error) {
	if missing, due := b.Need(round); due {
		return missing, nil
	}
	c := b.sit(round)
	select {
	case <-c.made:
		return c.missing, nil
	case <-ctx.Done():
		b.mu.Lock()
		defer b.mu.Unlock()
		c.spares--
		return 0, ctx.Err()
	}
}

func (b *Bench[Round]) sit(round Round) *call {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = map[Round]*call{}
		go b.lookAfter()
	}
	if b.waiting[round] == nil {
		b.waiting[round] = &call{made: make(chan struct{})}
	}
	b.waiting[round].spares++
	return b.waiting[round]
}

func (b *Bench[Round]) lookAfter() {
	for more := true; more; more = b.callThoseDue() {
		time.Sleep(Freshness)
	}
}

func (b *Bench[Round]) callThoseDue() (more bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for round, c := range b.waiting {
		var due bool
		if c.missing, due = b.Need(round); due || c.spares == 0 {
			close(c.made)
			delete(b.waiting, round)
		}
	}
	if len(b.waiting) == 0 {
		b.waiting = nil
	}
	return b.waiting != nil
}
