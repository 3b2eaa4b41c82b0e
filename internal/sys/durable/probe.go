package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// Probe returns nil if a folder takes a new file of some size. It leaves nothing there.
// Only one may run in a folder at a time: all use one name, so that crashes leave only one file.
func Probe(dir string, size int) error {
	f, err := os.OpenFile(filepath.Join(dir, ".probe"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = reserve(f, size)
	if errors.Is(err, errors.ErrUnsupported) {
		_, err = f.Write(make([]byte, size))
	}
	return errors.Join(err, f.Close(), os.Remove(f.Name()))
}
