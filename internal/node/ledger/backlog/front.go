package backlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// frontLength is several times what the widest window draws at once.
const frontLength = 256

// Front puts the jobs that await their draws in order of deadline, and cuts them to those whose beacons are worth making
// now: the first of each shard, and any that cannot wait their turn. So a long line costs little more than a short one.
func Front(waiting []*api.Job, shardOf func(*api.Job) uint32, now time.Time) []*api.Job {
	slices.SortStableFunc(waiting, func(a, b *api.Job) int { return cmp.Compare(a.DeadlineMs, b.DeadlineMs) })
	ahead := map[uint32]int{}
	return slices.DeleteFunc(waiting, func(job *api.Job) bool {
		shard := shardOf(job)
		ahead[shard]++
		return ahead[shard] > frontLength && now.Before(latestDraw(job))
	})
}
