package limit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACrowdOfNewcomersMakesABudgetShort(t *testing.T) {
	for name, c := range map[string]struct {
		callers, each int
		lasts         time.Duration
		short         bool
	}{
		"a crowd":            {callers: 250, each: 1 << 20, lasts: stale / 2, short: true},
		"one greedy caller":  {callers: 1, each: 1 << 20, lasts: stale / 2},
		"callers that stall": {callers: 250, each: 1 << 20, lasts: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, short := NewBudget(16<<20, 16<<20), false
				gap := stale / 100
				if c.lasts > stale { // more slowly than they fill it afresh
					gap = stale / 10
				}
				for i := range 250 {
					evicted := make(chan struct{})
					hold := b.Hold(at(i%c.callers), func() { close(evicted) })
					if !hold.Grow(c.each) {
						hold.Release()
					}
					go func() {
						select {
						case <-evicted:
						case <-time.After(c.lasts):
						}
						hold.Release()
					}()
					time.Sleep(gap)
					short = short || b.IsShort()
				}
				if time.Sleep(c.lasts + stale); short != c.short || b.IsShort() {
					t.Errorf("it was short: %v; and still is: %v", short, b.IsShort())
				}
			})
		})
	}
}
