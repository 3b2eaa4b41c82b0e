package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// seenWords take 2 MiB. With keysPerWord in each, about one new key in thirty is taken for an old one.
const seenWords, keysPerWord = 1 << 18, 8

// seenKeys is a Bloom filter of all the entries of the later polls. Nearly every ballot that comes is new, and it shows that with no lookup.
type seenKeys struct {
	// It knows nothing of the polls up to after. No poll beyond last has an entry.
	after, last uint64
	words       []uint64
	added       int
}

// newSeenKeys is for an index that has no entry of any poll after some.
func newSeenKeys(last uint64, words int) *seenKeys {
	return &seenKeys{after: last, last: last, words: make([]uint64, words)}
}

// bitsOf takes them from the key's digest. One who grinds that gains only a lookup.
func (s *seenKeys) bitsOf(k key) (word *uint64, bits uint64) {
	tail := k[len(k)-8:]
	for _, b := range tail[4:] {
		bits |= 1 << (b % 64)
	}
	return &s.words[binary.BigEndian.Uint32(tail)%uint32(len(s.words))], bits
}

// add must be told of every new entry. Once it is full it begins again, for polls that are later still.
func (s *seenKeys) add(k key) {
	if k.job() <= s.after {
		return
	}
	word, bits := s.bitsOf(k)
	*word, s.last = *word|bits, max(s.last, k.job())
	if s.added++; s.added >= keysPerWord*len(s.words) {
		clear(s.words)
		s.after, s.added = s.last, 0
	}
}

// lacks reports whether a key is sure to have no entry.
func (s *seenKeys) lacks(k key) bool {
	word, bits := s.bitsOf(k)
	return k.job() > s.after && *word&bits != bits
}

// lastJob returns the last poll that has an entry in the index, or zero.
func (s *Store) lastJob() (job uint64) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: numbered(tableEntries), UpperBound: numbered(tableEntries + 1)})
	if s.check(err); err != nil {
		return 0
	}
	if it.Last() {
		job = keyIn(it.Key()).job()
	}
	s.check(it.Close())
	return job
}
