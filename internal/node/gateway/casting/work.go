package casting

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
)

// ShardOf returns a poll's proved record and its boxes, for what the public reads there.
func (p *Path) ShardOf(ctx context.Context, id uint64) (*api.Job, *boxclient.Shard, error) {
	if err := p.Ready(); err != nil {
		return nil, nil, err
	}
	record, err := p.env.follower.Record(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	shard, err := p.env.keepers().archive.Shard(record.Requested.Shard)
	return record, shard, err
}
