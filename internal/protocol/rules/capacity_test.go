package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestEachShardIsBookedByItself(t *testing.T) {
	for _, edition := range []uint32{rules.ThirdEdition, rules.FourthEdition} {
		g := boxedGenesis()
		g.Edition, g.Capacity, g.Shards = edition, 10_000, make([]genesis.Shard, 2)
		for i := range 2 * len(g.Replicas) {
			g.Shards[i%2].Boxes = append(g.Shards[i%2].Boxes, genesis.Box{Key: keyOf(fmt.Sprint("box", i)), Address: fmt.Sprint("box:", i+1)})
		}
		w := boxedWorld(t, g)
		noon := w.now.Add(time.Hour)
		request := func(perSecond uint32, after time.Duration) *rulespb.Command {
			spec := w.specV3()
			spec.DecryptWindowMs, spec.ClosesMs = 20_000, noon.Add(after).UnixMilli()
			spec.MaxVoters, spec.MaxWeight = 10*perSecond, 10*uint64(perSecond)
			return w.request("alice", spec)
		}
		shardOf := func(command *rulespb.Command) uint32 { return w.disk.job(w.must(command).Job).Requested.Shard }

		// The second shard has more ballots to come, but the first has all those of noon.
		w.must(request(3000, 0))
		w.must(request(4000, time.Hour))
		if edition == rules.ThirdEdition {
			w.require(shardOf(request(3000, 0)) == 0, "edition 3 has changed")
			w.must(request(3000, 0))
			w.must(request(6000, 2*time.Hour))
			continue
		}
		w.require(shardOf(request(3000, 0)) == 1, "a poll went to a shard with no room")
		w.expectRefusal(request(3000, 0), "NetworkFull")
		w.expectRefusal(request(6000, 2*time.Hour), "NetworkFull")
		w.must(request(3000, 10*time.Second+time.Millisecond))
		w.must(request(2000, -time.Millisecond))
	}
}
