package rules

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A rush is the worst that a poll's close can bring: all its voters, who must be
// served between the close and the seal. Its rate is in thousandths of a ballot a second.
type rush struct {
	from, until int64
	rate        uint64
}

func rushOf(spec *api.JobSpec, closes int64) rush {
	from, until := closes, closes+records.GraceMs(spec)
	return rush{from, until, uint64(spec.MaxVoters) * 1_000_000 / uint64(until-from)}
}

// at returns the same rush with another close.
func (r rush) at(closes int64) rush { return rush{closes, closes + r.until - r.from, r.rate} }

// beside returns the rate of a rush together with those that it overlaps.
func (r rush) beside(others []rush) uint64 {
	rate := r.rate
	for _, other := range others {
		if other.from <= r.until && other.until >= r.from {
			rate += other.rate
		}
	}
	return rate
}

// checkCapacity refuses a rush that does not fit beside those of the open jobs, but for one that is moving.
func (s *State) checkCapacity(wanted rush, moving *openJob) error {
	const full = api.Reason_REASON_NETWORK_FULL
	capacity := s.settings.Capacity
	if capacity == 0 {
		return nil
	}
	if wanted.rate > 1000*capacity {
		return api.Refuse(full, "the network's capacity is %d ballots a second, so a poll with this decryption window can have at most %d voters",
			capacity, capacity*uint64(wanted.until-wanted.from)/1000)
	}
	ofShard := s.shardCapacity()
	if wanted.rate > 1000*ofShard {
		return api.Refuse(full, "a poll lies in one shard, whose capacity is %d ballots a second, so with this decryption window it can have at most %d voters",
			ofShard, ofShard*uint64(wanted.until-wanted.from)/1000)
	}
	all, byShard := s.rushes(moving)
	shards := s.openShards()
	if moving != nil {
		shards = []uint32{moving.record.Requested.Shard}
	}
	// Each bound may put the close off to where the other is passed.
	fits := wanted
	for tried := (rush{}); tried != fits; {
		tried, fits = fits, fits.at(firstFit(fits, all, 1000*capacity))
		first := int64(math.MaxInt64)
		for _, shard := range shards {
			first = min(first, firstFit(fits, byShard[shard], 1000*ofShard))
		}
		fits = fits.at(first)
	}
	switch {
	case wanted.beside(all) > 1000*capacity:
		return api.Refuse(full, "with the polls that close at about that time, this one would pass the network's capacity of %d ballots a second; ask again with a close at %s",
			capacity, clock(fits.from))
	case fits != wanted:
		return api.Refuse(full, "with the polls that close at about that time, this one would pass its shard's capacity of %d ballots a second; ask again with a close at %s",
			ofShard, clock(fits.from))
	}
	return nil
}

// rushes returns those of the unsealed jobs, but for one.
func (s *State) rushes(except *openJob) (all []rush, byShard map[uint32][]rush) {
	byShard = map[uint32][]rush{}
	for _, j := range s.agenda {
		if j.record.Sealed == nil && j != except {
			r, shard := rushOf(j.record.Spec(), j.record.ClosesMs()), j.record.Requested.Shard
			all, byShard[shard] = append(all, r), append(byShard[shard], r)
		}
	}
	return all, byShard
}

func (s *State) openShards() (open []uint32) {
	for number, shard := range s.settings.AllShards() {
		if !shard.Closed {
			open = append(open, uint32(number))
		}
	}
	return open
}

// shardCapacity is how much of the network's one shard may be booked for: its even part, or what one has been shown to serve.
func (s *State) shardCapacity() uint64 {
	capacity := s.settings.Capacity
	if s.edition < FourthEdition {
		return capacity
	}
	return max(capacity/uint64(len(s.openShards())), min(capacity, genesis.ShardCapacity))
}

// leastBooked returns the shard whose open polls can bring the fewest ballots, or the first such, of those that have room for a rush.
func (s *State) leastBooked(wanted rush) uint32 {
	shards := s.openShards()
	if ofShard := s.shardCapacity(); ofShard < s.settings.Capacity {
		_, byShard := s.rushes(nil)
		lacksRoom := func(shard uint32) bool { return wanted.beside(byShard[shard]) > 1000*ofShard }
		if roomy := slices.DeleteFunc(slices.Clone(shards), lacksRoom); len(roomy) > 0 {
			shards = roomy
		}
	}
	return slices.MinFunc(shards, func(a, b uint32) int { return cmp.Compare(s.shardBallots[a], s.shardBallots[b]) })
}

// firstFit returns the first close, from the wanted one on, at which a rush and all
// that it would overlap stay within a capacity. By itself it must.
func firstFit(wanted rush, others []rush, capacity uint64) int64 {
	byStart := slices.SortedFunc(slices.Values(others), func(a, b rush) int { return cmp.Compare(a.from, b.from) })
	byEnd := slices.SortedFunc(slices.Values(others), func(a, b rush) int { return cmp.Compare(a.until, b.until) })
	rate := wanted.rate
	for closes := wanted.from; ; closes = byEnd[0].until + 1 {
		for len(byStart) > 0 && byStart[0].from <= closes+wanted.until-wanted.from {
			rate, byStart = rate+byStart[0].rate, byStart[1:]
		}
		for len(byEnd) > 0 && byEnd[0].until < closes {
			rate, byEnd = rate-byEnd[0].rate, byEnd[1:]
		}
		if rate <= capacity {
			return closes
		}
	}
}
