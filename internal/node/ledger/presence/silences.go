package presence

import (
	"sync"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

const (
	// MaxSilent is the most operators that one silence may name. Seven such fit a command.
	MaxSilent = 4000

	maxSilenceSize = MaxSilent*(2+len(identity{})) + 128
)

// Silences holds the latest silence that each peer has sent to this replica.
// The zero value is ready, and safe for concurrent use.
type Silences struct {
	mu     sync.Mutex
	latest map[int][]byte
}

// Put takes an encoded silence, and does no work on it.
func (s *Silences) Put(peer int, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil {
		s.latest = map[int][]byte{}
	}
	if len(data) <= maxSilenceSize {
		s.latest[peer] = data
	}
}

// Take returns the readable silences, unverified, and forgets them.
func (s *Silences) Take() map[int]*rulespb.Silence {
	s.mu.Lock()
	latest := s.latest
	s.latest = nil
	s.mu.Unlock()

	silences := map[int]*rulespb.Silence{}
	for peer, data := range latest {
		silence := new(rulespb.Silence)
		if wire.UnmarshalKnown(data, silence) == nil {
			silences[peer] = silence
		}
	}
	return silences
}
