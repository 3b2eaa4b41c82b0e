// Package leap guards a lone replica against its own clock, since ledger time never goes back.
//
// With no peer to outvote a wall clock that leaps ahead, the machine's monotonic clock is the only second opinion.
// Either may be the wrong one, so while they differ the replica stops.
package leap

import (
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
	started time.Time

	mu sync.Mutex
	// origin is the latest that a believed reading has put the start at, and sleptThen is the machine's sleep that this includes.
	origin    time.Time
	sleptThen time.Duration
	// doubtedAt is zero unless a leap is in doubt.
	doubtedAt time.Time
}

// New believes the first reading of wall.
func New(wall func() time.Time) *Guard {
	return &Guard{wall: wall, slept: slept, started: time.Now(), origin: wall().Round(0), sleptThen: slept()}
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
	if _, leap := g.read(); leap > 0 {
		return fmt.Errorf("its clock has leapt %v ahead; set it, or restart the replica if it is right", leap.Round(time.Second))
	}
	return nil
}

// read believes a leap once it has stood for its own length, so that it at most doubles the time that was lost anyway.
func (g *Guard) read() (now time.Time, doubted time.Duration) {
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
	if leap > Slack && time.Since(g.doubtedAt) < leap {
		return now.Add(-leap), leap
	}
	g.origin, g.doubtedAt = g.origin.Add(max(leap, 0)), time.Time{}
	return now, 0
}
