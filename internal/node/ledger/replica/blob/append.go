package blob

import (
	"context"
	"hash/crc32"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// segmentSize is where a segment is sealed and the next begun.
	segmentSize = 64 << 20
	// groupBytes bounds one write, unless it is of a single blob. The log's
	// fsyncs share the disk, and wait behind it.
	groupBytes = 2 << 20
	// maxUnwrittenBytes bounds the blobs that wait for the disk.
	maxUnwrittenBytes = 256 << 20
	// maxUnsyncedGroups is how far writing may run ahead of syncing.
	maxUnsyncedGroups = 16
)

// A group is the blobs that share one write.
type group struct {
	blobs   []appended
	size    uint32   // with padding
	file    vfs.File // that they were written to
	durable chan struct{}
}

type appended struct {
	hash Hash
	data []byte
	at   location
}

// add queues a blob, and returns a channel that is closed when it is durable.
// Until then data must not change. A second copy replaces the first, and has the later of their dates.
func (f *files) add(ctx context.Context, hash Hash, data []byte, namedByMs int64) (<-chan struct{}, error) {
	at := location{size: uint32(len(data)), crc: crc32.Checksum(data, castagnoli), namedByMs: namedByMs}
	if f.room.Acquire(ctx, int64(span(at.size))) != nil {
		return nil, context.Cause(ctx)
	}
	f.appending.Lock()
	defer f.appending.Unlock()
	g := f.groupFor(span(at.size))
	g.blobs = append(g.blobs, appended{hash, data, at})
	g.size += span(at.size)
	return g.durable, nil
}

// save adds a blob and waits until it is durable.
func (f *files) save(ctx context.Context, hash Hash, data []byte, namedByMs int64) error {
	durable, err := f.add(ctx, hash, data, namedByMs)
	if err != nil {
		return err
	}
	return await(ctx, durable)
}

// flush returns a channel that is closed when all earlier adds are durable.
func (f *files) flush() <-chan struct{} {
	f.appending.Lock()
	defer f.appending.Unlock()
	return f.groupFor(0).durable
}

// groupFor returns the last group in line, which has room for size more bytes.
func (f *files) groupFor(size uint32) *group {
	if n := len(f.unwritten); n == 0 || f.unwritten[n-1].size+size > groupBytes {
		f.unwritten = append(f.unwritten, &group{durable: make(chan struct{})})
		f.begun.Add(1)
		sleep.Wake(f.kick)
	}
	return f.unwritten[len(f.unwritten)-1]
}

func (f *files) nextGroup() *group {
	f.appending.Lock()
	defer f.appending.Unlock()
	if len(f.unwritten) == 0 {
		return nil
	}
	g := f.unwritten[0]
	f.unwritten[0] = nil
	f.unwritten = f.unwritten[1:]
	return g
}

// writeGroups writes one group after another from one buffer, until ctx ends.
func (f *files) writeGroups(ctx context.Context, written chan<- *group) {
	defer close(written)
	buffer := alignedBuffer(span(MaxSize))
	for await(ctx, f.kick) == nil {
		for g := f.nextGroup(); g != nil && ctx.Err() == nil; g = f.nextGroup() {
			if len(g.blobs) > 0 {
				f.write(g, buffer[:g.size])
			}
			f.room.Release(int64(g.size))
			written <- g
		}
	}
}

func (f *files) write(g *group, buffer []byte) {
	if f.active == nil || f.tail.offset >= segmentSize || f.spoilt.Load() == f.tail.segment {
		f.startSegment()
	}
	var used uint32
	for i := range g.blobs {
		blob := &g.blobs[i]
		blob.at.segment, blob.at.offset = f.tail.segment, f.tail.offset+used
		place := buffer[used:][:span(blob.at.size)]
		*(*[headerSize]byte)(place) = blob.at.header()
		clear(place[headerSize+copy(place[headerSize:], blob.data):])
		used += uint32(len(place))
	}
	f.active.WriteAt(buffer, int64(f.tail.offset)) // a failure stops the disk
	f.tail.offset += used
	g.file = f.active
}

func (f *files) startSegment() {
	f.appending.Lock()
	f.tail = location{segment: rand.Uint64()}
	f.appending.Unlock()
	f.disk.Check(f.disk.MakeDir(f.dir))
	f.active, _ = f.disk.OpenReadWrite(f.path(f.tail.segment), vfs.WriteCategoryUnspecified)
	preferDirect(f.active)
	f.disk.SyncDir(f.dir)
}

// syncGroups makes durable at once all the groups that were written while it was
// busy with the last. Direct writes need the fsync as much as any others.
func (f *files) syncGroups(written <-chan *group) {
	var file vfs.File // the latest to be written
	for first := range written {
		groups := []*group{first}
		for range len(written) {
			groups = append(groups, <-written)
		}
		dirty := false
		for _, g := range groups {
			if g.file == nil {
				continue
			}
			if file != nil && file != g.file {
				f.disk.Check(file.SyncData())
				f.disk.Check(file.Close())
			}
			file, dirty = g.file, true
		}
		if dirty {
			f.disk.Check(file.SyncData())
			f.index(groups)
		}
		for _, g := range groups {
			f.ended.Add(1)
			close(g.durable)
		}
	}
	if file != nil {
		file.Close()
	}
}

func (f *files) index(groups []*group) {
	batch := f.db.NewBatch()
	defer batch.Close()
	f.indexing.Lock()
	defer f.indexing.Unlock()
	dates := map[Hash]int64{} // of this batch, which lookUp does not see
	for _, g := range groups {
		for _, blob := range g.blobs {
			if date, twice := dates[blob.hash]; twice {
				blob.at.namedByMs = later(blob.at.namedByMs, date)
			} else if blob.at.namedByMs != undated {
				if old, held := f.lookUp(blob.hash); held {
					blob.at.namedByMs = later(blob.at.namedByMs, old.namedByMs)
				}
			}
			dates[blob.hash] = blob.at.namedByMs
			f.sizes.Store(blob.at.segment, blob.at.offset+span(blob.at.size))
			f.check(batch.Set(indexKey(blob.hash), blob.at.encode(), nil))
		}
	}
	f.check(batch.Commit(pebble.Sync))
}
