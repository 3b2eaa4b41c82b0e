package ledgerclient

import (
	"testing"
	"time"
	"unsafe"
)

// asleep returns a moment that is later by the machine's time, and not by its monotonic clock. Package time has no way to make one.
func asleep(t *testing.T, from time.Time, span time.Duration) time.Time {
	type layout struct {
		wall      uint64
		monotonic int64
	}
	woke := from.Add(span)
	(*layout)(unsafe.Pointer(&woke)).monotonic -= int64(span)
	if woke.Sub(from) != 0 || woke.Round(0).Sub(from) != span {
		t.Fatalf("package time has another layout than %+v", layout{wall: 0})
	}
	return woke
}

func TestAClockIsInDoubtFromASleepUntilKServersHaveToldTheTime(t *testing.T) {
	for name, slept := range map[string]time.Duration{"it has slept": time.Hour, "its time was set": 0} {
		var clock Clock
		start := time.Now()
		clock.Start(2, start)
		before := clock.Read(start.UnixMilli(), start, 0)
		clock.Adjust([]Reading{before, before})
		woke := asleep(t, start, time.Hour)
		after := clock.Read(start.Add(slept).UnixMilli(), woke, 0)
		if clock.Adjust([]Reading{before, after}); clock.mayHaveSlept(start.Add(time.Hour)) || !clock.mayHaveSlept(woke) {
			t.Errorf("%s: it must be in doubt after the jump, and only then", name)
		}
		clock.Adjust([]Reading{after, after})
		if off := clock.At(woke).Sub(start.Add(slept)); clock.mayHaveSlept(woke) || off.Abs() > time.Millisecond {
			t.Errorf("%s: it is still in doubt, or is %v off", name, off)
		}
	}
}
