package ledger

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func (n *node) GetSettings(ctx context.Context, request *api.GetSettingsRequest) (response *api.GetSettingsResponse, err error) {
	if err := n.barrier(ctx); err != nil {
		return nil, err
	}
	amended, response := n.state.Amended(), &api.GetSettingsResponse{Dropped: n.state.LatelyDropped()}
	if len(request.Challenge) == records.ChallengeSize {
		inForce := records.InForce{Era: n.scope.Era, Number: amended.GetNumber(), Challenge: request.Challenge}
		response.Signatures = append(response.Signatures, inForce.Sign(n.secrets.Identity, n.replica.Status().Self+1))
	}
	if amended != nil {
		response.Proof, err = n.prove(ctx, amended.Leaf)
	}
	return response, err
}

func (n *node) GetQuote(ctx context.Context, request *api.GetQuoteRequest) (*api.GetQuoteResponse, error) {
	if err := n.barrier(ctx); err != nil {
		return nil, err
	}
	quote, err := costly(ctx, n.quoteCost(request.Spec), func() (rules.Quote, error) { return n.state.Quote(request.Spec, n.replica.Now()) })
	if err != nil {
		return nil, err
	}
	return &api.GetQuoteResponse{LeastFee: quote.LeastFee, Charge: quote.Charge}, nil
}
