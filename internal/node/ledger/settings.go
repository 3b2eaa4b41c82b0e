package ledger

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func (n *node) GetSettings(ctx context.Context, _ *api.GetSettingsRequest) (*api.GetSettingsResponse, error) {
	if err := n.barrier(ctx); err != nil {
		return nil, err
	}
	amended := n.state.Amended()
	if amended == nil {
		return new(api.GetSettingsResponse), nil
	}
	proof, err := n.prove(ctx, amended.Leaf)
	return &api.GetSettingsResponse{Proof: proof}, err
}

func (n *node) GetQuote(ctx context.Context, request *api.GetQuoteRequest) (*api.GetQuoteResponse, error) {
	if err := n.barrier(ctx); err != nil {
		return nil, err
	}
	quote, err := costly(ctx, n.quoteCost(), func() (rules.Quote, error) { return n.state.Quote(request.Spec, n.replica.Now()) })
	if err != nil {
		return nil, err
	}
	return &api.GetQuoteResponse{LeastFee: quote.LeastFee, Charge: quote.Charge}, nil
}
