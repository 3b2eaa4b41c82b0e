package backlog

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSparesOfOneRoundShareOneLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var looks atomic.Int64
		// Round r is due after r seconds, and then lacks r messages.
		bench := Bench[int]{Need: func(round int) (int, bool) {
			looks.Add(1)
			return round, time.Since(began) >= time.Duration(round)*time.Second
		}}
		var spares sync.WaitGroup
		for i := range 300 {
			spares.Go(func() {
				round := i % 3
				missing, err := bench.Await(t.Context(), round)
				if waited := time.Since(began); missing != round || err != nil || waited != time.Duration(round)*time.Second {
					t.Errorf("round %d: %d missing, %v, after %v", round, missing, err, waited)
				}
			})
		}
		spares.Wait()
		if want := int64(300 + 3*time.Second/Freshness); looks.Load() > want {
			t.Errorf("%d looks, want at most %d", looks.Load(), want)
		}
	})
}

// The bubble would not end if the bench's goroutine went on.
func TestABenchThatAllHaveLeftIsNotLookedAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bench := Bench[int]{Need: func(int) (int, bool) { return 1, false }}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := bench.Await(ctx, 1); err == nil {
			t.Error("a spare was called")
		}
		time.Sleep(2 * Freshness)
	})
}
