package ledger

// Before edition 5 the replicas check and keep dealings and shares themselves. Once a release
// may require that edition, this file can go, with the lines that call into it.

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/verify"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const (
	// prepareAhead is how long before its close a job's share verifiers are made.
	prepareAhead    = time.Minute
	prepareInterval = 500 * time.Millisecond
)

// workIsAtBoxes reports whether dealings and shares now go to the boxes, whenever their polls were requested.
func (n *node) workIsAtBoxes() bool { return n.state.Summary().Edition >= genesis.FifthEdition }

func (n *node) proofOfWork(ctx context.Context, record *api.Job, member int, w *api.Write, attachment []byte) (verify.Proof, error) {
	if w.GetDeal() != nil {
		return n.verifier.Dealing(ctx, record, member, attachment)
	}
	give := w.GetGiveShare()
	return n.verifier.Share(ctx, record, n.blobs.Total, member, len(give.AnchorHash) > 0, bfv.Share{Value: give.Value, Proof: attachment})
}

// spareAttesters is how many more peers to ask at once than are needed.
func (n *node) spareAttesters(w *api.Write) int {
	if w.GetGiveShare() != nil && !n.turnstile.Crowded() {
		return 1 // a tally is waiting, and a share is quick to check
	}
	return 0
}

// prepareCloses sums the dealings and reads the anchors of the jobs that will soon
// close, one job at a time, so that at the close there is nothing left to do but
// check the shares. Every replica does, since a share may come to any.
func (n *node) prepareCloses(ctx context.Context) {
	prepared := map[uint64]int{} // how many anchors each job had by then
	every(ctx, prepareInterval, func() {
		if n.workIsAtBoxes() {
			return
		}
		soon, still := n.replica.Now().Add(prepareAhead).UnixMilli(), map[uint64]int{}
		for _, record := range n.busyJobs() {
			if record.Stage != api.Stage_STAGE_VOTING || record.ClosesMs() > soon {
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
