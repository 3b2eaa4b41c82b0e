package piecestore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"testing"
)

const job = 9

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (h header) encode() []byte {
	data := append(make([]byte, 0, h.size()), magic...)
	data = append(data, h.batch[:]...)
	data = binary.LittleEndian.AppendUint32(data, h.length)
	data = binary.LittleEndian.AppendUint32(data, h.checksum)
	data = append(data, h.gateway, byte(len(h.serials)))
	for _, serial := range h.serials {
		data = binary.LittleEndian.AppendUint32(data, serial)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// fileOf returns a file of so many pieces of one size, as version 2 wrote it.
func fileOf(pieces, size int) (contents []byte) {
	for number := range byte(pieces) {
		piece := bytes.Repeat([]byte{number + 1}, size)
		h := header{batch: BatchID{number}, length: uint32(size), checksum: crc32.ChecksumIEEE(piece), serials: []uint32{4, 5}}
		contents = slices.Concat(contents, h.encode(), piece)
	}
	return contents
}

// held returns which of three pieces of 60 bytes can be read from a file, and wants that left as it was.
func held(t *testing.T, s *Store, contents []byte) (numbers []int) {
	must(0, os.WriteFile(s.path(job), contents, 0o600))
	r := must(s.Reader(job))
	defer r.Close()
	for number := range byte(3) {
		for _, piece := range must(r.Pieces(BatchID{number})) {
			if numbers = append(numbers, int(number)); !bytes.Equal(piece, bytes.Repeat([]byte{number + 1}, 60)) {
				t.Fatalf("piece %d has other bytes", number)
			}
		}
	}
	if !bytes.Equal(must(os.ReadFile(s.path(job))), contents) {
		t.Fatal("reading has changed the file")
	}
	return numbers
}

func TestDamageOrATornTailCostsOnePiece(t *testing.T) {
	s, contents := &Store{t.TempDir()}, fileOf(3, 60)
	for offset := range contents {
		hit, damaged := offset/(len(contents)/3), slices.Clone(contents)
		damaged[offset] ^= 0x10
		if got := held(t, s, damaged); !slices.Equal(got, slices.Delete([]int{0, 1, 2}, hit, hit+1)) {
			t.Fatalf("a flip at %d, in piece %d, left %v", offset, hit, got)
		}
		// A crash may leave the file short, or its last blocks unwritten.
		for _, zeros := range []int{0, len(contents) - offset} {
			if got := held(t, s, slices.Concat(contents[:offset], make([]byte, zeros))); !slices.Equal(got, []int{0, 1, 2}[:hit]) {
				t.Fatalf("cut at %d, with %d zeros: holds %v, want the first %d", offset, zeros, got, hit)
			}
		}
	}
}

func TestOnlyAJobsOwnFilesAreListedAndRemoved(t *testing.T) {
	s := &Store{t.TempDir()}
	for _, suffix := range []string{"", rewriteSuffix, "2"} {
		must(0, os.WriteFile(s.path(job)+suffix, make([]byte, 500), 0o600))
	}
	if jobs := must(s.Jobs()); !slices.Equal(jobs, []uint64{job}) {
		t.Errorf("it lists %v", jobs)
	}
	if err := s.Remove(job); err != nil || len(must(os.ReadDir(s.dir))) != 1 {
		t.Errorf("%v is left: %v", must(os.ReadDir(s.dir)), err)
	}
}

func FuzzScan(f *testing.F) {
	record := fileOf(1, 60)
	f.Add(slices.Concat(record, []byte(magic), record, record[:50]))
	f.Fuzz(func(t *testing.T, data []byte) {
		var last int64
		end, err := scan(bytes.NewReader(data), int64(len(data)), func(offset int64, h header) {
			if offset < last || !bytes.HasPrefix(data[offset:], h.encode()) {
				t.Fatalf("the record at %d overlaps another, or has a second encoding", offset)
			}
			last = offset + h.size() + int64(h.length)
		})
		if err != nil || end < last || end > int64(len(data)) {
			t.Fatalf("the scan ended at %d of %d: %v", end, len(data), err)
		}
		tail := data[end:]
		if h, ok := decodeHeader(tail); len(tail) > 0 && (!ok || h.size()+int64(h.length) <= int64(len(tail))) {
			t.Fatalf("what follows %d would be cut off, and is no torn record", end)
		}
	})
}
