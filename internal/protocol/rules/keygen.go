package rules

import (
	"bytes"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func (s *State) planDeal(w *rulespb.Write, deal *api.Deal) (plan, error) {
	j, err := s.find(deal.GetJob())
	if err != nil {
		return plan{}, err
	}
	member, repeated, err := judgeDeal(j.record, w.Signer, deal)
	if err != nil {
		return plan{}, err
	}
	p := done(deal.Job)
	if !repeated {
		p.commit = func() error {
			dealing := &api.Dealing{Member: member, Hash: deal.Hash, TimeMs: s.step.now, SlicesHash: w.SlicesHash}
			return s.addDealing(j, dealing, w)
		}
	}
	return p, nil
}

// judgeDeal needs only the record, so that it can answer for a final job too.
func judgeDeal(record *api.Job, signer []byte, deal *api.Deal) (member uint32, repeated bool, err error) {
	if !isHash(deal.Hash) {
		return 0, false, api.Refuse(api.Reason_REASON_MALFORMED, "the write lacks the hash of its dealing")
	}
	if member, err = seatOf(record, signer); err != nil {
		return 0, false, err
	}
	for _, dealing := range record.Dealings {
		if dealing.Member != member {
			continue
		}
		if !bytes.Equal(dealing.Hash, deal.Hash) {
			return 0, false, api.Refuse(api.Reason_REASON_DUPLICATE, "job %d has another dealing from member %d", record.Id, member)
		}
		return member, true, nil
	}
	return member, false, checkStage(record, api.Stage_STAGE_KEYGEN, "dealings")
}

// seatOf returns the signer's member number.
func seatOf(record *api.Job, signer []byte) (uint32, error) {
	if record.Stage == api.Stage_STAGE_DRAWING {
		return 0, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d has no committee yet", record.Id)
	}
	member := record.MemberNumber(signer)
	if member == 0 {
		return 0, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the signer is not on the committee of job %d", record.Id)
	}
	return uint32(member), nil
}

func (s *State) addDealing(j *openJob, dealing *api.Dealing, w *rulespb.Write) error {
	keyParts := [][]byte{w.KeyPart}
	if j.key != nil {
		keyParts = append(keyParts, j.key)
	}
	sum, err := bfv.SumKey(j.params.Profile, keyParts...)
	if err != nil {
		return records.Refusal(err)
	}
	j.key = sum.Bytes()
	record := s.edit(j)
	record.Dealings, record.Signed = append(record.Dealings, dealing), append(record.Signed, signedPart(w))
	s.changed.markJob(j, parts{key: true})
	s.noteWork(record, dealing.Member)
	s.keepWork(dealing.Hash)
	if len(record.Dealings) < j.params.Threshold {
		return nil
	}

	digest := sum.Digest()
	record.Keyed = &api.Keyed{TimeMs: s.step.now, KeyDigest: digest[:], Dealings: record.Dealings}
	s.logMilestone(j, &api.Event{Kind: &api.Event_Keyed{Keyed: record.Keyed}, Signed: takeSignatures(record)})
	s.advance(j, api.Stage_STAGE_VOTING, record.Spec().ClosesMs)
	if j.params.Version == bfv.V2 {
		j.serials = newSerialSet(record.Spec().MaxVoters)
	}
	if record.Boxed() {
		j.awaitRows()
	}
	j.lostMs = 0
	return nil
}
