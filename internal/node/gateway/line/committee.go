package line

import (
	"cmp"
	"slices"
	"time"
)

// A committee is what a lane has learned of its poll's members.
type committee struct {
	seats []seat
	turn  int
	// typical is a moving average of how long members take to sign.
	typical time.Duration
	// latest is that of the newest batch that they have certified.
	latest passage
}

type seat struct {
	connected bool
	load      int // ballots sent and not yet answered
	// took is how long its last signature did.
	took time.Duration
	// behind is set while a batch that the others have signed is still with this member.
	behind   bool
	failedAt time.Time // zero once it has signed again
}

// Member says whether a poll's member, numbered from 1, has a stream to this gateway. At first none has.
func (ls *Lines) Member(now time.Time, poll uint64, member int, connected bool) {
	l := ls.lane(poll)
	seat := &l.committee.seats[member-1]
	seat.connected = connected
	if connected {
		seat.failedAt = time.Time{}
		l.revive(member)
	}
	ls.advance(now, l)
}

func (l *lane) revive(member int) {
	for _, b := range l.batches {
		b.race.Revive(member)
	}
}

// order ranks the members for a batch. Among equals it takes turns, which spreads
// both the disk and the fee.
func (c *committee) order(now time.Time) []int {
	c.turn++
	members := make([]int, len(c.seats))
	for i := range members {
		members[i] = 1 + (c.turn+i)%len(c.seats)
	}
	doubt := func(s seat) int {
		if !s.connected || s.behind || now.Before(s.failedAt.Add(shun)) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(members, func(x, y int) int {
		a, b := c.seats[x-1], c.seats[y-1]
		return cmp.Or(doubt(a)-doubt(b), a.load-b.load)
	})
	return members
}

func (c *committee) answered(now time.Time, member, ballots int, took time.Duration, err error) {
	s := &c.seats[member-1]
	s.load -= ballots
	if err == nil {
		s.took = took
	}
	switch {
	case err != nil:
		s.failedAt = now
	case s.behind:
		s.failedAt = time.Time{}
	default:
		s.failedAt = time.Time{}
		c.typical += (min(took, slow) - c.typical) / 8
	}
	s.behind = s.behind && s.load > 0
}

func (c *committee) passed(p passage) {
	if !p.began.Before(c.latest.began) {
		c.latest = p
	}
}

func (c *committee) connected() (n int) {
	for _, s := range c.seats {
		if s.connected {
			n++
		}
	}
	return n
}
