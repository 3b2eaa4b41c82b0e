package boxclient_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/boxclient"
)

func TestAShardsPollsAreSpreadOverItsBoxesWhicheverIsDead(t *testing.T) {
	const polls = 1000
	for _, keepers := range []int{3, 4, 5, 7} {
		for shards := 1; shards <= 16; shards++ {
			for dead := -1; dead < keepers; dead++ {
				carried, living := make([]int, keepers), keepers
				if dead >= 0 {
					living--
				}
				for i := range polls {
					order := boxclient.Carriers(uint64(1+i*shards), keepers)
					if order[0] == dead {
						order = order[1:]
					}
					carried[order[0]]++
				}
				for box, count := range carried {
					if box != dead && count*living > polls*115/100 {
						t.Errorf("with %d shards, and box %d dead, the boxes carry %v", shards, dead, carried)
					}
				}
			}
		}
	}
}
