package lag

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// behindAfter is how many looks in a row must find work waiting.
const behindAfter = 5

// A Backlog tells whether the process keeps up with its input. Requests that lie unread in a socket are in no queue
// that it can measure, and need not delay its timers by much. But while there are any, it never runs out of work.
// It is safe for concurrent use.
type Backlog struct{ busyLooks atomic.Int64 }

// Behind reports whether work has been waiting for a processor throughout the last tenth of a second or more.
func (b *Backlog) Behind() bool { return b.busyLooks.Load() >= behindAfter }

// Run looks until ctx ends.
func (b *Backlog) Run(ctx context.Context) {
	for ctx.Err() == nil {
		due := time.Now().Add(interval)
		time.Sleep(interval)
		if time.Now().After(due) && Runnable() > 0 { // on simulated time, work delays nothing
			b.busyLooks.Add(1)
		} else {
			b.busyLooks.Store(0)
		}
	}
}

// Runnable counts the goroutines that wait for a processor.
func Runnable() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}
