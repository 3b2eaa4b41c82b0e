package limit

import "time"

// modest is the most that one voter's requests hold at once.
const modest = 8 << 20

// A shortage is a time in which a budget has kept turning away or evicting callers who had done nothing to fill it.
type shortage struct{ since, last time.Time }

// noteLoss is told of a hold that must give way, or may not grow. It needs the budget's lock.
func (h *Hold) noteLoss() {
	if h.owner.held > modest || h.owner.leaving > 0 || h.owner.stalls() {
		return
	}
	s, now := &h.budget.shortage, time.Now()
	if now.Sub(s.last) >= stale {
		s.since = now
	}
	s.last = now
}

// IsShort reports whether such callers have been losing their room for so long that one who tried again may have lost it twice.
// Those who stall cannot bring that about: once their holds are stale they give way to all.
func (b *Budget) IsShort() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.shortage.last) < stale && b.shortage.last.Sub(b.shortage.since) >= stale
}
