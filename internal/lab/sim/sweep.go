package sim

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// Sweep runs the schedules that draw gives for count seeds on every processor, until ctx ends. It
// reports them one at a time, in no particular order.
func Sweep(ctx context.Context, draw func(seed uint64) *Schedule, first, count uint64, report func(*Schedule, Result)) {
	var taken atomic.Uint64
	var reporting sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
				schedule := draw(first + n - 1)
				result := Run(schedule, nil)
				reporting.Lock()
				report(schedule, result)
				reporting.Unlock()
			}
		})
	}
	workers.Wait()
}
