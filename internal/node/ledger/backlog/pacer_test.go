package backlog

import (
	"slices"
	"sync"
	"sync/atomic"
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
		{"there is room", 13, 0, 0, time.Minute, 0},
		{"the others lack little", 75, 5, 0, time.Minute, 0},
		{"the others are far away", 70, 0, 80 * time.Millisecond, time.Minute, 0},
		{"the others never finish", 34, 0, 0, time.Minute, maxRoomAge},
		{"the close is near", 34, 0, 0, 4 * time.Second, 2*time.Second + pastHalfway},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			open := slices.Repeat([]*api.Job{dealing(began, test.dealings)}, test.others)
			pacer := NewPacer(func() View { return View{Open: open, Now: time.Now(), RoundTrip: test.roundTrip} })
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
		filled := time.Now()
		time.AfterFunc(time.Second+Freshness/2, done)
		pacer.Wait(t.Context(), requested(began, time.Minute), began)
		if got := time.Since(filled); got != time.Second+Freshness {
			t.Errorf("waited %v for a place that came free after a second", got)
		}
	})
}

// rush draws 300 jobs on a machine that makes so many keys a second, and lags once
// it has a second's work. It returns how long they took, and the most at once after the first seconds.
func rush(t *testing.T, keysPerSecond int) (took time.Duration, most int) {
	synctest.Test(t, func(t *testing.T) {
		began, drawn, keyed, looked := time.Now(), 0, 0.0, time.Now()
		pacer := NewPacer(func() View {
			keyed = min(keyed+time.Since(looked).Seconds()*float64(keysPerSecond), float64(drawn))
			looked = time.Now()
			view := View{Open: slices.Repeat([]*api.Job{dealing(looked, 0)}, drawn-int(keyed)), Now: looked}
			if len(view.Open) > keysPerSecond {
				view.Lag = maxLag
			}
			if time.Since(began) > 3*time.Second {
				most = max(most, len(view.Open))
			}
			return view
		})
		for ; drawn < 300; drawn++ {
			pacer.Wait(t.Context(), requested(began, 10*time.Minute), time.Now())()
		}
		took = time.Since(began)
	})
	return took, most
}

// 300 jobs are requested together, on a machine that cannot make their keys in time.
func TestOverdueDrawsDoNotSwampALeaderThatLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keysPerSecond = 2
		var mu sync.Mutex
		began, looked, drawn, keyed, most := time.Now(), time.Now(), 0, 0.0, 0
		pacer := NewPacer(func() View {
			mu.Lock()
			defer mu.Unlock()
			keyed = min(keyed+time.Since(looked).Seconds()*keysPerSecond, float64(drawn))
			looked = time.Now()
			return View{Open: slices.Repeat([]*api.Job{dealing(looked, 0)}, drawn-int(keyed)), Now: looked, Lag: maxLag}
		})
		var draws sync.WaitGroup
		for id := range uint64(300) {
			draws.Go(func() {
				job := requested(began, 100*time.Second)
				job.Id = id
				defer pacer.Wait(t.Context(), job, began)()
				mu.Lock()
				defer mu.Unlock()
				if time.Now().UnixMilli() < job.DeadlineMs {
					drawn++
					most = max(most, drawn-int(keyed))
				}
			})
		}
		draws.Wait()
		if most > firstWidth/60+1 || drawn < 100*keysPerSecond {
			t.Errorf("%d jobs were drawn in time, and %d were dealt at once", drawn, most)
		}
	})
}

func TestAnOverdueJobIsDrawnIfProcessorsAreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		pacer := NewPacer(func() View {
			return View{Open: slices.Repeat([]*api.Job{dealing(time.Now(), 0)}, 100), Now: time.Now()}
		})
		pacer.Wait(t.Context(), requested(began, time.Minute), began)()
		if got := time.Since(began); got != 30*time.Second+pastHalfway {
			t.Errorf("it waited %v behind jobs that never finish", got)
		}
	})
}

func TestTheWindowFindsWhatAMachineCanTake(t *testing.T) {
	for _, keysPerSecond := range []int{5, 10, 20, 75} {
		took, most := rush(t, keysPerSecond)
		if busy := 300 * time.Second / time.Duration(keysPerSecond); took > busy || most > keysPerSecond+1 {
			t.Errorf("at %d keys a second, the draws took %v, and %d jobs were dealt at once", keysPerSecond, took, most)
		}
	}
}

func TestALeaderThatAlwaysLagsStillDraws(t *testing.T) {
	var w window
	for now := range 100 {
		if !w.admits(narrowest-1, View{Now: time.Unix(1e9+int64(now), 0), Lag: time.Second}) {
			t.Fatalf("the window has shut after %d s", now)
		}
	}
}

func TestJobsThatCanWaitNoLongerDoNotGoTogether(t *testing.T) {
	began, bySecond := time.UnixMilli(1e12), map[time.Duration]int{}
	for id := range uint64(300) {
		job := requested(began, 2*time.Minute)
		job.Id = id
		wait := latestDraw(job).Sub(began).Truncate(time.Second)
		if bySecond[wait]++; wait < time.Minute || wait > 90*time.Second || bySecond[wait] > 15 {
			t.Fatalf("job %d is the %dth to go after %v", id, bySecond[wait], wait)
		}
	}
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

func TestRoomIsTakenBeforeTheTurnPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn, held, always := newTurn(), false, func() bool { return true }
		await(t.Context(), turn, time.Time{}, time.Minute, always, func() { held = !await(t.Context(), turn, time.Time{}, time.Second, always, func() {}) })
		if !held {
			t.Error("the next draw could have seen the same room")
		}
	})
}

// A meeting's motion comes behind 200 polls that close in an hour, on a machine that makes two keys a second.
func TestAJobThatClosesSoonIsDrawnBeforeThoseThatCanWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyTakes = 500 * time.Millisecond
		var drawn atomic.Int64
		began := time.Now()
		pacer := NewPacer(func() View {
			keyed := min(int64(time.Since(began)/keyTakes), drawn.Load())
			return View{Open: slices.Repeat([]*api.Job{dealing(time.Now(), 0)}, int(drawn.Load()-keyed)), Now: time.Now(), Lag: maxLag}
		})
		var patient sync.WaitGroup
		defer patient.Wait()
		for range 200 {
			patient.Go(func() {
				defer pacer.Wait(t.Context(), requested(began, time.Hour), began)()
				drawn.Add(1)
			})
		}
		time.Sleep(20 * time.Second)
		asked := time.Now()
		pacer.Wait(t.Context(), requested(asked, time.Minute), asked)()
		if waited := time.Since(asked); waited > 3*keyTakes || drawn.Load() > 100 {
			t.Errorf("it waited for %v, by when %d others were drawn", waited, drawn.Load())
		}
	})
}

// The log's clock may be some milliseconds behind the pacer's. At a tie the rules would name members who had no fair time.
func TestAJobThatIsHeldBackWaitsForLongerThanItThenHas(t *testing.T) {
	began := time.UnixMilli(1e12)
	for _, span := range []time.Duration{4 * time.Second, 18613 * time.Millisecond, time.Minute} {
		drawn := latestDraw(requested(began, span)).Add(-10 * time.Millisecond)
		if waited, had := drawn.Sub(began), began.Add(span).Sub(drawn); waited <= had {
			t.Errorf("it waits for %v, and has %v", waited, had)
		}
	}
}
