package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// indexedKey is set once the index covers the segments that were there before it.
var indexedKey = []byte{store.Local, 'b'}

// unreadKey has the offsets in such a segment at which the disk gave an error, and a blob may begin.
func unreadKey(segment uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(indexedKey), segment)
}

// reindex finds the blobs again for a database that has replaced a damaged one.
func (f *files) reindex() error {
	_, closer, err := f.db.Get(indexedKey)
	if !errors.Is(err, pebble.ErrNotFound) {
		f.check(err)
		return closer.Close()
	}
	for segment, size := range f.sizes.Range {
		var offsets []uint32
		for offset := uint32(0); offset < size.(uint32); offset += block {
			offsets = append(offsets, offset)
		}
		if err := f.reindexAt(segment.(uint64), offsets); err != nil {
			return err
		}
	}
	return f.db.Set(indexedKey, nil, pebble.NoSync)
}

// reindexUnread tries again where a segment could not be read, and reports whether there was such a place.
func (f *files) reindexUnread(segment uint64) bool {
	value, closer, err := f.db.Get(unreadKey(segment))
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	f.check(err)
	var offsets []uint32
	for offset := range slices.Chunk(value, 4) {
		offsets = append(offsets, binary.BigEndian.Uint32(offset))
	}
	closer.Close()
	f.reindexAt(segment, offsets) // if it cannot be opened, the next sweep tries
	return true
}

// reindexAt looks for blobs at some offsets, in rising order. After damage, what it takes for
// a header may be part of a stranger's blob, but can only index bytes under their true hash.
func (f *files) reindexAt(segment uint64, offsets []uint32) error {
	file, err := f.disk.Open(f.path(segment))
	if err != nil {
		return err
	}
	defer file.Close()
	var unread []byte
	var end uint32
	for _, offset := range offsets {
		if offset < end {
			continue
		}
		data, at, err := readRecord(file, location{segment: segment, offset: offset})
		if err != nil { // one misread must not pass for damage
			data, at, err = readRecord(file, location{segment: segment, offset: offset})
		}
		if err == nil {
			f.adopt(sha256.Sum256(data), at)
			end = offset + span(at.size)
		} else if errors.Is(err, errUnread) {
			unread = binary.BigEndian.AppendUint32(unread, offset)
		}
	}
	if len(unread) > 0 {
		f.check(f.db.Set(unreadKey(segment), unread, pebble.NoSync))
	} else {
		f.check(f.db.Delete(unreadKey(segment), pebble.NoSync))
	}
	return nil
}

// adopt indexes a copy that has been found, unless a sound one is known.
func (f *files) adopt(hash Hash, at location) {
	f.indexing.Lock()
	defer f.indexing.Unlock()
	if !f.has(hash) {
		f.check(f.db.Set(indexKey(hash), at.encode(), pebble.NoSync))
	}
}

// readRecord reads the blob whose header is at a place, and completes its location. It fails with errDamaged or errUnread.
func readRecord(file vfs.File, at location) ([]byte, location, error) {
	var header [headerSize]byte
	if err := readFull(file, header[:], at.offset); err != nil {
		return nil, at, err
	}
	at.size, at.crc = binary.BigEndian.Uint32(header[4:]), binary.BigEndian.Uint32(header[8:])
	if at.size > MaxSize || header != at.header() {
		return nil, at, errDamaged
	}
	data := make([]byte, at.size)
	err := readFull(file, data, at.offset+headerSize)
	if err == nil && crc32.Checksum(data, castagnoli) != at.crc {
		err = errDamaged
	}
	return data, at, err
}

func readFull(file vfs.File, into []byte, offset uint32) error {
	switch n, err := file.ReadAt(into, int64(offset)); {
	case n == len(into):
		return nil
	case errors.Is(err, io.EOF):
		return errDamaged
	}
	return errUnread
}
