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
	size := enlarge.RollSize
	switch reached, err := judgeEnlarge(j.record, signer, enlarge); {
	case err != nil:
		return plan{}, err
	case reached:
		return done(enlarge.Job), nil
	case now >= j.record.Spec().ClosesMs:
		return refuse(api.Reason_REASON_TOO_LATE, "job %d has closed, and its roll can no longer grow", enlarge.Job)
	}
	return will(enlarge.Job, func() {
		record := s.edit(j)
		record.Roll = &api.Roll{Size: size, Revoked: record.Roll.GetRevoked()}
		enlarged := &api.Enlarged{TimeMs: s.step.now, RollSize: size, NumbersUsed: s.numbersUsed(record)}
		s.log(&api.Event{Job: record.Id, Kind: &api.Event_Enlarged{Enlarged: enlarged}})
	}), nil
}

// judgeEnlarge needs only the record, so that it can answer for a final job too.
func judgeEnlarge(record *api.Job, signer []byte, enlarge *api.Enlarge) (reached bool, err error) {
	spec, size := record.Spec(), enlarge.RollSize
	most := spec.MaxVoters - record.Replaced
	switch {
	case spec.Version != 0:
		return false, errHasRoll(enlarge.Job)
	case !bytes.Equal(signer, spec.Registrar):
		return false, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only its registrar may enlarge the roll of job %d", enlarge.Job)
	case size <= record.RollSize():
		return true, nil
	case size > most:
		return false, api.Refuse(api.Reason_REASON_INVALID_JOB, "job %d has serials for %d voters, not %d", enlarge.Job, most, size)
	}
	return false, nil
}
