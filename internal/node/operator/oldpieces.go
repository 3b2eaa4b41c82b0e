package operator

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// handOver hands the old pieces in. From then on it tells the ledger so, whenever a heartbeat's answer says that this operator is leaving.
func (n *node) handOver(ctx context.Context, leaving <-chan struct{}) error {
	if jobs, err := n.store.Jobs(); len(jobs) > 0 || err != nil {
		if err := n.handIn(ctx); err != nil {
			return err
		}
		var again sync.WaitGroup
		defer again.Wait()
		again.Go(func() { n.keepOffering(ctx) })
	}
	for try := 0; ; try++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-leaving:
		}
		// Any one replica may drop the write.
		if err := n.sayHandedOver(n.ledger.Elsewhere(ctx, try%n.config.Genesis.Signers)); err != nil && ctx.Err() == nil {
			n.log.Warn("cannot yet tell the ledger that this operator keeps no ballots", "error", err)
		}
	}
}

// firstReoffer is the least time between two rounds of offers that no box has asked for.
const firstReoffer = 20 * time.Second

// keepOffering goes on, ever less often, while there are pieces, since every box may yet lose its disk.
func (n *node) keepOffering(ctx context.Context) {
	for since := time.Now(); sleep.For(ctx, firstReoffer+retryPauseSince(since)) == nil; {
		if jobs, err := n.store.Jobs(); (len(jobs) == 0 && err == nil) || n.handIn(ctx) != nil {
			return
		}
	}
}

func (n *node) sayHandedOver(ctx context.Context) error {
	// The rules refuse the write if this one replica's word is false.
	response, err := n.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: n.public})
	if me := response.GetOperator(); me.GetLeaving() && me.OpenJobs == 0 && me.KeepsUntilMs != 0 {
		_, err = n.write(ctx, &api.Write{Action: &api.Write_HandedOver{HandedOver: &api.HandedOver{KeepsUntilMs: me.KeepsUntilMs}}}, nil)
	}
	return err
}

// dropOldPieces deletes each job's when its retention ends, and returns nil once there are none.
func (n *node) dropOldPieces(ctx context.Context) error {
	keptUntil := map[uint64]int64{}
	for since := time.Now(); ; {
		next, retry := min(offerEvery, n.config.Genesis.Retention()), retryPauseSince(since)
		jobs, err := n.store.Jobs()
		if err != nil {
			next = min(next, retry)
		} else if len(jobs) == 0 {
			return nil
		}
		for _, job := range jobs {
			left, err := n.dropIfDue(ctx, job, keptUntil)
			if err != nil {
				left = retry
			}
			next = min(next, left)
		}
		if err := sleep.For(ctx, max(next, minRecheck)); err != nil {
			return err
		}
	}
}

// dropIfDue goes by the log, and by both the ledger's clock and this machine's. It returns how long the pieces must still be kept.
func (n *node) dropIfDue(ctx context.Context, id uint64, keptUntil map[uint64]int64) (time.Duration, error) {
	if keptUntil[id] == 0 {
		job, err := n.provedJob(ctx, id)
		if err != nil || job.Final == nil {
			return math.MaxInt64, err
		}
		keptUntil[id] = job.Final.TimeMs + n.config.Genesis.RetentionMs
	}
	if left := n.untilPassed(keptUntil[id]); left > 0 {
		return left, nil
	}
	err := n.store.Remove(id)
	if err != nil {
		n.metrics.failures.WithLabelValues("Disk").Inc()
		n.log.Error("cannot delete a poll's pieces from the data folder", "job", id, "error", err)
	}
	return 0, err
}
