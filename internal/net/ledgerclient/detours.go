package ledgerclient

import (
	"slices"
	"sync"
	"time"
)

// detourEvery leaves enough of a run's life for an outage that is too short for the ledger to allow for.
const detourEvery = BeatLife / 2

// Detours sends every other beat round the replicas that do not lead. So one that falsely claims to lead, and
// drops beats, cannot end a run. It reads no clock, is safe for concurrent use, and its zero value is ready.
type Detours struct {
	mu    sync.Mutex
	count int
	taken time.Time
	// taker has taken every beat from the one that was sent at takerSince.
	taker      int
	takerSince time.Time
	spread     bool
}

// Spread puts another replica, even a suspect one, before one that has had every beat for a while.
// A liar has them all after an outage, since it alone claimed to be serving.
func (d *Detours) Spread(now time.Time, order []int) []int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(order) > 1 && order[0] == d.taker && !d.takerSince.IsZero() && now.Sub(d.takerSince) >= detourEvery*3/2 {
		// Only every other beat, since the rest may really be out of reach.
		if d.spread = !d.spread; d.spread {
			return slices.Concat(order[1:2], order[:1], order[2:])
		}
	}
	return order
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

// Taken notes who took a beat, and whether that was the very replica of its detour. Any other detour is made up for at once.
func (d *Detours) Taken(sent time.Time, by int, detour bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if by != d.taker || d.takerSince.IsZero() {
		d.taker, d.takerSince = by, sent
	}
	if detour && sent.After(d.taken) {
		d.taken = sent
	}
}
