package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// ErrDisk wraps a failed write or fsync, a wait for room that was given up, or corruption.
var ErrDisk = errors.New("replica: disk failure")

// A Disk is a file system that stops at its first failure to write.
//
// After a failed fsync the kernel may have dropped the data and marked it
// clean, so a retry can succeed without saving anything. Pebble, for its part,
// retries some failures for ever and panics on others. So no such error is ever
// returned: the goroutine that meets it is parked, and Failed is closed for the
// process to report it and exit. The next start goes through the gate as usual.
//
// A write that is refused for want of room is another matter. After [Disk.AwaitRoom] it
// waits, as on a disk that hangs, and then checks that no earlier write was dropped.
type Disk struct {
	vfs.FS
	once   sync.Once
	err    error
	failed chan struct{}

	patience context.Context
	onWait   func()
	waiting  atomic.Int32
}

// roomEvery is how often a write tries again.
const roomEvery = 500 * time.Millisecond

// AwaitRoom has writes wait for room until ctx ends, and call onWait as they begin to. It must come before the first write.
func (d *Disk) AwaitRoom(ctx context.Context, onWait func()) { d.patience, d.onWait = ctx, onWait }

// IsFull reports whether an error is for want of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Full reports whether a write is waiting for room.
func (d *Disk) Full() bool { return d.waiting.Load() > 0 }

// withRoom must not be given a sync.
func (d *Disk) withRoom(write func() error) error {
	err := write()
	if !IsFull(err) || d.patience == nil {
		return err
	}
	d.waiting.Add(1)
	defer d.waiting.Add(-1)
	d.onWait()
	for patient := true; patient && IsFull(err); err = write() {
		patient = sleep.For(d.patience, roomEvery) == nil
	}
	return err
}

func (d *Disk) opened(name string, open func() (vfs.File, error)) (vfs.File, error) {
	var f vfs.File
	d.Check(d.withRoom(func() (err error) {
		f, err = open()
		return err
	}))
	return file{f, d, name, new(unsynced)}, nil
}

// NewDisk wraps a file system.
func NewDisk(inner vfs.FS) *Disk { return &Disk{FS: inner, failed: make(chan struct{})} }

// Failed is closed at the first failure.
func (d *Disk) Failed() <-chan struct{} { return d.failed }

// Err says what the failure was. It may be called once Failed is closed.
func (d *Disk) Err() error { return d.err }

// Check returns only if err is nil.
func (d *Disk) Check(err error) {
	if err == nil {
		return
	}
	d.once.Do(func() {
		d.err = fmt.Errorf("%w: %w", ErrDisk, err)
		close(d.failed)
	})
	select {}
}

// Do runs f, and returns early if the disk fails, which may have parked f.
func (d *Disk) Do(f func() error) error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	select {
	case err := <-done:
		return err
	case <-d.failed:
		return d.err
	}
}

// SyncDir makes a folder's list of files durable.
func (d *Disk) SyncDir(name string) {
	dir, err := d.OpenDir(name)
	d.Check(err)
	d.Check(dir.Sync())
	d.Check(dir.Close())
}

// MakeDir durably creates a folder, and any parents that it lacks.
func (d *Disk) MakeDir(name string) error {
	_, err := d.Stat(name)
	parent := d.PathDir(name)
	if !errors.Is(err, fs.ErrNotExist) || parent == name {
		return err
	}
	if err := errors.Join(d.MakeDir(parent), d.MkdirAll(name, 0o700)); err != nil {
		return err
	}
	d.SyncDir(parent)
	return nil
}

// The rest wraps the methods of vfs.FS and vfs.File that write.

func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.opened(name, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.opened(name, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

func (d *Disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.ReuseForWrite(old, name, category)
	d.Check(err)
	return file{f, d, name, new(unsynced)}, nil
}

func (d *Disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return file{f, d, name, new(unsynced)}, nil
}

func (d *Disk) Unwrap() vfs.FS { return d.FS }

type file struct {
	vfs.File
	disk     *Disk
	name     string
	unsynced *unsynced
}

func (f file) check(doing string, err error) error {
	if err != nil {
		f.disk.Check(fmt.Errorf("%s %s: %w", doing, f.name, err))
	}
	return nil
}

// put makes a write of p at some offset, with as many tries as it takes. The caller holds the lock.
func (f file) put(p []byte, offset int64, try func() error) error {
	written, tries := spanOf(p, offset), 0 // a file may change p
	err := f.disk.withRoom(func() error {
		tries++
		return try()
	})
	f.unsynced.writes = append(f.unsynced.writes, written)
	if err == nil && tries > 1 {
		if err = f.File.SyncData(); err == nil {
			err = f.unsynced.readBack(f.disk.FS, f.name)
		}
	}
	return f.check("writing", err)
}

func (f file) Write(p []byte) (written int, _ error) {
	f.unsynced.mu.Lock()
	defer f.unsynced.mu.Unlock()
	offset := f.unsynced.end
	f.unsynced.end += int64(len(p))
	return len(p), f.put(p, offset, func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
}

// WriteAt begins again from the start, which keeps direct writes aligned.
func (f file) WriteAt(p []byte, offset int64) (int, error) {
	f.unsynced.mu.Lock()
	defer f.unsynced.mu.Unlock()
	return len(p), f.put(p, offset, func() error {
		_, err := f.File.WriteAt(p, offset)
		return err
	})
}

func (f file) Sync() error     { return f.check("syncing", f.unsynced.sync(f.File.Sync)) }
func (f file) SyncData() error { return f.check("syncing", f.unsynced.sync(f.File.SyncData)) }

func (f file) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.check("syncing", err)
}
