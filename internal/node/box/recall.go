package box

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// lacking has open polls whose records are to be fetched, since the log is not read again at a start. It is safe for concurrent use.
type lacking struct {
	news chan struct{}

	mu   sync.Mutex
	jobs map[uint64]bool
}

func newLacking() *lacking { return &lacking{news: make(chan struct{}, 1), jobs: map[uint64]bool{}} }

func (l *lacking) add(job uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.jobs[job] = true
	sleep.Wake(l.news)
}

func (l *lacking) remove(job uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.jobs, job)
}

func (l *lacking) has(job uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.jobs[job]
}

func (l *lacking) sorted() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.jobs))
}

// recalledTogether is how many records are handed on at once. One by one they would come in another order at each box.
const recalledTogether = 8 * lookups

// recall fetches the records, a few at a time, until ctx ends. take must remove those that it is given.
func (o *opening) recall(ctx context.Context, l *lacking, take func(records []*api.Job)) {
	for ctx.Err() == nil {
		var failed error
		for jobs := range slices.Chunk(l.sorted(), recalledTogether) {
			records, err := o.fetchRecords(ctx, jobs)
			if ctx.Err() != nil {
				return
			}
			failed = cmp.Or(failed, err)
			take(records)
		}
		if failed != nil {
			sleep.For(ctx, o.tunables.Retry)
		} else {
			await(ctx, l.news)
		}
	}
}

// fetchRecords returns those that it could get, even with an error.
func (o *opening) fetchRecords(ctx context.Context, jobs []uint64) ([]*api.Job, error) {
	records := make([]*api.Job, len(jobs))
	var fetching errgroup.Group
	fetching.SetLimit(lookups)
	for i, job := range jobs {
		if ctx.Err() != nil {
			break
		}
		fetching.Go(func() (err error) {
			records[i], err = o.follower.Record(ctx, job)
			return err
		})
	}
	err := fetching.Wait()
	return slices.DeleteFunc(records, func(record *api.Job) bool { return record == nil }), err
}
