package deploy

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	tick = 50 * time.Millisecond
	// The disk is tried once in so many ticks.
	ticksPerSync = 4
	// A node is at work once it has been busy at so many ticks in a row. On a
	// crowded machine, its heartbeats alone keep it busy at one tick in three.
	ticksOfWork = 3
)

// A clock is the real one, except that it stops while the machine stands still: when
// this process gets no processor, or the disk stalls, for more than a whole tick.
type clock struct {
	began time.Time
	ticks atomic.Int64
}

func startClock(t *testing.T) *clock {
	c := &clock{began: time.Now()}
	file := must(os.Create(filepath.Join(t.TempDir(), "clock")))
	var stopped atomic.Bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range time.Tick(tick) { // which drops ticks for a slow reader
			if stopped.Load() {
				return
			}
			if c.ticks.Add(1)%ticksPerSync == 0 {
				must(file.WriteAt([]byte{1}, 0))
				must(0, file.Sync())
			}
		}
	}()
	t.Cleanup(func() {
		stopped.Store(true)
		<-done
		file.Close()
	})
	return c
}

func (c *clock) now() time.Duration { return time.Duration(c.ticks.Load()) * tick }

func (c *clock) sleep(d time.Duration) {
	for until := c.now() + d; c.now() < until; {
		time.Sleep(until - c.now())
	}
}

// real returns how long d has taken by the real clock, on average so far.
func (c *clock) real(d time.Duration) time.Duration {
	return time.Duration(float64(d) * float64(time.Since(c.began)) / float64(max(c.now(), tick)))
}

// idleDuring returns for how much of the time that steps take no node is at work.
// A slow processor or disk adds little to that; a timeout or a sleep adds its length.
func (s *site) idleDuring(steps func()) time.Duration {
	var ticks atomic.Int64
	var done atomic.Bool
	var watching sync.WaitGroup
	defer watching.Wait()
	defer done.Store(true)
	machines := s.machines()
	watching.Go(func() {
		busyFor := make([]int, len(machines)) // in ticks
		for next := time.Tick(tick); !done.Load(); <-next {
			for i, m := range machines {
				if busyFor[i]++; !m.busy() {
					busyFor[i] = 0
				}
			}
			if slices.Max(busyFor) < ticksOfWork {
				ticks.Add(1)
			}
		}
	})
	steps()
	return time.Duration(ticks.Load()) * tick
}

// busy reports whether one of the node's threads is running, or waiting for a processor or the disk.
func (m *machine) busy() bool {
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", m.pid.Load()))) {
		stat, _ := os.ReadFile(path) // the thread may have ended
		if bytes.Contains(stat, []byte(") R ")) || bytes.Contains(stat, []byte(") D ")) {
			return true
		}
	}
	return false
}
