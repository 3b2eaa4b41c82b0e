package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A lateDisk finds no room for a file's second write. If it drops, it does as NFS may: it has lost the first, and says so only this once.
type lateDisk struct {
	vfs.FS
	drops bool
}

type lateFile struct {
	vfs.File
	drops  bool
	writes int
}

func (d lateDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return &lateFile{File: f, drops: d.drops}, err
}

func (f *lateFile) take(p []byte) ([]byte, error) {
	switch f.writes++; {
	case f.writes == 1 && f.drops:
		return make([]byte, len(p)), nil
	case f.writes == 2:
		return nil, syscall.ENOSPC
	}
	return p, nil
}

func (f *lateFile) Write(p []byte) (int, error) {
	taken, err := f.take(p)
	if err != nil {
		return 0, err
	}
	return f.File.Write(taken)
}

func (f *lateFile) WriteAt(p []byte, offset int64) (int, error) {
	taken, err := f.take(p)
	if err != nil {
		return 0, err
	}
	return f.File.WriteAt(taken, offset)
}

func TestASyncAfterAWaitForRoomConfirmsNoLostWrite(t *testing.T) {
	ways := map[string]func(vfs.File){
		"Write":   func(f vfs.File) { f.Write([]byte("one")); f.Write([]byte("two")) },
		"WriteAt": func(f vfs.File) { f.WriteAt([]byte("one"), 8); f.WriteAt([]byte("two"), 0) },
	}
	for name, write := range ways {
		for _, drops := range []bool{false, true} {
			disk := NewDisk(lateDisk{vfs.NewMem(), drops})
			disk.AwaitRoom(t.Context(), func() {})
			err := disk.Do(func() error {
				f, _ := disk.Create("log", vfs.WriteCategoryUnspecified)
				write(f)
				return f.Sync()
			})
			if errors.Is(err, ErrDisk) != drops {
				t.Errorf("%s, with the first lost: %v; the sync ended with %v", name, drops, err)
			}
		}
	}
}
