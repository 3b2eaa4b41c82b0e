package leap

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALeapThatNothingExplainsIsDoubted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var skew, asleep time.Duration
		g := New(func() time.Time { return time.Now().Add(skew) })
		g.slept, g.sleptThen = func() time.Duration { return asleep }, 0
		const hour = time.Hour
		for _, step := range []struct {
			name                         string
			skew, asleep, wait, believed time.Duration
		}{
			{"a leap", hour, 0, 0, 0},
			{"it stands a while", hour, 0, hour / 2, 0},
			{"it is set right", 0, 0, 0, 0},
			{"a leap back", -hour, 0, 0, -hour},
			{"that is set right", 0, 0, 0, 0},
			{"a sleep", hour, hour, 0, hour},
			{"a small step", hour + Slack, hour, 0, hour + Slack},
			{"another leap", 2 * hour, hour, 0, hour + Slack},
			{"it stands for its length", 2 * hour, hour, hour, 2 * hour},
		} {
			skew, asleep = step.skew, step.asleep
			time.Sleep(step.wait)
			if got, err := time.Until(g.Now()), g.Check(); got != step.believed || (err == nil) != (got == skew) {
				t.Errorf("%s: it is %v ahead, and says %v", step.name, got, err)
			}
		}
	})
}
