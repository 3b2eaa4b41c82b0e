package verify

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	offset      int64
	size, seats int
	hash        [sha256.Size]byte
}

// put keeps a job's slices, which are all of one size. A full file is written over from its start.
func (s *spill) put(job uint64, parts [][]byte) {
	if !s.hasRoom() {
		return
	}
	data := bytes.Join(parts, nil)
	if file, offset := s.reserve(job, spilled{size: len(data), seats: len(parts), hash: sha256.Sum256(data)}); file != nil {
		file.WriteAt(data, offset) // if that fails, so does the hash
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
	if s.end+int64(place.size) <= maxSpill {
		place.offset = s.end
	}
	s.places[job], s.end = place, place.offset+int64(place.size)
	return s.file, place.offset
}

func (s *spill) has(job uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.places[job].size > 0
}

// get returns nil unless it has exactly what was put.
func (s *spill) get(job uint64) [][]byte {
	s.mu.Lock()
	file, place := s.file, s.places[job]
	s.mu.Unlock()
	if place.size == 0 {
		return nil
	}
	data := make([]byte, place.size)
	if _, err := file.ReadAt(data, place.offset); err != nil || sha256.Sum256(data) != place.hash {
		return nil
	}
	return slices.Collect(slices.Chunk(data, place.size/place.seats))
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
