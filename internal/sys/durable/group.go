package durable

import (
	"sync"
	"sync/atomic"
)

// A Group lets many writers of one file share its syncs. The zero value is ready.
type Group struct {
	asked atomic.Uint64

	mu      sync.Mutex
	covered uint64
	err     error
}

// Sync returns once all that the caller wrote before it is durable. It calls
// sync unless another caller's began late enough to cover that. After one
// failure every call fails, since a later sync would prove nothing.
func (g *Group) Sync(sync func() error) error {
	ticket := g.asked.Add(1)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.err == nil && g.covered < ticket {
		g.covered = g.asked.Load()
		g.err = sync()
	}
	return g.err
}
