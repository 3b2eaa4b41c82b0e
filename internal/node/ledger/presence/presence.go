// Package presence decides which operators have gone silent.
//
// A heartbeat may reach any replica, and never enters the log. Each replica
// passes on the names it has heard, so that whichever leads, now or after an
// election, knows of them all.
package presence

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

type identity = [ed25519.PublicKeySize]byte

// A Tracker is safe for concurrent use. Its times are one machine's monotonic
// clock's, so no wall clock can mark anybody away.
type Tracker struct {
	mu     sync.Mutex
	heard  map[identity]time.Time
	untold map[identity]struct{}
}

// NewTracker returns a tracker that has heard nothing.
func NewTracker() *Tracker {
	return &Tracker{heard: map[identity]time.Time{}, untold: map[identity]struct{}{}}
}

// Hear notes a registered operator's heartbeat.
func (t *Tracker) Hear(operator []byte, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heard[identity(operator)] = now
	t.untold[identity(operator)] = struct{}{}
}

// News returns what the other replicas have yet to be told, for their HearNews.
func (t *Tracker) News() (news []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for operator := range t.untold {
		news = append(news, operator[:]...)
	}
	clear(t.untold)
	return news
}

// HearNews notes the heartbeats that another replica has had.
func (t *Tracker) HearNews(news []byte, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for operator := range slices.Chunk(news, len(identity{})) {
		if len(operator) == len(identity{}) {
			t.heard[identity(operator)] = now
		}
	}
}

// SilentSince returns those of the operators who count as present and have not
// been heard since cutoff. One that has newly registered or returned is taken to
// have been heard now, and one that is away or no longer listed is forgotten.
func (t *Tracker) SilentSince(cutoff time.Time, operators []*api.Operator, now time.Time) (silent [][]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	present := make(map[identity]time.Time, len(operators))
	for _, operator := range operators {
		if operator.Away {
			continue
		}
		last, known := t.heard[identity(operator.Identity)]
		if !known {
			last = now
		}
		present[identity(operator.Identity)] = last
		if last.Before(cutoff) {
			silent = append(silent, operator.Identity)
		}
	}
	t.heard = present
	return silent
}

// Forget drops operators that have been marked away. One may be back before
// SilentSince has seen it away, and before the news of its heartbeat has come.
func (t *Tracker) Forget(operators [][]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, operator := range operators {
		delete(t.heard, identity(operator))
	}
}
