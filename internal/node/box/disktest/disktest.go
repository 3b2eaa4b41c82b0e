// Package disktest is a disk in memory for the tests of a box. It really drops what was not synced, and can fail, hang, fill up and rot.
package disktest

import (
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Size is what a disk claims to hold.
const Size = 100 << 30

// A Disk is safe for concurrent use. Only a segment's writes and syncs meet its faults.
type Disk struct {
	*vfs.MemFS
	Free atomic.Uint64
	// Syncs and Written count the syncs of segments, and the bytes appended to them.
	Syncs, Written atomic.Int64
	// SyncTime is how many nanoseconds each of those takes.
	SyncTime atomic.Int64

	mu    sync.Mutex
	fault Fault
	hung  chan struct{}
	// lostFrom has, for each file that failed a sync, where the bytes begin that can be read and are not on the disk.
	lostFrom map[string]int64
}

// A Fault is what becomes of the next write or sync.
type Fault int

const (
	None Fault = iota
	// SyncPersists fails, though the bytes are on the disk.
	SyncPersists
	// SyncDrops fails as on Linux: the bytes can still be read, and no later sync saves them unless they are written again.
	SyncDrops
	// WriteTears writes half, and finds the disk full.
	WriteTears
)

// New returns an empty disk.
func New() *Disk { return wrap(vfs.NewCrashableMem()) }

func wrap(inner *vfs.MemFS) *Disk {
	d := &Disk{MemFS: inner, lostFrom: map[string]int64{}}
	d.Free.Store(Size)
	return d
}

// AfterCrash returns the disk as a power cut would leave it now. With a zero config it has nothing that was not synced.
func (d *Disk) AfterCrash(config vfs.CrashCloneCfg) *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	after := wrap(d.CrashClone(config))
	for name, from := range d.lostFrom {
		if _, err := after.Stat(name); err == nil {
			after.Edit(name, func(data []byte) []byte { return data[:min(from, int64(len(data)))] })
		}
	}
	return after
}

// FailOnce arranges a fault.
func (d *Disk) FailOnce(fault Fault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fault = fault
}

// Hang has every sync wait until resume is called.
func (d *Disk) Hang() (resume func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	hung := make(chan struct{})
	d.hung = hung
	return sync.OnceFunc(func() { close(hung) })
}

// Files returns the paths, in order, of a folder's files that have a suffix.
func (d *Disk) Files(dir, suffix string) (paths []string) {
	for _, name := range must(d.List(dir)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, d.PathJoin(dir, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// Edit durably replaces a file's contents.
func (d *Disk) Edit(name string, edit func([]byte) []byte) {
	old := must(d.Open(name))
	defer old.Close()
	data := edit(must(io.ReadAll(old)))
	file, dir := must(d.MemFS.Create(name, vfs.WriteCategoryUnspecified)), must(d.OpenDir(d.PathDir(name)))
	must(file.Write(data))
	for _, step := range []func() error{file.Sync, file.Close, dir.Sync, dir.Close} {
		must(0, step())
	}
}

// Flip flips a bit in place, as rot would.
func (d *Disk) Flip(name string, offset int64) {
	file, b := must(d.MemFS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)), []byte{0}
	defer file.Close()
	must(file.ReadAt(b, offset))
	must(file.WriteAt([]byte{b[0] ^ 4}, offset))
	must(0, file.Sync())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The rest wraps the methods of vfs.FS and vfs.File.

func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := d.Free.Load()
	return vfs.DiskUsage{AvailBytes: free, UsedBytes: Size - free, TotalBytes: Size}, nil
}

func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return d.watch(file, name), err
}

func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(name, category, options...)
	return d.watch(file, name), err
}

func (d *Disk) watch(file vfs.File, name string) vfs.File {
	if file == nil || !strings.HasSuffix(name, ".seg") {
		return file
	}
	return &segment{File: file, disk: d, name: name}
}

func (d *Disk) strikes(fault Fault) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fault != fault {
		return false
	}
	d.fault = None
	return true
}

type segment struct {
	vfs.File
	disk         *Disk
	name         string
	size, synced int64
}

func (s *segment) Write(p []byte) (n int, err error) {
	if s.disk.strikes(WriteTears) {
		return must(s.File.Write(p[:len(p)/2])), syscall.ENOSPC
	}
	s.size += int64(len(p))
	s.disk.Written.Add(int64(len(p)))
	return s.File.Write(p)
}

func (s *segment) WriteAt(p []byte, offset int64) (int, error) {
	s.disk.mu.Lock()
	if from, lost := s.disk.lostFrom[s.name]; lost && offset <= from {
		s.disk.lostFrom[s.name] = max(from, offset+int64(len(p)))
	}
	s.disk.mu.Unlock()
	return s.File.WriteAt(p, offset)
}

func (s *segment) SyncData() error {
	time.Sleep(time.Duration(s.disk.SyncTime.Load()))
	d := s.disk
	d.Syncs.Add(1)
	d.mu.Lock()
	hung := d.hung
	d.mu.Unlock()
	if hung != nil {
		<-hung
	}
	if d.strikes(SyncDrops) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.lostFrom[s.name] = s.synced
		return syscall.EIO
	}
	must(0, s.File.SyncData())
	if s.synced = s.size; d.strikes(SyncPersists) {
		return syscall.EIO
	}
	return nil
}
