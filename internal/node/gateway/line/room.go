package line

// Nobody is evicted from the line, so whoever can keep ballots waiting can keep their
// places. An organiser can do that to its own poll's late ballots, by putting off the
// seal, and to all of a fragile poll's. Those two kinds share half the line. Late ones
// need no seat, so they get only half of that. To take the rest of the line, somebody
// must hold half the seats of a committee.

// The last quarter of some places is kept for polls that have fewer than shortLine of them.
const shortLine = 32

// fragile reports whether fewer than half of its members can stop a poll's batches.
func (p Poll) fragile() bool { return 2*(p.Members-p.Threshold+1) < p.Members }

// full reports whether the line has no place for one more of this poll's ballots.
// A fresh one came in time, with a serial that can still vote.
func (l *lane) full(fresh bool) bool {
	ls, capacity := l.lines, l.lines.config.Capacity
	switch {
	case !fresh && (2*ls.places >= capacity || hasItsShare(l.late, ls.late, max(capacity/4, 1))):
		return true
	case l.fragile() && hasItsShare(l.waiting, ls.stalling, capacity/2):
		return true
	}
	return hasItsShare(l.waiting, ls.places, capacity)
}

// hasItsShare lets no poll own more of some places than it leaves to the others.
func hasItsShare(own, taken, places int) bool {
	return own >= places-taken || (own >= shortLine && 4*taken >= 3*places)
}

// countPlace adds a ballot's place to the counts, or with -1 takes it off.
func (l *lane) countPlace(b *Ballot, change int) {
	l.waiting += change
	l.lines.places += change
	if b.late || l.fragile() {
		l.lines.stalling += change
	}
	if b.late {
		l.late += change
		l.lines.late += change
	}
}
