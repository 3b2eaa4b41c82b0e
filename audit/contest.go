package audit

// The checks of a contest: a poll that admits only some groups of its roll.

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checkElectorate checks the registrar's last word on how many may vote. That it is theirs is for checkAuthors to say.
func (e *examination) checkElectorate(c *check) {
	requested, roll := e.record.Spec().GetElectorate(), e.record.GetFinal().GetRoll()
	switch set := roll.GetElectorate(); {
	case set != nil && (requested == nil || e.record.GetSealed() == nil):
		c.find(BrokenRule, "the record has a later electorate, and is not that of a sealed contest")
	case set != nil && (set.TimeMs < e.record.GetKeyed().GetTimeMs() || set.TimeMs >= e.record.ClosesMs()):
		c.find(BrokenRule, "the electorate was set while the contest was not open")
	case set != nil && (set.RollRevision <= e.record.Spec().GetRollRevision() || set.RollRevision > roll.Revision || set.Size < requested.Size):
		c.find(BrokenRule, "the electorate cannot be %d at revision %d of the roll", set.Size, set.RollRevision)
	case e.record.ElectorateNow().Size > roll.GetSize():
		c.find(BrokenRule, "the contest has more voters than its roll")
	case e.record.VotersLeft > set.GetSize():
		c.find(BrokenRule, "the contest cannot have %d voters left, which is more than its size", e.record.VotersLeft)
	}
}

// checkVotersLeft holds those who were moved out of a contest to the links that had been ended for it.
func (r *rollReader) checkVotersLeft(changes []rollChange) {
	set, left, ended := r.record.ElectorateNow(), r.record.VotersLeft, 0
	for _, change := range changes {
		if change.guarded && change.Revision <= set.RollRevision {
			ended += len(change.Generations)
		}
	}
	if left > 0 && left < records.FewestLeft(set.Size, uint32(ended)) {
		r.check.find(BrokenRule, "the contest cannot have %d of %d voters left, since %d links were ended for it", left, set.Size, ended)
	}
}

// allOfContestVoted is asked at a move. The record has only the first and the last size, and a size never
// falls. So before the last was given, all that can be asked is that there were ballots for the first.
func (r *replay) allOfContestVoted(atMs int64) bool {
	spec, counted := r.record.Spec(), r.record.ElectorateNow()
	revision := min(uint64(r.changed), r.record.GetFinal().GetRoll().GetRevision())
	if r.record.GetFinal().GetRoll().GetElectorate() != nil && counted.TimeMs >= atMs {
		counted = &api.ElectorateSet{RollRevision: revision, Size: spec.Electorate.Size}
	}
	return records.AllOfContestVoted(spec, counted, revision, r.turnout.Ballots)
}

// followElectorate holds each size in the whole log to the one before, and a contest's end to the last.
func (r *logReader) followElectorate(event evidence.Event) {
	id, set, final := event.GetJob(), event.GetElectorateSet(), event.GetFinal()
	last, isContest := r.electorates[id]
	switch electorate := event.GetRequested().GetSpec().GetElectorate(); {
	case electorate != nil:
		r.electorates[id] = &api.ElectorateSet{RollRevision: event.GetRequested().Spec.RollRevision, Size: electorate.Size}
	case set != nil && (!isContest || set.RollRevision <= last.RollRevision || set.Size < last.Size):
		r.find(BrokenRule, "event %d: poll %d cannot have %d voters at revision %d of its roll", event.Index, id, set.Size, set.RollRevision)
	case set != nil:
		r.electorates[id] = set
	case final != nil && isContest:
		delete(r.electorates, id)
		ended := final.GetRoll().GetElectorate()
		if final.GetFailure() == api.Failure_FAILURE_UNSPECIFIED && (ended != nil || last.TimeMs != 0) && ended.GetSize() != last.Size {
			r.find(BrokenRule, "event %d: poll %d does not end with the %d voters that its registrar last gave it", event.Index, id, last.Size)
		}
	}
}
