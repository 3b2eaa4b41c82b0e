package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An indexDisk hides failed writes from pebble, which can be neither closed nor opened after one to its manifest.
// The first failure stops the store, and every later change is dropped. So the files stay as a crash would have left them.
type indexDisk struct {
	vfs.FS
	fail   func(error)
	frozen atomic.Bool
}

// change never returns an error.
func (d *indexDisk) change(do func() error) error {
	if d.frozen.Load() {
		return nil
	}
	if err := do(); err != nil {
		d.fail(err) // first, so that nobody takes a dropped sync for a real one
		d.frozen.Store(true)
	}
	return nil
}

func (d *indexDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := &indexFile{vfs.NewMemFile(nil), d}
	return file, d.change(func() error {
		made, err := d.FS.Create(name, category)
		if err == nil {
			file.File = made
		}
		return err
	})
}

func (d *indexDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &indexFile{dir, d}, nil
}

func (d *indexDisk) Rename(from, to string) error {
	return d.change(func() error { return d.FS.Rename(from, to) })
}

// Remove may fail, which pebble survives.
func (d *indexDisk) Remove(name string) error {
	if d.frozen.Load() {
		return nil
	}
	return d.FS.Remove(name)
}

type indexFile struct {
	vfs.File
	disk *indexDisk
}

func (f *indexFile) Write(data []byte) (int, error) {
	return len(data), f.disk.change(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *indexFile) Sync() error     { return f.disk.change(f.File.Sync) }
func (f *indexFile) SyncData() error { return f.disk.change(f.File.SyncData) }

func (f *indexFile) Close() error {
	err := f.File.Close()
	return f.disk.change(func() error { return err })
}
