package courier

import (
	"context"
	"math"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
)

// FollowClose passes on what a poll's boxes say of its total and its end. It returns at once if they are out of reach.
func (c *Courier) FollowClose(ctx context.Context, job *api.Job, f boxclient.Following) error {
	shard := c.shardOf(job)
	if shard == nil {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot boxes of poll %d are out of reach", job.Id)
	}
	return shard.FollowClose(ctx, f)
}

// Doubt passes a poll's boxes over until one of them answers. A member that has waited for them in vain has no time to do so again with its share.
// If they are only late, a copy by way of a replica would be no sooner.
func (c *Courier) Doubt(job *api.Job) {
	if shard := c.shardOf(job); shard != nil && !shard.IsOnlyLate() {
		c.doubt(shard, job)
	}
}

// Silence returns how long it is since an honest box of a poll's shard was sure to be in reach.
func (c *Courier) Silence(job *api.Job) time.Duration {
	shard, err := c.boxes.Shard(job.Requested.Shard)
	if err != nil {
		return math.MaxInt64
	}
	return shard.Silence()
}
