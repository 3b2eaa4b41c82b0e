package sched

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
)

func TestOrderAndLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewSparing(1)
		started, finish := make(chan string, 10), make(chan struct{})
		submit := func(ctx context.Context, class Class, name string) {
			go pool.Do(ctx, class, func() error {
				started <- name
				<-finish
				return nil
			})
			synctest.Wait()
		}
		abandoned, abandon := context.WithCancel(t.Context())
		submit(t.Context(), Bulk, "dealing 1")
		submit(abandoned, Bulk, "abandoned")
		submit(t.Context(), Bulk, "dealing 2")
		submit(t.Context(), Urgent, "share")
		submit(t.Context(), Small, "certificate")
		abandon()
		synctest.Wait()
		if len(started) != 2 || pool.Waiting(Bulk) != 1 {
			t.Fatalf("%d started and %d dealings wait, want 2 and 1", len(started), pool.Waiting(Bulk))
		}

		var order []string
		for range 4 {
			order = append(order, <-started)
			finish <- struct{}{}
			synctest.Wait()
		}
		if want := []string{"dealing 1", "certificate", "share", "dealing 2"}; !slices.Equal(order, want) {
			t.Errorf("work started in the order %q, want %q", order, want)
		}
		failure := errors.New("bad proof")
		if err := pool.Do(t.Context(), Bulk, func() error { return failure }); err != failure {
			t.Errorf("Do returned %v, want the work's error", err)
		}
	})
}
