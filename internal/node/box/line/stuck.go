package line

// Polls that lack members use no processor, and so should hold no place. Nothing says that they lack them. It shows when nothing moves, and nothing else is in their way.

import (
	"slices"
	"time"
)

const (
	// stuckGrowth times as many polls follow those that are found stuck. On idle machines that comes to 2,100 within a member's 5 s.
	stuckGrowth = 4
	// calm is how soon a small machine that stays idle gets the least places, and longer than a distant poll takes. Until then it has only as many as its processors can end briskly.
	calm = 700 * time.Millisecond
	// hush is for how long no share must come on busy machines. It leaves the next polls two of a member's five seconds.
	hush = 3 * time.Second
)

// stillness has when each reason to wait was last seen in this rush.
type stillness struct {
	// since is when the first poll was called, or one last ended, or those inside were last found stuck.
	since                        time.Time
	busy, shares, heldUp, outage time.Time
	// lull is when shares last came again after a pause.
	lull time.Time
	// found says that polls have been found stuck.
	found bool
	// leader counts from 1, and elected says that it has changed.
	leader  int
	elected bool
}

func (s *stillness) lasted(now time.Time, but ...time.Time) time.Duration {
	return now.Sub(slices.MaxFunc(append(but, s.since), time.Time.Compare))
}

func (s *stillness) isBusy(now time.Time) bool { return now.Sub(s.busy) < calm }

// isAtWork reports whether the polls inside are getting their shares, however slowly. Members
// that have processors to spare give theirs together, and then nothing comes until the spares are called.
func (s *stillness) isAtWork(now time.Time) bool {
	if s.isBusy(now) {
		return now.Sub(s.shares) < hush || now.Sub(s.heldUp) < calm
	}
	return now.Sub(s.shares) < calm && !s.lull.After(s.since)
}

// NoteOutage is told that the ledger has stood still for a while, and not for want of this machine's processors.
func (l *Line) NoteOutage(now time.Time) { l.stillness.outage = now }

// NoteLeader is told who is said to lead the ledger, or -1. An election is often too short for
// [Line.NoteOutage], and yet delays a whole round. It is one replica's word, and so is believed once in a rush.
func (l *Line) NoteLeader(leader int, now time.Time) {
	s := &l.stillness
	if s.leader != 0 && s.leader != leader+1 && !s.elected {
		s.outage, s.elected = now, true
	}
	s.leader = leader + 1
}

// NoteShares is told when the log takes some share of this shard's.
func (l *Line) NoteShares(now time.Time) {
	s := &l.stillness
	if s.shares.After(s.since) && now.Sub(s.shares) >= calm {
		s.lull = now
	}
	s.shares = now
}

// NoteHoldUp is told, before [Line.NoteLoad], that the polls inside are waiting for the ledger or the boxes, as in an election.
func (l *Line) NoteHoldUp(now time.Time) { l.stillness.heldUp = now }

// Mostly reports whether something is so of over half of the polls that hold places.
func (l *Line) Mostly(is func(id uint64) bool) bool {
	count := 0
	for id := range l.inside {
		if is(id) {
			count++
		}
	}
	return 2*count > len(l.inside)
}

// NoteLoad is told several times a second, while polls wait, whether any machine is known to be busy. If none has
// been for as long as a poll takes, and yet no poll has ended, the places are held for want of members. On busy machines
// it takes longer, and no share at all. That may still be for want of processors, so there it is believed once in a rush.
func (l *Line) NoteLoad(now time.Time, busy bool) {
	s := &l.stillness
	if busy {
		s.busy = now
	}
	switch {
	case len(l.inside) < int(l.places):
	case s.lasted(now, s.heldUp, s.busy) >= brisk && !s.isAtWork(now), s.lasted(now, s.heldUp, s.shares) >= hush && !s.found:
		clear(l.inside)
		l.places, s.since, s.found = min(max(stuckGrowth*l.places, leastPlaces), stuckGrowth*mostPlaces), now, true
		l.starved, l.proved = false, false
	case s.lasted(now, s.busy, s.shares) >= calm && !l.starved:
		l.places = max(l.places, leastPlaces)
	}
}
