package awaited

// A gateway may know tens of thousands of polls, and asks about their closes many times a second. So nothing here walks over them.

import (
	"cmp"

	"github.com/RaduBerinde/btreemap"
)

// A timetable has polls in the order of some time of theirs.
type timetable struct {
	*btreemap.BTreeMap[slot, *poll]
}

type slot struct {
	ms int64
	id uint64
}

func newTimetable() timetable {
	return timetable{btreemap.New[slot, *poll](16, func(a, b slot) int { return cmp.Or(cmp.Compare(a.ms, b.ms), cmp.Compare(a.id, b.id)) })}
}

// nextMs returns the first time in it from some time on, or [Never].
func (t timetable) nextMs(fromMs int64) int64 {
	for first := range t.Ascend(btreemap.GE(slot{ms: fromMs}), btreemap.Max[slot]()) {
		return first.ms
	}
	return Never
}

func (t timetable) firstMs() int64 { return t.nextMs(-Never) }

func (p *poll) closing() slot { return slot{p.ClosesMs, p.id} }

func (p *poll) soonest() slot { return slot{min(p.ClosesMs, cmp.Or(p.EarliestMs, Never)), p.id} }

// schedule enters a poll that is not sealed under its terms, and unschedule takes it out before they change.
func (c *Core) schedule(p *poll) {
	if _, known := c.unsealed[p.Shard]; !known {
		c.unsealed[p.Shard] = newTimetable()
	}
	c.unsealed[p.Shard].ReplaceOrInsert(p.closing(), p)
	c.ahead.ReplaceOrInsert(p.closing(), p)
	c.soonest.ReplaceOrInsert(p.soonest(), p)
}

func (c *Core) unschedule(p *poll) {
	if p.known && !p.Ended {
		c.unsealed[p.Shard].Delete(p.closing())
		c.ahead.Delete(p.closing())
		c.closed.Delete(p.closing())
		c.soonest.Delete(p.soonest())
	}
}

// closeDue notes the closes that have come.
func (c *Core) closeDue() {
	for c.NextCloseMs() <= c.nowMs {
		_, p, _ := c.ahead.DeleteMin()
		c.soonest.Delete(p.soonest())
		c.closed.ReplaceOrInsert(p.closing(), p)
		c.file(p)
		c.news = true
	}
}

// readUntil moves on the time up to which requests have been read. The polls that this passes may have some voter to give up.
func (c *Core) readUntil(ms int64) {
	from := slot{ms: c.readMs + 1}
	if c.readMs = max(c.readMs, ms); c.isDated {
		for _, p := range c.closed.Ascend(btreemap.GE(from), btreemap.LT(slot{ms: c.readMs + 1})) {
			c.file(p)
		}
	}
}

// NextCloseMs returns the soonest close that is still to come, or [Never].
func (c *Core) NextCloseMs() int64 { return c.ahead.firstMs() }

// FirstCloseMs returns the earliest close of a poll that is not sealed, or [Never].
func (c *Core) FirstCloseMs() int64 { return min(c.closed.firstMs(), c.NextCloseMs()) }

// FirstCloseIn is [Core.FirstCloseMs] for one shard.
func (c *Core) FirstCloseIn(shard uint32) int64 {
	if polls, known := c.unsealed[shard]; known {
		return polls.firstMs()
	}
	return Never
}

// ClosesIn reports whether a poll that is not sealed has its close from one time to another.
func (c *Core) ClosesIn(fromMs, untilMs int64) bool {
	return min(c.closed.nextMs(fromMs), c.ahead.nextMs(fromMs)) <= min(untilMs, Never-1)
}

// ClosesBy returns the distinct closes that are still to come, up to a time.
func (c *Core) ClosesBy(ms int64) (closesMs []int64) {
	for next := c.NextCloseMs(); next <= ms; next = c.ahead.nextMs(next + 1) {
		closesMs = append(closesMs, next)
	}
	return closesMs
}

// MayCloseBy reports whether an open poll closes by a time, or could be made to.
func (c *Core) MayCloseBy(ms int64) bool { return c.soonest.firstMs() <= ms }

// Expects reports whether some voter has yet to upload to a poll that closes by a time.
func (c *Core) Expects(byMs int64) bool {
	for p := range c.expecting {
		if p.ClosesMs <= byMs {
			return true
		}
	}
	return false
}

// count adds a voter to their poll's counts, or with -1 takes them out.
func (c *Core) count(v *voter, change int) {
	p := v.poll
	if p.counts[v.state] += change; v.state == expected && p.counts[expected] == 0 {
		delete(c.expecting, p)
	} else if v.state == expected {
		c.expecting[p] = struct{}{}
	}
}
