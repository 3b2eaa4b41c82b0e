package rules

// A contest admits only some groups of its standing roll. A row's cell shows whether its voter is in
// them, but how many members they have is the registrar's word.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// planSetElectorate leaves it to package authority to check that the write has the word of the registrar that it names.
func (s *State) planSetElectorate(w *rulespb.Write, set *api.SetElectorate, now int64) (plan, error) {
	j, err := s.find(set.GetJob())
	if err != nil {
		// No record of a final job could overturn this.
		return refuse(api.ReasonOf(err), "job %d is not open", set.GetJob())
	}
	if err := j.checkElectorate(set, now); err != nil {
		return plan{}, err
	}
	p := done(set.Job)
	p.commit = func() error {
		record := s.edit(j)
		record.Roll, record.Signed = proto.CloneOf(record.Roll), []*api.Signed{signedPart(w)}
		if last := record.ElectorateNow().Size; set.Size < last {
			record.Roll.MayFallBy -= last - set.Size
		}
		record.Roll.Electorate = &api.ElectorateSet{TimeMs: s.step.now, RollRevision: set.RollRevision, Size: set.Size}
		p.outcome.Leaf = s.log(&api.Event{Job: set.Job, Kind: &api.Event_ElectorateSet{ElectorateSet: record.Roll.Electorate}})
		return nil
	}
	return p, nil
}

func (j *openJob) checkElectorate(set *api.SetElectorate, now int64) error {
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
	case set.Size < record.LeastElectorate():
		return api.Refuse(invalid, "job %d has had %d voters, and those who have left still count", record.Id, last.Size)
	case set.Size > j.roll.record.Size:
		return errOverRoll(set.Size, j.roll)
	}
	return nil
}

func errOverRoll(size uint32, r *roll) error {
	return api.Refuse(api.Reason_REASON_INVALID_JOB, "a contest cannot have %d voters, since roll %d has %d", size, r.record.Id, r.record.Size)
}

// mayFallAfter returns a job's Roll.MayFallBy after a change of its roll.
func mayFallAfter(record *api.Job, change *api.ChangeRoll) uint32 {
	by := record.Roll.GetMayFallBy()
	if record.Edition < SixthEdition || record.Spec().Electorate == nil || !slices.Contains(change.UnlessVotedIn, record.Id) {
		return by
	}
	return min(by+uint32(len(change.Generations)), record.ElectorateNow().Size)
}

// fixElectorate is for a job that is being edited, and takes no more sizes. Its leaves must have no field that version 4.0 would fault.
func fixElectorate(record *api.Job) {
	if record.Roll.GetMayFallBy() > 0 {
		record.Roll = proto.CloneOf(record.Roll)
		record.Roll.MayFallBy = 0
	}
}

// dropUnsealedElectorate is for a job that is being edited, and ends. Only a seal's leaf could have proved that word.
func dropUnsealedElectorate(record *api.Job) {
	if record.Sealed == nil && record.Roll.GetElectorate() != nil {
		record.Roll = proto.CloneOf(record.Roll)
		record.Roll.Electorate = nil
	}
}
