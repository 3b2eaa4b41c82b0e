package ledger

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
)

// jobProofBudget holds the proofs of 3,000 jobs that close together, at several kilobytes each.
const jobProofBudget = 32 << 20

var errNotCosigned = api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few replicas have signed the log")

// awaitCosigned returns a checkpoint with Q signatures, of a log of at least this size.
func (n *node) awaitCosigned(ctx context.Context, size uint64) (state.Cosigned, error) {
	latest := n.cosigning.latest.Load()
	if latest.covers(size) {
		return latest.Cosigned, nil
	}
	began := time.Now()
	defer func() { n.metrics.cosignWaits.Observe(time.Since(began).Seconds()) }()
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for ; !latest.covers(size); latest = n.cosigning.latest.Load() {
		select {
		case <-latest.replaced:
		case <-ctx.Done():
			return state.Cosigned{}, errNotCosigned
		}
	}
	return latest.Cosigned, nil
}

// prove shows leaves that this replica has applied, once Q replicas have signed
// for them. With no leaves it returns nil.
func (n *node) prove(ctx context.Context, leaves ...uint64) (*api.LogProof, error) {
	if len(leaves) == 0 {
		return nil, nil
	}
	cosigned, err := n.awaitCosigned(ctx, slices.Max(leaves)+1)
	if err != nil {
		return nil, err
	}
	return n.state.Prove(cosigned, leaves...)
}

// proveJob shows a record's milestones. A whole committee asks for the same ones
// at once, so the proof is shared, and must not be modified.
func (n *node) proveJob(ctx context.Context, record *api.Job) (*api.LogProof, error) {
	last := slices.Max(record.Leaves)
	cosigned, err := n.awaitCosigned(ctx, last+1)
	if err != nil {
		return nil, err
	}
	return n.jobProofs.Get(ctx, last, func() (*api.LogProof, int, error) {
		proof, err := n.state.Prove(cosigned, record.Leaves...)
		return proof, proto.Size(proof), err
	})
}

// presentCheckpoint covers all that this replica has applied.
func (n *node) presentCheckpoint(ctx context.Context) (state.Cosigned, error) {
	return n.awaitCosigned(ctx, n.state.Summary().Head.GetSize())
}
