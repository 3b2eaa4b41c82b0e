package ledger

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func (n *node) GetOperator(ctx context.Context, request *api.GetOperatorRequest) (*api.GetOperatorResponse, error) {
	if err := checkKey("identity", request.Identity); err != nil {
		return nil, err
	}
	if len(request.Epochs) > records.MaxEpochsAsked {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a request may name at most %d epochs", records.MaxEpochsAsked)
	}
	return page(ctx, n, func() (*api.GetOperatorResponse, error) {
		operator, err := n.state.Operator(ctx, request.Identity)
		switch {
		case err != nil:
			return nil, named(err)
		case operator == nil:
			return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "%x has never registered as an operator", request.Identity)
		case !request.WithProof:
			return &api.GetOperatorResponse{Operator: operator}, nil
		}
		leaves, err := costly(ctx, 2*perKey*len(request.Epochs), func() ([]uint64, error) {
			return n.state.OperatorLeaves(request.Identity, request.Epochs)
		})
		if err != nil {
			return nil, err
		}
		proof, err := n.prove(ctx, leaves...)
		return &api.GetOperatorResponse{Operator: operator, Proof: proof}, err
	})
}
