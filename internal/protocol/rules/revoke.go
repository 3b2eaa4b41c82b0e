package rules

import (
	"bytes"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// MaxRevoked is the most serials in one write, which keeps its leaf small.
const MaxRevoked = 1000

func (s *State) planRevoke(signer []byte, revoke *api.Revoke, now int64) (plan, error) {
	j, err := s.find(revoke.GetJob())
	if err != nil {
		return plan{}, err
	}
	spec := j.record.Spec()
	if err := checkRevoke(spec, signer, revoke); err != nil {
		return plan{}, err
	}
	serials := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(revoke.Serials))), j.revoked.has)
	voted := slices.DeleteFunc(slices.Clone(serials), func(serial uint32) bool { return !j.serials.has(serial) })
	switch {
	case len(serials) == 0:
		return done(revoke.Job), nil
	case now >= spec.ClosesMs:
		return refuse(api.Reason_REASON_TOO_LATE, "job %d has closed", revoke.Job)
	case len(voted) > 0:
		refusal := api.Refuse(api.Reason_REASON_ALREADY_VOTED, "a pass that has voted in job %d cannot be revoked", revoke.Job)
		refusal.Serials = voted
		return plan{}, refusal
	case len(revoke.Serials) > 2*len(serials): // the leaf keeps the list as it was signed
		return refuse(api.Reason_REASON_MALFORMED, "over half of these serials are repeats, or revoked already")
	case revoke.Replaces && int(s.numbersUsed(j.record))+len(serials) > int(spec.MaxVoters):
		return refuse(api.Reason_REASON_INVALID_JOB, "job %d has too few spare serials left to replace these", revoke.Job)
	}
	return will(revoke.Job, func() { s.revoke(j, serials, revoke.Replaces) }), nil
}

// checkRevoke needs only the request, so that it gives the same answer for a final job.
func checkRevoke(spec *api.JobSpec, signer []byte, revoke *api.Revoke) error {
	switch {
	case !bytes.Equal(signer, spec.Registrar):
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only its registrar may revoke a pass of job %d", revoke.Job)
	case len(revoke.Serials) == 0 || len(revoke.Serials) > MaxRevoked:
		return api.Refuse(api.Reason_REASON_MALFORMED, "a write revokes 1 to %d serials", MaxRevoked)
	case slices.Max(revoke.Serials) >= spec.MaxVoters:
		return api.Refuse(api.Reason_REASON_INELIGIBLE, "the serials of job %d end at %d", revoke.Job, spec.MaxVoters-1)
	}
	return nil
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
