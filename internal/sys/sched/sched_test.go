package sched

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOrderAndDropping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var demand int
		s := New(1, func(tasks int) { demand = tasks })
		busy := make(chan struct{})
		go s.DoBy(t.Context(), Background, time.Time{}, func() error { <-busy; return nil })
		synctest.Wait()

		var ran []string
		queue := func(ctx context.Context, name string, class Class, in time.Duration) {
			go func() {
				err := s.DoBy(ctx, class, time.Now().Add(in), func() error { ran = append(ran, name); return nil })
				if !errors.Is(err, ctx.Err()) {
					t.Errorf("%s: got %v, want %v", name, err, ctx.Err())
				}
			}()
			synctest.Wait()
		}
		unwanted, drop := context.WithCancel(t.Context())
		queue(t.Context(), "prepare", Background, 0)
		queue(t.Context(), "first batch", Bulk, time.Second)
		queue(t.Context(), "second batch", Bulk, time.Second)
		queue(t.Context(), "late dealing", Urgent, time.Hour)
		queue(unwanted, "unwanted share", Urgent, time.Second)
		queue(t.Context(), "share", Urgent, time.Minute)
		drop()
		if synctest.Wait(); demand != 6 {
			t.Errorf("demand is %d with one task running and five waiting", demand)
		}
		close(busy)
		synctest.Wait()
		if want := []string{"share", "late dealing", "first batch", "second batch", "prepare"}; !slices.Equal(ran, want) || demand != 0 {
			t.Errorf("ran %q and left a demand of %d, want %q", ran, demand, want)
		}
	})
}

func TestSlotsAreNeitherExceededNorLost(t *testing.T) {
	const slots = 3
	s := New(slots, func(int) {})
	var running atomic.Int32
	var callers sync.WaitGroup
	for i := range 2000 {
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%50)*20*time.Microsecond)
			defer cancel()
			s.DoBy(ctx, Class(i%3), time.Now(), func() error {
				if running.Add(1) > slots {
					t.Error("more tasks than slots are running")
				}
				time.Sleep(time.Microsecond)
				running.Add(-1)
				return nil
			})
		})
	}
	if callers.Wait(); s.running != 0 || len(s.waiting) != 0 {
		t.Errorf("%d running and %d waiting after all have returned", s.running, len(s.waiting))
	}
}

func TestGovernorGivesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var processors, freed atomic.Int64
		var swamped atomic.Bool
		g := newGovernor(settings{
			setProcessors: func(n int) int { return int(processors.Swap(int64(n))) },
			freeMemory:    func() { freed.Add(1) },
		}, swamped.Load)
		expect := func(when string, wantProcessors int, wantFreed int64) {
			t.Helper()
			time.Sleep(10 * restAfter)
			if processors.Load() != int64(wantProcessors) || freed.Load() != wantFreed {
				t.Errorf("%s: %d processors and %d frees, want %d and %d", when, processors.Load(), freed.Load(), wantProcessors, wantFreed)
			}
		}
		expect("after starting", 1, 1)
		g.Demand(1)
		expect("with one task", 1, 1)
		g.Demand(1000)
		expect("with a backlog", Slots(), 1)
		release := g.Hold()
		g.Demand(0)
		expect("while held", Slots(), 1)
		swamped.Store(true)
		release()
		expect("while the network is swamped", Slots(), 1)
		swamped.Store(false)
		expect("at rest", 1, 2)
		expect("still at rest", 1, 2)
	})
}

func TestMemoryIsKeptOnlyForWorkThatIsDueSoon(t *testing.T) {
	for due, want := range map[time.Duration]time.Duration{soon / 2: soon/2 + restAfter, 2 * soon: restAfter} {
		synctest.Test(t, func(t *testing.T) {
			began, freed := time.Now(), make(chan time.Time, 1)
			g := newGovernor(settings{func(int) int { return 0 }, func() { freed <- time.Now() }}, func() bool { return false })
			g.Expect(due)
			if after := (<-freed).Sub(began); after != want {
				t.Errorf("with work due after %v, memory was given back after %v", due, after)
			}
		})
	}
}

func TestPollsWithOneDeadlineGoByNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, busy := New(1, func(int) {}), make(chan struct{})
		go s.Do(t.Context(), Urgent, func() error { <-busy; return nil })
		synctest.Wait()
		var ran []uint64
		for _, poll := range []uint64{3, 1, 9, 2} {
			deadline := time.Now().Add(time.Minute)
			if poll == 9 {
				deadline = time.Now().Add(time.Second)
			}
			go s.DoFor(t.Context(), Urgent, deadline, poll, func() error { ran = append(ran, poll); return nil })
			synctest.Wait()
		}
		close(busy)
		if synctest.Wait(); !slices.Equal(ran, []uint64{9, 1, 2, 3}) {
			t.Errorf("they ran in the order %v", ran)
		}
	})
}
