package rules

// A contest admits only some groups of its standing roll. A row's cell shows whether its voter is in
// them, but how many members they have is the registrar's word.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// planSetElectorate leaves it to package authority to check that the write has the word of the registrar that it names.
func (s *State) planSetElectorate(w *rulespb.Write, set *api.SetElectorate, now int64) (plan, error) {
	j, err := s.find(set.GetJob())
	if err != nil {
		// No record of a final job could overturn this.
		return refuse(api.ReasonOf(err), "job %d is not open", set.GetJob())
	}
	var left uint32
	if j.record.Edition >= SixthEdition {
		left = records.VotersLeftIn(w.Write.GetNonce())
	}
	if err := j.checkElectorate(set, left, now); err != nil {
		return plan{}, err
	}
	p := done(set.Job)
	p.commit = func() error {
		record := s.edit(j)
		record.Roll, record.Signed = proto.CloneOf(record.Roll), []*api.Signed{signedPart(w)}
		record.Roll.VotersLeft = left
		record.Roll.Electorate = &api.ElectorateSet{TimeMs: s.step.now, RollRevision: set.RollRevision, Size: set.Size}
		p.outcome.Leaf = s.log(&api.Event{Job: set.Job, Kind: &api.Event_ElectorateSet{ElectorateSet: record.Roll.Electorate}})
		return nil
	}
	return p, nil
}

func (j *openJob) checkElectorate(set *api.SetElectorate, left uint32, now int64) error {
	const invalid = api.Reason_REASON_INVALID_JOB
	record, last := j.record, j.record.ElectorateNow()
	switch {
	case record.Spec().Electorate == nil:
		return api.Refuse(invalid, "job %d is not a contest", record.Id)
	case now >= record.ClosesMs():
		return api.Refuse(api.Reason_REASON_TOO_LATE, "job %d has closed", record.Id)
	case record.Keyed == nil:
		return api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no key yet", record.Id)
	}
	switch err := j.roll.checkWriter(set.Registrar, set.RollRevision); {
	case err != nil:
		return err
	case set.RollRevision == last.RollRevision:
		return api.Refuse(api.Reason_REASON_STALE, "job %d has %d voters at revision %d of its roll", record.Id, last.Size, last.RollRevision)
	case set.Size < last.Size: // or the registrar could close it early on those who have yet to vote
		return api.Refuse(invalid, "job %d has had %d voters, and those who have left still count", record.Id, last.Size)
	case set.Size > j.roll.record.Size:
		return errOverRoll(set.Size, j.roll)
	case left > set.Size || (left > 0 && left < records.FewestLeft(set.Size, record.Roll.EndedLinks)):
		return api.Refuse(invalid, "job %d cannot have %d of %d voters left, since %d links were ended for it", record.Id, left, set.Size, record.Roll.EndedLinks)
	}
	return nil
}

func errOverRoll(size uint32, r *roll) error {
	return api.Refuse(api.Reason_REASON_INVALID_JOB, "a contest cannot have %d voters, since roll %d has %d", size, r.record.Id, r.record.Size)
}

// endedLinksAfter returns a job's Roll.EndedLinks after a change of its roll.
func endedLinksAfter(record *api.Job, change *api.ChangeRoll) uint32 {
	ended := record.Roll.GetEndedLinks()
	if record.Edition < SixthEdition || record.Spec().Electorate == nil || !slices.Contains(change.UnlessVotedIn, record.Id) {
		return ended
	}
	return ended + uint32(len(change.Generations))
}

// takeVotersLeft is for a job that is being edited, and takes no more sizes. Its roll goes in a milestone,
// which must have no field that version 4.0 would fault.
func takeVotersLeft(record *api.Job) uint32 {
	left := record.Roll.GetVotersLeft()
	if left > 0 || record.Roll.GetEndedLinks() > 0 || record.Roll.GetElection() != 0 {
		record.Roll = proto.CloneOf(record.Roll)
		record.Roll.VotersLeft, record.Roll.EndedLinks, record.Roll.Election = 0, 0, 0
	}
	return left
}

// dropUnsealedElectorate is for a job that is being edited, and ends. Only a seal's leaf could have proved that word.
func dropUnsealedElectorate(record *api.Job) {
	if record.Sealed == nil && record.Roll.GetElectorate() != nil {
		record.Roll = proto.CloneOf(record.Roll)
		record.Roll.Electorate = nil
	}
}
