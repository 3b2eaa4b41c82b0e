package casting

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Batch returns the ballots of a batch that was taken before edition 3, from the boxes of the first shard.
func (p *Path) Batch(ctx context.Context, id uint64, number uint32) ([][]byte, error) {
	ctx, cancel := hedge.WhileMoving(ctx, intake.HeldLife)
	defer cancel()
	certificates, err := p.env.keepers().Relayed.Certificates(ctx, p.env.Network, id, number, 1)
	if err != nil {
		return nil, err
	}
	if len(certificates) == 0 {
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "poll %d has no batch %d", id, number)
	}
	return p.download(ctx, id, len(certificates[0].GetEntries()), func(record *api.Job, shard *boxclient.Shard) ([][]byte, error) {
		ballots, err := shard.FetchBatch(ctx, id, number, certificates[0])
		if err != nil && record.Final != nil && p.env.keepers().Ledger.Now().UnixMilli() > record.Final.TimeMs+p.env.Genesis.RetentionMs {
			return nil, api.Refuse(api.Reason_REASON_GONE, "the retention of poll %d has ended", id)
		}
		return ballots, err
	})
}
