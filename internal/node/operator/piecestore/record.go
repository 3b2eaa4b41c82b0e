package piecestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// A record is, with integers little-endian:
//
//	magic (4) ‖ batch id (32) ‖ piece length (4) ‖ piece checksum (4) ‖
//	gateway (1) ‖ number of serials (1) ‖ serials (4 each) ‖ checksum of all that (4) ‖ piece
//
// The header has its own checksum so that a file can be indexed without
// reading its pieces, and the magic lets a scan find its way past damage.
//
// Whatever else is in the file is damage.
const (
	magic         = "QGP1"
	fixedSize     = len(magic) + 32 + 4 + 4 + 1 + 1
	maxHeaderSize = fixedSize + 4*ballot.MaxBatch + crc32.Size
	maxPieceSize  = 8 << 20
	readTries     = 4
	// maxBadReads is enough to get past a few bad sectors. Each may take the disk seconds.
	maxBadReads = 32
)

type header struct {
	batch    BatchID
	length   uint32
	checksum uint32
	gateway  uint8
	serials  []uint32
}

func (h header) size() int64 { return int64(fixedSize + 4*len(h.serials) + crc32.Size) }

// decodeHeader reads the header that data begins with, if it is sound.
func decodeHeader(data []byte) (h header, ok bool) {
	if len(data) < fixedSize || string(data[:len(magic)]) != magic {
		return header{}, false
	}
	count := int(data[fixedSize-1])
	end := fixedSize + 4*count
	if count > ballot.MaxBatch || len(data) < end+crc32.Size ||
		crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return header{}, false
	}
	fields := data[len(magic):]
	h = header{BatchID(fields), binary.LittleEndian.Uint32(fields[32:]), binary.LittleEndian.Uint32(fields[36:]), fields[40], make([]uint32, count)}
	for i := range h.serials {
		h.serials[i] = binary.LittleEndian.Uint32(data[fixedSize+4*i:])
	}
	return h, h.length <= maxPieceSize
}

// scan visits every whole record with a sound header, and returns where the file should end. That is
// its size, unless a sound header shows that its last record is torn. Bytes that make no sense are
// left where they are, since the disk may have them right.
func scan(r io.ReaderAt, size int64, visit func(offset int64, h header)) (end int64, err error) {
	buffer, end := make([]byte, maxHeaderSize), size
	for offset := int64(0); offset < size; {
		h, ok, err := readHeader(r, offset, buffer)
		if err != nil {
			return 0, err
		}
		next := offset + h.size() + int64(h.length)
		if ok && next <= size {
			visit(offset, h)
			offset, end = next, size
			continue
		}
		if ok {
			end = min(end, offset)
		}
		if offset, err = findMagic(r, offset+1, size); err != nil {
			return 0, err
		}
	}
	return end, nil
}

// scanPastBadSectors is scan, at the cost of the records that begin where the disk cannot be read.
// Reads that only failed for a moment must hide no record, so a second scan has to miss the same.
func scanPastBadSectors(disk io.ReaderAt, size int64, visit func(offset int64, h header)) (end int64, err error) {
	var found, foundAgain []int64
	first := &forgivingReader{disk: disk}
	end, err = scan(first, size, func(offset int64, h header) {
		found = append(found, offset)
		visit(offset, h)
	})
	if err != nil || first.failures == 0 {
		return end, err
	}
	second := &forgivingReader{disk: disk}
	_, err = scan(second, size, func(offset int64, _ header) { foundAgain = append(foundAgain, offset) })
	if err != nil || !second.worked || second.failures != first.failures || !slices.Equal(found, foundAgain) {
		return 0, first.failure
	}
	return end, nil
}

// A forgivingReader shows a few reads that fail as short ones.
type forgivingReader struct {
	disk     io.ReaderAt
	failures int
	failure  error // the last
	// worked is set once a read has not failed. If none does, it is the disk that is bad.
	worked bool
}

func (r *forgivingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	n, err := r.disk.ReadAt(buffer, offset)
	if err == nil || errors.Is(err, io.EOF) {
		r.worked = true
		return n, err
	}
	r.failures, r.failure = r.failures+1, err
	if r.failures > maxBadReads {
		return n, err
	}
	return n, io.EOF
}

// readHeader reads again, a few times, one that is not sound.
func readHeader(r io.ReaderAt, offset int64, buffer []byte) (h header, ok bool, err error) {
	for try := 0; try < readTries && !ok; try++ {
		n, err := r.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return header{}, false, err
		}
		h, ok = decodeHeader(buffer[:n])
	}
	return h, ok, nil
}

// findMagic returns the first offset from the given one at which a record may
// begin, or size if there is none. It reads from each page's start, so a bad page hides nothing in the next.
func findMagic(r io.ReaderAt, offset, size int64) (int64, error) {
	const page = 4096
	buffer := make([]byte, page+len(magic))
	for ; offset < size; offset += page - offset%page {
		n, err := r.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		if i := bytes.Index(buffer[:n], []byte(magic)); i >= 0 {
			return offset + int64(i), nil
		}
	}
	return size, nil
}
