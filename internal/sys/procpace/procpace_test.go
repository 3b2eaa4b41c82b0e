package procpace

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestPacer(t *testing.T) {
	now := reading{at: time.Now()}
	p := newPacer(now)
	// run goes on at so many cores, and returns whether the load ends up light.
	run := func(d time.Duration, cores float64) (light bool) {
		for range d / interval {
			now.at, now.cpu = now.at.Add(interval), now.cpu+time.Duration(cores*float64(interval))
			light = p.light(now)
		}
		return light
	}
	want := func(what string, got, want bool) {
		t.Helper()
		if got != want {
			t.Errorf("%s: light is %v", what, got)
		}
	}
	want("just started", run(calmFor-time.Second, 0), false)
	want("idle", run(time.Second, 0), true)
	want("a light load", run(time.Minute, 0.2), true)
	want("one short burst", run(interval, 1), true)
	want("a whole core", run(time.Second/2, 1), false)
	want("half a core", run(time.Minute, 0.5), false)
	want("a lull", run(calmFor-2*time.Second, 0), false)
	want("idle again", run(2*time.Second, 0), true)
	for range 20 {
		now.longWaits++
		want("starved", run(interval, 0.01), false)
		want("starved a moment ago", run(time.Second, 0.01), false)
	}
}

func TestProcessorsComeBackForABacklog(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	runtime.SetDefaultGOMAXPROCS()
	all := runtime.GOMAXPROCS(0)
	if all == 1 {
		bugtest.Lack(t, "a second processor")
	}
	await := func(processors int) {
		t.Helper()
		for deadline := time.Now().Add(2 * time.Minute); runtime.GOMAXPROCS(0) != processors; time.Sleep(interval) {
			if time.Now().After(deadline) {
				t.Fatalf("there are %d processors, want %d", runtime.GOMAXPROCS(0), processors)
			}
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { Run(ctx) })
	await(1)
	for range 8 {
		running.Go(func() {
			for ctx.Err() == nil {
			}
		})
	}
	await(all)
}
