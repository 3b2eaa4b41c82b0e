package heappace

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Warm writes to so many bytes of heap, and keeps the heap's goal from falling below that until release is called.
// A burst then takes no new pages. On a fresh virtual machine each of those waits for the host, often with a lock held.
func Warm(size uint64) (release func()) {
	before := debug.SetGCPercent(-1)
	touch(size)
	percent, live := 0, []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	pace := func(time.Duration) {
		metrics.Read(live)
		if next := max(defaultPercent, int(size*100/max(live[0].Value.Uint64(), minLive))-100); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
	pace(0)
	ctx, stop := context.WithCancel(context.Background())
	var pacing sync.WaitGroup
	pacing.Go(func() { sleep.Every(ctx, interval, pace) })
	return func() {
		stop()
		pacing.Wait()
		debug.SetGCPercent(before)
	}
}

func touch(size uint64) {
	var writers sync.WaitGroup
	shares := uint64(runtime.GOMAXPROCS(0))
	for range shares {
		writers.Go(func() {
			share := make([]byte, size/shares)
			for at := 0; at < len(share); at += os.Getpagesize() {
				share[at] = 1
			}
		})
	}
	writers.Wait()
}
