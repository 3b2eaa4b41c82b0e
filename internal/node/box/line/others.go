package line

import "time"

// The shards share the ledger, and each narrows its line when its polls slow. A shard whose polls take longer for
// a reason of their own, such as a dead box, would so leave the ledger to the others, and end long after them.

// lead is how much more of their polls the others may have ended before a shard stops yielding to them.
const lead = 0.03

// lagging is how long its polls may then take. With more, their spares would be called.
const lagging = 3 * time.Second

// others follows the other shards' polls that were sealed during this rush.
type others struct {
	open  map[uint64]struct{}
	ended int
}

// NoteSeal is told of every seal in the log, once this shard's poll has joined.
func (l *Line) NoteSeal(id uint64) {
	if l.polls[id] != nil || len(l.waiting)+len(l.inside) == 0 {
		return
	}
	if l.others.open == nil {
		l.others.open = map[uint64]struct{}{}
	}
	l.others.open[id] = struct{}{}
}

// NoteFinal is told of every poll that ends, in any shard.
func (l *Line) NoteFinal(id uint64) {
	if _, open := l.others.open[id]; open {
		delete(l.others.open, id)
		l.others.ended++
	}
}

// ahead reports whether the others are in a rush, and further through it than a shard that has ended so many polls and has so many left.
func (o *others) ahead(ended, left int) bool {
	done := func(ended, left int) float64 { return float64(ended) / float64(ended+left) }
	return len(o.open) >= leastPlaces && done(o.ended, len(o.open)) > done(ended, left)+lead
}
