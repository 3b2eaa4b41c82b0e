package gateway

import (
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
)

// ListRows agrees on the page, since its proof cannot show that no row is left out. The
// last page of an open poll keeps growing, so all replicas are asked about the same log.
func (r relay) ListRows(ctx context.Context, request *api.ListRowsRequest) (*api.ListRowsResponse, error) {
	if request.BeforeLeaf == 0 {
		latest, err := r.passLatestCheckpoint(ctx, new(api.GetCheckpointRequest))
		if err != nil {
			return nil, err
		}
		tree, err := r.network.Checkpoint(latest.Checkpoint)
		if err != nil {
			return nil, err
		}
		request.BeforeLeaf = uint64(tree.N)
	}
	return passAgreedInTurn(ctx, r.gateway, r.relayed.ListRows, request, func(page *api.ListRowsResponse) string {
		return r.leavesOf(page.Proof) + keyOf(&api.ListRowsResponse{Rows: page.Rows, Next: page.Next})
	})
}

// GetRoll agrees on the roll's present record, which a writer's next change must follow.
func (r relay) GetRoll(ctx context.Context, request *api.GetRollRequest) (*api.GetRollResponse, error) {
	return passAgreedInTurn(ctx, r.gateway, r.relayed.GetRoll, request, func(response *api.GetRollResponse) string {
		return r.leavesOf(response.Proof) + keyOf(response.Roll)
	})
}

// leavesOf is the same for true proofs of the same leaves, whatever their checkpoints.
func (r relay) leavesOf(proof *api.LogProof) string {
	events, err := r.network.Events(proof)
	if proof != nil && err != nil {
		return "not proved"
	}
	var leaves []uint64
	for _, event := range events {
		leaves = append(leaves, event.Index)
	}
	return fmt.Sprint(leaves)
}
