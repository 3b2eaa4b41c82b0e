package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
)

// Scrub reads every ballot once, so that a damaged one comes to be wanted. It calls pace with the size of each.
// A store is not level until one scrub has finished, since its index says only what the disk once had.
func (s *Store) Scrub(ctx context.Context, pace func(bytes int) error) error {
	var buffer []byte
	err := s.inStrides(ctx, numbered(tablePlaces), nil, func(places []pair) error {
		from := s.NewReader()
		defer from.Close()
		for _, place := range places {
			r, err := from.read(key(place.value), true, buffer)
			if buffer = r.data; err == nil || errors.Is(err, ErrLacking) {
				err = pace(int(r.size()))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scrubbed = s.scrubbed || err == nil
	return err
}

// checkFiles stops the store if any of its folder has gone or shrunk, for it may be writing to files that no longer exist.
// Opening it again puts that right.
func (s *Store) checkFiles() error {
	least := map[string]int64{s.path(stampFile): 0, s.path(indexDir): 0, s.path(segmentsDir): 0}
	if s.Unwritable() != nil { // it may not have been able to make them
		clear(least)
	}
	s.mu.Lock()
	for number, segment := range s.segments {
		if segment.Live > 0 || (segment.growing && segment.Size > 0) {
			least[s.segmentPath(number)] = segment.Size
		}
	}
	s.mu.Unlock()
	for path, size := range least {
		if info, err := s.cfg.FS.Stat(path); errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() < size) {
			s.fail(fmt.Errorf("%s has been deleted or cut short", path))
		}
	}
	return s.Err()
}
