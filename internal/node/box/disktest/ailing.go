package disktest

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// An Ailment returns the error, if any, that an operation on any file meets.
type Ailment func(errorfs.Op) error

// Full has no room for another file or byte.
func Full(op errorfs.Op) error {
	if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite {
		return syscall.ENOSPC
	}
	return nil
}

// ReadOnly takes no change at all.
func ReadOnly(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
		return syscall.EROFS
	}
	return nil
}

// Ailing returns a view of a disk that has an ailment.
func Ailing(disk vfs.FS, ailment Ailment) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(ailment))
}
