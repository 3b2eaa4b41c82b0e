package blob

import (
	"context"
	"errors"
	"time"
)

// undated is the date of a copy that no sweep has seen. It counts as later than any other.
const undated = 0

func later(aMs, bMs int64) int64 {
	if aMs == undated || bMs == undated {
		return undated
	}
	return max(aMs, bMs)
}

// expired reports whether the log has passed the last time at which an entry could name a copy.
func expired(namedByMs int64, applied time.Time) bool {
	return namedByMs != undated && applied.UnixMilli() > namedByMs
}

// sweep forgets the blobs that are not wanted, once the log has passed the last time at which
// an entry could name them. The index has that time, so a restart does not put it off.
// A replica that has vouched for a blob thus keeps it until that has been used or has expired, however long a liar holds it back.
// It then frees the segments that are mostly dead.
func (f *files) sweep(ctx context.Context, cfg Config) {
	// Nothing more will be added to these, and after the flush all is indexed.
	f.appending.Lock()
	live := map[uint64]uint32{}
	for segment := range f.sizes.Range {
		if segment != f.tail.segment {
			live[segment.(uint64)] = 0
		}
	}
	f.appending.Unlock()
	if await(ctx, f.flush()) != nil {
		return
	}
	for segment := range live {
		if f.reindexUnread(segment) {
			delete(live, segment) // the index cannot say how much of it is dead
		}
	}

	applied := cfg.Applied() // first, or an entry could slip in between that and Keeps
	for hash, at := range f.all() {
		if ctx.Err() != nil {
			return
		}
		if at.namedByMs == undated {
			now := cfg.Now()
			f.amend(hash, at, func(at *location) { at.namedByMs = now.Add(cfg.Lifetime).UnixMilli() })
		} else if expired(at.namedByMs, applied) && !cfg.Keeps(hash) {
			f.forget(hash, at)
			continue
		}
		if _, sealed := live[at.segment]; sealed {
			live[at.segment] += span(at.size)
		}
	}

	sparse := map[uint64]bool{}
	for segment, bytes := range live {
		if size, _ := f.sizes.Load(segment); bytes <= size.(uint32)/2 {
			sparse[segment] = true
		}
	}
	if len(sparse) > 0 {
		f.vacate(ctx, sparse)
	}
}

// vacate moves what is left in some segments to the active one, and deletes them.
func (f *files) vacate(ctx context.Context, segments map[uint64]bool) {
	for hash, at := range f.all() {
		if !segments[at.segment] {
			continue
		}
		data, err := f.read(hash)
		if errors.Is(err, ErrNotFound) {
			continue // left to repair
		}
		if err != nil {
			delete(segments, at.segment)
			continue
		}
		if f.save(ctx, hash, data, at.namedByMs) != nil {
			return
		}
	}
	for segment := range segments {
		f.sizes.Delete(segment)
		f.disk.Check(f.disk.RemoveAll(f.path(segment)))
	}
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
