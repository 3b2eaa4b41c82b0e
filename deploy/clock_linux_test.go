package deploy

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

const (
	tick = 50 * time.Millisecond
	// The disk is tried once in so many ticks.
	ticksPerSync = 4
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
