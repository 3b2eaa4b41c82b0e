// Package durable makes changes to files that survive a power cut.
//
// After any of these functions fails, the change may or may not be on disk, and
// a second fsync proves nothing: the kernel may have dropped the dirty pages.
// Callers must write the data afresh or stop.
package durable

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// temporary begins the name that a file has while it is written.
const temporary = ".tmp-"

// WriteFile replaces the file at path. A crash leaves the old contents or the
// new, never a mixture.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	return place(path, all(data), perm, os.Rename)
}

// CreateFile is like WriteFile, but fails with fs.ErrExist if path is taken.
func CreateFile(path string, data []byte, perm fs.FileMode) error {
	return CreateFileWith(path, all(data), perm)
}

// CreateFileWith is [CreateFile] for contents that need not fit in memory.
func CreateFileWith(path string, write func(io.Writer) error, perm fs.FileMode) error {
	return place(path, write, perm, func(from, to string) error { return moveToNew(from, to, os.Link) })
}

func all(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// moveToNew never replaces a file. A disk with no hard links, such as a USB stick, has
// the name taken by an empty file first, which a crash at that moment leaves there.
func moveToNew(from, to string, link func(from, to string) error) error {
	err := link(from, to)
	if err == nil || errors.Is(err, fs.ErrExist) || !lacksLinks(err) {
		return err
	}
	empty, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	empty.Close()
	err = os.Rename(from, to)
	if err != nil {
		os.Remove(to)
	}
	return err
}

// lacksLinks takes any error of Windows for that, since its file systems say so in many ways.
func lacksLinks(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || runtime.GOOS == "windows"
}

func place(path string, write func(io.Writer) error, perm fs.FileMode, move func(from, to string) error) error {
	dir := filepath.Dir(path)
	f, err := os.CreateTemp(dir, temporaryFor(path)+"*")
	if err != nil {
		return err
	}
	err = write(f)
	if err = errors.Join(err, f.Chmod(perm), f.Sync(), f.Close()); err == nil {
		err = move(f.Name(), path)
	}
	os.Remove(f.Name()) // already gone after a rename
	if err != nil {
		return err
	}
	return SyncDir(dir)
}

// Sweep removes what crashes in [WriteFile] and [CreateFile] have left in a folder. Neither may be running there.
func Sweep(dir string) error { return sweep(dir, temporary) }

// SweepFor is [Sweep] for one file, in a folder where others may be being written.
func SweepFor(path string) error { return sweep(filepath.Dir(path), temporaryFor(path)) }

func temporaryFor(path string) string {
	return fmt.Sprintf("%s%08x-", temporary, crc32.ChecksumIEEE([]byte(filepath.Base(path))))
}

func sweep(dir, prefix string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	return errors.Join(err, SyncDir(dir))
}

// MkdirAll creates a private folder and any parents that it lacks.
func MkdirAll(path string) error {
	_, err := os.Stat(path)
	parent := filepath.Dir(filepath.Clean(path))
	// On Windows a root can be missing: a drive that is not there.
	if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the creation, renaming and removal of a folder's files durable.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" { // which cannot sync a folder, and journals its changes
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
