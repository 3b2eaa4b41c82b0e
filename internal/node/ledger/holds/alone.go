package holds

import (
	"maps"
	"time"
)

// A replica that is cut off loses its leader, and so knows not to blame the gateways.
// One with no peers always has a leader. It learns that a silence is not of its own
// making only when somebody else gets through.

// turns is two of a gateway's calls. A caller shows nothing about a gateway until it
// has missed as many, and it then has as many again, in case a cut has just ended.
const turns = 2 * maxMissed * TickEvery

func (l *Listener) witness(now time.Time, called bool) {
	l.doubting = false
	maps.DeleteFunc(l.witnessed, func(key Key, at time.Time) bool {
		since, known := l.quietSince[key]
		return !known || at.Before(since)
	})
	for key, since := range l.quietSince {
		if l.config.Alone && called && now.Sub(since) >= turns && l.witnessed[key].IsZero() {
			l.witnessed[key] = now
		}
	}
}

// reachable reports whether a silent gateway could have got through.
func (l *Listener) reachable(now time.Time, gateway Key) bool {
	at, witnessed := l.witnessed[gateway]
	l.doubting = l.doubting || (l.config.Alone && !witnessed)
	return !l.config.Alone || (witnessed && now.Sub(at) >= turns)
}

// Summon reports, after a Tick, whether the replica needs a caller. The driver then
// ends its watches, whose readers come straight back if they can.
func (l *Listener) Summon() bool {
	if !l.doubting || l.lastTick.Sub(l.summoned).Abs() < turns {
		return false
	}
	l.summoned = l.lastTick
	return true
}
