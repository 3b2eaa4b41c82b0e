package box

// The calls that package carrier answers.

import (
	"cmp"
	"context"
	"slices"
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
		Holder: o.holder, Boxes: peers, Health: peers.CarrierHealth, Ledger: o.ledger, InLine: func() bool { return o.totals.waiting.Load() }, Metrics: o.metrics.carried, Log: o.log,
	})
}

// stayConnected spares a close the two round trips of a handshake, though the last one was long ago or a box has restarted since.
// It also tells the line how far off the other boxes are, by their quickest answers, since load makes those slower.
func (o *opening) stayConnected(ctx context.Context) {
	quickest := make([]time.Duration, o.fetcher.peers.Keepers())
	sleep.Every(ctx, intake.HeldLife, func(time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, intake.W)
		defer cancel()
		var calls sync.WaitGroup
		for i := range quickest {
			if keeper := uint32(i + 1); keeper != o.keeper && o.holder.ExpectsWork() {
				calls.Go(func() {
					if began := time.Now(); o.fetcher.peers.ConnectForShares(ctx, keeper) == nil { // a store finds out for itself if that fails
						quickest[i] = min(cmp.Or(quickest[i], intake.W), time.Since(began))
					}
				})
			}
		}
		calls.Wait()
		o.totals.setDistance(slices.Max(quickest))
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
