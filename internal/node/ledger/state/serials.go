package state

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
)

// The map of who has voted is stored in chunks of this many bytes, so that a
// batch rewrites a few of them and not a map of up to 128 KiB.
const serialChunk = 256

func (w *writer) noteVote(job uint64, serial uint32) {
	if w.voted == nil {
		w.voted = map[uint64][]uint64{}
	}
	if chunk := uint64(serial / 8 / serialChunk); !slices.Contains(w.voted[job], chunk) {
		w.voted[job] = append(w.voted[job], chunk)
	}
}

func (w *writer) saveSerials(job uint64, bitmap []byte) {
	for _, chunk := range w.voted[job] {
		rest := bitmap[chunk*serialChunk:]
		w.set(serials.at(job, chunk), rest[:min(len(rest), serialChunk)])
	}
}

func (w *writer) deleteSerials(job uint64) {
	var keys [][]byte
	w.fail(scan(w.tx, serials.at(job), serials.at(job+1), func(key, _ []byte) error {
		keys = append(keys, slices.Clone(key))
		return nil
	}))
	for _, key := range keys {
		w.delete(key)
	}
}

// loadSerials returns nil for a job that is not voting.
func loadSerials(db pebble.Reader, record *api.Job) ([]byte, error) {
	if record.Stage != api.Stage_STAGE_VOTING {
		return nil, nil
	}
	bitmap := make([]byte, (record.Spec().MaxVoters+7)/8)
	return bitmap, scan(db, serials.at(record.Id), serials.at(record.Id+1), func(key, chunk []byte) error {
		copy(bitmap[lastNumber(key)*serialChunk:], chunk)
		return nil
	})
}
