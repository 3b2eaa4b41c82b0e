package blob

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// scrubPage is how much of the index a scrub takes at a time. An iterator that was
// kept open for the whole of one would keep the database from freeing anything.
const scrubPage = 256

// Scrub reads every blob once, and has those that are bad fetched again. It calls pace with the
// size of each read. It begins anywhere, or a replica that often restarts would never read the last.
func (s *Store) Scrub(ctx context.Context, pace func(bytes int)) {
	var first Hash
	rand.Read(first[:])
	s.scrubRange(ctx, indexKey(first), indexEnd, pace)
	s.scrubRange(ctx, indexStart, indexKey(first), pace)
}

func (s *Store) scrubRange(ctx context.Context, from, to []byte, pace func(bytes int)) {
	for ctx.Err() == nil {
		var page []appended
		for hash, at := range s.files.between(from, to) {
			page = append(page, appended{hash: hash, at: at})
			if len(page) == scrubPage {
				break
			}
		}
		for _, blob := range page {
			pace(int(span(blob.at.size)))
			s.scrubOne(blob.hash, blob.at)
		}
		if len(page) < scrubPage {
			return
		}
		from = append(indexKey(page[scrubPage-1].hash), 0)
	}
}

func (s *Store) scrubOne(hash Hash, at location) {
	data, err := s.readLocal(hash)
	if err == nil && sha256.Sum256(data) != hash {
		s.cfg.Logger.Error("a blob does not have its hash", "hash", hexOf(hash))
		current, _ := s.files.lookUp(hash)
		at.namedByMs = current.namedByMs
		s.files.forget(hash, at)
		s.Want([]Hash{hash})
	}
}

// indexedKey is set once the index covers the segments that were there before it.
var indexedKey = []byte{store.Local, 'b'}

// reindex finds the blobs again for a database that has replaced a damaged one.
func (f *files) reindex() error {
	_, closer, err := f.db.Get(indexedKey)
	if !errors.Is(err, pebble.ErrNotFound) {
		f.check(err)
		return closer.Close()
	}
	for segment, size := range f.sizes.Range {
		if err := f.reindexSegment(segment.(uint64), size.(uint32)); err != nil {
			return err
		}
	}
	return f.db.Set(indexedKey, nil, pebble.NoSync)
}

// reindexSegment steps over damage a block at a time. What it then takes for a header
// may be part of a stranger's blob, but can only index bytes under their true hash.
func (f *files) reindexSegment(segment uint64, size uint32) error {
	file, err := f.disk.Open(f.path(segment))
	if err != nil {
		return err
	}
	defer file.Close()
	for offset := uint32(0); offset < size; {
		data, at, ok := readRecord(file, location{segment: segment, offset: offset})
		if !ok { // a blob that is passed over is gone for good
			data, at, ok = readRecord(file, location{segment: segment, offset: offset})
		}
		if !ok {
			offset += block
			continue
		}
		f.check(f.db.Set(indexKey(sha256.Sum256(data)), at.encode(), pebble.NoSync))
		offset += span(at.size)
	}
	return nil
}

// readRecord reads the blob whose header is at a place, and completes its location.
func readRecord(file vfs.File, at location) (data []byte, _ location, ok bool) {
	var header [headerSize]byte
	n, _ := file.ReadAt(header[:], int64(at.offset))
	at.size, at.crc = binary.BigEndian.Uint32(header[4:]), binary.BigEndian.Uint32(header[8:])
	if n < headerSize || at.size > MaxSize || header != at.header() {
		return nil, at, false
	}
	data = make([]byte, at.size)
	n, _ = file.ReadAt(data, int64(at.offset+headerSize))
	return data, at, n == len(data) && crc32.Checksum(data, castagnoli) == at.crc
}
