package ledger

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/workpool"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const (
	// drawRetry is how soon a new leader, or one whose draw failed, looks for undrawn jobs.
	drawRetry   = 100 * time.Millisecond
	drawTimeout = 5 * time.Second
)

// draw has the leader give each new job its beacon. The jobs go side by side, so
// none waits for another's signature or drand round. A job that is given its
// beacon twice, by an old leader and a new, comes to no harm: it has only one.
func (n *node) draw(ctx context.Context) {
	var drawing sync.Map // of the ids under way
	pacer := backlog.NewPacer(func() backlog.View {
		return backlog.View{Open: n.openJobs(), Now: n.replica.Now(), RoundTrip: n.replica.Status().RoundTrip, Lag: n.lag.Lag()}
	})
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
				if err := n.drawJob(ctx, record, pacer); err != nil && ctx.Err() == nil {
					n.log.Warn("could not draw a committee; will try again", "job", record.Id, "error", err)
				}
			})
		}
	}
}

func (n *node) drawJob(ctx context.Context, record *api.Job, pacer *backlog.Pacer) error {
	beacon, err := n.beaconOf(ctx, record.Requested)
	if err != nil {
		return err
	}
	defer pacer.Wait(ctx, record, n.replica.Now())()
	ctx, cancel := context.WithTimeout(ctx, drawTimeout)
	defer cancel()
	draw := &rulespb.Draw{Entries: []*rulespb.Draw_Entry{{Job: record.Id, Beacon: beacon}}}
	_, err = n.propose(ctx, &rulespb.Command{Kind: &rulespb.Command_Draw{Draw: draw}})
	return err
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
