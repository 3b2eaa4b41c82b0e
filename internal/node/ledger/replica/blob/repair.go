package blob

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// A blob is fetched one to two repairIntervals after it is kept. Until then
	// it may be on its way, in a push that was not waited for.
	repairInterval = time.Second
	// maxYield bounds how long a round of repair gives way to bursts.
	maxYield = 10 * time.Second
	// repairRate, in bytes a second, leaves most of a disk to the log's fsyncs.
	repairRate      = 48 << 20
	repairsInFlight = 8
	// maxSuspects bounds the lists below. Beyond it the whole state is scanned.
	maxSuspects = 1 << 16
)

// repairs tracks the kept blobs that may be missing here.
type repairs struct {
	mu       sync.Mutex
	suspects []Hash
	rescan   atomic.Bool
	missing  atomic.Int64
	level    atomic.Bool
}

// Want says that the state has come to keep some blobs. It never blocks.
func (s *Store) Want(hashes []Hash) {
	r := &s.repairs
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.suspects) >= maxSuspects {
		s.Rescan()
		return
	}
	r.suspects = append(r.suspects, hashes...)
}

// Rescan says that any kept blob may be missing, as after a snapshot.
func (s *Store) Rescan() { s.repairs.rescan.Store(true) }

// Missing counts the kept blobs that the latest round of repair found missing
// and has not fetched.
func (s *Store) Missing() int { return int(s.repairs.missing.Load()) }

// Level reports whether the latest round of repair has ended, and so has fetched all that anybody would give.
func (s *Store) Level() bool { return s.repairs.level.Load() && !s.repairs.rescan.Load() }

func (s *Store) repairLoop(ctx context.Context) {
	r := &s.repairs
	var due []Hash
	for sleep.For(ctx, repairInterval) == nil {
		if !s.cfg.Open() {
			continue // the gate is copying blobs itself
		}
		missing := map[Hash]bool{}
		for _, hash := range due {
			if !s.files.has(hash) && s.cfg.Keeps(hash) {
				missing[hash] = true
			}
		}
		if r.rescan.Load() {
			r.level.Store(false)
			r.rescan.Store(false)
			s.scan(ctx, missing)
		}
		r.mu.Lock()
		due, r.suspects = r.suspects, nil
		r.mu.Unlock()
		r.level.Store(len(missing) == 0)
		s.Want(s.repair(ctx, missing))
		r.level.Store(true)
	}
}

func (s *Store) scan(ctx context.Context, missing map[Hash]bool) {
	for hash := range s.cfg.Kept() {
		if len(missing) >= maxSuspects || ctx.Err() != nil {
			s.Rescan()
			return
		}
		if !s.files.has(hash) {
			missing[hash] = true
		}
	}
}

// repair fetches blobs, and returns those that it could not. Most were left on a
// bare majority by a burst, which it lets pass first.
func (s *Store) repair(ctx context.Context, missing map[Hash]bool) (failed []Hash) {
	s.repairs.missing.Store(int64(len(missing)))
	var mu sync.Mutex
	var fetches errgroup.Group
	fetches.SetLimit(repairsInFlight)
	var yielded time.Duration
	for hash := range missing {
		for s.burst.bursting(time.Now()) && yielded < maxYield && sleep.For(ctx, burstLead) == nil {
			yielded += burstLead
		}
		fetches.Go(func() error {
			if s.obtain(ctx, hash) == nil {
				s.repairs.missing.Add(-1)
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			failed = append(failed, hash)
			return nil
		})
	}
	fetches.Wait()
	return failed
}

// obtain makes a local copy, and then rests for as long as keeps to repairRate.
func (s *Store) obtain(ctx context.Context, hash Hash) error {
	if s.files.has(hash) {
		return nil // a reader has fetched it meanwhile
	}
	data, err := s.fetchAny(ctx, hash, repairPatience)
	if errors.Is(err, ErrNotFound) && s.cfg.Elsewhere != nil {
		if data = s.cfg.Elsewhere(ctx, hash); data != nil {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	if err := s.files.save(ctx, hash, data, undated); err != nil {
		return err
	}
	sleep.For(ctx, time.Duration(len(data))*repairsInFlight*time.Second/repairRate)
	return nil
}
