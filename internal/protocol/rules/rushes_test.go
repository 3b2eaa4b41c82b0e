package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// scanBeside and scanFirstFit say what the answers must be, which old entries replay by.
func scanBeside(r rush, others []rush) uint64 {
	rate := r.rate
	for _, other := range others {
		if other.from <= r.until && other.until >= r.from {
			rate += other.rate
		}
	}
	return rate
}

func scanFirstFit(r rush, others []rush, capacity uint64) int64 {
	for scanBeside(r, others) > capacity {
		r = r.at(r.from + 1)
	}
	return r.from
}

func TestBookedRushesGiveTheAnswersOfAScan(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	random := func() rush {
		from := dice.Int64N(100)
		return rush{from, from + 1 + dice.Int64N(20), 1 + dice.Uint64N(9)}
	}
	var booked rushes
	var list []rush
	for range 5000 {
		if len(list) > dice.IntN(60) {
			at := dice.IntN(len(list))
			booked.remove(list[at])
			list = slices.Delete(list, at, at+1)
		} else {
			list = append(list, random())
			booked.add(list[len(list)-1])
		}
		asked, others, wanted, capacity := booked, list, random(), 9+dice.Uint64N(40)
		if len(list) > 0 && dice.IntN(2) == 0 { // the first is moving
			asked.except, others = list[0], list[1:]
		}
		if wanted.beside(asked) != scanBeside(wanted, others) || firstFit(wanted, asked, capacity) != scanFirstFit(wanted, others, capacity) {
			t.Fatalf("%v beside %v has the rate %d, and first fits %d at %d", wanted, others, wanted.beside(asked), capacity, firstFit(wanted, asked, capacity))
		}
	}
}

// BenchmarkCapacity is one request's two checks, beside polls on eight shards whose closes all differ.
func BenchmarkCapacity(b *testing.B) {
	for _, polls := range []int{3000, 20_000} {
		b.Run(fmt.Sprint(polls), func(b *testing.B) {
			s := &State{edition: FourthEdition, open: map[uint64]*openJob{}}
			s.settings.Capacity, s.settings.Shards = 40_000, make([]genesis.Shard, 8)
			spec := func(i int) *api.JobSpec {
				return &api.JobSpec{Version: 3, MaxVoters: 30, ClosesMs: 1e6 + int64(i), DecryptWindowMs: 60_000 * int64(1+i%3)}
			}
			for i := range polls {
				s.admit(&openJob{record: &api.Job{Id: uint64(i + 1), Requested: &api.Requested{Spec: spec(i), Shard: uint32(i % 8)}}})
			}
			wanted := rushOf(spec(0), 1e6)
			for b.Loop() {
				if err := s.checkCapacity(wanted, nil); err != nil {
					b.Fatal(err)
				}
				s.leastBooked(wanted)
			}
		})
	}
}
