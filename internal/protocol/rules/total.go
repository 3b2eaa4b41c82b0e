package rules

import (
	"bytes"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// planTotal commits the first total that Q boxes have signed, once and for good.
func (s *State) planTotal(total *rulespb.Total) (plan, error) {
	summed := total.GetSummed()
	j, err := s.find(summed.GetJob())
	switch {
	case err != nil:
		return plan{}, err
	case !isHash(summed.TotalDigest) || !isHash(summed.TotalHash):
		return refuse(api.Reason_REASON_MALFORMED, "the total lacks its digest or its hash")
	case len(total.Total) > 0 && records.Wide(j.params):
		return refuse(api.Reason_REASON_MALFORMED, "the total of job %d must be a blob, since its readers need it for good", summed.Job)
	case j.record.Sealed == nil:
		return refuse(api.Reason_REASON_TOO_EARLY, "job %d is not sealed", summed.Job)
	case j.record.Closed == nil:
		return will(summed.Job, func() { s.commitTotal(j, total) }), nil
	case !bytes.Equal(j.record.Closed.TotalDigest, summed.TotalDigest):
		return refuse(api.Reason_REASON_DUPLICATE, "job %d has another total", summed.Job)
	}
	return done(summed.Job), nil
}

func (s *State) commitTotal(j *openJob, total *rulespb.Total) {
	record, summed := s.edit(j), total.Summed
	record.Closed = &api.Closed{
		TimeMs: s.step.now, Turnout: record.Turnout, Withheld: record.Sealed.Withheld,
		TotalDigest: summed.TotalDigest, TotalC0: summed.TotalC0, TotalC1Digest: summed.TotalC1Digest,
	}
	if len(total.Total) > 0 {
		j.total = total.Total
		s.changed.markJob(j, parts{ballots: true})
	} else {
		// [Blobs] does not list this reference, so it never ends.
		record.Closed.TotalHash = summed.TotalHash
		s.changed.keep = append(s.changed.keep, hash(summed.TotalHash))
	}
	s.logMilestone(j, &api.Event{Kind: &api.Event_Closed{Closed: record.Closed}})
	s.advance(j, api.Stage_STAGE_DECRYPTING, record.EndsMs())

	if s.edition < FourthEdition { // from then on lostOf works it out
		s.lose(j, max(j.lostMs, s.lostToTheTotal(j)))
	}
}

// lostToTheTotal adds the wait for the boxes, which is the ledger's time, and never the members'.
func (s *State) lostToTheTotal(j *openJob) int64 {
	return s.lostToTheSeal(j) + j.record.Closed.TimeMs - j.record.Sealed.TimeMs
}
