package shards

import (
	"context"
	"sync"
	"sync/atomic"
)

// Unreached returns the shards in use of which no quorum of boxes answer this replica, and can run an edition.
// One that is closed is in use only while it has an open job.
func (l *Link) Unreached(ctx context.Context, withJobs map[uint32]bool, edition uint32) (unreached []uint32) {
	shards := l.settings().AllShards()
	failed := make([]bool, len(shards))
	var asking sync.WaitGroup
	for number, listed := range shards {
		if !listed.Closed || withJobs[uint32(number)] {
			asking.Go(func() { failed[number] = !l.reaches(ctx, uint32(number), edition) })
		}
	}
	asking.Wait()
	for number := range shards {
		if failed[number] {
			unreached = append(unreached, uint32(number))
		}
	}
	return unreached
}

func (l *Link) reaches(ctx context.Context, number, edition uint32) bool {
	shard, err := l.Shard(number)
	if err != nil {
		return false
	}
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var able atomic.Int64
	var asking sync.WaitGroup
	for keeper := range uint32(shard.Keepers()) {
		asking.Go(func() {
			if status, _ := shard.Status(ctx, keeper+1); status.GetLatestEdition() >= edition && able.Add(1) == int64(l.quorum) {
				enough()
			}
		})
	}
	asking.Wait()
	return able.Load() >= int64(l.quorum)
}
