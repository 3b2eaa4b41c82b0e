package operator

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorumglass/quorumglass/internal/sys/host"
)

// stuckAfter is how long a disk may take over one thing before it is said to hang.
const stuckAfter = 5 * time.Second

// ampleRoom is so much that a disk will hardly fill between two heartbeats.
const ampleRoom = 64 << 20

// A folder knows whether its disk is full or hangs. It is safe for concurrent use.
type folder struct {
	name, path string
	// probe fails if there is no room. It syncs nothing, so a disk that hangs shows first in real work.
	probe  func() error
	probes singleflight.Group
	// underWay has the times at which the work that has not ended began.
	underWay sync.Map
	// failed is whether the last work to end did.
	failed atomic.Bool
}

// timed does some work on the folder's disk.
func (f *folder) timed(work func() error) error {
	began := new(time.Now())
	f.underWay.Store(began, nil)
	defer f.underWay.Delete(began)
	err := work()
	f.failed.Store(err != nil)
	return err
}

func (f *folder) hangs() bool {
	for began := range f.underWay.Range {
		if time.Since(*began.(*time.Time)) >= stuckAfter {
			return true
		}
	}
	return false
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

// trouble answers within stuckAfter. It names none of this machine's paths; the log has them once a write fails.
func (f *folder) trouble() error { return f.look(f.probe) }

func (f *folder) look(probe func() error) error {
	hanging := fmt.Errorf("the %s folder's disk hangs: a write has taken seconds, and has not ended", f.name)
	if f.hangs() {
		return hanging
	}
	select {
	case probed := <-f.probes.DoChan("", func() (any, error) { return nil, f.timed(probe) }):
		if probed.Err != nil {
			return fmt.Errorf("the %s folder cannot be written: is its disk full?", f.name)
		}
		return nil
	case <-time.After(stuckAfter):
		return hanging
	}
}
