package state

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// KeptIn returns a poll of a shard that is open or within its retention, or zero if there
// is none. That may take reading every such poll, so it first tries the caller's guess, if any.
func (s *State) KeptIn(ctx context.Context, shard uint32, guess uint64) (uint64, error) {
	if record, err := s.Job(guess); err == nil && record.Requested.Shard == shard && !s.Expired(record) {
		return guess, nil
	}
	var found uint64
	s.mu.RLock()
	for _, record := range s.rules.OpenJobs() {
		if record.Requested.Shard == shard {
			found = record.Id
		}
	}
	visible := s.visible
	s.mu.RUnlock()
	if found != 0 {
		return found, nil
	}
	select {
	case <-visible: // one may have ended just now
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	return read(s, func(db pebble.Reader) (uint64, error) {
		first, err := firstRetained(db)
		if err != nil {
			return 0, err
		}
		err = scan(db, first, finalJobs.end(), func(key, _ []byte) error {
			record, err := storedJob(db, lastNumber(key))
			if err == nil && record.Requested.Shard == shard {
				found, err = record.Id, errStop
			}
			return err
		})
		return found, err
	})
}
