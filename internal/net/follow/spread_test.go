package follow

import (
	"slices"
	"testing"
)

func TestFollowersOfOneReplicaScatterAndEachTriesAll(t *testing.T) {
	for replicas := 1; replicas <= 7; replicas++ {
		next := map[int]bool{}
		for spread := range 8 {
			f := &Follower{cfg: Config{Spread: spread}}
			var round []int
			for turn := range replicas {
				round = append(round, f.stepsAt(replicas+turn, replicas))
			}
			if slices.Sort(round); len(slices.Compact(round)) != replicas || round[replicas-1] != replicas-1 || f.stepsAt(0, replicas) != 0 {
				t.Errorf("with %d replicas, follower %d tries %v", replicas, spread, round)
			}
			next[f.stepsAt(1, replicas)] = true
		}
		if len(next) != max(1, replicas-1) {
			t.Errorf("with %d replicas, the followers of one go to %v", replicas, next)
		}
	}
}
