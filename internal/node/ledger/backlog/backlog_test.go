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

func TestAnchorsGiveWayToARushOfKeys(t *testing.T) {
	now := time.UnixMilli(1e12)
	for _, test := range []struct {
		name string
		open []*api.Job
		want bool
	}{
		{"a few keys", slices.Repeat([]*api.Job{dealing(now, 0)}, 5), false},
		{"many keys", slices.Repeat([]*api.Job{dealing(now, 0)}, 50), true},
		{"many draws", slices.Repeat([]*api.Job{requested(now, time.Minute)}, 50), true},
		{"jobs that died long ago", slices.Repeat([]*api.Job{dealing(now.Add(-MaxAge), 0)}, 50), false},
	} {
		gauge := Gauge{Open: func() []*api.Job { return test.open }}
		if got := !gauge.AdmitAnchor(1, 1, now, 0, 0); got != test.want {
			t.Errorf("%s: giving way is %v", test.name, got)
		}
	}
}

func TestAnchorsAreAdmittedAsOthersArriveOrLapse(t *testing.T) {
	now := time.UnixMilli(1e12)
	job := &api.Job{Id: 1, Stage: api.Stage_STAGE_VOTING}
	gauge := Gauge{Open: func() []*api.Job { return []*api.Job{job} }}
	var member uint32
	var lag time.Duration
	expect := func(when string, after time.Duration, want int) {
		t.Helper()
		now = now.Add(after)
		admitted := 0
		for range 2 * anchorWindow {
			if member++; gauge.AdmitAnchor(job.Id, member, now, 0, lag) {
				admitted++
			}
		}
		if admitted != want {
			t.Errorf("%s: %d admitted, want %d", when, admitted, want)
		}
	}
	expect("at first", 0, anchorWindow)
	expect("while none has come", time.Second, 0)
	job.Anchors = []*api.Anchor{{Member: 1}, {Member: 2}}
	expect("when two have come", time.Second, 2)
	expect("long after", anchorPatience, anchorWindow)
	lag = maxLag
	expect("when the replica lags", anchorPatience, laggingAnchorWindow)
	lag = grossLag
	expect("when it lags grossly", anchorPatience, leastAnchorWindow)
}
