package blob

import (
	"context"
	"errors"
)

// sweep forgets the blobs that neither this sweep nor the one before found
// wanted, and frees the segments that are mostly dead. Counting sweeps, and not
// reading the wall clock, means that a wrong clock deletes nothing.
func (f *files) sweep(ctx context.Context, wanted func(Hash) bool) {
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

	doomed := map[location]bool{}
	for hash, at := range f.all() {
		if ctx.Err() != nil {
			return
		}
		if !wanted(hash) {
			if f.doomed[at] {
				f.forget(hash, at)
				continue
			}
			doomed[at] = true
		}
		if _, sealed := live[at.segment]; sealed {
			live[at.segment] += span(at.size)
		}
	}
	f.doomed = doomed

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
		if errors.Is(err, ErrNotFound) || errors.Is(err, errDamaged) {
			continue // left to repair
		}
		if err != nil || f.save(ctx, hash, data) != nil {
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
