package store

import (
	"errors"
	"io/fs"

	"github.com/ncruces/go-sqlite3"

	"github.com/quorumglass/quorumglass/internal/organiser/problem"
)

// A NewerError says that a file is in a format that only a later version knows.
type NewerError struct{ Path string }

func (e NewerError) Error() string { return e.Unwrap().Error() }
func (e NewerError) Unwrap() error {
	return problem.Newf("%s was written by a newer Quorumglass. Use that one. Nothing was changed.", e.Path)
}

// An InUseError says that another process has a store to itself.
type InUseError struct{ Path string }

func (e InUseError) Error() string { return e.Unwrap().Error() }
func (e InUseError) Unwrap() error {
	return problem.Newf("%s is in use. Stop the other console or command first.", e.Path)
}

// A DamagedError says that a file is no store, or no longer a sound one.
type DamagedError struct{ Path string }

func (e DamagedError) Error() string { return e.Unwrap().Error() }
func (e DamagedError) Unwrap() error {
	return problem.Newf("%s is damaged. Stop the program, and move that file to another folder, with any whose name begins the same. Then restore a backup, if you have one.", e.Path)
}

// explain leaves any other error than damage as it is.
func (s *Store) explain(err error) error {
	if errors.Is(err, sqlite3.CORRUPT) || errors.Is(err, sqlite3.NOTADB) {
		return DamagedError{s.path}
	}
	return err
}

// IsDiskFault reports whether an error is the disk's, and says nothing of what a file holds.
func IsDiskFault(err error) bool {
	_, isPath := errors.AsType[*fs.PathError](err)
	return isPath || errors.Is(err, sqlite3.FULL) || errors.Is(err, sqlite3.IOERR)
}
