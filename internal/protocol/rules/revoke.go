package rules

import (
	"bytes"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// MaxRevoked is the most serials in one write, which keeps its leaf small.
const MaxRevoked = 1000

func (s *State) planRevoke(signer []byte, revoke *api.Revoke, replaces bool, now int64) (plan, error) {
	j, err := s.find(revoke.GetJob())
	if err != nil {
		return plan{}, err
	}
	spec := j.record.Spec()
	if err := checkRevoke(spec, signer, revoke); err != nil {
		return plan{}, err
	}
	serials := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(revoke.Serials))), j.revoked.has)
	voted := j.votedAmong(serials)
	switch {
	case len(serials) == 0:
		return done(revoke.Job), nil
	case now >= spec.ClosesMs:
		return refuse(api.Reason_REASON_TOO_LATE, "job %d has closed", revoke.Job)
	case len(voted) > 0:
		refusal := api.Refuse(api.Reason_REASON_ALREADY_VOTED, "a pass that has voted in job %d cannot be revoked", revoke.Job)
		refusal.Serials = voted
		return plan{}, overtakable{refusal}
	case len(revoke.Serials) > 2*len(serials): // the leaf keeps the list as it was signed
		return plan{}, overtakable{api.Refuse(api.Reason_REASON_MALFORMED, "over half of these serials are repeats, or revoked already")}
	case replaces && int(s.numbersUsed(j.record))+len(serials) > int(spec.MaxVoters):
		return plan{}, overtakable{api.Refuse(api.Reason_REASON_INVALID_JOB, "job %d has too few spare serials left to replace these", revoke.Job)}
	}
	return will(revoke.Job, func() { s.revoke(j, serials, replaces) }), nil
}

// votedAmong lists, in order, those of some serials that have voted and are not revoked.
func (j *openJob) votedAmong(serials []uint32) []uint32 {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(serials))), func(serial uint32) bool {
		return j.revoked.has(serial) || !(j.serials.has(serial) || j.turns.Has(serial, 0))
	})
}

// An overtakable refusal of a revocation would not be given again: the poll closes, or other
// writes revoke the same passes. So it is remembered, though its signer may have no money.
// Only a poll's registrar can get one, and the poll has been paid for.
type overtakable struct{ *api.Refusal }

func (e overtakable) Unwrap() error { return e.Refusal }

// withVoted adds the serials to a refusal that was remembered without them, if the job is still open.
func (s *State) withVoted(refusal *api.Refusal, revoke *api.Revoke) *api.Refusal {
	if revoke == nil || refusal.Reason != api.Reason_REASON_ALREADY_VOTED {
		return refusal
	}
	j, err := s.find(revoke.Job)
	if err != nil {
		return refusal
	}
	return &api.Refusal{Reason: refusal.Reason, Message: refusal.Message, Serials: j.votedAmong(revoke.Serials)}
}

// checkRevoke needs only the request, so that it gives the same answer for a final job.
func checkRevoke(spec *api.JobSpec, signer []byte, revoke *api.Revoke) error {
	switch {
	case spec.Version != 0:
		return errHasRoll(revoke.Job)
	case !bytes.Equal(signer, spec.Registrar):
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only its registrar may revoke a pass of job %d", revoke.Job)
	case len(revoke.Serials) == 0 || len(revoke.Serials) > MaxRevoked:
		return api.Refuse(api.Reason_REASON_MALFORMED, "a write revokes 1 to %d serials", MaxRevoked)
	case slices.Max(revoke.Serials) >= spec.MaxVoters:
		return api.Refuse(api.Reason_REASON_INELIGIBLE, "the serials of job %d end at %d", revoke.Job, spec.MaxVoters-1)
	}
	return nil
}

func errHasRoll(job uint64) error {
	return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "job %d is of version 3, so its voters change with ChangeRoll", job)
}

func (s *State) revoke(j *openJob, serials []uint32, replaces bool) {
	record := s.edit(j)
	if replaces {
		record.Replaced += uint32(len(serials))
	}
	if j.revoked == nil {
		j.revoked = newSerialSet(record.Spec().MaxVoters)
	}
	for _, serial := range serials {
		j.revoked.add(serial)
	}
	s.changed.markJob(j, parts{revoked: true})
	record.Roll = &api.Roll{Size: record.Roll.GetSize(), Revoked: record.Roll.GetRevoked() + uint32(len(serials))}
	revoked := &api.Revoked{TimeMs: s.step.now, Serials: serials, NumbersUsed: s.numbersUsed(record)}
	s.log(&api.Event{Job: record.Id, Kind: &api.Event_Revoked{Revoked: revoked}})
}

// numbersUsed is for the leaf of a revocation or an enlargement, each of which pays for spare serials.
func (s *State) numbersUsed(record *api.Job) uint32 {
	if s.edition < SecondEdition {
		return 0
	}
	return record.RollSize() + record.Roll.GetRevoked()
}
