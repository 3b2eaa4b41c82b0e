package line

// Any room for ballots can be filled by somebody who uploads enough. But that a ballot came in time takes only
// its digest to remember. So a voter whom other polls keep out near the close leaves a mark. That ballot is in
// time whenever it comes again, and the release waits for it. The voters hold the ballots, and the poll's sure places serve them in turn.

import (
	"maps"
	"slices"
	"time"
)

// returnWithin is how long a voter takes to come again: 2 s of pauses, and its uploads to the other gateways.
const returnWithin = 5 * time.Second

// marks are a lane's own, so no other poll can use them up.
type marks struct {
	marked     map[uint32][32]byte // digests, by serial
	lastMarked time.Time
}

// mark is for a ballot that came in time, and that other polls have cost its place.
func (l *lane) mark(now time.Time, b *Ballot) {
	_, again := l.marked[b.Serial]
	if now.Before(l.Closes.Add(-returnWithin)) || (!again && len(l.marked) >= l.lines.config.Capacity) {
		return
	}
	if l.marked == nil {
		l.marked = map[uint32][32]byte{}
	}
	l.marked[b.Serial], l.lastMarked = b.Digest, now
}

// hasMark reports whether this very ballot came in time before, and can still be served.
func (l *lane) hasMark(now time.Time, b *Ballot) bool {
	digest, marked := l.marked[b.Serial]
	return marked && digest == b.Digest && !l.released && !l.ended && now.Before(l.lastReturn())
}

// unmark follows a ballot's entry. Otherwise one whose proof fails could hold its poll for as long as it was sent again.
func (l *lane) unmark(b *Ballot) {
	if l.marked[b.Serial] == b.Digest {
		delete(l.marked, b.Serial)
	}
}

// lastReturn leaves time to count the last who come, and to release the poll before it is cut short.
func (l *lane) lastReturn() time.Time { return l.Closes.Add(l.SealsBy.Sub(l.Closes) * 3 / 4) }

// awaitsReturn reports whether a release that is otherwise due should wait for voters who have marks.
// They may have been counted through another gateway, so it has the ledger asked after them.
func (l *lane) awaitsReturn(now time.Time) bool {
	until := slices.MinFunc([]time.Time{l.lastMarked.Add(returnWithin), l.lastReturn()}, time.Time.Compare)
	if len(l.marked) == 0 || !now.Before(until) {
		return false
	}
	nextLook := l.lastLook.Add(l.lookEvery())
	l.wakeAt(now, until)
	l.wakeAt(now, nextLook)
	if !l.looking && !now.Before(nextLook) {
		l.lookNow = true
		if len(l.unchecked) == 0 {
			l.unchecked = slices.Sorted(maps.Keys(l.marked))
		}
	}
	return true
}
