package blob

import (
	"sync"
	"time"
)

const (
	// calmRate is the bytes a second of new blobs that never make a burst.
	calmRate = 16 << 20
	// burstLead is how far ahead of calmRate they must get to make one, and also
	// the longest that a burst outlasts them.
	burstLead = 250 * time.Millisecond
)

// A burstGauge tells whether blobs are arriving so fast that copies which nobody
// waits for would delay those that somebody does. It is a leaky bucket.
type burstGauge struct {
	mu      sync.Mutex
	drained time.Time // when all that has arrived would have, at calmRate
}

func (b *burstGauge) add(now time.Time, size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	lead := max(b.drained.Sub(now), 0) + time.Duration(size)*time.Second/calmRate
	b.drained = now.Add(min(lead, 2*burstLead))
}

func (b *burstGauge) bursting(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.drained.Sub(now) > burstLead
}
