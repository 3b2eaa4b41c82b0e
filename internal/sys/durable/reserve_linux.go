package durable

import (
	"os"
	"syscall"
)

// reserve takes room on the disk for a file, and writes none of it.
func reserve(f *os.File, size int) error {
	for {
		err := syscall.Fallocate(int(f.Fd()), 0, 0, int64(size))
		if err != syscall.EINTR {
			return err
		}
	}
}
