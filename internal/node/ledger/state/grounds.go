package state

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A signed refusal rests on the leaves so far, on the time, and on the refusals that the rules
// remember. Checkpoints cover only the first. So a replica that has lost its data could be given
// other entries by a liar, in which the refused write is made, and would sign those. Its floor
// therefore keeps a digest of all three, and it signs nothing until it has come to that again.

// Grounds sum up what all the refusals up to one entry rest on.
type Grounds struct {
	Entry  uint64
	Digest [16]byte
}

type groundsKeeper struct {
	// secret keys the sum, or a liar could find other refusals that add up to the same.
	secret []byte
	// sum is the XOR of a hash of each refusal that the rules remember.
	sum      [sha256.Size]byte
	expected Grounds
	missed   atomic.Bool
	onMiss   func()
}

// Expect gives the grounds of this replica's last signed refusal, or zero. No tick is reported until
// that entry has been applied, and none at all if it gives other grounds, when onMiss is called.
// A state that is loaded from beyond that entry is this replica's own, or Q have signed it.
// Call Expect before Load, and always with the same secret.
func (s *State) Expect(secret []byte, grounds Grounds, onMiss func()) {
	s.grounds.secret, s.grounds.expected, s.grounds.onMiss = secret, grounds, onMiss
}

// MissedGrounds returns the entry at which the state was not the expected one, or zero.
func (s *State) MissedGrounds() uint64 {
	if !s.grounds.missed.Load() {
		return 0
	}
	return s.grounds.expected.Entry
}

// missedKey has the digest that this database did not come to. No snapshot carries it.
func missedKey() []byte { return append(indexPrefix(), 0) }

func (g *groundsKeeper) load(db pebble.Reader, answers []*rulespb.Answer) error {
	clear(g.sum[:])
	g.toggle(answers)
	missed, err := get(db, missedKey())
	g.missed.Store(bytes.Equal(missed, g.expected.Digest[:]))
	return err
}

// toggle adds refusals to the sum, or takes them out again.
func (g *groundsKeeper) toggle(answers []*rulespb.Answer) {
	for _, answer := range answers {
		if answer.Refusal != nil {
			hash := sha256.Sum256(slices.Concat(g.secret, answer.Id))
			subtle.XORBytes(g.sum[:], g.sum[:], hash[:])
		}
	}
}

// groundsAt takes the index and time of the entry that s.next describes.
func (s *State) groundsAt(index uint64, timeMs int64) Grounds {
	head := s.next.Head
	hash := sha256.Sum256(slices.Concat(s.grounds.secret, s.grounds.sum[:], head.Root, appendNumbers(nil, head.Size, uint64(timeMs))))
	return Grounds{Entry: index, Digest: [16]byte(hash[:])}
}

// applyToGrounds is Apply for a state that has yet to reach the expected grounds.
func (s *State) applyToGrounds(tx *replica.Tx, entries []replica.Entry) ([]any, error) {
	expected := s.grounds.expected
	cut := sort.Search(len(entries), func(i int) bool { return entries[i].Index > expected.Entry })
	before, err := s.applyGroup(tx, entries[:cut])
	if err != nil {
		return nil, err
	}
	if entries[len(entries)-1].Index < expected.Entry {
		s.ticks = nil
		return before, nil
	}
	if s.next.Grounds != expected {
		s.grounds.missed.Store(true)
		s.grounds.onMiss()
		if err := tx.Set(missedKey(), expected.Digest[:], nil); err != nil {
			return nil, err
		}
	}
	after, err := s.applyGroup(tx, entries[cut:])
	return append(before, after...), err
}
