package ledger

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// checkRelease verifies the attachment of an Unlock that the rules have let pass.
func (n *node) checkRelease(ctx context.Context, id uint64, release []byte) error {
	record, err := n.state.Job(id)
	if err != nil {
		return err
	}
	// The attestation names the job only by its number. Once its end is cosigned, this era can have no other of that number.
	if _, err := n.awaitCosigned(ctx, slices.Max(record.Leaves)+1); err != nil {
		return err
	}
	proof, err := n.verifier.Release(ctx, record, release, payForDealings)
	if err != nil {
		return named(err)
	}
	// Anybody may send one, so it is checked in its sender's turn, and stays out of the members' pool.
	return payForDealings(ctx, func() (int, error) {
		if err := proof.Check(); err != nil {
			return len(release), rules.Lasting(err) // the write names these very bytes
		}
		return len(release), nil
	})
}

func (n *node) GetRelease(ctx context.Context, request *api.GetReleaseRequest) (*api.GetReleaseResponse, error) {
	leaves, err := lookUp(ctx, n, func() ([]uint64, bool, error) {
		leaves, err := n.state.ReleaseLeaves(request.Job)
		return leaves, len(leaves) > 0, err
	})
	if err != nil {
		return nil, err
	}
	proof, err := n.prove(ctx, leaves...)
	return &api.GetReleaseResponse{Proof: proof}, err
}
