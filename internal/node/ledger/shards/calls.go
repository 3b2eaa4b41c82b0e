package shards

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// callEvery is well within the time for which Q words show that a shard serves.
const callEvery = intake.WorkLag / 2

// Awaiting returns the shards in which some job has awaited its members' work for long enough to need a call.
func Awaiting(jobs []*api.Job, now time.Time) map[uint32]bool {
	awaiting := map[uint32]bool{}
	for _, job := range jobs {
		awaits := job.Stage == api.Stage_STAGE_KEYGEN || job.Stage == api.Stage_STAGE_DECRYPTING
		if since := max(job.Drawn.GetTimeMs(), job.Closed.GetTimeMs()); awaits && now.Sub(time.UnixMilli(since)) >= callEvery {
			awaiting[job.Requested.Shard] = true
		}
	}
	return awaiting
}

// ProveService has each of the shards that due names carry nothing to the log, once a second,
// until ctx ends. The rules blame no member for time in which no such thing came from its shard.
func (l *Link) ProveService(ctx context.Context, due func() map[uint32]bool) {
	var calls sync.WaitGroup
	defer calls.Wait()
	last, turns := map[uint32]time.Time{}, map[uint32]uint32{}
	sleep.Every(ctx, callEvery/4, func(time.Duration) {
		for number := range due() {
			if time.Since(last[number]) < callEvery {
				continue
			}
			// The boxes take turns, so that one which only says that it has carried shields nobody.
			last[number], turns[number] = time.Now(), turns[number]+1
			turn := turns[number]
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, 2*intake.WorkLag)
				defer cancel()
				if shard, err := l.Shard(number); err == nil {
					shard.Carry(ctx, boxclient.Delivery{First: turn%uint32(shard.Keepers()) + 1}) // the log shows what came of it
				}
			})
		}
	})
}
