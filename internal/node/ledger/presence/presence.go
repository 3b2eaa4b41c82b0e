// Package presence decides which operators have gone silent.
//
// A heartbeat may reach any replica, and never enters the log. Each replica passes on the
// names it has heard, with the edition that each can run, so that all know of them. A false name
// can keep a dead operator in the draw, but it takes k replicas to put one out.
package presence

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// maxNews is the most names in one message.
const maxNews = 10_000

type identity = [ed25519.PublicKeySize]byte

// newsSize is that of a name and its edition.
const newsSize = ed25519.PublicKeySize + 4

// A Tracker is safe for concurrent use. Its times are one machine's monotonic
// clock's, so no wall clock can mark anybody away.
type Tracker struct {
	mu       sync.Mutex
	heard    map[identity]time.Time
	untold   map[identity]struct{}
	editions map[identity]uint32
	// since is each present operator's PresentSinceMs, as SilentSince last saw it.
	since map[identity]int64
}

// NewTracker returns a tracker that has heard nothing.
func NewTracker() *Tracker {
	return &Tracker{heard: map[identity]time.Time{}, untold: map[identity]struct{}{}, editions: map[identity]uint32{}}
}

// Hear notes a registered operator's heartbeat.
func (t *Tracker) Hear(operator []byte, edition uint32, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heard[identity(operator)], t.editions[identity(operator)] = now, edition
	t.untold[identity(operator)] = struct{}{}
}

// News returns what the other replicas have yet to be told, in messages for their HearNews.
func (t *Tracker) News() [][]byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	var news []byte
	for operator := range t.untold {
		news = binary.BigEndian.AppendUint32(append(news, operator[:]...), t.editions[operator])
	}
	clear(t.untold)
	return slices.Collect(slices.Chunk(news, maxNews*newsSize))
}

// HearNews notes the heartbeats that another replica has had.
func (t *Tracker) HearNews(news []byte, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for operator := range slices.Chunk(news, newsSize) {
		if len(operator) < newsSize {
			continue
		}
		// Only known names, or a peer could fill memory. A new one counts as heard anyway.
		if _, known := t.heard[identity(operator)]; known {
			t.heard[identity(operator)], t.editions[identity(operator)] = now, binary.BigEndian.Uint32(operator[len(identity{}):])
		}
	}
}

// Stakes returns the stake of the operators that are present, and of those among them that can run an edition.
func (t *Tracker) Stakes(operators []*api.Operator, edition uint32) (present, able uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, operator := range operators {
		if operator.Away {
			continue
		}
		present += operator.Stake
		if t.editions[identity(operator.Identity)] >= edition {
			able += operator.Stake
		}
	}
	return present, able
}

// SilentSince returns, in order, those of the operators who count as present and
// have not been heard since cutoff. One that has newly registered or returned is
// taken to have been heard now, and one that is away or no longer listed is forgotten.
func (t *Tracker) SilentSince(cutoff time.Time, operators []*api.Operator, now time.Time) (silent [][]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	heard, since := make(map[identity]time.Time, len(operators)), make(map[identity]int64, len(operators))
	for _, operator := range operators {
		if operator.Away {
			continue
		}
		id := identity(operator.Identity)
		last, known := t.heard[id]
		if !known || t.since[id] != operator.PresentSinceMs {
			last = now
		}
		heard[id], since[id] = last, operator.PresentSinceMs
		if last.Before(cutoff) {
			silent = append(silent, operator.Identity)
		}
	}
	t.heard, t.since = heard, since
	maps.DeleteFunc(t.editions, func(id identity, _ uint32) bool { return heard[id].IsZero() })
	// Replicas that can name only the first of them must name the same.
	slices.SortFunc(silent, bytes.Compare)
	return silent
}
