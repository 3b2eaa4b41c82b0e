package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"
)

const probeFile = "PROBE"

// StopWriting leaves the disk as it is, but for deleting, until the store is opened again. A second try would prove
// nothing, since the kernel may have dropped the pages. The store still gives ballots, and follows the log in memory.
func (s *Store) StopWriting(why error) {
	s.endWriting(fmt.Errorf("the ballot box cannot write to its disk: %w", why))
}

// StoppedWriting is closed at the first write that fails.
func (s *Store) StoppedWriting() <-chan struct{} { return s.writing.Done() }

// Unwritable returns that failure, if there has been one.
func (s *Store) Unwritable() error { return context.Cause(s.writing) }

// write reports whether it has made a change to the disk. After one has failed it tries no other.
func (s *Store) write(change func() error) bool {
	if s.Unwritable() != nil {
		return false
	}
	err := change()
	if err != nil {
		s.StopWriting(err)
	}
	return err == nil
}

// Probe returns nil if the disk takes a write now, so that it is worth opening the store again.
func (s *Store) Probe() error {
	disk, path := s.cfg.FS, s.path(probeFile)
	return errors.Join(makeDir(disk, s.cfg.Dir), replaceFile(disk, path, make([]byte, blockSize)), disk.Remove(path))
}

// isDiskFault tells a disk that is full, read-only or failing from a folder that is wrongly set up.
func isDiskFault(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO)
}
