// Package lag tells whether this process has more work than processors.
package lag

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	interval = 20 * time.Millisecond
	// A look that finds none makes up for so many that did.
	idleWeight = 2
	// mostDebt is made up for in two idle seconds.
	mostDebt = 200
)

// A Backlog tells whether the process keeps up with its input. Requests that lie unread in a socket are in no queue
// that it can measure, and need not delay its timers by much. But while there are any, it never runs out of work.
// It is safe for concurrent use.
type Backlog struct {
	since atomic.Pointer[time.Time]
}

// Since returns since when the process has mostly been behind, or else the time now. Nothing has had to wait for longer.
func (b *Backlog) Since() time.Time {
	if since := b.since.Load(); since != nil {
		return *since
	}
	return time.Now()
}

// Run looks until ctx ends.
func (b *Backlog) Run(ctx context.Context) {
	debt := 0
	sleep.Every(ctx, interval, func(late time.Duration) {
		if late > 0 && Runnable() > 0 { // on simulated time, work delays nothing
			debt = min(debt+1, mostDebt)
			b.since.CompareAndSwap(nil, new(time.Now().Add(-late)))
		} else if debt = max(0, debt-idleWeight); debt == 0 {
			b.since.Store(nil)
		}
	})
}

// Runnable counts the goroutines that wait for a processor, or only for a [Mutex].
func Runnable() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64()) + int(lockedOut.Load())
}
