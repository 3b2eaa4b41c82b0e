// Package store is a ballot box's folder: the ballots, the committees' dealings and shares, and what the log has said of them.
//
// Ballots are appended to segments, with one sync for all that were waiting. Nothing else is synced on their
// way. The index is a database with no write-ahead log, so a crash takes it back to some earlier moment; the
// segments' tails and the ledger's log then bring it up again. Two rules make that safe: the index learns of
// a record only once it is synced, and a segment is removed only once the log, or a synced copy, has released all of it.
package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/box/recent"
)

var (
	// ErrLacking means that the store has no sound copy of a ballot.
	ErrLacking = errors.New("the box lacks this ballot")
	// ErrForeign means that a folder is not this box's.
	ErrForeign = errors.New("the folder is another box's, or of another format")
	// ErrBadIndex means that the index must be rebuilt from the segments and the log.
	ErrBadIndex = errors.New("the index is unusable")

	errClosed = errors.New("the box's folder is closed")
)

// Config describes a folder. Every field but Rebuild must be set.
type Config struct {
	FS    vfs.FS
	Dir   string
	Stamp Stamp
	// RetentionMs is for how long after a loss nothing from before it is deleted.
	RetentionMs int64
	// A segment takes no more once it has SegmentBytes, or is SegmentAge old. Only then can its room be freed.
	SegmentBytes int64
	SegmentAge   time.Duration
	Log          *slog.Logger
	// Rebuild discards the index. Set it if that is another keeper's, and after [ErrBadIndex], since a disk that takes no writes keeps the bad one.
	Rebuild bool
	// Copying makes [IsCopying] true of the folder until [Store.NoteCopied], as it is of a new one.
	Copying bool
}

// A Store is safe for concurrent use. After its first failure to write, it takes nothing more until it is opened again, but can still be read.
type Store struct {
	cfg       Config
	lock      io.Closer
	db        *pebble.DB
	indexDisk indexDisk
	// life ends when the store can no longer be read, or is closed.
	life context.Context
	fail context.CancelCauseFunc
	// writing ends with the first write that fails.
	writing    context.Context
	endWriting context.CancelCauseFunc
	// unsure says that the folder could not be locked, or has records that could not be synced. Nothing is then deleted.
	unsure bool
	// wedged says that the index cannot even be closed.
	wedged  atomic.Bool
	damages atomic.Uint64

	// Ciphertexts are kept only briefly, so they have their own segments. Whole ballots that
	// are fetched or moved have theirs so that no gateway waits for them.
	stored, ciphertexts, copies *appender
	// Nor does any wait for a share, or a share for a dealing.
	shares, dealings *appender
	appenders        sync.WaitGroup

	mu sync.Mutex
	// notedMs is from [Store.NoteTime].
	notedMs int64
	state
}

// state is what the index has in memory too.
type state struct {
	position    Position
	polls       map[uint64]Poll
	ownGateways map[string]int // how many open polls name each
	segments    map[uint64]*segment
	lastSegment uint64
	untaken     map[Source]int64 // bytes
	untakenIn   map[uint64]int64 // the same, by poll
	// lackingDealings is tableDealings, which is read too often to pass over all that it has had.
	lackingDealings map[key]uint8
	// passedOver is how many of the first leaves may have work that the index lacks.
	passedOver int64
	// recent has the entries that were last read or written in a change.
	recent *recent.Map[key, entry]
	seen   *seenKeys
	// lacking is closed while some ballot is wanted.
	lacking chan struct{}
	// missing counts the ballots that are wanted, and overdue those of them that were taken before leaf number mark.
	missing, overdue int64
	mark             uint64
	marked, scrubbed bool
	// unflushed is about what a crash would have the next start read again.
	unflushed int64
}

// Open opens a folder, or makes one. It rebuilds an index that is damaged, or names what the segments lack.
func Open(cfg Config) (*Store, error) {
	lock, lockErr := lockFolder(cfg.FS, cfg.Dir)
	if lockErr != nil && !isDiskFault(lockErr) {
		return nil, fmt.Errorf("%s: %w", cfg.Dir, lockErr)
	} else if lockErr != nil {
		lock = io.NopCloser(nil) // a store that changes nothing needs none
	}
	s, err := open(cfg, lockErr)
	if errors.Is(err, ErrBadIndex) {
		cfg.Log.Warn("rebuilding the box's index", "why", err)
		cfg.Rebuild = true
		s, err = open(cfg, lockErr)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", cfg.Dir, err), lock.Close())
	}
	s.lock = lock
	s.stored, s.ciphertexts, s.copies = s.newAppender(), s.newAppender(), s.newAppender()
	s.shares, s.dealings = s.newAppender(), s.newAppender()
	return s, nil
}

func open(cfg Config, lockErr error) (*Store, error) {
	s := &Store{cfg: cfg}
	s.life, s.fail = context.WithCancelCause(context.Background())
	s.writing, s.endWriting = context.WithCancelCause(context.Background())
	s.indexDisk = indexDisk{FS: cfg.FS, s: s, memory: vfs.NewMem()}
	s.state = state{polls: map[uint64]Poll{}, ownGateways: map[string]int{}, segments: map[uint64]*segment{}, untaken: map[Source]int64{}, untakenIn: map[uint64]int64{}, lackingDealings: map[key]uint8{}}
	s.recent, s.lacking = recent.New[key, entry](recentEntries), make(chan struct{})
	if s.unsure = lockErr != nil; s.unsure {
		s.StopWriting(lockErr)
	}
	if err := s.claim(); err != nil {
		return nil, err
	}
	err := s.openIndex()
	if err == nil {
		err = s.recoverSegments()
	}
	if err != nil {
		s.fail(err)
		return nil, errors.Join(err, s.closeIndex())
	}
	return s, nil
}

// Close must not run beside any other call.
func (s *Store) Close() error {
	var err error
	if s.Err() == nil && s.Unwritable() == nil {
		err = s.flush()
	}
	s.fail(errClosed)
	s.appenders.Wait()
	return errors.Join(err, s.closeIndex(), s.lock.Close())
}

// Failed is closed once the store can no longer be read.
func (s *Store) Failed() <-chan struct{} { return s.life.Done() }

// Err returns that failure, if there has been one.
func (s *Store) Err() error { return context.Cause(s.life) }

// Figures describe a store at some moment.
type Figures struct {
	Position
	// Level says that it is marked and scrubbed, and lacks nothing from before the mark.
	Level   bool
	Missing int64
	// DiskBytes is the size of the segments, LiveBytes what is still needed of that, and UntakenBytes what no row needs yet.
	DiskBytes, LiveBytes, UntakenBytes int64
}

// Progress returns the figures but for the bytes, which take longer.
func (s *Store) Progress() Figures {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Figures{Position: s.position, Level: s.marked && s.scrubbed && !s.unsure && s.overdue == 0, Missing: s.missing}
}

// Lacking is closed now if some ballot or piece is wanted, and otherwise when one next is.
func (s *Store) Lacking() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lacking
}

// Figures returns them all.
func (s *Store) Figures() Figures {
	f := s.Progress()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segment := range s.segments {
		f.DiskBytes, f.LiveBytes = f.DiskBytes+segment.Size, f.LiveBytes+segment.Live
	}
	for _, bytes := range s.untaken {
		f.UntakenBytes += bytes
	}
	return f
}

// UntakenIn returns the bytes of a poll's ballots that no row needs.
func (s *Store) UntakenIn(job uint64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.untakenIn[job]
}

// Untaken returns the bytes that no row needs of those that a source stored, and of those that all of its kind did.
func (s *Store) Untaken(source Source) (own, ofKind int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for other, bytes := range s.untaken {
		if other.OfNetwork == source.OfNetwork && other != (Source{}) {
			ofKind += bytes
		}
	}
	return s.untaken[source], ofKind
}
