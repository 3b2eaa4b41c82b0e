package operator

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// watchKeepalive is most of an idle operator's CPU time, and also how long a
// paused replica can hide a new job from it.
const watchKeepalive = 2500 * time.Millisecond

// A watcher follows this operator's jobs, and gives each open one a seat.
type watcher struct {
	*node
	// changed is told of every record, and must not wait.
	changed func(*api.Job)

	seats   map[uint64]*seat
	working sync.WaitGroup
	// prepared bounds the shares that are held ready in memory.
	prepared chan struct{}
}

func newWatcher(n *node, changed func(*api.Job)) *watcher {
	return &watcher{node: n, changed: changed, seats: make(map[uint64]*seat), prepared: make(chan struct{}, maxPrepared)}
}

func (w *watcher) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer w.working.Wait()
	defer cancel()
	request := &api.WatchJobsRequest{Operator: w.public, WithTotal: true, KeepaliveMs: uint32(watchKeepalive.Milliseconds())}
	return w.ledger.WatchStreams(ctx, request, func(response *api.WatchJobsResponse, first bool) error {
		// A replica can only lose its history by restarting, which ends its
		// streams. So one proof for each stream covers all that it says.
		if first {
			if err := w.checkLedger(ctx); err != nil {
				return err
			}
		}
		if err := w.head.follow(response.Head); err != nil {
			return err
		}
		w.heard.Store(new(time.Now()))
		for _, update := range response.Updates {
			w.apply(ctx, update)
		}
		return nil
	})
}

func (w *watcher) apply(ctx context.Context, update *api.WatchJobsResponse_Update) {
	job := update.GetJob()
	if job.MemberNumber(w.public) == 0 {
		return
	}
	s := w.seats[job.Id]
	if s == nil && !job.Stage.Final() {
		s = newSeat(w.node, job, w.prepared)
		w.seats[job.Id] = s
		w.working.Go(func() { s.run(ctx) })
	}
	if s != nil {
		s.advance(ctx, update)
	}
	if job.Stage.Final() {
		delete(w.seats, job.Id)
	}
	w.metrics.openJobs.Set(float64(len(w.seats)))
	w.changed(job)
}
