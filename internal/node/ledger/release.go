package ledger

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// checkRelease verifies the attachment of an Unlock that the rules have let pass.
func (n *node) checkRelease(ctx context.Context, id uint64, release []byte) error {
	record, err := n.state.Job(id)
	if err != nil {
		return err
	}
	// The attestation names the job only by its number. Once its end is cosigned, this era can have no other of that number.
	if _, err := n.prover.Await(ctx, slices.Max(record.Leaves)+1); err != nil {
		return err
	}
	proof, err := n.verifier.Release(ctx, record, release, cost.OfDealings)
	if err != nil {
		return replica.Named(err)
	}
	// Anybody may send one, so it is checked in its sender's turn, and stays out of the members' pool.
	return cost.OfDealings(ctx, func() (int, error) {
		if err := proof.Check(); err != nil {
			return len(release), rules.Lasting(err) // the write names these very bytes
		}
		return len(release), nil
	})
}
