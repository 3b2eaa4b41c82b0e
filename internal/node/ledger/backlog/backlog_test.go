package backlog

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func decrypting(closed time.Time, shares int) *api.Job {
	return &api.Job{
		Stage:     api.Stage_STAGE_DECRYPTING,
		Requested: &api.Requested{Spec: &api.JobSpec{Threshold: 6}},
		Closed:    &api.Closed{TimeMs: closed.UnixMilli()},
		Shares:    make([]*api.Share, shares),
	}
}

func TestStuck(t *testing.T) {
	now := time.UnixMilli(1e12)
	for _, test := range []struct {
		name           string
		age, othersAge time.Duration
		others, shares int
		want           bool
	}{
		{"alone", 100 * time.Millisecond, 0, 0, 0, true},
		{"at the start of a rush", time.Second, time.Second, 300, 1, false},
		{"left behind by a rush", time.Second, time.Second, 60, 5, true},
		{"among jobs that died long ago", time.Second, time.Hour, 300, 0, true},
		{"in a rush that never ends", MaxAge, 0, 3000, 0, true},
	} {
		job := decrypting(now.Add(-test.age), 5)
		open := []*api.Job{job}
		for range test.others {
			open = append(open, decrypting(now.Add(-test.othersAge), test.shares))
		}
		gauge := Gauge{Open: func() []*api.Job { return open }}
		if got := gauge.Stuck(job, now); got != test.want {
			t.Errorf("%s: stuck is %v", test.name, got)
		}
	}
}

func TestASwampedReplicaCallsSparesLater(t *testing.T) {
	now := time.UnixMilli(1e12)
	for _, swamped := range []bool{false, true} {
		open := slices.Repeat([]*api.Job{decrypting(now.Add(-3*time.Second), 4)}, 300)
		gauge := Gauge{Open: func() []*api.Job { return open }, Swamped: func() bool { return swamped }}
		if stuck := gauge.Stuck(open[0], now); stuck == swamped {
			t.Errorf("swamped is %v, and stuck is %v", swamped, stuck)
		}
	}
}

func TestInTransit(t *testing.T) {
	drawn := time.UnixMilli(1e12)
	dealing := &api.Job{Stage: api.Stage_STAGE_KEYGEN, Drawn: &api.Drawn{TimeMs: drawn.UnixMilli()}}
	for _, test := range []struct {
		name           string
		job            *api.Job
		age, roundTrip time.Duration
		want           bool
	}{
		{"far apart", dealing, time.Second, 80 * time.Millisecond, true},
		{"in one room", dealing, 250 * time.Millisecond, time.Millisecond, false},
		{"with pings that are held up", dealing, maxTransit, time.Second, false},
		{"shares", decrypting(drawn, 0), 250 * time.Millisecond, 80 * time.Millisecond, false},
	} {
		if got := InTransit(test.job, drawn.Add(test.age), test.roundTrip); got != test.want {
			t.Errorf("%s: in transit is %v", test.name, got)
		}
	}
}

func TestStalledBacklogHoldsNobodyUp(t *testing.T) {
	closed := time.UnixMilli(1e12)
	for _, test := range []struct {
		name   string
		shares func(elapsed time.Duration) int
		want   bool
	}{
		{"everyone is still proving", func(time.Duration) int { return 0 }, false},
		{"shares keep coming", func(elapsed time.Duration) int { return int(elapsed / (300 * time.Millisecond)) }, false},
		{"half of all members are dead", func(time.Duration) int { return 3 }, true},
	} {
		var open []*api.Job
		gauge := Gauge{Open: func() []*api.Job { return open }}
		stuck := false
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += Freshness {
			open = slices.Repeat([]*api.Job{decrypting(closed, test.shares(elapsed))}, 300)
			stuck = stuck || gauge.Stuck(open[0], closed.Add(elapsed))
		}
		if stuck != test.want {
			t.Errorf("%s: stuck is %v", test.name, stuck)
		}
	}
}

func TestNoSpareIsCalledWhileTheBacklogIsFallingFast(t *testing.T) {
	closed := time.UnixMilli(1e12)
	open := slices.Repeat([]*api.Job{decrypting(closed, 0)}, 100)
	gauge, now := Gauge{Open: func() []*api.Job { return open }}, closed.Add(time.Second)
	gauge.Stuck(open[0], now)
	open = slices.Repeat([]*api.Job{decrypting(closed, 5)}, 100)
	if gauge.Stuck(open[0], now.Add(Freshness)) {
		t.Error("a job is stuck, though 500 shares have just come")
	}
	if !gauge.Stuck(open[0], now.Add(Freshness+200*time.Millisecond)) {
		t.Error("it is not stuck once they have stopped coming")
	}
}
