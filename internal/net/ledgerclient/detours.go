package ledgerclient

import (
	"sync"
	"time"
)

// detourEvery leaves enough of a run's life for an outage that is too short for the ledger to allow for.
const detourEvery = beatLife / 2

// Detours sends every other beat round the replicas that do not lead. So one that falsely claims to lead, and
// drops beats, cannot end a run. It reads no clock, is safe for concurrent use, and its zero value is ready.
type Detours struct {
	mu    sync.Mutex
	count int
	taken time.Time
}

// Steps returns how many replicas after the leader the next beat begins. One with news puts a detour off a little, since a seal may be waiting.
func (d *Detours) Steps(now time.Time, replicas int, news bool) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if since := now.Sub(d.taken); replicas == 1 || since < detourEvery || (news && since < detourEvery*3/2) {
		return 0
	}
	d.count++
	return 1 + d.count%(replicas-1)
}

// Taken notes when a beat was sent that the very replica of its detour has taken. Any other detour is made up for at once.
func (d *Detours) Taken(sent time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if sent.After(d.taken) {
		d.taken = sent
	}
}
