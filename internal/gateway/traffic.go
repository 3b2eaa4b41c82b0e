package gateway

import (
	"sync"
	"time"
)

const (
	// lightBallots a second are few enough for each to have a batch of its own.
	lightBallots = 15
	heavyLingers = 2 * time.Second
)

// A traffic tells whether a gateway has so few ballots that there is nothing worth
// saving by making them wait for each other. The zero value is ready.
type traffic struct {
	mu      sync.Mutex
	second  time.Time // when the one being counted began
	ballots int
	heavyAt time.Time
}

func (t *traffic) noteBallot() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Sub(t.second) >= time.Second {
		t.second, t.ballots = now, 0
	}
	if t.ballots++; t.ballots > lightBallots {
		t.heavyAt = now
	}
}

func (t *traffic) light() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.heavyAt) >= heavyLingers
}
