package store

import (
	"bufio"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tableSyncer is the disk as Pebble sees it. Pebble syncs each table before it begins the next,
// and writes some thirty small ones as it opens, which takes a slow disk many seconds. Here they are
// synced side by side. None is part of the database until the manifest names it, so only that waits for them.
type tableSyncer struct {
	*Disk
	// unsynced is held for reading by each table that Pebble has closed, until it is durable.
	unsynced sync.RWMutex
	// opening is set while Pebble opens, since it then waits for any compaction that its flush sets off.
	// Later ones are large, and sync for themselves, so that no flush waits for them.
	opening atomic.Bool
}

// These are Pebble's names for the tables that it writes from memory, and from other tables. Others must not be put off:
// those that it copies from a snapshot are part of the database once the write-ahead log names them.
const flushed, compacted vfs.DiskWriteCategory = "pebble-memtable-flush", "pebble-compaction"

func (t *tableSyncer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, _ := t.Disk.Create(name, category) // a failure stops the disk
	switch base := t.PathBase(name); {
	case strings.HasSuffix(base, ".sst") && (category == flushed || (category == compacted && t.opening.Load())):
		return inStrides(tableFile{f, t}), nil
	case strings.HasSuffix(base, ".sst") && category == compacted:
		return inStrides(f), nil
	case strings.HasPrefix(base, "MANIFEST-"):
		listing := new(sync.WaitGroup)
		listing.Go(func() { t.SyncDir(t.PathDir(name)) })
		return manifestFile{f, t, listing}, nil
	}
	return f, nil
}

// A tableFile is synced in the background, once it is closed.
type tableFile struct {
	vfs.File
	syncer *tableSyncer
}

func (tableFile) Sync() error     { return nil }
func (tableFile) SyncData() error { return nil }

func (f tableFile) Close() error {
	f.syncer.unsynced.RLock()
	go func() {
		f.File.SyncData() // a failure stops the disk, and the manifest waits for ever
		f.syncer.Check(f.File.Close())
		f.syncer.unsynced.RUnlock()
	}()
	return nil
}

// A stridingFile gathers what Pebble writes of a table, which comes in blocks of 4 KB. Nobody reads a table before it is closed.
type stridingFile struct {
	vfs.File
	unwritten *bufio.Writer
}

func inStrides(f vfs.File) vfs.File { return stridingFile{f, bufio.NewWriterSize(f, 256<<10)} }

func (f stridingFile) Write(p []byte) (int, error) { return f.unwritten.Write(p) }
func (f stridingFile) Sync() error                 { return errors.Join(f.unwritten.Flush(), f.File.Sync()) }
func (f stridingFile) SyncData() error             { return errors.Join(f.unwritten.Flush(), f.File.SyncData()) }
func (f stridingFile) Close() error                { return errors.Join(f.unwritten.Flush(), f.File.Close()) }

func (f stridingFile) SyncTo(length int64) (bool, error) {
	if err := f.unwritten.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

type manifestFile struct {
	vfs.File
	syncer  *tableSyncer
	listing *sync.WaitGroup // the sync of its folder
}

// Sync waits for the file's name too. Pebble syncs that only together with the marker
// that points to it, and a power cut could keep the marker alone.
func (f manifestFile) Sync() error {
	defer f.listing.Wait()
	return f.File.Sync()
}

// Close waits too, since a checkpoint's manifest gets no Sync, and its folder may be deleted next.
func (f manifestFile) Close() error {
	f.listing.Wait()
	return f.File.Close()
}

func (f manifestFile) Write(p []byte) (int, error) {
	f.syncer.unsynced.Lock()
	defer f.syncer.unsynced.Unlock()
	return f.File.Write(p)
}
