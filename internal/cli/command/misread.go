package command

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// IsMisread reports whether an error may hide a file that an earlier run wrote. Some show that none can have been written there.
func IsMisread(err error) bool {
	absences := []error{fs.ErrNotExist, fs.ErrPermission, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG}
	return err != nil && !slices.ContainsFunc(absences, func(absence error) bool { return errors.Is(err, absence) })
}
