package load

import (
	"testing"
	"time"
)

func TestAPauseIsSoonForgotten(t *testing.T) {
	m := Meter{Crowd: func() int { return 0 }}
	if m.Note(time.Minute); m.Lag() < 50*time.Millisecond {
		t.Errorf("after a pause the lag is %v", m.Lag())
	}
	for range time.Second / 2 / interval {
		m.Note(0)
	}
	if m.Lag() > time.Millisecond {
		t.Errorf("half a second later it is still %v", m.Lag())
	}
}

func TestASteadyWaitIsReported(t *testing.T) {
	m := Meter{Crowd: func() int { return 0 }}
	for range 50 {
		m.Note(30 * time.Millisecond)
	}
	if got := m.Lag().Round(time.Millisecond); got != 30*time.Millisecond {
		t.Errorf("the lag is %v", got)
	}
}

func TestItTakesBothLagAndACrowdToSwamp(t *testing.T) {
	for _, test := range []struct {
		wait  time.Duration
		crowd int
		want  bool
	}{
		{time.Second, 20, false},
		{5 * time.Millisecond, 5000, false},
		{100 * time.Millisecond, 500, true},
		{30 * time.Millisecond, 500, true},
	} {
		m := Meter{Crowd: func() int { return test.crowd }}
		for range 20 {
			m.Note(test.wait)
		}
		if m.Note(0); m.Swamped() != test.want {
			t.Errorf("with a wait of %v and a crowd of %d, swamped is %v", test.wait, test.crowd, m.Swamped())
		}
		for range 2 * swampedLingers / interval {
			m.Note(0)
		}
		if m.Swamped() {
			t.Error("it is swamped for good")
		}
	}
}

func TestALongRushSwampsAStarvedReplicaThatHasFewCallers(t *testing.T) {
	const lag = 80 * time.Millisecond // so a sample takes a tenth of a second
	for _, test := range []struct {
		name          string
		samples       int
		rush, swamped bool
	}{{"a brief rush", 8, true, false}, {"a long rush", 20, true, true}, {"no rush", 100, false, false}} {
		m := Meter{Crowd: func() int { return 10 }, Rush: func() bool { return test.rush }}
		for range test.samples {
			m.Note(lag)
		}
		if m.Swamped() != test.swamped {
			t.Errorf("%s: swamped is %v", test.name, m.Swamped())
		}
		for range 2 * swampedLingers / interval {
			m.Note(0)
		}
		if m.Swamped() {
			t.Errorf("%s: it is still swamped, with processors to spare", test.name)
		}
		if m.Note(2 * lag); m.Swamped() != test.swamped {
			t.Errorf("%s: when it is starved again, swamped is %v", test.name, m.Swamped())
		}
	}
}
