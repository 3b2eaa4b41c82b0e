package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxSpilled bounds the index's files in memory.
const maxSpilled = 256 << 20

// An indexDisk hides failed writes from pebble, which can be neither closed nor opened after one to its manifest.
// Once the store has stopped writing, the index's changes go to memory. So it still follows the log, and its files
// stay as a crash would have left them. They are all in one folder, so memory knows them by their last names.
type indexDisk struct {
	vfs.FS
	s      *Store
	memory *vfs.MemFS
	// shadowed has the names for which memory answers, whether it has such a file or not.
	shadowed sync.Map
}

// shadow has memory answer for a file from now on, and returns its name there.
func (d *indexDisk) shadow(path string) string {
	d.shadowed.Store(d.PathBase(path), nil)
	return d.PathBase(path)
}

func (d *indexDisk) isShadowed(path string) bool {
	_, is := d.shadowed.Load(d.PathBase(path))
	return is
}

// spill goes on in memory with a file of which the disk has so many bytes.
func (d *indexDisk) spill(path string, size int64) (vfs.File, error) {
	if d.spilledBytes() > maxSpilled {
		d.s.fail(errors.Join(errors.New("the index has outgrown its room in memory"), d.s.Unwritable()))
	}
	file, err := d.memory.Create(d.shadow(path), vfs.WriteCategoryUnspecified)
	if err != nil || size == 0 {
		return file, err
	}
	written, err := d.FS.Open(path)
	if err == nil {
		_, err = io.CopyN(file, written, size)
		written.Close()
	}
	if err != nil {
		d.s.fail(errors.Join(err, d.s.Unwritable()))
	}
	return file, nil
}

func (d *indexDisk) spilledBytes() (size int64) {
	names, _ := d.memory.List("")
	for _, name := range names {
		if info, err := d.memory.Stat(name); err == nil {
			size += info.Size()
		}
	}
	return size
}

func (d *indexDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	if d.s.write(func() (err error) { file, err = d.FS.Create(path, category); return err }) {
		return &indexFile{File: file, disk: d, path: path}, nil
	}
	return d.spill(path, 0)
}

func (d *indexDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if d.isShadowed(path) {
		return d.memory.Open(d.PathBase(path))
	}
	return d.FS.Open(path, options...)
}

func (d *indexDisk) Stat(path string) (vfs.FileInfo, error) {
	if d.isShadowed(path) {
		return d.memory.Stat(d.PathBase(path))
	}
	return d.FS.Stat(path)
}

func (d *indexDisk) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	if d.s.Unwritable() == nil {
		return names, err
	}
	spilled, err := d.memory.List("")
	return append(slices.DeleteFunc(names, d.isShadowed), spilled...), err
}

func (d *indexDisk) MkdirAll(dir string, mode fs.FileMode) error {
	d.s.write(func() error { return d.FS.MkdirAll(dir, mode) })
	return nil
}

// GetDiskUsage answers for memory if the folder could not be made. Pebble would report that as the index's failure.
func (d *indexDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if err != nil && d.s.Unwritable() != nil {
		return vfs.DiskUsage{AvailBytes: maxSpilled, TotalBytes: maxSpilled}, nil
	}
	return usage, err
}

func (d *indexDisk) OpenDir(path string) (vfs.File, error) {
	if d.s.Unwritable() != nil {
		return d.memory.OpenDir("")
	}
	dir, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return indexFolder{dir, d.s}, nil
}

// Lock needs no disk, since the store has locked the folder above.
func (d *indexDisk) Lock(path string) (io.Closer, error) { return d.memory.Lock(d.shadow(path)) }

func (d *indexDisk) Rename(from, to string) error {
	if d.s.write(func() error { return d.FS.Rename(from, to) }) {
		return nil
	}
	if !d.isShadowed(from) {
		if err := vfs.CopyAcrossFS(d.FS, from, d.memory, d.shadow(from)); err != nil {
			return err
		}
	}
	return d.memory.Rename(d.PathBase(from), d.shadow(to))
}

// Remove may fail, which pebble survives.
func (d *indexDisk) Remove(path string) error {
	if d.s.Unwritable() == nil {
		return d.FS.Remove(path)
	}
	return d.memory.RemoveAll(d.shadow(path))
}

// discard leaves the index empty, even if its files cannot be removed.
func (d *indexDisk) discard() {
	dir := d.s.path(indexDir)
	if !d.s.write(func() error { return errors.Join(d.FS.RemoveAll(dir), syncDir(d.FS, d.s.cfg.Dir)) }) {
		names, _ := d.FS.List(dir)
		for _, name := range names {
			d.shadow(name)
		}
	}
}

type indexFolder struct {
	vfs.File
	s *Store
}

func (f indexFolder) Sync() error {
	f.s.write(f.File.Sync)
	return nil
}

// An indexFile is begun on the disk, and may be finished in memory.
type indexFile struct {
	vfs.File
	disk    *indexDisk
	path    string
	size    int64
	spilled bool
}

func (f *indexFile) change(do func(vfs.File) error) error {
	if !f.spilled {
		if f.disk.s.write(func() error { return do(f.File) }) {
			return nil
		}
		inMemory, err := f.disk.spill(f.path, f.size)
		if err != nil {
			return err
		}
		f.File.Close()
		f.File, f.spilled = inMemory, true
	}
	return do(f.File)
}

func (f *indexFile) Write(data []byte) (written int, _ error) {
	err := f.change(func(file vfs.File) (err error) { written, err = file.Write(data); return err })
	f.size += int64(written)
	return written, err
}

func (f *indexFile) Sync() error     { return f.change(vfs.File.Sync) }
func (f *indexFile) SyncData() error { return f.change(vfs.File.SyncData) }

func (f *indexFile) SyncTo(length int64) (full bool, _ error) {
	err := f.change(func(file vfs.File) (err error) { full, err = file.SyncTo(length); return err })
	return full, err
}

func (f *indexFile) Close() error {
	err := f.File.Close()
	f.disk.s.write(func() error { return err })
	return nil
}
