package rules

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// These say how gateways make batches, as far as the rules reckon with it. They are part of
// the rules, and so do not follow the gateways' own numbers.
const (
	// batchesPerGateway is how many part-filled batches of one poll it sends in a second.
	batchesPerGateway = 5
	// A poll's voters go to a further gateway when batches hold usualBatch ballots.
	usualBatch = 8
	fullBatch  = 64
)

// A change is a step in the rate of batches, in thousandths of one a second.
type change struct{ at, by int64 }

// batchesOf returns the load of a poll whose voters come evenly from a time until its
// close, and at worst all between the close and the seal.
func batchesOf(spec *api.JobSpec, requested int64, gateways int) []change {
	rate := func(from, until int64) int64 {
		ballots := int64(spec.MaxVoters) * 1_000_000 / max(until-from, 1)
		spread := min(max(ballots/usualBatch, 1000*batchesPerGateway), 1000*batchesPerGateway*int64(max(gateways, 1)))
		return min(ballots, max(spread, ballots/fullBatch))
	}
	opens, closes, seals := max(requested, spec.OpensMs), spec.ClosesMs, records.SealsBy(spec)
	even, last := rate(opens, closes), rate(closes, seals)
	return []change{{opens, even}, {closes, -even}, {closes, last}, {seals, -last}}
}

// checkBatches refuses a job that would at some time take the ledger past its capacity.
func (s *State) checkBatches(spec *api.JobSpec, now int64) error {
	capacity := s.settings.BatchCapacity
	if capacity == 0 || s.edition >= ThirdEdition {
		return nil
	}
	changes := batchesOf(spec, now, len(records.Gateways(s.settings.Gateways, spec)))
	from, until := changes[0].at, changes[len(changes)-1].at
	for _, j := range s.agenda.all() {
		if requested := j.record.Requested; j.record.Stage <= api.Stage_STAGE_VOTING {
			changes = append(changes, batchesOf(requested.Spec, requested.TimeMs, len(requested.Gateways))...)
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.by, b.by)) })
	var rate int64
	for _, c := range changes {
		rate += c.by
		if c.by > 0 && c.at >= from && c.at < until && rate > 1000*int64(capacity) {
			return api.Refuse(api.Reason_REASON_NETWORK_FULL,
				"with the polls that are open at %s, this one would pass the network's capacity of %d batches a second; ask again with another close, or a later opening",
				clock(c.at), capacity)
		}
	}
	return nil
}
