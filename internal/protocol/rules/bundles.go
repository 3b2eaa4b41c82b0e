package rules

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// taken is the verdict on a row that the ledger takes.
const taken = api.Reason_REASON_UNSPECIFIED

// planBundle takes the first row for each voter's next turn.
func (s *State) planBundle(bundle *api.Bundle, now int64) (plan, error) {
	if err := intake.CheckRows(bundle.GetRows()); err != nil {
		return plan{}, err
	}
	jobs := intake.JobsOf(bundle.Rows)
	if len(jobs) != len(bundle.Contexts) {
		return refuse(api.Reason_REASON_MALFORMED, "the bundle has %d contexts for %d jobs", len(bundle.Contexts), len(jobs))
	}
	if !s.Serves(bundle.Gateway) {
		return refuse(api.Reason_REASON_NOT_ALLOWED, "the signer is not a gateway of the network, or of a poll that takes ballots")
	}
	for _, held := range bundle.Helds {
		// From then on the box may delete the ballots.
		if held.GetTimeMs() <= now-intake.HeldLife.Milliseconds() {
			return refuse(api.Reason_REASON_EXPIRED, "the word of keeper %d's box is from %s; store the ballots again", held.GetKeeper(), clock(held.GetTimeMs()))
		}
	}
	return will(0, func() { s.takeRows(bundle, jobs) }), nil
}

func (s *State) takeRows(bundle *api.Bundle, jobs []uint64) {
	verdicts, turnouts := make([]api.Reason, len(jobs)), make([]*api.Turnout, len(jobs))
	for at, id := range jobs {
		verdicts[at] = s.judgeBundle(bundle, id, bundle.Contexts[at])
	}
	for _, row := range bundle.Rows {
		at, _ := slices.BinarySearch(jobs, row.Job)
		j, verdict := s.open[row.Job], verdicts[at]
		if verdict == taken {
			verdict = s.judgeRow(j, row)
		}
		if s.step.verdicts = append(s.step.verdicts, verdict); verdict != taken {
			continue
		}
		if turnouts[at] == nil {
			turnouts[at] = s.editTurnout(j)
		}
		j.turns.Add(row.Serial, row.Turn)
		s.noteLetIn(j, row.Serial)
		j.census.Count(turnouts[at], row, s.step.now >= j.record.ClosesMs())
		s.step.rows = append(s.step.rows, row)
	}
	if s.edition >= FourthEdition {
		s.logRefusals(bundle.Rows)
	}
	if len(s.step.rows) == 0 {
		return
	}
	leaf := &api.Bundled{TimeMs: s.step.now, Shard: bundle.Shard, Rows: uint32(len(s.step.rows)), Root: intake.NewRowTree(s.step.rows).Root()}
	for _, held := range bundle.Helds {
		leaf.Holders |= 1 << (held.Keeper - 1)
	}
	s.log(&api.Event{Kind: &api.Event_Bundled{Bundled: leaf}})
}

// logRefusals gives a proof to those that last, since generations and turnouts only rise. A voter can
// send one pass without end, so a job has only so many. Past that, a refusal takes Q replicas' word.
func (s *State) logRefusals(rows []*api.Row) {
	leaf := &api.Refused{TimeMs: s.step.now}
	for i, row := range rows {
		var list *[]*api.Row
		switch s.step.verdicts[i] {
		case api.Reason_REASON_REVOKED:
			list = &leaf.Revoked
		case api.Reason_REASON_OVER_WEIGHT:
			list = &leaf.OverWeight
			s.noteOverWeight(s.open[row.Job], row.Serial)
		default:
			continue
		}
		if j := s.open[row.Job]; j.record.Refusals < j.record.Spec().MaxVoters+intake.MaxRows {
			s.edit(j).Refusals++
			*list = append(*list, &api.Row{Job: row.Job, Serial: row.Serial, Generation: row.Generation, Turn: row.Turn, Cell: row.Cell, Weight: row.Weight})
		}
	}
	if len(leaf.Revoked)+len(leaf.OverWeight) > 0 {
		s.log(&api.Event{Kind: &api.Event_Refused{Refused: leaf}})
	}
}

// editTurnout is [State.edit] for a change to the turnout alone, which is far cheaper to store.
func (s *State) editTurnout(j *openJob) *api.Turnout {
	j.record = s.copyJob(j.record)
	j.record.Turnout = proto.CloneOf(j.record.Turnout)
	s.changed.markJob(j, parts{turnoutOnly: true})
	return j.record.Turnout
}

// judgeBundle says whether a bundle may add to one of its jobs.
func (s *State) judgeBundle(bundle *api.Bundle, id uint64, context []byte) api.Reason {
	switch j := s.open[id]; {
	case id == 0 || id > s.jobCount || s.checkNotLost(id) != nil:
		return api.Reason_REASON_NOT_FOUND
	case j == nil || j.record.Sealed != nil:
		return api.Reason_REASON_TOO_LATE
	case j.record.Keyed == nil || s.step.now < j.record.Spec().OpensMs:
		return api.Reason_REASON_TOO_EARLY
	case j.record.Requested.Shard != bundle.Shard || !bytes.Equal(context, j.context):
		return api.Reason_REASON_BAD_CERTIFICATE
	case !s.isNetworkGateway(bundle.Gateway) && records.GatewayIndex(j.record.Spec().Gateways, bundle.Gateway) < 0:
		return api.Reason_REASON_NOT_ALLOWED
	case j.movedSince(bundle.LogRead):
		return api.Reason_REASON_STALE
	}
	return taken
}

func (s *State) judgeRow(j *openJob, row *api.Row) api.Reason {
	spec, turnout := j.record.Spec(), j.record.Turnout
	switch {
	case j.turns.Has(row.Serial, row.Turn):
		return api.Reason_REASON_ALREADY_VOTED
	case row.Turn > spec.Changes || !j.census.HasCell(row.Cell) || !records.Admits(spec, j.record.Roll.GetSize(), row.Serial):
		return api.Reason_REASON_INELIGIBLE
	case !records.InElectorate(spec, row.Cell):
		return api.Reason_REASON_INELIGIBLE
	case row.Turn > 0 && !j.turns.Has(row.Serial, row.Turn-1):
		return api.Reason_REASON_TOO_EARLY
	case j.record.NeedsCurrentPass(row.Turn) && j.hasRevoked(row, s.step.now):
		return api.Reason_REASON_REVOKED
	case row.Turn > 0: // the boxes have checked that it has its parent's pass, so it adds no weight
		return taken
	case s.hasVotedElsewhere(j, row): // under a reason whose proof every voter's program can read
		return api.Reason_REASON_REVOKED
	case turnout.Ballots >= spec.MaxVoters || j.census.Weight(row) > spec.MaxWeight-turnout.Weight:
		return api.Reason_REASON_OVER_WEIGHT
	}
	return taken
}

func (j *openJob) hasRevoked(row *api.Row, now int64) bool {
	if j.revoked.has(row.Serial) {
		return true
	}
	r := j.roll
	return r != nil && (row.Generation < r.generations[row.Serial] || records.HasLapsed(row.Generation, r.record.ProxiesEndMs, j.record.ClosesMs(), now))
}

// awaitRows readies a job that has its key, and is not sealed, to take rows.
func (j *openJob) awaitRows() {
	j.context, j.census = intake.Context(j.record), records.NewCensus(j.record.Spec())
	for serial := range uint32(8 * len(j.serials)) {
		if j.serials.has(serial) { // it voted before edition 3
			j.turns.Add(serial, 0)
		}
	}
}
