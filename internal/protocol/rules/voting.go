package rules

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A serialSet has one bit for each credential of a job.
type serialSet []byte

func newSerialSet(voters uint32) serialSet { return make(serialSet, (voters+7)/8) }

func (s serialSet) has(serial uint32) bool { return s[serial/8]>>(serial%8)&1 == 1 }
func (s serialSet) add(serial uint32)      { s[serial/8] |= 1 << (serial % 8) }

func (s serialSet) count() (n uint32) {
	for _, b := range s {
		n += uint32(bits.OnesCount8(b))
	}
	return n
}

func (s *State) planBatch(command *rulespb.Batch) (plan, error) {
	j, err := s.find(command.GetJob())
	if err != nil {
		return plan{}, err
	}
	if err := checkStage(j.record, api.Stage_STAGE_VOTING, "ballots"); err != nil {
		return plan{}, err
	}
	batch, err := records.Batch(j.record, command.Certificate)
	if err != nil {
		return plan{}, err
	}
	if err := checkSigners(j.params, command.Certificate); err != nil {
		return plan{}, err
	}
	if err := j.checkBallots(batch.Entries); err != nil {
		return plan{}, err
	}
	p := done(command.Job)
	p.commit = func() error { return s.addBatch(j, batch, command) }
	return p, nil
}

// checkSigners counts the signers again, since the fee is split by them.
func checkSigners(params *bfv.Params, certificate *api.Certificate) error {
	var signed [bfv.MaxMembers + 1]bool
	for _, signature := range certificate.Signatures {
		member := signature.GetMember()
		if member < 1 || member > uint32(params.Members) || signed[member] {
			return api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "member %d does not exist, or has signed twice", member)
		}
		signed[member] = true
	}
	if n := len(certificate.Signatures); n < params.Threshold {
		return api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "%d members have signed, and it takes %d", n, params.Threshold)
	}
	return nil
}

// checkBallots names the ballots that stand in a batch's way. Since a refusal
// has one reason, it names only those that offend in the first of three ways.
func (j *openJob) checkBallots(entries []ballot.Entry) error {
	spec := j.record.Spec()
	var unknown, repeated, heavy []uint32
	room := spec.MaxWeight - j.record.Turnout.GetWeight()
	for _, entry := range entries {
		switch {
		case entry.Serial >= spec.MaxVoters:
			unknown = append(unknown, entry.Serial)
		case j.serials.has(entry.Serial):
			repeated = append(repeated, entry.Serial)
		case entry.Weight > room:
			heavy = append(heavy, entry.Serial)
		default:
			room -= entry.Weight
		}
	}
	var refusal *api.Refusal
	switch id := j.record.Id; {
	case unknown != nil:
		refusal = api.Refuse(api.Reason_REASON_INELIGIBLE, "the serials of job %d end at %d", id, spec.MaxVoters-1)
		refusal.Serials = unknown
	case repeated != nil:
		refusal = api.Refuse(api.Reason_REASON_ALREADY_VOTED, "job %d has already counted a ballot with this serial", id)
		refusal.Serials = repeated
	case heavy != nil:
		refusal = api.Refuse(api.Reason_REASON_OVER_WEIGHT, "job %d would pass its total weight of %d", id, spec.MaxWeight)
		refusal.Serials = heavy
	default:
		return nil
	}
	return refusal
}

// addBatch is the acknowledgement: it marks the serials and adds the sum in one step.
func (s *State) addBatch(j *openJob, batch ballot.Batch, command *rulespb.Batch) error {
	sum, err := bfv.ParseCiphertext(j.params.Profile, j.params.Slots, command.Sum)
	if err != nil {
		return records.Refusal(err)
	}
	if j.sum == nil {
		j.sum = sum
	} else {
		j.sum.Add(sum)
	}
	for _, entry := range batch.Entries {
		j.serials.add(entry.Serial)
	}
	s.changed.markJob(j, parts{ballots: true})

	record := s.edit(j)
	before := record.Turnout
	record.Turnout = &api.Turnout{
		Ballots: before.GetBallots() + uint32(len(batch.Entries)),
		Weight:  before.GetWeight() + batch.Weight(),
		Batches: before.GetBatches() + 1,

		Groups:       slices.Clone(before.GetGroups()),
		GroupWeights: slices.Clone(before.GetGroupWeights()),
	}
	for _, entry := range batch.Entries {
		records.CountInGroup(record.Spec(), record.Turnout, entry.Group, entry.Weight)
	}
	record.BatchesSigned = slices.Clone(record.BatchesSigned)
	for _, signature := range command.Certificate.Signatures {
		record.BatchesSigned[signature.Member-1]++
	}
	logged := &api.Batch{TimeMs: s.step.now, Number: before.GetBatches(), Certificate: command.Certificate}
	s.log(&api.Event{Job: record.Id, Kind: &api.Event_Batch{Batch: logged}})
	return nil
}

// SameBatch reports whether two certificates are for one batch, whoever signed them.
func SameBatch(a, b *api.Certificate) bool {
	sameEntry := func(x, y *api.Certificate_Entry) bool {
		return x.GetSerial() == y.GetSerial() && x.GetWeight() == y.GetWeight() && bytes.Equal(x.GetBallotDigest(), y.GetBallotDigest())
	}
	return bytes.Equal(a.GetSumDigest(), b.GetSumDigest()) && slices.EqualFunc(a.GetEntries(), b.GetEntries(), sameEntry)
}

// close commits the total, once and for good, unless it must not be decrypted.
func (s *State) close(j *openJob) {
	spec := j.record.Spec()
	deadline := spec.ClosesMs + spec.DecryptWindowMs
	j.serials = nil
	switch {
	case j.record.Turnout.GetBallots() < max(spec.MinBallots, 1):
		s.fail(j, api.Failure_FAILURE_TOO_FEW_BALLOTS, nil)
		return
	case deadline <= s.step.now:
		// With no total committed, it is plain that nothing was disclosed.
		s.fail(j, api.Failure_FAILURE_LEDGER_UNAVAILABLE, nil)
		return
	}
	digest := j.sum.Digest()
	record := s.edit(j)
	record.Closed = &api.Closed{TimeMs: s.step.now, Turnout: record.Turnout, TotalDigest: digest[:], TotalC0: j.sum.C0()}
	record.Closed.Withheld = records.Withheld(spec, record.Turnout)
	s.logMilestone(j, &api.Event{Kind: &api.Event_Closed{Closed: record.Closed}})
	s.advance(j, api.Stage_STAGE_DECRYPTING, deadline)
}
