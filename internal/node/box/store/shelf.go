package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

const (
	shelfDir                   = "old"
	draftSuffix, damagedSuffix = ".new", ".damaged"
)

// ErrDamaged means that a shelf's file could not be read as it was written, and has been set aside.
var ErrDamaged = errors.New("a stored batch is damaged")

// A Shelf keeps the batches that were taken before edition 3, in a box's folder and under its lock. They are apart
// from the segments, so no total can include them. Each part is a file old/POLL/PAGE/BATCH-SEAT, which ends in
// a checksum of its name and contents. There is no index, so nothing has to be recovered.
//
// It is safe for concurrent use, but one part must not be put twice at once.
type Shelf struct {
	disk vfs.FS
	dir  string
	// making keeps a folder from being used before it is durable.
	making sync.Mutex
	// restoring keeps a reader from missing a file under both of its names.
	restoring sync.RWMutex
}

// A Part is one seat's piece of a batch, or with the seat [Whole] its ballots.
type Part struct {
	Job   uint64
	Batch uint32
	Seat  int
}

// Whole is the seat of a batch that has been rebuilt.
const Whole = 0

// NewShelf returns the shelf in a box's folder. It does no I/O.
func NewShelf(disk vfs.FS, dir string) *Shelf {
	return &Shelf{disk: disk, dir: disk.PathJoin(dir, shelfDir)}
}

func (s *Shelf) jobDir(job uint64) string { return s.disk.PathJoin(s.dir, fmt.Sprint(job)) }

func (s *Shelf) pageDir(job uint64, page uint32) string {
	return s.disk.PathJoin(s.jobDir(job), fmt.Sprint(page))
}

func (s *Shelf) path(p Part) string {
	return s.disk.PathJoin(s.pageDir(p.Job, p.Batch/pieces.PageSize), fmt.Sprintf("%d-%d", p.Batch, p.Seat))
}

func (p Part) trailer(data []byte) []byte {
	name := checksum(fmt.Appendln(nil, p.Job, p.Batch, p.Seat))
	return binary.BigEndian.AppendUint32(nil, crc32.Update(name, castagnoli, data))
}

func (s *Shelf) makeDir(dir string) error {
	s.making.Lock()
	defer s.making.Unlock()
	return makeDir(s.disk, dir)
}

func (s *Shelf) list(dir string) ([]string, error) {
	names, err := s.disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// Note durably adds a poll to [Shelf.Jobs].
func (s *Shelf) Note(job uint64) error { return s.makeDir(s.jobDir(job)) }

// Jobs lists the polls that have been noted, or have a part.
func (s *Shelf) Jobs() (jobs []uint64, err error) {
	names, err := s.list(s.dir)
	for _, name := range names {
		if job, err := strconv.ParseUint(name, 10, 64); err == nil {
			jobs = append(jobs, job)
		}
	}
	return jobs, err
}

// Page returns the parts that are kept of each batch on a page.
func (s *Shelf) Page(job uint64, page uint32) (map[uint32]pieces.Seats, error) {
	names, err := s.list(s.pageDir(job, page))
	kept := map[uint32]pieces.Seats{}
	for _, name := range names {
		if p, ok := partNamed(job, name); ok {
			kept[p.Batch] |= 1 << p.Seat
		}
	}
	return kept, err
}

func partNamed(job uint64, name string) (_ Part, ok bool) {
	first, second, _ := strings.Cut(name, "-")
	batch, batchErr := strconv.ParseUint(first, 10, 32)
	seat, seatErr := strconv.ParseUint(second, 10, 6)
	return Part{Job: job, Batch: uint32(batch), Seat: int(seat)}, batchErr == nil && seatErr == nil
}

// Put returns nil once a part is synced.
func (s *Shelf) Put(p Part, data []byte) error {
	path := s.path(p)
	if err := s.makeDir(s.disk.PathDir(path)); err != nil {
		return err
	}
	if err := replaceFile(s.disk, path, data, p.trailer(data)); err != nil {
		return err
	}
	if err := syncDir(s.disk, s.disk.PathDir(path)); err != nil {
		return errors.Join(err, s.disk.Remove(path)) // or it would pass for synced
	}
	return nil
}

// Get fails with [ErrLacking] or [ErrDamaged]. A file that fails a read is set aside, so that it comes to be wanted.
// The fault may pass, so it is still tried for as long as nothing has replaced it.
func (s *Shelf) Get(p Part) ([]byte, error) {
	s.restoring.RLock()
	defer s.restoring.RUnlock()
	path := s.path(p)
	data, err := s.read(p, path)
	if errors.Is(err, ErrDamaged) {
		return nil, errors.Join(err, s.disk.Rename(path, path+damagedSuffix))
	}
	if errors.Is(err, ErrLacking) {
		if data, err = s.read(p, path+damagedSuffix); errors.Is(err, ErrDamaged) {
			return nil, ErrLacking
		}
	}
	return data, err
}

func (s *Shelf) read(p Part, path string) ([]byte, error) {
	file, err := s.disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrLacking
	} else if err != nil && !isDiskFault(err) {
		return nil, err
	}
	var data []byte
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(file, rpc.MaxMessageSize))
		file.Close()
	}
	if end := len(data) - crc32.Size; end >= 0 && string(data[end:]) == string(p.trailer(data[:end])) {
		return data[:end], nil
	}
	return nil, errors.Join(fmt.Errorf("%w: %s", ErrDamaged, path), err)
}

// Aside lists the parts on a page that have been set aside, and that nothing has replaced.
func (s *Shelf) Aside(job uint64, page uint32) (parts []Part, err error) {
	names, err := s.list(s.pageDir(job, page))
	has := func(p Part) bool { return slices.Contains(names, s.disk.PathBase(s.path(p))) }
	for _, name := range names {
		name, aside := strings.CutSuffix(name, damagedSuffix)
		if p, ok := partNamed(job, name); aside && ok && !has(p) && !has(Part{job, p.Batch, Whole}) {
			parts = append(parts, p)
		}
	}
	return parts, err
}

// Restore puts back a part that was set aside, and that [Shelf.Get] has since given. It takes no room.
func (s *Shelf) Restore(p Part) error {
	s.restoring.Lock()
	defer s.restoring.Unlock()
	return s.disk.Rename(s.path(p)+damagedSuffix, s.path(p))
}

// Size returns about the memory that [Shelf.Get] would take.
func (s *Shelf) Size(p Part) int {
	info, err := s.disk.Stat(s.path(p))
	if err != nil {
		return 0
	}
	return int(min(info.Size(), rpc.MaxMessageSize))
}

// Drop deletes one part.
func (s *Shelf) Drop(p Part) error { return s.disk.Remove(s.path(p)) }

// Remove deletes all of a poll.
func (s *Shelf) Remove(job uint64) error { return s.disk.RemoveAll(s.jobDir(job)) }
