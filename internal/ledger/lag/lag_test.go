package lag

import (
	"testing"
	"time"
)

func TestAPauseIsSoonForgotten(t *testing.T) {
	var m Meter
	if m.note(time.Minute); m.Lag() < 50*time.Millisecond {
		t.Errorf("after a pause the lag is %v", m.Lag())
	}
	for range time.Second / 2 / interval {
		m.note(0)
	}
	if m.Lag() > time.Millisecond {
		t.Errorf("half a second later it is still %v", m.Lag())
	}
}

func TestASteadyWaitIsReported(t *testing.T) {
	var m Meter
	for range 50 {
		m.note(30 * time.Millisecond)
	}
	if got := m.Lag().Round(time.Millisecond); got != 30*time.Millisecond {
		t.Errorf("the lag is %v", got)
	}
}
