package state

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A map of serials is stored in chunks of this many bytes, so that a batch
// rewrites a few of them and not a map of up to 128 KiB.
const serialChunk = 256

// A serialMap names a job's map of those who have voted, or of those who are revoked.
type serialMap struct {
	table table
	job   uint64
}

// noteSerial indexes the leaf that marks a serial in a map.
func (w *writer) noteSerial(m serialMap, serial uint32, leaf uint64) {
	w.setNumber(serialLeaves.at(m.job, uint64(serial)), leaf)
	if w.marked == nil {
		w.marked = map[serialMap][]uint64{}
	}
	if chunk := uint64(serial / 8 / serialChunk); !slices.Contains(w.marked[m], chunk) {
		w.marked[m] = append(w.marked[m], chunk)
	}
}

func (w *writer) saveSerials(m serialMap, bitmap []byte) {
	for _, chunk := range w.marked[m] {
		rest := bitmap[chunk*serialChunk:]
		w.set(m.table.at(m.job, chunk), rest[:min(len(rest), serialChunk)])
	}
}

func (w *writer) deleteSerials(m serialMap) {
	var keys [][]byte
	w.fail(scan(w.tx, m.table.at(m.job), m.table.at(m.job+1), func(key, _ []byte) error {
		keys = append(keys, slices.Clone(key))
		return nil
	}))
	for _, key := range keys {
		w.delete(key)
	}
}

func loadSerials(db pebble.Reader, t table, record *api.Job) ([]byte, error) {
	if record.Spec().Version != 0 {
		return nil, nil
	}
	bitmap := make([]byte, (record.Spec().MaxVoters+7)/8)
	return bitmap, scan(db, t.at(record.Id), t.at(record.Id+1), func(key, chunk []byte) error {
		copy(bitmap[lastNumber(key)*serialChunk:], chunk)
		return nil
	})
}

// Serials returns who has voted, or nil if the job has no key, or its retention has ended.
func (s *State) Serials(record *api.Job) ([]byte, error) {
	if record.Keyed == nil || s.Expired(record) {
		return nil, nil
	}
	return read(s, func(db pebble.Reader) ([]byte, error) {
		voted := make([]byte, (record.Spec().MaxVoters+7)/8)
		batched, err := loadSerials(db, serials, record)
		if err != nil {
			return nil, err
		}
		copy(voted, batched)
		err = eachTurn(db, record.Id, func(row *api.Row) bool {
			at := int(row.Serial / 8)
			voted = append(voted, make([]byte, max(0, at+1-len(voted)))...) // a roll can outgrow its poll
			voted[at] |= 1 << (row.Serial % 8)
			return true
		})
		return voted, err
	})
}

// FateLeaves returns, in rising order, up to limit leaves that counted or revoked
// some of the serials; and the job's latest batch and its seal, or its end if it had none.
func (s *State) FateLeaves(record *api.Job, wanted []uint32, limit int) ([]uint64, error) {
	return read(s, func(db pebble.Reader) ([]uint64, error) {
		var leaves []uint64
		add := func(key []byte) error {
			leaf, found, err := getNumber(db, key)
			if found && !slices.Contains(leaves, leaf) {
				leaves = append(leaves, leaf)
			}
			return err
		}
		for _, serial := range wanted {
			if len(leaves) == limit {
				break
			}
			if err := add(serialLeaves.at(record.Id, uint64(serial))); err != nil {
				return nil, err
			}
		}
		if batches := record.Turnout.GetBatches(); batches > 0 {
			if err := add(batchLeaves.at(record.Id, uint64(batches-1))); err != nil {
				return nil, err
			}
		}
		if end, ended := EndOfVoting(record); ended {
			leaves = append(leaves, end)
		}
		slices.Sort(leaves)
		return leaves, nil
	})
}

// EndOfVoting returns the leaf of a job's seal, or of its end if it had none.
func EndOfVoting(record *api.Job) (leaf uint64, ended bool) {
	if record.Sealed == nil && record.Final == nil {
		return 0, false
	}
	before := 1 + len(record.Moves)
	for _, reached := range []bool{record.Drawn != nil, record.Keyed != nil, record.Carried != nil} {
		if reached {
			before++
		}
	}
	return record.Leaves[before], true
}

// NoteLeaves returns the leaves in which a job's gateways have counted their lines.
func (s *State) NoteLeaves(job uint64) ([]uint64, error) {
	return read(s, func(db pebble.Reader) (leaves []uint64, err error) {
		err = scan(db, noteLeaves.at(job), noteLeaves.at(job+1), func(key, _ []byte) error {
			leaves = append(leaves, lastNumber(key))
			return nil
		})
		return leaves, err
	})
}

// AwaitsNotes reports whether a gateway may yet log a note for a job that is sealed.
func (s *State) AwaitsNotes(job uint64) (bool, error) {
	return read(s, func(db pebble.Reader) (bool, error) {
		awaited, err := getMessage[rulespb.Unreleased](db, unreleased.at(job))
		return slices.ContainsFunc(awaited.GetKeys(), func(key []byte) bool { return len(key) > 0 }), err
	})
}
