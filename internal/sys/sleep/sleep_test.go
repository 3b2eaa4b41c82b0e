package sleep

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPeriodicWorkSharesItsWakings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var often, seldom []time.Time
		var both sync.WaitGroup
		both.Go(func() { Every(ctx, 50*time.Millisecond, func(time.Duration) { often = append(often, time.Now()) }) })
		time.Sleep(7 * time.Millisecond)
		both.Go(func() { Every(ctx, 250*time.Millisecond, func(time.Duration) { seldom = append(seldom, time.Now()) }) })
		both.Wait()
		apart := slices.ContainsFunc(seldom, func(at time.Time) bool { return !slices.ContainsFunc(often, at.Equal) })
		if len(often) < 19 || len(often) > 20 || len(seldom) < 3 || apart {
			t.Errorf("one woke at %v, and the other at %v", often, seldom)
		}
	})
}
