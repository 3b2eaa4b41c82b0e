// Package leap guards a lone replica against its own clock, since ledger time never goes back.
//
// It has no peer to outvote a wall clock that leaps ahead. Its second opinions are the time since the machine's boot,
// and the kernel's word that a time service has set the clock. While those leave a doubt, the replica stops.
package leap

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// Slack is the largest leap that is followed at once.
const Slack = time.Minute

// A Guard is safe for concurrent use.
type Guard struct {
	wall    func() time.Time
	slept   func() time.Duration
	machine func() Machine
	started time.Time
	// path is that of the note, if one is kept.
	path string

	mu sync.Mutex
	// origin is the latest that a believed reading has put the start at, and sleptThen is the machine's sleep that this includes.
	origin    time.Time
	sleptThen time.Duration
	// vouched is whether a time service has agreed with origin in this run.
	vouched bool
	// awaitedUntil is when a machine that has just booted stops waiting for its time service.
	awaitedUntil time.Time
	// doubtedAt is zero unless a leap is in doubt.
	doubtedAt time.Time

	noted note
}

// New believes the first reading of wall.
func New(wall func() time.Time) *Guard {
	silent := func() Machine { return Machine{} }
	return &Guard{wall: wall, slept: slept, machine: silent, started: time.Now(), origin: wall().Round(0), sleptThen: slept()}
}

// Now is the wall clock, less any leap that is in doubt.
func (g *Guard) Now() time.Time {
	now, _ := g.read()
	return now
}

// Check fails while a leap is in doubt. The Guard may be nil.
func (g *Guard) Check() error {
	if g == nil {
		return nil
	}
	_, doubt := g.read()
	return doubt
}

var errUnset = errors.New("its machine has just booted, and the time service has yet to set the clock")

// read believes a leap once it has stood for its own length, so that it at most doubles the time that was lost anyway.
// A time service's first setting of the clock is believed at once.
func (g *Guard) read() (now time.Time, doubt error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now = g.wall().Round(0)
	leap := now.Sub(g.origin) - time.Since(g.started)
	if leap > Slack {
		asleep := g.slept() - g.sleptThen
		explained := min(asleep, leap)
		g.sleptThen, g.origin, leap = g.sleptThen+asleep, g.origin.Add(explained), leap-explained
	}
	if leap > Slack && g.doubtedAt.IsZero() {
		g.doubtedAt = time.Now()
	}
	switch {
	case leap <= Slack:
	case !g.vouched && g.machine().Synchronised:
		now, g.vouched = g.wall().Round(0), true // it may have been set since that reading
		g.origin, leap = now.Add(-time.Since(g.started)), 0
	case time.Now().Before(g.awaitedUntil):
		return now.Add(-leap), errUnset
	case g.awaitedUntil.IsZero() && time.Since(g.doubtedAt) < leap:
		return now.Add(-leap), fmt.Errorf("its clock has leapt %v ahead; set it, or if it is right delete data/%s and restart the replica", leap.Round(time.Second), NoteName)
	}
	g.origin, g.doubtedAt, g.awaitedUntil = g.origin.Add(max(leap, 0)), time.Time{}, time.Time{}
	return now, nil
}
