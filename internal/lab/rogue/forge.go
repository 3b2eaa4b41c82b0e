package rogue

import (
	"context"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	badProof       = api.Reason_REASON_BAD_PROOF
	badCertificate = api.Reason_REASON_BAD_CERTIFICATE
	tooEarly       = api.Reason_REASON_TOO_EARLY
	notAllowed     = api.Reason_REASON_NOT_ALLOWED
)

func (g *gang) attackKey(ctx context.Context) error {
	job, err := trial.Reach(ctx, g.scene, forged, api.Stage_STAGE_KEYGEN)
	if err != nil {
		return err
	}
	other, err := trial.Reach(ctx, g.scene, seized, api.Stage_STAGE_KEYGEN)
	if err != nil {
		return err
	}
	dealing, err1 := g.deal(ctx, job, 0)
	second, err2 := g.deal(ctx, job, 0)
	foreign, err3 := g.deal(ctx, other, 0)
	params, err4 := records.Params(g.network.Profile, job.Spec())
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return err
	}
	// mixed is a true dealing in which one part comes from another true one.
	mixed := func(part func(bfv.DealingParts) []byte) []byte {
		result := slices.Clone(dealing)
		into, _ := params.SplitDealing(result) // Deal made both
		from, _ := params.SplitDealing(second)
		copy(part(into), part(from))
		return result
	}
	victim := job.MemberNumber(g.scene.Network.Operators[rogues].Identity)
	send := func(rogue int, dealing []byte) error { return g.sendDealing(ctx, g.identities[rogue], job, dealing) }
	g.ExpectRefusal("a dealing with a wrong slice for one honest member", send(0, mixed(func(p bfv.DealingParts) []byte { return p.Slices[victim-1] })), badProof)
	g.ExpectRefusal("a dealing whose key part is not that of its slices", send(0, mixed(func(p bfv.DealingParts) []byte { return p.KeyPart })), badProof)
	g.ExpectRefusal("half a dealing", send(0, dealing[:len(dealing)/2]), api.Reason_REASON_MALFORMED)
	g.ExpectRefusal("a copy of another member's dealing", send(1, dealing), badProof)
	g.ExpectRefusal("a dealing replayed from another poll", send(0, foreign), badProof)
	g.ExpectRefusal("a dealing from outside the committee", g.sendDealing(ctx, stranger(), job, dealing), notAllowed)
	cancel := &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: job.GetId()}}}
	g.ExpectRefusal("a member cancels the poll", g.write(ctx, g.identities[0], cancel, nil), notAllowed)

	for rogue := range rogues {
		if dealing, err = g.deal(ctx, other, rogue); err == nil {
			err = errors.Join(err, g.sendDealing(ctx, g.identities[rogue], other, dealing))
		}
		if err != nil {
			return err
		}
	}
	g.Expect(true, "five true dealings, made in the same way, for another poll", "accepted")
	g.ExpectRefusal("a second true dealing, to make the whole key themselves", g.sendDealing(ctx, g.identities[0], other, foreign), api.Reason_REASON_DUPLICATE)
	return nil
}

// sign has all the rogues sign a batch.
func (g *gang) sign(t *target, batch ballot.Batch) (signatures []ballot.Signature) {
	for _, identity := range g.identities {
		signatures = append(signatures, ballot.Signature{Member: t.record.MemberNumber(keyfile.Public(identity)), Bytes: ballot.SignBatch(identity, batch.ID())})
	}
	return signatures
}

func (t *target) submit(ctx context.Context, batch ballot.Batch, sum *bfv.Ciphertext, signatures ...ballot.Signature) error {
	signatures = slices.SortedFunc(slices.Values(signatures), func(a, b ballot.Signature) int { return a.Member - b.Member })
	_, err := t.scene.Ledger.SubmitBatch(ctx, &api.SubmitBatchRequest{Job: t.Number, Certificate: records.Certificate(batch, signatures), Sum: sum.Bytes()})
	return err
}

// sixthSignature asks every honest member to sign a ballot, and returns nil if one does.
func (t *target) sixthSignature(ctx context.Context, data []byte) (err error) {
	for _, member := range t.honest() {
		if _, err = t.certify(ctx, member, data); err == nil {
			break
		}
	}
	return err
}

func (g *gang) attackCertificates(ctx context.Context, t, other *target) error {
	valid, verified, err1 := t.validBallot(0)
	foreign, _, err2 := other.validBallot(0)
	stuffed, err3 := t.thousandVotes()
	parts, err4 := ballot.Split(t.Job.Params(), valid)
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return err
	}
	illegal := ballot.Seal(t.pass(0), stuffed.Bytes(), parts.Proof)
	g.ExpectRefusal("honest members are asked to sign a ballot of 1,000 votes", t.sixthSignature(ctx, illegal), badProof)
	g.ExpectRefusal("honest members are asked to sign a ballot of another poll", t.sixthSignature(ctx, foreign), api.Reason_REASON_INELIGIBLE)
	// Casting many copies of a victim's ballot would show its vote in the tally.
	copied := ballot.Seal(t.pass(1), parts.Ciphertext, parts.Proof)
	g.ExpectRefusal("honest members are asked to sign a copy of another voter's ballot", t.sixthSignature(ctx, copied), badProof)

	verified.Digest, verified.Ciphertext = ballot.Digest(illegal), stuffed
	batch, sum, err := t.batchOf(illegal, verified)
	if err != nil {
		return err
	}
	honest, err := t.certify(ctx, t.honest()[0], valid)
	if err != nil {
		return err
	}
	five := slices.Clip(g.sign(t, batch))
	made := ballot.Signature{Member: honest.Member, Bytes: ballot.SignBatch(stranger(), batch.ID())}
	g.ExpectRefusal("the 1,000 votes, signed by all five", t.submit(ctx, batch, sum, five...), badCertificate)
	g.ExpectRefusal("the same, with one of them signing twice", t.submit(ctx, batch, sum, append(five, five[0])...), badCertificate)
	g.ExpectRefusal("the same, with a made-up sixth signature", t.submit(ctx, batch, sum, append(five, made)...), badCertificate)
	g.ExpectRefusal("the same, with an honest signature of another batch", t.submit(ctx, batch, sum, append(five, honest)...), badCertificate)
	return nil
}

// ballotSeen returns a real voter's ciphertext.
func (g *gang) ballotSeen(ctx context.Context, t *target, poll int) (*bfv.Ciphertext, error) {
	select {
	case data := <-g.seen[poll]:
		verified, err := t.Verify(data)
		if err != nil {
			return nil, err
		}
		return verified.Ciphertext, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (g *gang) attackShares(ctx context.Context, t, other *target) error {
	victim, err := g.ballotSeen(ctx, t, forged)
	if err != nil {
		return err
	}
	ofBallot, err := g.share(ctx, t.record, 0, victim)
	if err != nil {
		return err
	}
	send := func(rogue int, share bfv.Share) error { return g.sendShare(ctx, g.identities[rogue], t.record, share) }
	g.ExpectRefusal("a share of one voter's ballot, before the close", send(0, ofBallot), tooEarly)
	g.ExpectRefusal("a result before the close", g.sendResult(ctx, t.record, t.forFirst(1)), tooEarly)

	for _, poll := range []int{forged, seized} {
		if _, err := trial.Reach(ctx, g.scene, poll, api.Stage_STAGE_DECRYPTING); err != nil {
			return err
		}
	}
	total, err1 := g.total(ctx, t.record)
	otherTotal, err2 := g.total(ctx, other.record)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	right, err1 := g.share(ctx, t.record, 0, total)
	foreign, err2 := g.share(ctx, other.record, 0, otherTotal)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	g.ExpectRefusal("a share of one voter's ballot, after the close", send(0, ofBallot), badProof)
	g.ExpectRefusal("a true share with one bit changed", send(0, bfv.Share{Value: flipped(right.Value), Proof: right.Proof}), badProof)
	g.ExpectRefusal("a copy of another member's share", send(1, right), badProof)
	g.ExpectRefusal("a share replayed from another poll", send(0, foreign), badProof)
	g.ExpectRefusal("a share from outside the committee", g.sendShare(ctx, stranger(), t.record, right), notAllowed)

	for rogue := range rogues {
		share, err := g.share(ctx, other.record, rogue, otherTotal)
		if err == nil {
			err = g.sendShare(ctx, g.identities[rogue], other.record, share)
		}
		if err != nil {
			return err
		}
	}
	g.Expect(true, "five true shares, made in the same way, for another poll", "accepted: a rogue is its combiner")
	g.ExpectRefusal("a sixth share from the five", g.sendShare(ctx, g.identities[0], other.record, foreign), api.Reason_REASON_DUPLICATE)
	g.ExpectRefusal("a result from five shares", g.sendResult(ctx, other.record, other.forFirst(1)), tooEarly)
	return nil
}

// attackLonelyVoter tries to start the decryption of a poll that has one ballot.
func (g *gang) attackLonelyVoter(ctx context.Context, poll int) error {
	t, err := g.target(ctx, poll)
	if err != nil {
		return err
	}
	victim, err := g.ballotSeen(ctx, t, poll)
	if err != nil {
		return err
	}
	share, err := g.share(ctx, t.record, 0, victim)
	if err != nil {
		return err
	}
	if _, err := trial.Reach(ctx, g.scene, poll, api.Stage_STAGE_FAILED); err != nil {
		return err
	}
	g.ExpectRefusal("a share of a poll that has one ballot", g.sendShare(ctx, g.identities[0], t.record, share), api.Reason_REASON_TOO_LATE)
	return nil
}

func (g *gang) attackResult(ctx context.Context) error {
	job, err := trial.Reach(ctx, g.scene, seized, api.Stage_STAGE_PUBLISHING)
	if err != nil {
		return err
	}
	params, err := records.Params(g.network.Profile, job.Spec())
	if err != nil {
		return err
	}
	counts, err := records.Tally(params, job.GetClosed(), job.GetShares())
	if err != nil {
		return err
	}
	g.ExpectRefusal("the combiner leaves a count out of the result", g.sendResult(ctx, job, counts[1:]), api.Reason_REASON_WRONG_RESULT)
	counts[0]++
	g.ExpectRefusal("the combiner adds one vote to the result, and then falls silent", g.sendResult(ctx, job, counts), api.Reason_REASON_WRONG_RESULT)
	return nil
}
