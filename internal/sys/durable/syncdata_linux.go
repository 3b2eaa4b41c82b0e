package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// SyncData makes a file's contents and size durable, but not its times. Over
// blocks that were written before, that spares the file system's journal.
func SyncData(f *os.File) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error = syscall.EINTR
	for err == nil && errors.Is(syncErr, syscall.EINTR) {
		err = raw.Control(func(fd uintptr) { syncErr = syscall.Fdatasync(int(fd)) })
	}
	if err == nil && syncErr != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: syncErr}
	}
	return err
}
