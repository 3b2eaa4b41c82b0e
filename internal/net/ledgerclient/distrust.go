package ledgerclient

import (
	"sync"
	"time"
)

// DistrustLife is short, since an honest leader can lose a bundle too, and any other replica costs a hop.
const DistrustLife = 10 * time.Second

// Distrust has new bundles begin past the replicas whose answers the log has lately belied. It reads no clock, so the simulation runs it too.
type Distrust struct {
	mu    sync.Mutex
	steps int
	until time.Time
}

// Steps returns how many replicas after the leader a new bundle should begin.
func (d *Distrust) Steps(now time.Time) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.After(d.until) {
		return 0
	}
	return d.steps
}

// Belied notes that the log has not borne out the replica that is so many after the leader.
func (d *Distrust) Belied(now time.Time, steps int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.steps, d.until = steps+1, now.Add(DistrustLife)
}
