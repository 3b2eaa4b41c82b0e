package store

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// spareName is in the database's folder, where Pebble passes over it.
	spareName = "spare-log"
	// A database is busy if it fills a write-ahead log within busyWithin.
	busyWithin = 30 * time.Second
)

// deleteAll has Pebble delete old write-ahead logs too. It would keep five to write
// over, which slowly come to hold 160 MB. It does not if its cleaner archives, so
// this one has that mark, and the methods of one that deletes.
type deleteAll struct {
	pebble.DeleteCleaner
	archives
}

type archives struct{ pebble.ArchiveCleaner }

// A logReuser is a file system that keeps one old write-ahead log to write over,
// while the database is busy. Freeing and allotting a log's blocks holds up fsyncs.
//
// What is left of the old records does no harm, just as when Pebble reuses a log
// itself: each carries its log's number, and the new log's is higher.
type logReuser struct {
	vfs.FS
	sparePath string

	mu         sync.Mutex
	begun      time.Time // the latest log
	busy, kept bool
}

func newLogReuser(disk *Disk, dir string) *logReuser {
	r := &logReuser{FS: disk, sparePath: disk.PathJoin(dir, spareName)}
	disk.Check(disk.RemoveAll(r.sparePath))
	return r
}

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

func (r *logReuser) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isLog(name) {
		return r.FS.Create(name, category)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy, r.begun = time.Since(r.begun) < busyWithin, time.Now()
	if !r.kept {
		return r.FS.Create(name, category)
	}
	r.kept = false
	return r.ReuseForWrite(r.sparePath, name, category)
}

func (r *logReuser) Remove(name string) error {
	if isLog(name) && r.keep(name) {
		return nil
	}
	return r.FS.Remove(name)
}

func (r *logReuser) keep(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.busy || r.Rename(name, r.sparePath) != nil {
		return false
	}
	r.kept = true
	return true
}
