package carrier

import (
	"sync"
	"time"
)

// A lane is slow while so many pieces have each been on their way for so long.
const slowPieces, slowAfter = 16, time.Second

// A backlog knows whether a lane is slow. The zero value is ready.
//
// Members who wait long send their pieces to the next box too. If all boxes are short of processors, each would
// then carry every poll, and none would finish. So while it is slow, a box carries only the polls that prefer it.
type backlog struct {
	mu      sync.Mutex
	overdue int
	// eased is nil unless the lane is slow, and is closed when that ends.
	eased chan struct{}
}

// slow returns nil, or a channel that is closed once the lane is no longer slow.
func (b *backlog) slow() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.eased
}

// enter counts a piece until leave is first called.
func (b *backlog) enter() (leave func()) {
	counted := make(chan struct{})
	timer := time.AfterFunc(slowAfter, func() {
		b.add(+1)
		close(counted)
	})
	return sync.OnceFunc(func() {
		if !timer.Stop() {
			<-counted
			b.add(-1)
		}
	})
}

func (b *backlog) add(pieces int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch b.overdue += pieces; {
	case b.overdue >= slowPieces && b.eased == nil:
		b.eased = make(chan struct{})
	case b.overdue < slowPieces && b.eased != nil:
		close(b.eased)
		b.eased = nil
	}
}
