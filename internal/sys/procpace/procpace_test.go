package procpace

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestPacer(t *testing.T) {
	now := reading{at: time.Now()}
	p := newPacer(now, 32, 32)
	// run offers work for so many cores, and returns the processors that it ends with.
	run := func(d time.Duration, cores float64) int {
		for range d / interval {
			now.at, now.cpu = now.at.Add(interval), now.cpu+time.Duration(min(cores, float64(p.processors))*float64(interval))
			p.look(now)
		}
		return p.processors
	}
	want := func(what string, got, want int) {
		t.Helper()
		if got != want {
			t.Errorf("%s: %d processors, want %d", what, got, want)
		}
	}
	want("just started", run(interval, 0), 32)
	want("idle", run(2*time.Second, 0), 1)
	want("half a core", run(time.Minute, 0.5), 1)
	want("a rush", run(3*interval, 20), 32)
	want("a long rush", run(time.Minute, 20), 32)
	want("three cores", run(2*time.Second, 3), 8)
	want("a whole core", run(time.Minute, 1), 2)
	want("idle again", run(time.Second, 0), 1)
	for range 20 {
		now.longWaits++
		run(4*interval, 0.01)
	}
	want("starved", p.processors, 32)
}

// allProcessors gives the process all that the machine has, and returns how many.
func allProcessors(t *testing.T) int {
	t.Setenv("GOMAXPROCS", "")
	runtime.SetDefaultGOMAXPROCS()
	all := runtime.GOMAXPROCS(0)
	if all == 1 {
		bugtest.Lack(t, "a second processor")
	}
	return all
}

func await(t *testing.T, processors int) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); runtime.GOMAXPROCS(0) != processors; time.Sleep(interval) {
		if time.Now().After(deadline) {
			t.Fatalf("there are %d processors, want %d", runtime.GOMAXPROCS(0), processors)
		}
	}
}

// Time is simulated, since busy neighbours would make the process wake late.
func TestAnIdleProcessKeepsOneProcessor(t *testing.T) {
	all := allProcessors(t)
	synctest.Test(t, func(t *testing.T) {
		go Run(t.Context())
		await(t, 1)
	})
	if got := runtime.GOMAXPROCS(0); got != all {
		t.Errorf("Run left %d processors, want %d", got, all)
	}
}

func TestProcessorsComeBackForABacklog(t *testing.T) {
	all := allProcessors(t)
	runtime.GOMAXPROCS(1)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { pace(ctx, all) })
	// The pacer rightly stops short of all unless there is work for all.
	for range 2 * all {
		running.Go(func() {
			for ctx.Err() == nil {
			}
		})
	}
	await(t, all)
}
