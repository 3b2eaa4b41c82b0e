package votecmd

import (
	"sync"
	"time"
)

// diskPatience is how long a ballot waits to be saved before its stub goes ahead for a ticket.
const diskPatience = 100 * time.Millisecond

// A disk does a run's writes in order, and in the background. A sync can take seconds, and must not
// keep a voter from their ticket (journal/bugs/late-commands-lost-unwarned.md). The zero value is idle.
type disk struct {
	mu   sync.Mutex
	last *write
}

// A write's err is set once it is done. That is its own, or else an earlier one's, and then it was not tried.
type write struct {
	done chan struct{}
	err  error
}

func (d *disk) do(work func() error) *write {
	d.mu.Lock()
	defer d.mu.Unlock()
	before, w := d.last, &write{done: make(chan struct{})}
	d.last = w
	go func() {
		defer close(w.done)
		if before != nil {
			<-before.done
			w.err = before.err
		}
		if w.err == nil {
			w.err = work()
		}
	}()
	return w
}

// mark stands for all the writes so far.
func (d *disk) mark() *write { return d.do(func() error { return nil }) }

func (w *write) wait() error {
	<-w.done
	return w.err
}

func (w *write) isDoneSoon() bool {
	select {
	case <-w.done:
		return true
	case <-time.After(diskPatience):
		return false
	}
}
