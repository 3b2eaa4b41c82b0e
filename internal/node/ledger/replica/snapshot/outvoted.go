package snapshot

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A state that Q replicas have outvoted stays wrong until its database is replaced, and the
// next savepoint may be days away. So a file remembers that across restarts.

const outvotedName = "OUTVOTED"

// Outvoted returns a savepoint at which enough replicas have signed another state than
// this one's, or zero. Unlike a dispute, that proves which is wrong.
func (s *Shelf) Outvoted() uint64 { return s.outvoted.Load() }

// recallOutvoted takes the last entry that the database has applied. The finding is of another
// database if this one has yet to reach that savepoint, or has a signed snapshot from there on.
func (s *Shelf) recallOutvoted(applied uint64) {
	file, err := s.cfg.Disk.Open(s.path(outvotedName))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	index := applied // if the file cannot be read
	if err == nil {
		binary.Read(file, binary.BigEndian, &index)
		file.Close()
	}
	s.outvoted.Store(index)
	if index > applied || index <= s.Kept().Index {
		s.forgetOutvoted()
	}
}

func (s *Shelf) noteOutvoted(index uint64) {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if index <= s.Kept().Index {
		return // the state has been replaced meanwhile
	}
	s.cfg.SyncState() // or after a crash it could seem to be of another database
	file, _ := s.cfg.Disk.Create(s.path(outvotedName), vfs.WriteCategoryUnspecified)
	binary.Write(file, binary.BigEndian, index) // a failure stops the disk
	file.Sync()
	file.Close()
	s.cfg.Disk.SyncDir(s.cfg.Dir)
	s.outvoted.Store(index)
}

func (s *Shelf) forgetOutvoted() {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	s.outvoted.Store(0)
	s.remove(outvotedName)
	s.cfg.Disk.SyncDir(s.cfg.Dir)
}
