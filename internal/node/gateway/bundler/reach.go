package bundler

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// InReach reports whether Q of a shard's boxes answer within W. One that would refuse a ballot, as for want of disk, refuses that too.
func (b *Bundler) InReach(ctx context.Context, shard uint32) bool {
	keepers := b.cfg.Keepers()
	boxes, err := keepers.Boxes.Shard(shard)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, intake.W)
	defer cancel()
	answers := 0
	return hedge.Run(ctx, hedge.Call[*api.GetBoxStatusResponse]{
		Peers: boxes.Health.From(0), Health: boxes.Health, Want: boxes.Keepers(), Patience: b.cfg.Patience,
		Ask: func(ctx context.Context, box int) (*api.GetBoxStatusResponse, error) {
			return boxes.Status(ctx, uint32(box+1))
		},
		Weigh: func(_ int, _ *api.GetBoxStatusResponse, err error) hedge.Verdict {
			if err != nil {
				return hedge.Retry
			}
			if answers++; answers < keepers.Era.Network.Signers {
				return hedge.Keep
			}
			return hedge.Done
		},
	}) == nil
}
