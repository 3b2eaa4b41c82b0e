package ledger

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/load"
)

const (
	// linger is how long memory holds a blob that nobody reads, or what was worked
	// out for a job that has ended. Observers ask within moments of each other.
	linger    = 30 * time.Second
	trimEvery = time.Second

	// prepareAhead is how long before its close a job's share verifiers are made.
	prepareAhead    = time.Minute
	prepareInterval = 500 * time.Millisecond
)

// trimCaches keeps the caches to the jobs that are open, or that somebody is reading.
// It also keeps the roles up to date.
func (n *node) trimCaches(ctx context.Context) {
	linger := min(linger, n.genesis.Retention())
	defer n.verifier.Close()
	defer n.shards.Close()
	every(ctx, trimEvery, func() {
		n.learnRoles()
		n.verifier.DropIdle()
		n.verifier.DropEnded(func(job uint64) bool { return n.state.Hub().Open(job).Job != nil }, linger)
		n.blobs.DropIdle(linger)
		n.prover.DropIdle(linger)
		n.reads.DropIdle(linger)
		n.totals.KeepOnly(func(job uint64) bool { return awaitsTotal(n.state.Hub().Open(job).Job) })
	})
}

// prepareCloses sums the dealings and reads the anchors of the jobs that will soon
// close, one job at a time, so that at the close there is nothing left to do but
// check the shares. Every replica does, since a share may come to any.
func (n *node) prepareCloses(ctx context.Context) {
	prepared := map[uint64]int{} // how many anchors each job had by then
	every(ctx, prepareInterval, func() {
		soon := n.replica.Now().Add(prepareAhead).UnixMilli()
		still, open := map[uint64]int{}, n.busyJobs()
		n.rush.Store(isRush(open, n.replica.Now()))
		for _, record := range open {
			if record.Stage != api.Stage_STAGE_VOTING || record.ClosesMs() > soon || n.workIsAtBoxes() {
				continue
			}
			// Once is enough: if the cache is too small for all, more would only churn it.
			anchors, done := prepared[record.Id]
			if done && anchors == len(record.Anchors) || n.ready() == nil && n.verifier.PrepareClose(ctx, record) == nil {
				still[record.Id] = len(record.Anchors)
			}
		}
		prepared = still
	})
}

// isRush reports whether the shares that are about due would keep one replica busy for
// longer than the hop that it saves to send them all to the leader.
func isRush(open []*api.Job, now time.Time) bool {
	const ahead = 10 * prepareInterval
	due := 0
	for _, record := range open {
		if spec := record.Spec(); record.Keyed != nil && record.ClosesMs() < now.Add(ahead).UnixMilli() {
			due += int(spec.Threshold)
		}
	}
	return due >= load.RushShares
}
