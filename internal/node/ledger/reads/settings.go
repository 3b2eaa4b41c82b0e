package reads

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func (s *Service) GetSettings(ctx context.Context, request *api.GetSettingsRequest) (response *api.GetSettingsResponse, err error) {
	if err := s.replica.Barrier(ctx); err != nil {
		return nil, err
	}
	amended, response := s.state.Amended(), &api.GetSettingsResponse{Dropped: s.state.LatelyDropped()}
	if len(request.Challenge) == records.ChallengeSize {
		response.Signatures = append(response.Signatures, s.replica.SignInForce(amended.GetNumber(), request.Challenge))
	}
	if amended != nil {
		response.Proof, err = s.prover.Prove(ctx, amended.Leaf)
	}
	return response, err
}

func (s *Service) GetQuote(ctx context.Context, request *api.GetQuoteRequest) (*api.GetQuoteResponse, error) {
	if err := s.replica.Barrier(ctx); err != nil {
		return nil, err
	}
	quote, err := cost.Of(ctx, cost.OfQuote(request.Spec), func() (rules.Quote, error) { return s.state.Quote(request.Spec, s.replica.Now()) })
	if err != nil {
		return nil, err
	}
	return &api.GetQuoteResponse{LeastFee: quote.LeastFee, Charge: quote.Charge}, nil
}
