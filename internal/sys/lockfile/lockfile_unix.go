//go:build unix

package lockfile

import (
	"errors"
	"os"
	"syscall"

	"github.com/quorumglass/quorumglass/internal/sys/host"
)

func take(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	err = host.TryLock(file)
	// The last holder may have removed this file since it was opened, and another may hold a new one.
	if errors.Is(err, syscall.EWOULDBLOCK) || (err == nil && !isAt(file, path)) {
		err = errTaken
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func release(file *os.File) {
	os.Remove(file.Name())
	file.Close()
}

// isAt reports whether an open file still has this name.
func isAt(file *os.File, path string) bool {
	opened, err := file.Stat()
	if err != nil {
		return false
	}
	named, err := os.Stat(path)
	return err == nil && os.SameFile(opened, named)
}

// Hold keeps [IsHeld] true until the file is closed, and leaves nothing to remove. The caller has its turn at path.
// It returns nil if the file cannot be opened.
func Hold(path string) *os.File {
	file, err := os.Open(path)
	if err == nil {
		syscall.Flock(int(file.Fd()), syscall.LOCK_SH) // which waits only for a look by isKeptOpen
	}
	return file
}

func isKeptOpen(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(host.TryLock(file), syscall.EWOULDBLOCK)
}
