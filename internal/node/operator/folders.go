package operator

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// stuckAfter is how long a disk may take over one thing before it is said to hang.
const stuckAfter = 5 * time.Second

// A folder knows whether its disk is full or hangs. It is safe for concurrent use.
type folder struct {
	name string
	// probe fails if there is no room. It syncs nothing, so a disk that hangs shows first in real work.
	probe  func() error
	probes singleflight.Group
	// underWay has the times at which the work that has not ended began.
	underWay sync.Map
}

// timed does some work on the folder's disk.
func (f *folder) timed(work func() error) error {
	began := new(time.Now())
	f.underWay.Store(began, nil)
	defer f.underWay.Delete(began)
	return work()
}

func (f *folder) hangs() bool {
	for began := range f.underWay.Range {
		if time.Since(*began.(*time.Time)) >= stuckAfter {
			return true
		}
	}
	return false
}

// trouble answers within stuckAfter. It names none of this machine's paths; the log has them once a write fails.
func (f *folder) trouble() error {
	hanging := fmt.Errorf("the %s folder's disk hangs: a write has taken seconds, and has not ended", f.name)
	if f.hangs() {
		return hanging
	}
	select {
	case probed := <-f.probes.DoChan("", func() (any, error) { return nil, f.timed(f.probe) }):
		if probed.Err != nil {
			return fmt.Errorf("the %s folder cannot be written: is its disk full?", f.name)
		}
		return nil
	case <-time.After(stuckAfter):
		return hanging
	}
}
