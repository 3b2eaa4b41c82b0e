package box

// The calls that package carrier answers.

import (
	"context"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/node/box/carrier"
)

func (o *opening) newCarrier(life context.Context, peers *boxclient.Shard) *carrier.Carrier {
	return carrier.New(life, carrier.Config{
		Scope: o.scope, Shard: o.shard, Keeper: o.keeper, Quorum: o.era.Network.Signers,
		Holder: o.holder, Boxes: peers, Health: peers.CarrierHealth, Ledger: o.ledger, InLine: func() bool { return o.totals.crowded.Load() }, Metrics: o.metrics.carried, Log: o.log,
	})
}

// Carry and Combine are reached only by members and replicas: see [limits.of].
func (s service) Carry(ctx context.Context, request *api.CarryRequest, stream *connect.ServerStream[api.CarryResponse]) error {
	if request.Write == nil && callerOf(ctx).role == member {
		return api.Refuse(api.Reason_REASON_MALFORMED, "the request has no write")
	}
	return carrier.Report(ctx, request, stream.Send, func(ctx context.Context, progress *carrier.Progress) error {
		_, err := answer(s.box, func(o *opening) (any, error) { return nil, o.carrier.Carry(ctx, request, progress) })
		return err
	})
}

func (s service) Combine(_ context.Context, request *api.CombineRequest) (*api.CombineResponse, error) {
	return answer(s.box, func(o *opening) (*api.CombineResponse, error) {
		return new(api.CombineResponse), o.carrier.Combine(request.Write)
	})
}

func (s service) AwaitShares(ctx context.Context, request *api.AwaitSharesRequest) (*api.AwaitSharesResponse, error) {
	return answer(s.box, func(o *opening) (*api.AwaitSharesResponse, error) { return o.carrier.AwaitShares(ctx, request) })
}
