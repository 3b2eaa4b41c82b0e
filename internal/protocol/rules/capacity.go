package rules

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/sums"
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

func (r rush) overlaps(other rush) bool { return other.from <= r.until && other.until >= r.from }

// rushes are those of some unsealed jobs.
type rushes struct {
	byStart, byEnd sums.Tree
	// except is among them, and does not count.
	except rush
}

func (all *rushes) add(r rush) {
	all.byStart.Add(r.from, r.rate)
	all.byEnd.Add(r.until, r.rate)
}

func (all *rushes) remove(r rush) {
	all.byStart.Subtract(r.from, r.rate)
	all.byEnd.Subtract(r.until, r.rate)
}

// beside returns the rate of a rush together with those that it overlaps: all that begin by its end, less those that end before it.
func (r rush) beside(others rushes) uint64 {
	rate := r.rate + others.byStart.Below(r.until+1) - others.byEnd.Below(r.from)
	if r.overlaps(others.except) {
		rate -= others.except.rate
	}
	return rate
}

// bookRush counts an open job's rush until its seal, and unbookRush undoes that.
func (s *State) bookRush(j *openJob) {
	if j.record.Sealed == nil {
		j.rush = rushOf(j.record.Spec(), j.record.ClosesMs())
		s.allRushes.add(j.rush)
		s.shardRushes[j.record.Requested.Shard].add(j.rush)
	}
}

func (s *State) unbookRush(j *openJob) {
	s.allRushes.remove(j.rush)
	s.shardRushes[j.record.Requested.Shard].remove(j.rush)
	j.rush = rush{}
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
	all, byShard, shards := s.allRushes, s.shardRushes, s.shardsForSale()
	if moving != nil {
		shard := moving.record.Requested.Shard
		all.except, byShard[shard].except, shards = moving.rush, moving.rush, []uint32{shard}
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

func (s *State) openShards() (open []uint32) {
	for number, shard := range s.settings.AllShards() {
		if !shard.Closed {
			open = append(open, uint32(number))
		}
	}
	return open
}

// shardsForSale returns the open shards, but from edition 5 for those that the gateways find to be out.
func (s *State) shardsForSale() []uint32 {
	isLive := func(g genesis.Gateway) bool { return slices.ContainsFunc(s.runs.of(g.Key), s.isLive) }
	if s.edition < FifthEdition || !slices.ContainsFunc(s.settings.Gateways, isLive) {
		return s.openShards()
	}
	return slices.DeleteFunc(s.openShards(), func(shard uint32) bool { return goesOn(s.outagesOfShard(shard)) })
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
	shards := s.shardsForSale()
	if ofShard := s.shardCapacity(); ofShard < s.settings.Capacity {
		lacksRoom := func(shard uint32) bool { return wanted.beside(s.shardRushes[shard]) > 1000*ofShard }
		if roomy := slices.DeleteFunc(slices.Clone(shards), lacksRoom); len(roomy) > 0 {
			shards = roomy
		}
	}
	return slices.MinFunc(shards, func(a, b uint32) int { return cmp.Compare(s.shardBallots[a], s.shardBallots[b]) })
}

// firstFit returns the first close, from the wanted one on, at which a rush and all
// that it would overlap stay within a capacity. By itself it must.
func firstFit(wanted rush, others rushes, capacity uint64) int64 {
	for wanted.beside(others) > capacity {
		end, _ := others.byEnd.FirstFrom(wanted.from) // there is one, since something overlaps it
		wanted = wanted.at(end + 1)
	}
	return wanted.from
}
