package rules

// From edition 4 the rules keep one record of the time in which the network did not serve.
// Outages and solitude stop every wait of a seal. A shard's outages put off only the last
// moment of its polls, as from edition 5 its crowds do. Jams bear only on blame.

import (
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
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
	s.past = &rulespb.Past{Unserved: old.GetUnserved(), Jams: old.GetJams(), Shards: old.GetShards(), Listings: old.GetListings(), SealsDueMs: old.GetSealsDueMs()}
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
	for _, j := range s.agenda.all() {
		needed = min(needed, j.record.Requested.TimeMs)
	}
	for _, record := range s.runs.byGateway {
		for _, run := range record.Runs {
			needed = min(needed, heardMs(run))
		}
	}
	return set.With(from, until).Since(needed).AtMost(maxSpans)
}

// pastOfShard returns nil if nothing has befallen it.
func (s *State) pastOfShard(shard uint32) *rulespb.Past_Shard {
	if shards := s.past.GetShards(); int(shard) < len(shards) {
		return shards[shard]
	}
	return nil
}

// editShard is [State.editPast] for one shard's part.
func (s *State) editShard(shard uint32) *rulespb.Past_Shard {
	shards, old := slices.Clone(s.past.GetShards()), s.pastOfShard(shard)
	for len(shards) <= int(shard) {
		shards = append(shards, new(rulespb.Past_Shard))
	}
	shards[shard] = &rulespb.Past_Shard{Out: old.GetOut(), Crowded: old.GetCrowded(), CrowdLoggedMs: old.GetCrowdLoggedMs(), WorkedMs: old.GetWorkedMs(), Idle: old.GetIdle()}
	s.editPast().Shards = shards
	return shards[shard]
}

func (s *State) outagesOfShard(shard uint32) spans.Set { return s.pastOfShard(shard).GetOut() }

// goesOn reports whether the last span of a shard's has yet to end.
func goesOn(set spans.Set) bool { return len(set) > 0 && set[len(set)-1].UntilMs == stillOut }

// toggled ends the span that goes on, or else begins one.
func (s *State) toggled(set spans.Set) spans.Set {
	if last := len(set) - 1; goesOn(set) {
		return set[:last].With(set[last].FromMs, s.step.now)
	}
	return set.With(s.step.now, stillOut).Since(s.sealsLookBackTo()).AtMost(maxShardSpans)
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
		if out := s.outagesOfShard(shard); goesOn(out) != (reports[shard] == live && (live > 0 || s.roster.away == s.roster.count)) {
			s.editShard(shard).Out = s.toggled(out)
		}
		if s.edition >= FifthEdition {
			s.noteCrowd(shard)
		}
	}
}

// noteCrowd begins or ends a shard's crowded time. One that lasts is logged, so that gateways need not hurry their voters.
func (s *State) noteCrowd(shard uint32) {
	past := s.pastOfShard(shard)
	if crowded := past.GetCrowded(); goesOn(crowded) != s.isCrowded(shard) {
		s.editShard(shard).Crowded = s.toggled(crowded)
	} else if goesOn(crowded) {
		if from := crowded[len(crowded)-1].FromMs; s.step.now-max(from, past.CrowdLoggedMs) >= intake.W.Milliseconds() {
			s.editShard(shard).CrowdLoggedMs = s.step.now
			s.log(&api.Event{Kind: &api.Event_Crowded{Crowded: &api.Crowded{Shard: shard, FromMs: from, UntilMs: s.step.now}}})
		}
	}
}

// isCrowded reports whether over half of the gateways in the settings have a live run that says so of a shard.
func (s *State) isCrowded(shard uint32) bool {
	saysSo := func(run *rulespb.Runs_Run) bool {
		return slices.Contains(run.Beat.Service.GetShardsCrowded(), shard) && s.isLive(run)
	}
	saying := 0
	for _, gateway := range s.settings.Gateways {
		if slices.ContainsFunc(s.runs.of(gateway.Key), saysSo) {
			saying++
		}
	}
	return 2*saying > len(s.settings.Gateways)
}

// unservedSinceClose returns for how long a closed job could take no row, for want of the ledger or of its shard.
// Time in which its voters waited for room counts too, up to a limit.
func (s *State) unservedSinceClose(j *openJob) int64 {
	spec, closes, shard := j.record.Spec(), j.record.ClosesMs(), s.pastOfShard(j.record.Requested.Shard)
	unserved := s.unserved().Since(closes).Union(spans.Set(shard.GetOut()).Since(closes))
	ms := unserved.Inside(closes, s.step.now)
	orCrowded := unserved.Union(spans.Set(shard.GetCrowded()).Since(closes)).Inside(closes, s.step.now)
	return min(orCrowded, ms+records.MostCrowdedMs(spec))
}

// lostOf returns how much of a job's present window its members could not use.
func (s *State) lostOf(j *openJob) int64 {
	if s.edition < FourthEdition {
		return j.lostMs
	}
	from, until := j.window()
	lost := s.unserved().Since(from).Union(spans.Set(s.past.GetJams()).Since(from)).Union(s.unworked(j))
	if j.record.Closed == nil {
		return j.lostMs + lost.Inside(from, until)
	}
	called := j.record.Closed.TimeMs
	return max(j.lostMs+lost.Inside(from, called), s.lostToTheTotal(j)) + lost.Inside(called, until)
}
