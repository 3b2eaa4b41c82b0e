package history

import (
	"context"
	"math"
	"time"
)

// Clock tells time as a history does: in seconds from Start.
type Clock struct {
	// Start is a whole number of milliseconds, so that ledger times are exact.
	Start time.Time
}

// NewClock returns a clock that starts at about the given time. It follows the wall
// clock, as ledger time does: the monotonic clock can drift from that by half a
// second in two minutes, and a wait is the difference between the two.
func NewClock(start time.Time) Clock { return Clock{start.Truncate(time.Millisecond)} }

// Steady returns a clock that ignores whatever is done to the wall clock from now
// on. It is for a machine that measures no waits.
func (c Clock) Steady() Clock {
	now := time.Now()
	return Clock{now.Add(c.Start.Sub(now))}
}

// Now returns the present time, to the microsecond.
func (c Clock) Now() float64 { return c.Of(time.Now()) }

// Of converts a time, to the microsecond.
func (c Clock) Of(t time.Time) float64 { return float64(t.Sub(c.Start).Microseconds()) / 1e6 }

// Time is the inverse of Of.
func (c Clock) Time(seconds float64) time.Time { return c.Start.Add(Duration(seconds)) }

// FromMs converts a ledger time.
func (c Clock) FromMs(ms int64) float64 { return c.Of(time.UnixMilli(ms)) }

func (c Clock) reached(ms int64) *float64 {
	if ms == 0 {
		return nil
	}
	return new(c.FromMs(ms))
}

// Sleep waits until the given time, which may be infinitely far. It reports
// false if ctx ends first.
func (c Clock) Sleep(ctx context.Context, until float64) bool {
	if math.IsInf(until, 1) {
		<-ctx.Done()
		return false
	}
	// Timers stand still while a machine is suspended, and the wall clock does not.
	for left := time.Until(c.Time(until)); left > 0; left = time.Until(c.Time(until)) {
		select {
		case <-time.After(min(left, time.Second)):
		case <-ctx.Done():
			return false
		}
	}
	return ctx.Err() == nil
}

// Duration converts a number of seconds.
func Duration(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}
