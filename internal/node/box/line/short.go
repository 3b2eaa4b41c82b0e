package line

// A poll that is sealed with seconds left cannot afford to wait behind stuck ones. But if hundreds of them go at once on
// processors that fall short, none ends. So they wait for just as long as there are signs that others are using the processors well.

import (
	"slices"
	"time"
)

// stillnessesPerWindow says what part of its time a short poll waits for, while nothing moves.
const stillnessesPerWindow = 4

func (p *poll) isShort() bool { return p.deadline.Sub(p.sealed) < 2*Patience }

// lastCallOfShort is [Line.lastCall] for a short poll.
func (l *Line) lastCallOfShort(p *poll) time.Time {
	latest := func(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
	still := latest(l.moved, l.stillness.shares).Add(p.deadline.Sub(p.sealed) / stillnessesPerWindow)
	idle := latest(p.sealed, l.stillness.busy).Add(calm)
	switch {
	case l.starved:
		return still
	case l.unqueued > 0: // fewer places have not quickened polls
		return p.sealed
	}
	return slices.MinFunc([]time.Time{still, idle}, time.Time.Compare)
}
