package reads

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// betweenBalances spreads the readings over half a second, so that those of replicas far apart overlap.
	betweenBalances = 5 * time.Millisecond
	// quietReadings in a row with no change show that an account is not busy.
	quietReadings = 20
)

func (s *Service) GetAccount(ctx context.Context, request *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	if err := checkKey("account", request.Account); err != nil {
		return nil, err
	}
	if err := s.replica.Barrier(ctx); err != nil {
		return nil, err
	}
	last := s.state.Balance(request.Account)
	response := &api.GetAccountResponse{Balance: last}
	if !request.WithLater {
		return response, nil
	}
	limit.Work(ctx, 10*limit.PerRequest)
	for readings, quiet := 0, 0; readings < rpc.MaxLaterBalances && quiet < quietReadings; readings++ {
		if err := sleep.For(ctx, betweenBalances); err != nil {
			return nil, replica.Named(err)
		}
		quiet++
		if balance := s.state.Balance(request.Account); balance != last {
			response.Later, last, quiet = append(response.Later, balance), balance, 0
		}
	}
	return response, nil
}

func (s *Service) GetOperator(ctx context.Context, request *api.GetOperatorRequest) (*api.GetOperatorResponse, error) {
	if err := checkKey("identity", request.Identity); err != nil {
		return nil, err
	}
	if len(request.Epochs) > records.MaxEpochsAsked {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a request may name at most %d epochs", records.MaxEpochsAsked)
	}
	return page(ctx, s, func() (*api.GetOperatorResponse, error) {
		operator, err := s.state.Operator(ctx, request.Identity)
		switch {
		case err != nil:
			return nil, replica.Named(err)
		case operator == nil:
			return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "%x has never registered as an operator", request.Identity)
		case !request.WithProof:
			return &api.GetOperatorResponse{Operator: operator}, nil
		}
		leaves, err := cost.Of(ctx, 2*cost.PerKey*len(request.Epochs), func() ([]uint64, error) {
			return s.state.OperatorLeaves(request.Identity, request.Epochs)
		})
		if err != nil {
			return nil, err
		}
		proof, err := s.prover.Prove(ctx, leaves...)
		return &api.GetOperatorResponse{Operator: operator, Proof: proof}, err
	})
}

func (s *Service) ListOperators(ctx context.Context, request *api.ListOperatorsRequest) (*api.ListOperatorsResponse, error) {
	if err := CheckOptionalKey("page", request.Page); err != nil {
		return nil, err
	}
	return page(ctx, s, func() (*api.ListOperatorsResponse, error) {
		return cost.OfScan(ctx, cost.LongScan, func(effort *state.Effort) (*api.ListOperatorsResponse, error) {
			return s.state.ListOperators(request.Page, pageLimit(request.Limit, maxOperatorsPage), effort)
		})
	})
}
