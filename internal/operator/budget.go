package operator

import "sync"

// A budget shares a number of bytes among callers. None may hold more than is
// left for the others, so a few that stall on purpose cannot shut out the rest.
type budget struct {
	mu   sync.Mutex
	free int64
	held map[string]int64
}

func newBudget(bytes int64) *budget { return &budget{free: bytes, held: make(map[string]int64)} }

func (b *budget) take(caller string, bytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held[caller]+bytes > b.free-bytes {
		return false
	}
	b.held[caller] += bytes
	b.free -= bytes
	return true
}

func (b *budget) give(caller string, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free += bytes
	if b.held[caller] -= bytes; b.held[caller] == 0 {
		delete(b.held, caller)
	}
}
