package news

import (
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// MostSent is the size at which a response ends, with more to follow.
	MostSent = 32 << 10
	// mostScanned bounds the items that are looked at while the log's reader waits for the lock.
	mostScanned = 4096
)

// A reader costs nothing while its jobs have no news. Feed.mu guards it.
type reader struct {
	// ids are in order.
	ids  []uint64
	wake chan struct{}
	// told is the index up to which it has been told all.
	told uint64
	// due is set if some news awaits it, none of which is before the index dueFrom.
	due     bool
	dueFrom uint64
}

func (r *reader) alert(index uint64) {
	if !r.due {
		r.due, r.dueFrom = true, index
		sleep.Wake(r.wake)
	}
}

func (r *reader) wants(job uint64) bool {
	_, named := slices.BinarySearch(r.ids, job)
	return named || r.ids[0] == everyJob
}

// join adds a reader of some jobs, or of all if none is named, until leave is called.
func (f *Feed) join(ids []uint64) (r *reader, leave func()) {
	r = &reader{ids: slices.Compact(slices.Sorted(slices.Values(ids))), wake: make(chan struct{}, 1)}
	if len(ids) == 0 {
		r.ids = []uint64{everyJob}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	r.told = f.next
	for _, id := range r.ids {
		if f.readers[id] == nil {
			f.readers[id] = map[*reader]bool{}
		}
		f.readers[id][r] = true
	}
	return r, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, id := range r.ids {
			if delete(f.readers[id], r); len(f.readers[id]) == 0 {
				delete(f.readers, id)
			}
		}
	}
}

// Watch sends the news of some jobs, or of all if none is named, until ctx ends or send fails. It begins at the
// leaf from, or with zero at the next one. It is silent for longer than keepalive only if the log is, so that its reader then tries another gateway.
// What a slow reader has yet to be sent takes no memory of its own, and is passed over once the feed has forgotten it.
func (f *Feed) Watch(ctx context.Context, ids []uint64, from uint64, keepalive time.Duration, send func(*api.LogNews) error) error {
	r, leave := f.join(ids)
	defer leave()
	f.rewind(r, from)
	quiet := time.NewTimer(0)
	defer quiet.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.wake:
		case <-quiet.C:
			if !f.isLive() {
				quiet.Reset(keepalive)
				continue
			}
		}
		items, news := f.take(r)
		news.Proofs = proofsOf(items)
		if err := send(news); err != nil {
			return err
		}
		quiet.Reset(keepalive)
	}
}

// rewind never goes forward, since the index is some other gateway's word.
func (f *Feed) rewind(r *reader, from uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if from > 0 && from < r.told {
		r.told, r.due, r.dueFrom = from, true, from
	}
}

// take returns a reader's next items, and the leaves that those cover.
func (f *Feed) take(r *reader) (items []*item, covered *api.LogNews) {
	f.mu.Lock()
	defer f.mu.Unlock()
	covered = &api.LogNews{From: r.told, Next: f.next}
	var rest []*item
	if r.due {
		if r.dueFrom < f.from {
			covered.From = f.from
		}
		rest, r.due = since(f.items, r.dueFrom), false
	}
	size := 0
	for scanned, it := range rest {
		if size >= MostSent || scanned == mostScanned {
			covered.Next = it.index
			r.alert(it.index)
			break
		}
		if r.wants(it.job) {
			items, size = append(items, it), size+it.size()
		}
	}
	r.told = covered.Next
	return items, covered
}
