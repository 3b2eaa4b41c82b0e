package awaited

import (
	"cmp"
	"slices"
)

// FirstCloseMs returns the earliest close of a poll that is not sealed, or [Never].
func (c *Core) FirstCloseMs() int64 {
	if len(c.closed) == 0 {
		return c.NextCloseMs()
	}
	return min(c.closed[0].ClosesMs, c.NextCloseMs())
}

// within returns those of some polls, which are in order, that close from one time to another.
func within(polls []*poll, fromMs, untilMs int64) []*poll {
	closes := func(p *poll, ms int64) int { return cmp.Compare(p.ClosesMs, ms) }
	first, _ := slices.BinarySearchFunc(polls, fromMs, closes)
	end, _ := slices.BinarySearchFunc(polls, untilMs+1, closes)
	return polls[first:max(first, end)]
}

// ClosesIn reports whether a poll that is not sealed has its close from one time to another.
func (c *Core) ClosesIn(fromMs, untilMs int64) bool {
	return len(within(c.closed, fromMs, untilMs))+len(within(c.ahead, fromMs, untilMs)) > 0
}

// ClosesBy returns the distinct closes that are still to come, up to a time.
func (c *Core) ClosesBy(ms int64) (closesMs []int64) {
	for _, p := range within(c.ahead, 0, ms) {
		closesMs = append(closesMs, p.ClosesMs)
	}
	return slices.Compact(closesMs)
}

// ClosedBy returns the polls that had closed by a time, and are not sealed.
func (c *Core) ClosedBy(ms int64) (ids []uint64) {
	for _, p := range within(c.closed, 0, ms) {
		ids = append(ids, p.id)
	}
	return ids
}

// MayCloseBy reports whether an open poll closes by a time, or could be made to.
func (c *Core) MayCloseBy(ms int64) bool {
	return slices.ContainsFunc(c.ahead, func(p *poll) bool { return min(p.ClosesMs, cmp.Or(p.EarliestMs, Never)) <= ms })
}
