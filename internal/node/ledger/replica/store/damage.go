package store

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged means that the database has been condemned or given up. In the second
// case the next Open sets it aside, and begins an empty one for the peers to refill.
var ErrDamaged = errors.New("replica: the database is damaged, and will be copied afresh from the other replicas")

// ErrCorrupt means that what the database holds does not fit together.
var ErrCorrupt = errors.New("the store is corrupt")

var errFormat = errors.New("replica: the data folder is of another version")

// notDamage lists the errors that say nothing of what a database holds. Any other
// is taken for damage: Pebble has many ways to report a bad file, and few are marked.
var notDamage = []error{
	ErrWrongDisk, errFormat, fs.ErrPermission,
	syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS,
}

func isDamage(err error) bool {
	for _, other := range notDamage {
		if errors.Is(err, other) {
			return false
		}
	}
	return err != nil
}

// Damaged is closed once part of the database is known to be unreadable. The rest
// stays in use, and reads of that part fail.
func (s *Store) Damaged() <-chan struct{} { return s.damaged }

func (s *Store) noteDamage(err error) {
	s.damageOnce.Do(func() {
		s.cfg.Logger.Error("part of the database cannot be read", "error", err)
		close(s.damaged)
	})
}

// Check returns only if an access to the database succeeded. It is for those
// that the replica cannot go on without.
func (s *Store) Check(err error) {
	if isDamage(err) {
		err = s.condemn(err)
	}
	s.cfg.Disk.Check(err)
}

// Blame condemns the database if it is the cause of an error of the application's.
func (s *Store) Blame(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) {
		return s.condemn(err)
	}
	return err
}

// condemn has the next run keep the database only for others to copy. If even that
// run cannot go on, the database is given up, so damage never makes a loop of restarts.
func (s *Store) condemn(why error) error {
	if !s.condemned {
		return s.stopWithNote(condemnedName, why)
	}
	if s.cfg.Replaceable {
		s.leaveNote(unreadName) // no peer has said that it can be spared
	}
	return s.GiveUp(why)
}

// Condemned reports whether the database is kept only for others to copy.
func (s *Store) Condemned() bool { return s.condemned }

// Acquit is for a database that is new, or that has been read through and found sound.
func (s *Store) Acquit() {
	s.condemned = false
	s.remove(condemnedName)
}

// GiveUp leaves word for the next Open, and returns the error to stop with.
func (s *Store) GiveUp(why error) error { return s.stopWithNote(corruptName, why) }

func (s *Store) stopWithNote(name string, why error) error {
	if !s.cfg.Replaceable {
		return fmt.Errorf("the database is damaged, and no other replica has a copy: %w", why)
	}
	s.leaveNote(name)
	return fmt.Errorf("%w: %w", ErrDamaged, why)
}

// has stops the disk if it cannot tell, since what is deleted may depend on the answer.
func (s *Store) has(name string) bool {
	_, err := s.cfg.Disk.Stat(s.path(name))
	if !errors.Is(err, fs.ErrNotExist) {
		s.cfg.Disk.Check(err)
	}
	return err == nil
}

func (s *Store) leaveNote(name string) {
	note, _ := s.cfg.Disk.Create(s.path(name), vfs.WriteCategoryUnspecified)
	note.Close()
	s.cfg.Disk.SyncDir(s.cfg.Dir)
}

func (s *Store) remove(names ...string) {
	for _, name := range names {
		s.cfg.Disk.Check(s.cfg.Disk.RemoveAll(s.path(name)))
	}
	s.cfg.Disk.SyncDir(s.cfg.Dir)
}

// openPebble turns Pebble's panics over a bad file into errors.
func openPebble(dir string, options *pebble.Options) (db *pebble.DB, err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, r)
		}
	}()
	return pebble.Open(dir, options)
}
