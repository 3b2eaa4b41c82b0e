package ledger

import (
	"cmp"
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/shards"
	"github.com/quorumglass/quorumglass/internal/node/ledger/watch"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// relay takes a dealing or a share from a member that knows of no boxes, or cannot reach them.
func (n *node) relay(ctx context.Context, w *rulespb.Write, attachment []byte) (*api.Outcome, error) {
	outcome, refusal := n.check(ctx, w)
	if outcome != nil || refusal != nil {
		return outcome, refusal
	}
	if err := paused(n.limits.falsehoods, w.Signer, "proofs that fail"); err != nil {
		return nil, err
	}
	id, _ := records.ContributionJob(w.Write)
	job, err := n.state.Job(id)
	if err != nil {
		return nil, err
	}
	carrying, stop := n.whileWanted(ctx, w, id)
	defer stop()
	settled := func() bool {
		// The replica that a box brought the work to may be ahead of this one.
		if outcome, refusal = n.check(ctx, w); outcome == nil && refusal == nil && n.barrier(ctx) == nil {
			outcome, refusal = n.check(ctx, w)
		}
		return outcome != nil || refusal != nil
	}
	err = n.shards.Relay(carrying, shards.Relayed{Job: job, Write: w.Signed, Attachment: attachment, Settled: settled})
	if err != nil && !api.ReasonOf(err).Retryable() {
		n.limits.falsehoods.Spend(limit.Key(w.Signer), 1)
	}
	return outcome, cmp.Or(err, refusal)
}

// whileWanted returns a context that ends once a job has no more use for some work.
func (n *node) whileWanted(ctx context.Context, w *rulespb.Write, job uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	watcher, _, _, err := n.state.Hub().Watch(watch.Filter{IDs: []uint64{job}})
	if err != nil {
		return ctx, cancel // the boxes say so too, a little later
	}
	go func() {
		defer watcher.Close()
		for err == nil {
			if outcome, refusal := n.state.Check(ctx, writeCommand(w), n.replica.Now()); outcome != nil || refusal != nil {
				cancel()
			}
			_, _, err = watcher.Next(ctx, writeTimeout)
		}
	}()
	return ctx, cancel
}

// proveService has the leader find out whether the shards serve for which members are being timed.
func (n *node) proveService(ctx context.Context) {
	n.shards.ProveService(ctx, func() map[uint32]bool {
		if !n.workIsAtBoxes() || !n.leads() {
			return nil
		}
		return shards.Awaiting(n.busyJobs(), n.replica.Now())
	})
}
