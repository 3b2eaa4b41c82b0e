// Package heappace sets the garbage collector's pace for a process whose work
// comes in bursts.
//
// Go lets the heap grow to twice what is live, and gives the rest back to the
// kernel. In a burst that doubles a large heap, and after it the memory is gone
// again just before the next burst has to fault it back in. So this package caps
// the heap's goal, and lets it fall only slowly. It is not a memory limit, which
// would have the collector run without pause if the live heap outgrew it.
package heappace

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	interval = 50 * time.Millisecond
	// keepWarm is how long a goal is kept after it was last needed.
	keepWarm = 3 * time.Minute
	// minPercent is the growth that is allowed however much is live.
	minPercent     = 25
	defaultPercent = 100
	// minLive is about what the runtime's own least goal is scaled from.
	minLive = 4 << 20
	// A small heap may grow by what is allocated in churnPeriod, up to a churnShare of the ceiling.
	// A box throws away 100 KB for each ballot, and would otherwise collect several times a second.
	churnPeriod, churnShare = 2 * time.Second, 4
)

// allowed is what [Allow] was last given.
var allowed atomic.Uint64

// Allow raises the ceiling, for a process that holds more than that was chosen for. Each call takes the place of the last.
func Allow(bytes uint64) { allowed.Store(bytes) }

// Run paces the whole process until ctx ends, so that its heap stays under
// ceiling bytes unless four fifths of that are live. It leaves the pace alone if
// the environment has GOGC.
func Run(ctx context.Context, ceiling uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultPercent)
	p, percent := pacer{ceiling: ceiling}, defaultPercent
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	sleep.Every(ctx, interval, func(time.Duration) {
		metrics.Read(heap)
		p.allowed = allowed.Load()
		p.noteAllocated(time.Now(), heap[1].Value.Uint64())
		// Setting it stops the world, so only when it has changed.
		if next := p.percent(time.Now(), heap[0].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	})
}

type pacer struct {
	ceiling uint64
	allowed uint64 // beyond the ceiling
	goal    uint64
	needed  time.Time // when the live heap last called for a goal this high
	// churn is what was allocated in the last whole period. The present one began at since, with allocated in all.
	churn, allocated uint64
	since            time.Time
}

func (p *pacer) noteAllocated(now time.Time, total uint64) {
	if now.Sub(p.since) >= churnPeriod {
		p.churn, p.allocated, p.since = total-p.allocated, total, now
	}
}

// percent is how far the heap may grow beyond what is live.
func (p *pacer) percent(now time.Time, live uint64) int {
	live = max(live, minLive)
	usual := max(min(2*live, p.ceiling+p.allowed), min(live+p.churn, p.ceiling/churnShare))
	if usual >= p.goal || now.Sub(p.needed) > keepWarm {
		p.goal, p.needed = usual, now
	}
	return max(int(p.goal*100/live)-100, minPercent)
}
