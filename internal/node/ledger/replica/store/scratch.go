package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// WithScratch gives use a copy of the database, and then deletes it. The copy shares the database's files by hard links.
func (s *Store) WithScratch(use func(*pebble.DB) error) (err error) {
	dir := s.path(scratchName)
	defer func() { err = errors.Join(err, s.cfg.Disk.RemoveAll(dir)) }()
	if err := s.db.Checkpoint(dir, pebble.WithFlushedWAL()); err != nil {
		return err
	}
	db, err := openPebble(dir, s.pebbleOptions())
	if err != nil {
		return err
	}
	return errors.Join(use(db), db.Close())
}
