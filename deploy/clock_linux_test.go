package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

const (
	tick = 5 * time.Millisecond
	// The disk is tried, and the host's theft is read, once in each round of ticks.
	ticksPerRound = 40
	// A tick is worth at least this, so that every wait ends.
	leastTick = tick / 4
)

// A clock counts the time in which the machine could do work. It loses the ticks
// that come while this process gets no processor or the disk stalls, and it runs
// no faster than a virtual machine's host lets the processors run. On a machine
// that keeps up it is the real clock.
type clock struct {
	began   time.Time
	elapsed atomic.Int64
}

func startClock(t *testing.T) *clock {
	c := &clock{began: time.Now()}
	file := must(os.Create(filepath.Join(t.TempDir(), "clock")))
	var stopped atomic.Bool // only after the cleanups of those who sleep by it
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer file.Close()
		ticks := time.Tick(tick) // which drops ticks for a slow reader
		for worth := tick; !stopped.Load(); {
			start, before := time.Now(), readProcessorTime()
			for range ticksPerRound {
				<-ticks
				c.elapsed.Add(int64(worth))
			}
			must(file.WriteAt([]byte{1}, 0))
			must(0, file.Sync())
			given := readProcessorTime().unstolen(before, time.Since(start))
			worth = min(max(given/ticksPerRound, leastTick), tick)
		}
	}()
	t.Cleanup(func() {
		stopped.Store(true)
		<-done
	})
	return c
}

func (c *clock) now() time.Duration { return time.Duration(c.elapsed.Load()) }

func (c *clock) sleep(d time.Duration) {
	for until := c.now() + d; c.now() < until; {
		time.Sleep(until - c.now())
	}
}

// real returns how long d has taken by the real clock, on average so far.
func (c *clock) real(d time.Duration) time.Duration {
	return time.Duration(float64(d) * float64(time.Since(c.began)) / float64(max(c.now(), tick)))
}

// processorTime is how long the processors have worked, and how long they had work and the host kept them from it.
type processorTime struct{ worked, stolen int64 }

func readProcessorTime() processorTime {
	var user, nice, system, idle, iowait, irq, softirq, steal int64
	must(fmt.Sscanf(read("/proc/stat"), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal))
	return processorTime{user + nice + system + irq + softirq, steal}
}

// unstolen returns what the host has left of the time d since an earlier reading.
func (p processorTime) unstolen(earlier processorTime, d time.Duration) time.Duration {
	worked, stolen := p.worked-earlier.worked, p.stolen-earlier.stolen
	if stolen <= 0 {
		return d
	}
	return d * time.Duration(worked) / time.Duration(worked+stolen)
}
