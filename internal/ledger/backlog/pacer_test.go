package backlog

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func requested(at time.Time, drawWindow time.Duration) *api.Job {
	return &api.Job{
		Stage:      api.Stage_STAGE_DRAWING,
		DeadlineMs: at.Add(drawWindow).UnixMilli(),
		Requested:  &api.Requested{TimeMs: at.UnixMilli(), Spec: &api.JobSpec{Committee: 10, Threshold: 6}},
	}
}

func dealing(drawn time.Time, dealings int) *api.Job {
	job := requested(drawn, 0)
	job.Stage, job.Drawn, job.Dealings = api.Stage_STAGE_KEYGEN, &api.Drawn{TimeMs: drawn.UnixMilli()}, make([]*api.Dealing, dealings)
	return job
}

func TestPacer(t *testing.T) {
	for _, test := range []struct {
		name                  string
		others, dealings      int
		roundTrip, drawWindow time.Duration
		want                  time.Duration
	}{
		{"there is room", 33, 0, 0, time.Minute, 0},
		{"the others lack little", 150, 5, 0, time.Minute, 0},
		{"the others are far away", 150, 0, 80 * time.Millisecond, time.Minute, 0},
		{"the others never finish", 34, 0, 0, time.Minute, maxRoomAge},
		{"the close is near", 34, 0, 0, 4 * time.Second, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			open := slices.Repeat([]*api.Job{dealing(began, test.dealings)}, test.others)
			pacer := NewPacer(func() View { return View{open, time.Now(), test.roundTrip} })
			pacer.Wait(t.Context(), requested(began, test.drawWindow), began)()
			if got := time.Since(began); got != test.want {
				t.Errorf("%s: waited %v, want %v", test.name, got, test.want)
			}
		})
	}
}

func TestDrawsUnderWayTakeRoomThoughLoadDelaysThePings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, roundTrip := time.Now(), time.Duration(0)
		pacer := NewPacer(func() View {
			roundTrip += 10 * time.Millisecond
			return View{Now: time.Now(), RoundTrip: roundTrip}
		})
		var done func()
		for range 34 {
			done = pacer.Wait(t.Context(), requested(began, time.Minute), began)
		}
		time.AfterFunc(time.Second+Freshness/2, done)
		pacer.Wait(t.Context(), requested(began, time.Minute), began)
		if got := time.Since(began); got != time.Second+Freshness {
			t.Errorf("waited %v for a place that came free after a second", got)
		}
	})
}

func TestAPacedRushIsNotTakenForAStalledOne(t *testing.T) {
	began := time.UnixMilli(1e12)
	var open []*api.Job
	gauge := Gauge{Open: func() []*api.Job { return open }}
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += Freshness {
		now, undrawn := began.Add(elapsed), 250-int(elapsed/(100*time.Millisecond))
		open = slices.Repeat([]*api.Job{dealing(now.Add(-2*time.Second), 3)}, 60)
		open = append(open, slices.Repeat([]*api.Job{requested(began, time.Minute)}, undrawn)...)
		if gauge.Stuck(open[0], now) {
			t.Fatalf("spares are called after %v", elapsed)
		}
	}
}
