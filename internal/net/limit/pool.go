package limit

// While connections wait for their turns, the oldest are those that are about to be read. To close one for
// each newcomer would have its caller dial again and join the back, until none was ever served.

import (
	"sync/atomic"
	"time"
)

// looks is how many connections a full pool looks at for each newcomer.
const looks = 32

// A claim is a connection's to its place in a crowded pool. It lasts for [stale] from the connection's start, and from
// each start and end of a request, not counting its waits for a turn. So bytes that trickle do not prolong it.
type claim struct {
	until           atomic.Pointer[time.Time]
	waits, requests atomic.Int32
	answered        atomic.Bool
}

func (c *claim) renew() { c.until.Store(new(time.Now().Add(stale))) }

// serve surrounds a request. The nil claim is that of a connection in no such pool.
func (c *claim) serve() (end func()) {
	if c == nil {
		return func() {}
	}
	c.requests.Add(1)
	c.renew()
	return func() {
		c.renew()
		c.answered.Store(true)
		c.requests.Add(-1)
	}
}

// wait surrounds a wait for a turn, and returns how long that took.
func (c *claim) wait(wait func()) time.Duration {
	if c == nil {
		wait()
		return 0
	}
	c.waits.Add(1)
	defer c.waits.Add(-1)
	began, until := time.Now(), c.until.Load()
	wait()
	waited := time.Since(began)
	if renewed := c.until.Load(); renewed != until { // by another request, or the wait of one
		c.renew()
	} else {
		c.until.CompareAndSwap(until, new(until.Add(waited)))
	}
	return waited
}

func (c *claim) hasLapsed(now time.Time) bool {
	return c.waits.Load() == 0 && !now.Before(*c.until.Load())
}
func (c *claim) isIdle() bool { return c.answered.Load() && c.requests.Load() == 0 }

// yieldsBefore puts idle connections first, and then those whose claims lapsed first.
func (c *claim) yieldsBefore(other *claim) bool {
	if idle := c.isIdle(); idle != other.isIdle() {
		return idle
	}
	return c.until.Load().Before(*other.until.Load())
}

// squeezeIn is [Hold.Seize] for a connection in a crowd. It may find no place. If it takes one
// whose claim has not lapsed, that is because a caller has more than its share, and it says so.
func (h *Hold) squeezeIn() (placed, displaced bool) {
	placed = h.grow(1, true, func(int) *Hold {
		lapsed, newest := h.lookForAPlace()
		if lapsed != nil {
			return lapsed
		}
		displaced = newest != nil
		return newest
	})
	return placed, displaced
}

// lookForAPlace looks at the next few of the largest holder's connections, and at one each of the next few
// holders'. Newest is set only if the largest holds at least two more than this caller.
func (h *Hold) lookForAPlace() (lapsed, newest *Hold) {
	b, now := h.budget, time.Now()
	largest := b.byHeld[0]
	// A flood may close idle connections, but no smaller caller's that is merely slow.
	large := max(h.owner.held, largest.held-1)
	for look := range looks {
		owner := largest
		if look%2 == 1 {
			b.hand = (b.hand + 1) % len(b.byHeld)
			owner = b.byHeld[b.hand]
		}
		if owner.held == 0 {
			continue
		}
		next := owner.oldest()
		if owner.holds.MoveToBack(next.element); next.amount == 0 {
			continue
		}
		if c := next.claim; c.hasLapsed(now) && (c.isIdle() || owner.held >= large) && (lapsed == nil || c.yieldsBefore(lapsed.claim)) {
			lapsed = next
		}
		if owner == largest && largest.held >= h.owner.held+2 && (newest == nil || next.since.After(newest.since)) {
			newest = next
		}
	}
	return lapsed, newest
}
