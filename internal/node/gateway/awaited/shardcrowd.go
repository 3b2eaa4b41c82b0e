package awaited

// A gateway's pace is of all its shards. If the voters of a slow one came back at that, nearly all would
// only be sent away again, and their stubs would take the processors from the other shards' ballots.

import "time"

const (
	// shardHaste is how many times faster than its own pace a shard's voters may come back. It is more than
	// aheadOfPace, so a gateway with one busy shard goes by its whole pace alone.
	shardHaste = 2 * aheadOfPace
	// leastShardReturn is how many may come back in a second whatever that pace, which an outage leaves low.
	leastShardReturn = idlePace / 3
)

// A shardCrowd is the voters of one shard.
type shardCrowd struct {
	// peopled counts the polls that have some.
	voters, peopled int
	pace            pace
}

func (c *Core) crowdOf(shard uint32) *shardCrowd {
	if c.crowds[shard] == nil {
		c.crowds[shard] = &shardCrowd{pace: pace{since: c.worked, slot: c.worked / slotTime}}
	}
	return c.crowds[shard]
}

// timeFor is the least in which the voters of a poll of some size should come back.
func (s *shardCrowd) timeFor(pollSize int, lag time.Duration) time.Duration {
	perSecond := max(shardHaste*s.pace.estimate(lag), leastShardReturn)
	return time.Duration(float64(min(s.voters, pollSize*s.peopled)) / perSecond * float64(time.Second))
}
