package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// files holds one replica's blobs. Their bytes are appended to segment files,
// so that a burst needs few fsyncs and the database never rewrites them. The
// database holds only the index, which is written after the bytes are durable.
type files struct {
	disk *store.Disk
	dir  string
	db   *pebble.DB

	room      *semaphore.Weighted // for the bytes of unwritten
	appending sync.Mutex
	unwritten []*group
	kick      chan struct{}

	// These are the writer's. It changes the segment only under appending.
	active vfs.File // or nil before the first write
	tail   location // the active segment and its end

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

func openFiles(disk *store.Disk, dir string, db *pebble.DB) (*files, error) {
	f := &files{disk: disk, dir: dir, db: db, room: semaphore.NewWeighted(maxUnwrittenBytes), kick: make(chan struct{}, 1)}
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

func (f *files) path(segment uint64) string {
	return f.disk.PathJoin(f.dir, fmt.Sprintf("%016x", segment))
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
	preferDirect(file)
	blocks := alignedBuffer(padded(at.size))
	data := blocks[:at.size:at.size]
	if n, _ := file.ReadAt(blocks, int64(at.offset)); n < len(data) || crc32.Checksum(data, castagnoli) != at.crc {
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
