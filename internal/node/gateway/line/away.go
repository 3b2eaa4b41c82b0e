package line

// A release says how many voters found the line full. Some of those have voted through another
// gateway, and some are only counted ballots, which anybody can send again. So the ledger is asked.

import (
	"slices"
	"time"
)

// away is what a lane knows of those whom it had no place for.
type away struct {
	turnedAway serialSet
	// unchecked has those of them that the ledger has yet to answer for. The look-up
	// that is under way names the first so many.
	unchecked []uint32
	checking  int
}

func (l *lane) turnAway(serial uint32) {
	if !l.turnedAway.has(serial) {
		l.turnedAway.add(serial)
		l.unchecked = append(l.unchecked, serial)
	}
}

func (l *lane) seemsShutOut(serial uint32) bool {
	return l.turnedAway.has(serial) && !l.came.has(serial) && !l.spent.has(serial)
}

// shutOut counts the voters who were turned away, and are not known to have got in line or voted since.
func (l *lane) shutOut() (voters uint32) {
	for serial := range uint32(8 * len(l.turnedAway)) {
		if l.seemsShutOut(serial) {
			voters++
		}
	}
	return voters
}

// toCheck returns at most so many serials for a look-up.
func (l *lane) toCheck(most int) []uint32 {
	for _, serial := range l.unchecked {
		if l.came.has(serial) {
			l.turnedAway.remove(serial) // so that it is listed again, if it is turned out of the lobby
		}
	}
	l.unchecked = slices.DeleteFunc(l.unchecked, func(serial uint32) bool { return !l.seemsShutOut(serial) })
	l.checking = min(len(l.unchecked), most)
	return l.unchecked[:l.checking]
}

// checked follows a look-up's answer. One that told something may have been cut off, so the rest are then asked after again.
func (l *lane) checked(toldOfOthers bool) {
	if !toldOfOthers && !slices.ContainsFunc(l.unchecked[:l.checking], l.spent.has) {
		l.unchecked = l.unchecked[l.checking:]
	}
	l.checking = 0
}

// awaitsCheck reports whether a release that is otherwise due should wait for a look-up.
// A warning too many is better than a late seal, so that is not for long.
func (l *lane) awaitsCheck(now time.Time) bool {
	until := l.Closes.Add(min(2*slow, l.SealsBy.Sub(l.Closes)/4))
	if !now.Before(until) || l.lookFailed || !slices.ContainsFunc(l.unchecked, l.seemsShutOut) {
		return false
	}
	l.wakeAt(now, until)
	return true
}
