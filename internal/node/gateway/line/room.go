package line

// Nobody is evicted from the line, so whoever can keep ballots waiting can keep their
// places. An organiser can do that to its own poll's late ballots, by putting off the
// seal, and to all of a fragile poll's. Those two kinds share half the line. To take the
// other half, somebody must hold half the seats of a committee.

// The last quarter of a line is kept for polls that have fewer places than shortLine.
const shortLine = 32

// fragile reports whether fewer than half of its members can stop a poll's batches.
func (p Poll) fragile() bool { return 2*(p.Members-p.Threshold+1) < p.Members }

// full reports whether the line has no place for one more of this poll's ballots.
// A fresh one came in time, with a serial that can still vote.
func (l *lane) full(fresh bool) bool {
	ls, capacity := l.lines, l.lines.config.Capacity
	switch {
	case !fresh && 2*ls.places >= capacity:
		return true
	case l.fragile() && l.hasItsShare(capacity/2, ls.stalling):
		return true
	}
	return l.hasItsShare(capacity, ls.places)
}

// hasItsShare lets no poll have more of some places than it leaves to the others.
func (l *lane) hasItsShare(places, taken int) bool {
	return l.waiting >= places-taken || (l.waiting >= shortLine && 4*taken >= 3*places)
}
