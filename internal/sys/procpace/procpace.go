// Package procpace keeps a lightly loaded process to one processor.
//
// A message passes through half a dozen goroutines on its way in or out. With
// processors to spare, the runtime wakes a thread at each of those steps, which
// finds nothing to do and sleeps again. On a virtual machine that costs about as
// much as the work itself. With one processor, the goroutines simply take turns.
package procpace

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/host"
)

const (
	// interval is how often a process with one processor looks whether it needs more.
	interval = 50 * time.Millisecond
	// longWait is how long a goroutine must have waited for its turn to bring
	// every processor back. It is more than the runtime lets another one run.
	longWait = 25 * time.Millisecond
	// A process is lightly loaded after calmFor with no long wait, and no second
	// in which it used more than lightLoad of a core.
	calmFor   = 5 * time.Second
	lightLoad = 0.35
)

// Run paces the whole process until ctx ends. It leaves the processors alone if
// the environment has GOMAXPROCS.
func Run(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	waits := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	var lateWakings uint64
	read := func() reading {
		metrics.Read(waits)
		return reading{time.Now(), host.CPUTime(), lateWakings + countFrom(waits[0].Value.Float64Histogram(), longWait)}
	}
	p, single := newPacer(read()), false
	for {
		pause := time.Second
		if single {
			pause = interval
		}
		due := time.Now().Add(pause)
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		// The runtime's own count misses the time for which the kernel keeps its thread waiting.
		if time.Since(due) > longWait {
			lateWakings++
		}
		// Each change stops the world.
		switch light := p.light(read()); {
		case light && !single:
			single = true
			runtime.GOMAXPROCS(1)
		case !light && single:
			single = false
			runtime.SetDefaultGOMAXPROCS()
		}
	}
}

// A reading has the process's totals since it started.
type reading struct {
	at        time.Time
	cpu       time.Duration
	longWaits uint64
}

func countFrom(h *metrics.Float64Histogram, least time.Duration) (total uint64) {
	for i, count := range h.Counts {
		if h.Buckets[i] >= least.Seconds() {
			total += count
		}
	}
	return total
}

type pacer struct {
	second reading // at the start of the second that is being measured
	busyAt time.Time
}

func newPacer(first reading) *pacer { return &pacer{second: first, busyAt: first.at} }

// light reports whether one processor is enough. A process that is starved by
// its neighbours uses little CPU however much work it has, but it is kept waiting.
func (p *pacer) light(now reading) bool {
	elapsed := now.at.Sub(p.second.at)
	load := (now.cpu - p.second.cpu).Seconds() / max(elapsed, time.Second).Seconds()
	busy := load > lightLoad || now.longWaits > p.second.longWaits
	if busy {
		p.busyAt = now.at
	}
	if busy || elapsed >= time.Second {
		p.second = now
	}
	return now.at.Sub(p.busyAt) >= calmFor
}
