package lag

import (
	"sync"
	"sync/atomic"
)

// lockedOut counts the goroutines that wait for any Mutex.
var lockedOut atomic.Int64

// A Mutex is a lock that every request takes, and whose holder only computes. Those who wait for it count as [Runnable].
//
// Otherwise a process whose requests have all piled up at that lock seems idle, and lets more in. The work
// that would finish them then waits behind thousands, each time that it needs the lock.
type Mutex struct{ mu sync.Mutex }

func (m *Mutex) Lock() {
	if !m.mu.TryLock() {
		lockedOut.Add(1)
		m.mu.Lock()
		lockedOut.Add(-1)
	}
}

func (m *Mutex) Unlock() { m.mu.Unlock() }
