package rules

import (
	"bytes"

	"github.com/quorumglass/quorumglass/api"
)

// planEnlarge puts spare serials on the roll. A size that the roll has reached
// already changes nothing, so the write may be repeated.
func (s *State) planEnlarge(signer []byte, enlarge *api.Enlarge, now int64) (plan, error) {
	j, err := s.find(enlarge.GetJob())
	if err != nil {
		return plan{}, err
	}
	spec, size := j.record.Spec(), enlarge.RollSize
	most := spec.MaxVoters - j.record.Replaced
	switch {
	case !bytes.Equal(signer, spec.Registrar):
		return refuse(api.Reason_REASON_NOT_ALLOWED, "only its registrar may enlarge the roll of job %d", enlarge.Job)
	case size <= j.record.RollSize():
		return done(enlarge.Job), nil
	case size > most:
		return refuse(api.Reason_REASON_INVALID_JOB, "job %d has serials for %d voters, not %d", enlarge.Job, most, size)
	case now >= spec.ClosesMs:
		return refuse(api.Reason_REASON_TOO_LATE, "job %d has closed, and its roll can no longer grow", enlarge.Job)
	}
	return will(enlarge.Job, func() {
		record := s.edit(j)
		record.Roll = &api.Roll{Size: size, Revoked: record.Roll.GetRevoked()}
		enlarged := &api.Enlarged{TimeMs: s.step.now, RollSize: size, NumbersUsed: s.numbersUsed(record)}
		s.log(&api.Event{Job: record.Id, Kind: &api.Event_Enlarged{Enlarged: enlarged}})
	}), nil
}
