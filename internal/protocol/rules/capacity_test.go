package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestEachShardIsBookedByItself(t *testing.T) {
	for _, edition := range []uint32{rules.ThirdEdition, rules.FourthEdition, rules.LatestEdition} {
		g := shardedGenesis(2)
		g.Edition, g.Capacity = edition, 10_000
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

func TestNoPollIsSoldIntoAShardThatIsOut(t *testing.T) {
	g := shardedGenesis(2)
	g.Edition = rules.FourthEdition
	w := boxedWorld(t, g)
	report := func(gateway string, out ...uint32) {
		w.now = w.now.Add(time.Millisecond)
		beat := w.beat(gateway, 1)
		beat.GetBeats().Beats[0].Service = &api.Service{ShardsOut: out}
		w.must(beat)
	}
	sells := func(want ...uint32) {
		t.Helper()
		for _, shard := range want {
			if got := w.disk.job(w.must(w.request("alice", w.specV3())).Job).Requested.Shard; got != shard {
				t.Fatalf("a poll went to shard %d, not %d", got, shard)
			}
		}
	}
	report("a", 0)
	report("b", 0)
	sells(0, 1)
	w.must(beginEdition(rules.FifthEdition))
	sells(1, 1)
	report("a", 0, 1)
	sells(1) // one gateway cannot stop the sales
	report("b", 0, 1)
	balance := w.state.Balance(keyOf("alice"))
	w.expectRefusal(w.request("alice", w.specV3()), "NetworkFull")
	w.require(w.state.Balance(keyOf("alice")) == balance, "the refusal was paid for")
	report("b")
	sells(0)
}

func TestEachShardPutsOffTheDoublingOfTheCharge(t *testing.T) {
	for edition, want := range map[uint32]uint64{rules.FourthEdition: 16, rules.FifthEdition: 2} {
		g := shardedGenesis(4)
		g.Edition, g.DoublingPolls = edition, 1
		w := boxedWorld(t, g)
		for range 4 {
			w.must(w.request("alice", w.specV3()))
		}
		if quote, err := w.state.Quote(w.specV3(), w.now); err != nil || quote.Charge != want {
			t.Errorf("in edition %d the fifth poll costs %d (%v), not %d", edition, quote.Charge, err, want)
		}
	}
}

func shardedGenesis(shards int) *genesis.Genesis {
	g := boxedGenesis()
	g.Shards = make([]genesis.Shard, shards)
	for i := range shards * len(g.Replicas) {
		g.Shards[i%shards].Boxes = append(g.Shards[i%shards].Boxes, genesis.Box{Key: keyOf(fmt.Sprint("box", i)), Address: fmt.Sprint("box:", i+1)})
	}
	return g
}
