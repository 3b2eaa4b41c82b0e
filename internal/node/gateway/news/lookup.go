package news

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// LookUp returns a job's milestones after the leaf known, and all of its notes, as far as the log has been read.
// It returns nil if it cannot be sure of having them all. While ctx lasts it waits to have read that leaf itself.
// record gives the job's record as of the latest run at least, or nil.
func (f *Feed) LookUp(ctx context.Context, id, known uint64, record func(uint64) *api.Job) *api.LogNews {
	if !f.isLive() {
		return nil
	}
	r, leave := f.join([]uint64{id})
	defer leave()
	for {
		items, from, next := f.itemsOf(r, id)
		if known < next {
			if !hasAll(items, from, known, record(id)) {
				return nil
			}
			items = slices.DeleteFunc(items, func(it *item) bool { return it.index <= known && !it.isNote })
			return &api.LogNews{Proofs: proofsOf(items)}
		}
		select {
		case <-r.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

func (f *Feed) itemsOf(r *reader, id uint64) (items []*item, from, next uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r.due = false
	return slices.Clone(f.byJob[id]), f.from, f.next
}

// hasAll reports whether a job's items, which are all that it has had from some index on, are all that follow its milestone known. Notes come after the seal.
func hasAll(items []*item, from, known uint64, record *api.Job) bool {
	hasSeal := slices.ContainsFunc(items, func(it *item) bool { return it.isSeal })
	if hasSeal && slices.ContainsFunc(items, func(it *item) bool { return it.index == known }) {
		return true
	}
	place := slices.Index(record.GetLeaves(), known)
	if place < 0 || (record.Sealed != nil && !hasSeal) {
		return false
	}
	return place == len(record.Leaves)-1 || record.Leaves[place+1] >= from
}
