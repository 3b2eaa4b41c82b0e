package store

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A Bundle is the rows of a leaf that has been read before, with those who are to hold them from now on.
type Bundle struct {
	Leaf    uint64
	Holders uint32
	Rows    []*api.Row
}

// TopUp owes the rows of the bundles that name this box, but for those of polls that have outlived the retention.
// It takes an open poll's pieces whoever holds them, since they may have been passed over.
func (s *Store) TopUp(bundles []Bundle) error {
	if len(bundles) == 0 {
		return nil
	}
	return s.update(func(c *change) {
		retained := map[uint64]bool{}
		for end := range s.scan(numbered(tableEnds), numbered(tableEnds, uint64(s.position.TimeMs))) {
			retained[numberAt(end, 1)] = true
		}
		for _, bundle := range bundles {
			for _, row := range bundle.Rows {
				switch _, open := s.polls[row.Job]; {
				case open && intake.IsPiece(row.Serial):
					c.takePiece(row, bundle.Leaf, bundle.Holders)
				case s.isAmong(bundle.Holders) && (open || retained[row.Job]):
					c.edit(keyOf(row), func(e *entry) {
						e.Taken, e.Owed, e.Leaf, e.Holders = true, true, bundle.Leaf, uint8(bundle.Holders)
					})
				}
			}
		}
	})
}

// NoteToppedUp notes that every earlier bundle has been given to [Store.TopUp] in the era of some time.
func (s *Store) NoteToppedUp(eraMs int64) error {
	return s.update(func(c *change) { c.set(numbered(tableToppedUp), encode(eraMs)) })
}

// ToppedUp returns the last time that was noted, or zero.
func (s *Store) ToppedUp() (eraMs int64) {
	for _, value := range s.scan(numbered(tableToppedUp), nil) {
		s.check(decode(value, &eraMs))
	}
	return eraMs
}

// PassedOver returns how many of the log's first leaves were read by version 3.1, and have work that is yet to be given to [Store.TopUp].
func (s *Store) PassedOver() (leaves int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.passedOver
}

// NoteReadAgain notes that it has all been given.
func (s *Store) NoteReadAgain() error {
	return s.update(func(c *change) {
		s.passedOver = 0
		c.savePosition()
	})
}
