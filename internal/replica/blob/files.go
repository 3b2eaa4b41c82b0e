package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/replica/store"
)

// segmentSize is where a segment is sealed and the next begun.
const segmentSize = 64 << 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// files holds one replica's blobs. Their bytes are appended to segment files,
// so that a burst needs few fsyncs and the database never rewrites them. The
// database holds only the index, which is written after the bytes are durable.
type files struct {
	disk *store.Disk
	dir  string
	db   *pebble.DB

	appending sync.Mutex
	active    vfs.File // or nil before the first append
	tail      location // the active segment and its end
	open      *group
	kick      chan struct{}

	// indexing orders changes to the index.
	indexing sync.Mutex
	sizes    sync.Map // segment → how many of its bytes are durable

	doomed map[location]bool // found unwanted by the last sweep
}

// A location is an entry of the index. Segments are numbered at random, so an
// index that has outlived a file never points into a different one.
type location struct {
	segment           uint64
	offset, size, crc uint32
}

// A group is the appends that share one fsync.
type group struct {
	hashes    []Hash
	locations []location
	sealed    []vfs.File
	durable   chan struct{}
}

func openFiles(disk *store.Disk, dir string, db *pebble.DB) (*files, error) {
	f := &files{disk: disk, dir: dir, db: db, open: newGroup(), kick: make(chan struct{}, 1)}
	if err := disk.MakeDir(dir); err != nil {
		return nil, err
	}
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		segment, err := strconv.ParseUint(name, 16, 64)
		if err != nil {
			continue // not ours
		}
		info, err := disk.Stat(f.path(segment))
		if err != nil {
			return nil, err
		}
		f.sizes.Store(segment, uint32(info.Size()))
	}
	return f, nil
}

func newGroup() *group { return &group{durable: make(chan struct{})} }

func (f *files) path(segment uint64) string {
	return f.disk.PathJoin(f.dir, fmt.Sprintf("%016x", segment))
}

// add writes a blob, and returns a channel that is closed when it is durable.
// A second copy replaces the first, which restarts its grace period.
func (f *files) add(hash Hash, data []byte) <-chan struct{} {
	crc := crc32.Checksum(data, castagnoli)
	f.appending.Lock()
	defer f.appending.Unlock()
	if f.active == nil || f.tail.offset >= segmentSize {
		f.startSegment()
	}
	// Write may scribble on data, and WriteAt may not. A failure stops the disk.
	f.active.WriteAt(data, int64(f.tail.offset))
	f.open.hashes = append(f.open.hashes, hash)
	f.open.locations = append(f.open.locations, location{f.tail.segment, f.tail.offset, uint32(len(data)), crc})
	f.tail.offset += uint32(len(data))
	signal(f.kick)
	return f.open.durable
}

// flush returns a channel that is closed when all earlier adds are durable.
func (f *files) flush() <-chan struct{} {
	f.appending.Lock()
	defer f.appending.Unlock()
	signal(f.kick)
	return f.open.durable
}

func (f *files) startSegment() {
	if f.active != nil {
		f.open.sealed = append(f.open.sealed, f.active)
	}
	f.tail = location{segment: rand.Uint64()}
	f.active, _ = f.disk.OpenReadWrite(f.path(f.tail.segment), vfs.WriteCategoryUnspecified)
	f.disk.SyncDir(f.dir)
}

// syncGroups makes one group durable while the next gathers, until stop closes.
func (f *files) syncGroups(stop <-chan struct{}) {
	for {
		select {
		case <-f.kick:
		case <-stop:
			return
		}
		f.appending.Lock()
		g, active := f.open, f.active
		f.open = newGroup()
		f.appending.Unlock()

		for _, file := range g.sealed {
			f.disk.Check(errors.Join(file.SyncData(), file.Close()))
		}
		if len(g.hashes) > 0 {
			f.disk.Check(active.SyncData())
			f.index(g)
		}
		close(g.durable)
	}
}

func (f *files) index(g *group) {
	batch := f.db.NewBatch()
	defer batch.Close()
	f.indexing.Lock()
	defer f.indexing.Unlock()
	for i, at := range g.locations {
		f.sizes.Store(at.segment, at.offset+at.size)
		f.disk.Check(batch.Set(indexKey(g.hashes[i]), at.encode(), nil))
	}
	f.disk.Check(batch.Commit(pebble.Sync))
}

// close must follow the end of syncGroups and of every add.
func (f *files) close() {
	for _, file := range f.open.sealed {
		file.Close()
	}
	if f.active != nil {
		f.active.Close()
	}
}

func indexKey(hash Hash) []byte { return append([]byte{store.BlobIndex}, hash[:]...) }

func (at location) encode() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 20), at.segment)
	data = binary.BigEndian.AppendUint32(data, at.offset)
	data = binary.BigEndian.AppendUint32(data, at.size)
	return binary.BigEndian.AppendUint32(data, at.crc)
}

func decodeLocation(data []byte) location {
	be := binary.BigEndian
	return location{be.Uint64(data), be.Uint32(data[8:]), be.Uint32(data[12:]), be.Uint32(data[16:])}
}

// present is false for an entry whose file is gone or short, as in a folder
// that was restored from a copy made while it was in use.
func (f *files) present(at location) bool {
	size, ok := f.sizes.Load(at.segment)
	return ok && at.offset+at.size <= size.(uint32)
}

func (f *files) lookUp(hash Hash) (location, bool) {
	value, closer, err := f.db.Get(indexKey(hash))
	if errors.Is(err, pebble.ErrNotFound) {
		return location{}, false
	}
	f.disk.Check(err)
	defer closer.Close()
	return decodeLocation(value), true
}

func (f *files) has(hash Hash) bool {
	at, ok := f.lookUp(hash)
	return ok && f.present(at)
}

// all yields the index as it is at the time of the call.
func (f *files) all() iter.Seq2[Hash, location] {
	return func(yield func(Hash, location) bool) {
		bounds := &pebble.IterOptions{LowerBound: []byte{store.BlobIndex}, UpperBound: []byte{store.BlobIndex + 1}}
		it, err := f.db.NewIter(bounds)
		f.disk.Check(err)
		for it.First(); it.Valid() && yield(Hash(it.Key()[1:]), decodeLocation(it.Value())); it.Next() {
		}
		f.disk.Check(it.Close())
	}
}

var errDamaged = errors.New("its checksum is wrong")

// read returns a blob. One that is damaged is forgotten, so that it gets repaired.
func (f *files) read(hash Hash) ([]byte, error) {
	at, ok := f.lookUp(hash)
	if !ok || !f.present(at) {
		return nil, ErrNotFound
	}
	file, err := f.disk.Open(f.path(at.segment))
	if err != nil {
		if moved, _ := f.lookUp(hash); moved != at {
			return f.read(hash) // a sweep got there first
		}
		return nil, err
	}
	defer file.Close()
	data := make([]byte, at.size)
	if n, _ := file.ReadAt(data, int64(at.offset)); n < len(data) || crc32.Checksum(data, castagnoli) != at.crc {
		f.forget(hash, at)
		return nil, errDamaged
	}
	return data, nil
}

// forget drops an entry of the index, unless a newer copy has replaced it.
func (f *files) forget(hash Hash, at location) {
	f.indexing.Lock()
	defer f.indexing.Unlock()
	if current, _ := f.lookUp(hash); current == at {
		f.disk.Check(f.db.Delete(indexKey(hash), pebble.NoSync))
	}
}

// signal wakes whoever waits, or next waits, on a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
