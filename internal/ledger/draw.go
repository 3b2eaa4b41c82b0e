package ledger

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/job/jobpb"
	"github.com/quorumglass/quorumglass/internal/ledger/workpool"
)

const (
	// drawRetry is how soon a new leader, or one whose draw failed, looks for undrawn jobs.
	drawRetry   = 100 * time.Millisecond
	drawTimeout = 5 * time.Second

	// drawsInFlight paces a rush. Each draw sets a committee to work and brings
	// megabytes of dealings, so when entries are slow to commit, new jobs wait here,
	// before their key windows begin, and do not make the ledger slower still.
	drawsInFlight = 8
)

// draw has the leader give each new job its beacon. The jobs go side by side, so
// none waits for another's signature or drand round. A job that is given its
// beacon twice, by an old leader and a new, comes to no harm: it has only one.
func (n *node) draw(ctx context.Context) {
	var drawing sync.Map // of the ids under way
	turns := semaphore.NewWeighted(drawsInFlight)
	var group sync.WaitGroup
	defer group.Wait()
	retry := time.NewTicker(drawRetry)
	defer retry.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.state.Undrawn():
		case <-retry.C:
		}
		if !n.leads() {
			continue
		}
		for _, record := range n.state.AwaitingBeacon() {
			if _, underWay := drawing.LoadOrStore(record.Id, nil); underWay {
				continue
			}
			group.Go(func() {
				defer drawing.Delete(record.Id)
				if err := n.drawJob(ctx, record, turns); err != nil && ctx.Err() == nil {
					n.log.Warn("could not draw a committee; will try again", "job", record.Id, "error", err)
				}
			})
		}
	}
}

func (n *node) drawJob(ctx context.Context, record *api.Job, turns *semaphore.Weighted) error {
	beacon, err := n.beaconOf(ctx, record.Requested)
	if err != nil {
		return err
	}
	if turn(ctx, turns, time.UnixMilli(record.DeadlineMs).Sub(n.replica.Now())/2) {
		defer turns.Release(1)
	}
	ctx, cancel := context.WithTimeout(ctx, drawTimeout)
	defer cancel()
	draw := &jobpb.Draw{Entries: []*jobpb.Draw_Entry{{Job: record.Id, Beacon: beacon}}}
	_, err = n.propose(ctx, &jobpb.Command{Kind: &jobpb.Command_Draw{Draw: draw}})
	return err
}

// turn reports whether it got a turn in time. A job that got none goes ahead without.
func turn(ctx context.Context, turns *semaphore.Weighted, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return turns.Acquire(ctx, 1) == nil
}

// beaconOf returns the verified beacon of a committed request.
func (n *node) beaconOf(ctx context.Context, requested *api.Requested) (beacon *api.Beacon, err error) {
	if n.drand != nil {
		return n.drand.Beacon(ctx, requested, n.replica.Now())
	}
	err = n.pool.Do(ctx, workpool.Urgent, func() error {
		beacon = n.secrets.beacon.Sign(requested)
		return nil
	})
	return beacon, err
}
