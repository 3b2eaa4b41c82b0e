package operator

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorumglass/quorumglass/internal/sys/host"
)

// stuckAfter is how long a disk may take over one thing before it is said to hang.
const stuckAfter = 5 * time.Second

// stuckSteps is in how many parts that time is counted.
const stuckSteps = 50

// ampleRoom is so much that a disk will hardly fill between two heartbeats.
const ampleRoom = 64 << 20

// A folder knows whether its disk is full or hangs. It is safe for concurrent use.
type folder struct {
	name, path string
	// probe fails if there is no room. It syncs nothing, so a disk that hangs shows first in real work.
	probe  func() error
	probes singleflight.Group
	// failed is whether the last work to end did.
	failed atomic.Bool

	mu sync.Mutex
	// stuck counts the work that has taken stuckAfter, and has not ended.
	stuck int
	// nextHang is closed when that next grows.
	nextHang chan struct{}
}

// timed does some work on the folder's disk.
func (f *folder) timed(work func() error) error {
	ended := make(chan struct{})
	defer close(ended)
	watch := time.AfterFunc(stuckAfter/stuckSteps, func() {
		if outlasts(ended, stuckSteps-1) {
			f.countStuck(1)
			<-ended
			f.countStuck(-1)
		}
	})
	defer watch.Stop()
	err := work()
	f.failed.Store(err != nil)
	return err
}

func (f *folder) countStuck(change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stuck += change; change > 0 && f.nextHang != nil {
		close(f.nextHang)
		f.nextHang = nil
	}
}

func (f *folder) watchHangs() (stuck bool, next <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.nextHang == nil {
		f.nextHang = make(chan struct{})
	}
	return f.stuck > 0, f.nextHang
}

// outlasts reports whether some work has not ended within so many steps. Each also waits in line for a processor, as the
// work must after every call to the disk. So a process that is starved or paused does not blame its disk for that.
func outlasts(ended <-chan struct{}, steps int) bool {
	for range steps {
		select {
		case <-ended:
			return false
		case <-time.After(stuckAfter / stuckSteps):
			runtime.Gosched()
		}
	}
	return true
}

// glance is trouble, but probes only if there is some sign of it. A probe costs more than a heartbeat.
func (f *folder) glance() error {
	return f.look(func() error {
		if free, _ := host.FreeBytes(f.path); free >= ampleRoom && !f.failed.Load() {
			return nil
		}
		return f.probe()
	})
}

// trouble waits for the disk no longer than stuckAfter. It names none of this machine's paths; the log has them once a write fails.
func (f *folder) trouble() error { return f.look(f.probe) }

func (f *folder) look(probe func() error) error {
	hanging := fmt.Errorf("the %s folder's disk hangs: a write has taken seconds, and has not ended", f.name)
	stuck, hangs := f.watchHangs()
	if stuck {
		return hanging
	}
	probed := f.probes.DoChan("", func() (any, error) { return nil, f.timed(probe) })
	select {
	case result := <-probed:
		if result.Err != nil {
			return fmt.Errorf("the %s folder cannot be written: is its disk full?", f.name)
		}
		return nil
	case <-hangs:
		return hanging
	}
}
