package rules

import (
	"bytes"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// MaxMoves bounds a job's milestones, which every proof of it has.
const MaxMoves = 16

func (s *State) planMove(signer []byte, move *api.Move, now int64) (plan, error) {
	j, err := s.find(move.GetJob())
	if err != nil {
		// No record of a final job could overturn this.
		return refuse(api.ReasonOf(err), "job %d is not open", move.GetJob())
	}
	if err := j.checkMove(signer, move, now); err != nil {
		return plan{}, err
	}
	if err := s.checkCapacity(rushOf(j.record.Spec(), move.ClosesMs), j); err != nil {
		return plan{}, err
	}
	p := done(move.Job)
	p.commit = func() error {
		record, moved := s.edit(j), &api.Moved{TimeMs: s.step.now, Number: move.Number, ClosesMs: move.ClosesMs}
		s.logMilestone(j, &api.Event{Kind: &api.Event_Moved{Moved: moved}})
		record.Moves, p.outcome.Leaf = append(record.Moves, moved), s.leafCount-1
		s.advance(j, api.Stage_STAGE_VOTING, move.ClosesMs)
		return nil
	}
	return p, nil
}

func (j *openJob) checkMove(signer []byte, move *api.Move, now int64) error {
	const invalid = api.Reason_REASON_INVALID_JOB
	record, spec := j.record, j.record.Spec()
	_, latest := spec.CloseRange()
	switch earliest := record.EarliestMs(); {
	case !bytes.Equal(signer, record.Requested.Requester):
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only its requester may move the close of job %d", record.Id)
	case spec.Version == 0:
		return api.Refuse(invalid, "job %d was requested before closes could be moved", record.Id)
	case now >= record.ClosesMs():
		return api.Refuse(api.Reason_REASON_TOO_LATE, "job %d has closed", record.Id)
	case record.Keyed == nil:
		return api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no key yet", record.Id)
	case int(move.Number) != len(record.Moves)+1:
		return api.Refuse(api.Reason_REASON_STALE, "the close of job %d has been moved %d times, so this cannot be move %d", record.Id, len(record.Moves), move.Number)
	case move.Number > MaxMoves:
		return api.Refuse(invalid, "a close can be moved at most %d times", MaxMoves)
	case move.ClosesMs < now+intake.W.Milliseconds():
		return api.Refuse(invalid, "the new close must be at least %v after ledger time, %s", intake.W, clock(now))
	case move.ClosesMs > latest:
		return api.Refuse(invalid, "job %d can close no later than %s", record.Id, clock(latest))
	case move.ClosesMs < earliest && !j.everybodyHasVoted():
		return api.Refuse(invalid, "until everybody has voted, job %d can close no earlier than %s", record.Id, clock(earliest))
	case move.ClosesMs < record.ClosesMs() && records.TooFew(record.Turnout, spec):
		return api.Refuse(invalid, "job %d cannot close early until it has its minimum of ballots and weight", record.Id)
	}
	return nil
}

// everybodyHasVoted reports whether no voter on the roll, or in a contest's part of it, has a turn left.
func (j *openJob) everybodyHasVoted() bool {
	if record := j.record; record.Spec().Electorate != nil {
		return records.AllOfContestVoted(record.Spec(), record.ElectorateNow(), record.Roll.Revision, record.Turnout.Ballots)
	}
	return j.roll != nil && !j.roll.record.BeganEmpty && j.record.Spec().Changes == 0 && j.turns.HasAllBelow(j.record.Roll.Size)
}

// movedSince reports whether one who has read so many leaves has missed the last move of a job that is not sealed.
func (j *openJob) movedSince(logRead uint64) bool {
	return len(j.record.Moves) > 0 && logRead <= j.record.Leaves[len(j.record.Leaves)-1]
}
