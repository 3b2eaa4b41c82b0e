// Package procpace gives a process no more processors than it can keep busy.
//
// A message passes through half a dozen goroutines on its way in or out. With
// processors to spare, the runtime wakes a thread at each of those steps, which
// finds nothing to do and sleeps again. On a virtual machine that costs about as
// much as the work itself. With few processors, the goroutines simply take turns.
package procpace

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/host"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// interval is how often the process looks whether it needs more.
	interval = 50 * time.Millisecond
	// longWait is more than the runtime lets one goroutine keep another waiting.
	longWait = 25 * time.Millisecond

	// A long wait, or an interval in which the processors were fullLoad busy, multiplies them by growth.
	fullLoad, growth = 0.85, 4
	// After calmLooks with neither, they are halved if the rest would be under lightLoad.
	calmLooks, lightLoad = 6, 0.6
)

// Run paces the whole process until ctx ends. It leaves the processors alone if
// the environment has GOMAXPROCS.
func Run(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	pace(ctx, runtime.GOMAXPROCS(0))
}

// pace starts from the processors that the process has, and gives it up to most.
func pace(ctx context.Context, most int) {
	defer runtime.SetDefaultGOMAXPROCS()
	waits := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	var lateWakings uint64
	read := func() reading {
		metrics.Read(waits)
		return reading{time.Now(), host.CPUTime(), lateWakings + countFrom(waits[0].Value.Float64Histogram(), longWait)}
	}
	p := newPacer(read(), runtime.GOMAXPROCS(0), most)
	sleep.Every(ctx, interval, func(late time.Duration) {
		// The runtime's own count misses the time for which the kernel keeps its thread waiting.
		if late > longWait {
			lateWakings++
		}
		// Each change stops the world.
		if had := p.processors; p.look(read()) != had {
			runtime.GOMAXPROCS(p.processors)
		}
	})
}

// A reading has the process's totals since it started.
type reading struct {
	at        time.Time
	cpu       time.Duration
	longWaits uint64
}

// coresSince is how many were busy, on average.
func (r reading) coresSince(before reading) float64 {
	return (r.cpu - before.cpu).Seconds() / r.at.Sub(before.at).Seconds()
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
	processors, most int
	last, calmSince  reading
	calm             int // looks since calmSince
}

func newPacer(first reading, processors, most int) *pacer {
	return &pacer{processors: processors, most: most, last: first, calmSince: first}
}

// look returns how many processors the process should have. One that is starved by
// its neighbours uses little CPU however much work it has, but it is kept waiting.
func (p *pacer) look(now reading) int {
	short := now.longWaits > p.last.longWaits || now.coresSince(p.last) > fullLoad*float64(p.processors)
	p.last = now
	p.calm++
	switch half := (p.processors + 1) / 2; {
	case short:
		p.processors = min(growth*p.processors, p.most)
	case p.calm < calmLooks:
		return p.processors
	case now.coresSince(p.calmSince) < lightLoad*float64(half):
		p.processors = half
	}
	p.calm, p.calmSince = 0, now
	return p.processors
}
