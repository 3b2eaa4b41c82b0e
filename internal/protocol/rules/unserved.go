package rules

// From edition 4 the rules keep one record of the time in which the network did not serve.
// Outages and solitude stop every wait of a seal. A shard's outages put off only the last
// moment of its polls, and jams bear only on blame.

import (
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/spans"
)

const (
	// maxSpans is more outages than fit in ten minutes, since each lasts a second.
	maxSpans      = 1024
	maxShardSpans = 64
	// stillOut ends the span of a shard that has not come back.
	stillOut = math.MaxInt64
)

// editPast gives the state a new record, whose lists may be replaced until the entry ends.
func (s *State) editPast() *rulespb.Past {
	old := s.past
	s.past = &rulespb.Past{Unserved: old.GetUnserved(), Jams: old.GetJams(), Shards: old.GetShards(), Listings: old.GetListings()}
	s.changed.past = s.past
	return s.past
}

func (s *State) unserved() spans.Set { return s.past.GetUnserved() }

// noteUnserved books an outage, or a lone replica's solitude, that lasts until now.
func (s *State) noteUnserved(from int64) {
	s.editPast().Unserved = s.adding(s.unserved(), from, s.step.now)
}

// noteJam books a time in which the log went on, but callers could not get through.
func (s *State) noteJam(from, until int64) {
	s.editPast().Jams = s.adding(s.past.GetJams(), from, until)
}

// adding returns a set with one more span, and without those that no open job or remembered run can need.
func (s *State) adding(set spans.Set, from, until int64) spans.Set {
	needed := s.step.now - intake.V.Milliseconds()
	for _, j := range s.agenda {
		needed = min(needed, j.record.Requested.TimeMs)
	}
	for _, record := range s.runs.byGateway {
		for _, run := range record.Runs {
			needed = min(needed, heardMs(run))
		}
	}
	return set.With(from, until).Since(needed).AtMost(maxSpans)
}

func (s *State) outagesOfShard(shard uint32) spans.Set {
	if shards := s.past.GetShards(); int(shard) < len(shards) {
		return shards[shard].Out
	}
	return nil
}

// noteShards begins and ends the shards' outages. One lasts while some gateway of the settings
// is live, and all their live runs say so. So one honest gateway keeps the clock running.
// Replicas that no gateway and no operator reaches may be cut off together, so then every shard counts as out.
func (s *State) noteShards() {
	live, reports := 0, make(map[uint32]int)
	for _, gateway := range s.settings.Gateways {
		for _, run := range s.runs.of(gateway.Key) {
			if s.isLive(run) {
				live++
				for _, shard := range run.Beat.Service.GetShardsOut() {
					reports[shard]++
				}
			}
		}
	}
	for shard := range uint32(len(s.settings.AllShards())) {
		out := s.outagesOfShard(shard)
		last := len(out) - 1
		switch was, is := last >= 0 && out[last].UntilMs == stillOut, reports[shard] == live && (live > 0 || s.roster.away == s.roster.count); {
		case is && !was:
			s.putOutagesOfShard(shard, out.With(s.step.now, stillOut).Since(s.sealsLookBackTo()).AtMost(maxShardSpans))
		case was && !is:
			s.putOutagesOfShard(shard, out[:last].With(out[last].FromMs, s.step.now))
		}
	}
}

func (s *State) putOutagesOfShard(shard uint32, out spans.Set) {
	shards := slices.Clone(s.past.GetShards())
	for len(shards) <= int(shard) {
		shards = append(shards, new(rulespb.Past_Shard))
	}
	shards[shard] = &rulespb.Past_Shard{Out: out}
	s.editPast().Shards = shards
}

// unservedSinceClose returns for how long a closed job could take no row, for want of the ledger or of its shard.
func (s *State) unservedSinceClose(j *openJob) int64 {
	closes := j.record.ClosesMs()
	return s.unserved().Since(closes).Union(s.outagesOfShard(j.record.Requested.Shard).Since(closes)).Inside(closes, s.step.now)
}

// lostOf returns how much of a job's present window its members could not use.
func (s *State) lostOf(j *openJob) int64 {
	if s.edition < FourthEdition {
		return j.lostMs
	}
	from, until := j.window()
	lost := s.unserved().Since(from).Union(spans.Set(s.past.GetJams()).Since(from))
	if j.record.Closed == nil {
		return j.lostMs + lost.Inside(from, until)
	}
	called := j.record.Closed.TimeMs
	return max(j.lostMs+lost.Inside(from, called), s.lostToTheTotal(j)) + lost.Inside(called, until)
}
