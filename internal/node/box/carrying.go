package box

// The calls that package carrier answers.

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/node/box/carrier"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func (o *opening) newCarrier(life context.Context, peers *boxclient.Shard) *carrier.Carrier {
	return carrier.New(life, carrier.Config{
		Scope: o.scope, Shard: o.shard, Keeper: o.keeper, Quorum: o.era.Network.Signers,
		Holder: o.holder, Boxes: peers, Health: peers.CarrierHealth, Ledger: o.ledger, Metrics: o.metrics.carried, Log: o.log,
	})
}

// stayConnected spares a close the two round trips of a handshake, though the last one was long ago or a box has restarted since.
func (o *opening) stayConnected(ctx context.Context) {
	sleep.Every(ctx, intake.HeldLife, func(time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, intake.W)
		defer cancel()
		var calls sync.WaitGroup
		defer calls.Wait()
		for keeper := range uint32(o.fetcher.peers.Keepers()) {
			if keeper+1 != o.keeper && o.holder.ExpectsWork() {
				calls.Go(func() { o.fetcher.peers.ConnectForShares(ctx, keeper+1) }) // a store finds out for itself if that fails
			}
		}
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
