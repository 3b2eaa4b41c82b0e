package stream

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// stallMargin is how much longer than another a peer must have stalled, to lose its room to it.
const stallMargin = time.Second

// A Budget bounds the memory that calls and their replies hold, on many streams together.
//
// A peer can hold room for nothing, by never ending a call or never reading a reply.
// So when there is none, the peer that has kept this end waiting longest loses its
// stream. If none has stalled, the new call is refused as Overloaded and is not kept.
type Budget struct {
	// room is taken until the memory is let go, which is just after an eviction.
	room *semaphore.Weighted

	mu     sync.Mutex
	claims map[*claim]bool // but for those that have been evicted
	free   int
}

// NewBudget returns a budget of so many bytes.
func NewBudget(bytes int) *Budget {
	return &Budget{room: semaphore.NewWeighted(int64(bytes)), claims: map[*claim]bool{}, free: bytes}
}

// A tenancy is what all of a link's streams draw on, if anything.
type tenancy struct {
	budget atomic.Pointer[Budget]
	// broken counts the streams that ended while they held room. Each counts as a stall,
	// or a peer could hang up just in time and begin again.
	broken atomic.Int64
}

// A claim is the room of one call or reply. The methods of a nil claim do nothing.
type claim struct {
	budget *Budget
	stream *Stream
	size   int
	// stalledAt is since when it has been the peer's turn, and zero while it is this end's.
	stalledAt time.Time
}

// claim takes room, and it is then the peer's turn. With no budget there is always room.
func (s *Stream) claim(size int) (c *claim, ok bool) {
	if s.tenancy == nil {
		return nil, true
	}
	b := s.tenancy.budget.Load()
	if b == nil {
		return nil, true
	}
	c = &claim{budget: b, stream: s, size: size}
	if !b.admit(c) {
		return nil, false
	}
	if b.room.Acquire(s.ctx, int64(size)) != nil {
		b.forget(c)
		return nil, false
	}
	c.awaitPeer(true)
	return c, true
}

func (b *Budget) admit(c *claim) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.free < c.size {
		hoarder := b.worseThan(c.stream)
		if hoarder == nil {
			return false
		}
		b.evict(hoarder)
	}
	b.claims[c], b.free = true, b.free-c.size
	return true
}

// worseThan returns the stream that has stalled longest, if that is well beyond s. It needs b.mu held.
func (b *Budget) worseThan(s *Stream) (worst *Stream) {
	now, own, most := time.Now(), s.tenancy.record(), time.Duration(0)
	for c := range b.claims {
		if c.stalledAt.IsZero() {
			continue
		}
		stall := c.stream.tenancy.record() + now.Sub(c.stalledAt)
		if c.stream == s {
			own = max(own, stall)
		}
		if stall > most {
			worst, most = c.stream, stall
		}
	}
	if most < own+stallMargin {
		return nil
	}
	return worst
}

func (t *tenancy) record() time.Duration { return time.Duration(t.broken.Load()) * stallMargin }

// evict needs b.mu held.
func (b *Budget) evict(s *Stream) {
	s.fail(errHoarding)
	maps.DeleteFunc(b.claims, func(c *claim, _ bool) bool {
		if c.stream == s {
			b.free += c.size
		}
		return c.stream == s
	})
}

func (b *Budget) forget(c *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.claims[c] {
		delete(b.claims, c)
		b.free += c.size
	}
}

// awaitPeer says whether the room is now held up by the peer, or else by this end's work.
func (c *claim) awaitPeer(waiting bool) {
	if c == nil {
		return
	}
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.stalledAt = time.Time{}
	if waiting {
		c.stalledAt = time.Now()
	}
}

func (c *claim) release() {
	if c == nil {
		return
	}
	if s := c.stream; s.ctx.Err() != nil {
		s.broke.Do(func() { s.tenancy.broken.Add(1) })
	}
	c.budget.room.Release(int64(c.size))
	c.budget.forget(c)
}
