// Package piecestore keeps an operator's pieces of ballot batches on disk, in
// one append-only file of checksummed records for each job. Only the files in
// recent use are open and indexed, so memory does not follow the history.
//
// No piece is ever replaced. Another piece of the same batch, as for another
// seat, is kept beside it, and the latest is the one that is served.
package piecestore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A gateway that holds some valid ballots can shuffle them into new batches without
// end. A cap on the job's bytes would let it lock honest voters out, so the quota
// is for each serial and gateway, and no gateway can use up another's. It has two
// parts, so that a ballot whose batches keep failing can still come alone.
const (
	// MaxShared is how many batches of one gateway a serial may share with others.
	MaxShared = price.CopiesPerGateway - MaxAlone
	// MaxAlone is how many different ballots of one serial a gateway may send alone.
	// A poll has paid for the two together.
	MaxAlone = price.CopiesAlone
)

const (
	fileSuffix    = ".pieces"
	rewriteSuffix = ".new"

	probeSize = 256 << 10

	// maxSyncs bounds the threads that wait for the disk.
	maxSyncs = 4

	// Prune rewrites a file of more than smallFile only to gain 1/worthRewriting of it.
	smallFile      = 16 << 20
	worthRewriting = 16
)

// The errors of a read.
var (
	ErrNotFound = errors.New("piecestore: no such piece")
	ErrDamaged  = errors.New("piecestore: the piece is damaged")
)

// A QuotaError names the serials that are in too many stored batches.
type QuotaError struct{ Serials []uint32 }

func (e *QuotaError) Error() string {
	return fmt.Sprintf("piecestore: serials %v are in too many batches", e.Serials)
}

// A BatchID is the digest that members sign.
type BatchID = [32]byte

// A Piece is this operator's part of one batch.
type Piece struct {
	Batch   BatchID
	Serials []uint32
	// Gateway is the sender's place among the job's gateways.
	Gateway uint8
	Data    []byte
	// Accepted says that the ledger has the batch, so that no quota applies.
	Accepted bool
}

// A Store is safe for concurrent use. Work on one job never waits for another's.
type Store struct {
	dir       string
	syncSlots chan struct{}
	buffers   sync.Pool
	lengths   lengths

	mu   sync.Mutex
	jobs map[uint64]*jobFile
}

// Open returns the store in dir, which it creates if need be.
func Open(dir string) (*Store, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), rewriteSuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	if err != nil {
		return nil, err
	}
	s := &Store{dir: dir, syncSlots: make(chan struct{}, maxSyncs), jobs: make(map[uint64]*jobFile)}
	s.lengths.synced, s.lengths.lost = map[uint64]int64{}, map[uint64]bool{}
	s.buffers.New = func() any { return new([]byte) }
	return s, nil
}

func (s *Store) path(job uint64) string {
	return filepath.Join(s.dir, strconv.FormatUint(job, 10)+fileSuffix)
}

// Put returns nil once the piece is on disk. Puts that overlap share one sync.
func (s *Store) Put(job uint64, p Piece) error {
	if len(p.Serials) > ballot.MaxBatch || len(p.Data) > maxPieceSize {
		return fmt.Errorf("piecestore: a piece of %d bytes and %d serials is too large", len(p.Data), len(p.Serials))
	}
	h := headerOf(p)
	var written *file
	err := s.use(job, os.O_CREATE, func(j *jobFile) error {
		if err := j.file.admit(p); err != nil {
			return err
		}
		written = j.file
		return j.file.write(j.file, h, p.Data)
	})
	if err != nil {
		return err
	}
	err = written.syncs.Sync(func() error {
		s.syncSlots <- struct{}{}
		defer func() { <-s.syncSlots }()
		return written.sync()
	})
	if err != nil {
		s.abandon(job, written)
		return err
	}
	s.lengths.raise(job, written.synced.Load())
	return nil
}

// Get returns a batch's latest piece, or fails with [ErrNotFound] or [ErrDamaged].
func (s *Store) Get(job uint64, batch BatchID) (piece []byte, err error) {
	err = s.use(job, 0, func(j *jobFile) error {
		piece, err = j.file.read(new([]byte), batch)
		return err
	})
	return piece, err
}

// Read is Get for a caller that keeps nothing. It calls use only if the piece is there and whole.
func (s *Store) Read(job uint64, batch BatchID, use func(piece []byte)) {
	buffer := s.buffers.Get().(*[]byte)
	defer s.buffers.Put(buffer)
	var piece []byte
	err := s.use(job, 0, func(j *jobFile) (err error) {
		piece, err = j.file.read(buffer, batch)
		return err
	})
	if err == nil {
		use(piece)
	}
}

// Earlier returns those of a batch's pieces before the latest that are whole.
func (s *Store) Earlier(job uint64, batch BatchID) (pieces [][]byte) {
	s.use(job, 0, func(j *jobFile) error {
		places := j.file.records[batch]
		for _, place := range places[:max(len(places)-1, 0)] {
			piece, err := j.file.readAt(new([]byte), batch, place)
			if err == nil {
				pieces = append(pieces, piece)
			}
		}
		return nil
	})
	return pieces
}

// WorthPruning reports whether Prune would do anything.
func (s *Store) WorthPruning(job uint64, keep func(BatchID) bool) (worth bool) {
	s.use(job, 0, func(j *jobFile) error {
		_, size := j.file.kept(keep)
		worth = j.file.worthCuttingTo(size)
		return nil
	})
	return worth
}

// worthCuttingTo is false of a file with bytes that made no sense. They may be a piece that was misread.
func (f *file) worthCuttingTo(size int64) bool {
	if f.indexed < f.end {
		return false
	}
	waste := f.end - size
	return size == 0 || (waste > 0 && (size <= smallFile || waste >= size/worthRewriting))
}

// Prune drops the pieces of a job that keep does not want. It leaves a little
// waste in a large file, rather than write all the rest again, and leaves
// a file alone if it cannot read all that it should keep.
func (s *Store) Prune(job uint64, keep func(BatchID) bool) error {
	err := s.use(job, 0, func(j *jobFile) error {
		places, size := j.file.kept(keep)
		if !j.file.worthCuttingTo(size) {
			return nil
		}
		defer j.close()
		s.lengths.forget(job)
		defer func() { s.lengths.raise(job, s.Size(job)) }()
		if size == 0 {
			return os.Remove(s.path(job))
		}
		return j.file.replace(places)
	})
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// Remove drops all of a job's pieces.
func (s *Store) Remove(job uint64) error {
	j := s.lock(job)
	defer s.unlock(job, j)
	j.close()
	s.lengths.forget(job)
	if err := os.Remove(s.path(job)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Jobs lists the jobs that have a file.
func (s *Store) Jobs() ([]uint64, error) {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var jobs []uint64
	for _, entry := range entries {
		number, ours := strings.CutSuffix(entry.Name(), fileSuffix)
		if job, err := strconv.ParseUint(number, 10, 64); ours && err == nil {
			jobs = append(jobs, job)
		}
	}
	return jobs, err
}

// Probe returns nil if the folder has room for the piece of a few ballots.
func (s *Store) Probe() error {
	if err := durable.MkdirAll(s.dir); err != nil {
		return err
	}
	return durable.Probe(s.dir, probeSize)
}

// Size returns the bytes on disk for one job.
func (s *Store) Size(job uint64) int64 {
	info, err := os.Stat(s.path(job))
	if err != nil {
		return 0
	}
	return info.Size()
}
