package verify

import (
	"cmp"
	"hash/maphash"
	"maps"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// maxSpill holds the slices of 5,000 polls with committees of 10.
const maxSpill = 2 << 30

// leastFree is far more than the log grows by while a close's slices are kept.
const leastFree = 1 << 30

// A spill keeps summed slices in a file with no name, when more polls are closing than memory holds.
// They are an eighth of the dealings that would else be read and added up again. Whatever
// goes wrong with it costs only that. It is safe for concurrent use.
type spill struct {
	dir string
	// isShort, if set, says that the disk has no room to spare, though it has leastFree.
	isShort func() bool

	mu sync.Mutex
	// file is nil while no job has a place.
	file   *os.File
	end    int64
	places map[uint64]spilled
}

type spilled struct {
	offset int64
	// size is that of one slice, and sums has the checksum of each.
	size int
	sums []uint64
	// verifiers, if there are any, lack their slices.
	verifiers []*bfv.ShareVerifier
}

// sumSeed keeps the checksums secret. Dealers have a say in the bytes that come to lie in
// another job's place, and its verifiers trust what is read, so a sum that they could work out would not do.
var sumSeed = maphash.MakeSeed()

// put keeps a job's slices, which are all of one size. A full file is written over from its start.
func (s *spill) put(job uint64, parts [][]byte, verifiers ...*bfv.ShareVerifier) {
	if !s.hasRoom() {
		return
	}
	place := spilled{size: len(parts[0])}
	for _, part := range parts {
		place.sums = append(place.sums, maphash.Bytes(sumSeed, part))
	}
	for _, verifier := range verifiers {
		place.verifiers = append(place.verifiers, verifier.WithSlice(nil))
	}
	if file, offset := s.reserve(job, place); file != nil {
		for i, part := range parts {
			file.WriteAt(part, offset+int64(i*place.size)) // if that fails, so does the checksum
		}
	}
}

// hasRoom keeps the spill from being what fills the disk, which would stop the replica.
func (s *spill) hasRoom() bool {
	usage, err := vfs.Default.GetDiskUsage(cmp.Or(s.dir, os.TempDir()))
	return err == nil && usage.AvailBytes > leastFree && (s.isShort == nil || !s.isShort())
}

func (s *spill) reserve(job uint64, place spilled) (*os.File, int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		file, err := os.CreateTemp(s.dir, "slices-")
		if err != nil {
			return nil, 0
		}
		os.Remove(file.Name())
		s.file, s.end, s.places = file, 0, map[uint64]spilled{}
	}
	size := int64(place.size * len(place.sums))
	if s.end+size <= maxSpill {
		place.offset = s.end
	}
	s.places[job], s.end = place, place.offset+size
	return s.file, place.offset
}

func (s *spill) has(job uint64) bool {
	_, place := s.find(job)
	return place.size > 0
}

func (s *spill) find(job uint64) (*os.File, spilled) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file, s.places[job]
}

// get returns nil unless it has exactly what was put.
func (s *spill) get(job uint64) (parts [][]byte) {
	file, place := s.find(job)
	for i := range place.sums {
		if parts = append(parts, place.read(file, i)); parts[i] == nil {
			return nil
		}
	}
	return parts
}

// verifier returns one member's, for the cost of reading its slice, or nil.
func (s *spill) verifier(job uint64, member int) *bfv.ShareVerifier {
	if file, place := s.find(job); member <= len(place.verifiers) {
		if slice := place.read(file, member-1); slice != nil {
			return place.verifiers[member-1].WithSlice(slice)
		}
	}
	return nil
}

func (p spilled) read(file *os.File, seat int) []byte {
	data := make([]byte, p.size)
	if _, err := file.ReadAt(data, p.offset+int64(seat*p.size)); err != nil || maphash.Bytes(sumSeed, data) != p.sums[seat] {
		return nil
	}
	return data
}

// keepOnly forgets the other jobs, and gives the room back once none is left.
func (s *spill) keepOnly(needed func(job uint64) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.places, func(job uint64, _ spilled) bool { return !needed(job) })
	if len(s.places) == 0 && s.file != nil {
		s.file.Close()
		s.file = nil
	}
}
