package rogue

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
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
	g.ExpectRefusal("a copy of another member's dealing, at the boxes", g.atBoxes().sendDealing(ctx, g.identities[2], job, dealing), badProof)
	g.ExpectRefusal("half a dealing, at the boxes", g.atBoxes().sendDealing(ctx, g.identities[3], job, dealing[:len(dealing)/2]), api.Reason_REASON_MALFORMED)
	cancel := &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: job.GetId()}}}
	g.ExpectRefusal("a member cancels the poll", g.write(ctx, g.identities[0], cancel, nil), notAllowed)

	for rogue := range rogues {
		if dealing, err = g.deal(ctx, other, rogue); err == nil {
			err = errors.Join(err, g.eitherWay(rogue).sendDealing(ctx, g.identities[rogue], other, dealing))
		}
		if err != nil {
			return err
		}
	}
	g.Expect(true, "five true dealings, made in the same way, for another poll", "accepted")
	g.ExpectRefusal("a second true dealing, to make the whole key themselves", g.sendDealing(ctx, g.identities[0], other, foreign), api.Reason_REASON_DUPLICATE)
	return nil
}

// attackNotes leaves all five on record as having stored their slices. They never give a true share.
func (g *gang) attackNotes(ctx context.Context, t *target) error {
	note := func(key ed25519.PrivateKey) error {
		return g.write(ctx, key, &api.Write{Action: &api.Write_NoteStored{NoteStored: &api.NoteStored{Job: t.Number}}}, nil)
	}
	g.ExpectRefusal("a note of a stored slice, from outside the committee", note(stranger()), notAllowed)
	for _, key := range g.identities {
		if err := note(key); err != nil {
			return err
		}
	}
	g.Expect(true, "five true notes, whose members will give no true share", "accepted")
	return nil
}

// attackBallots shows that members' keys count for nothing with boxes, or in a bundle.
func (g *gang) attackBallots(ctx context.Context, t *target) error {
	data, err := t.validBallot(0)
	if err != nil {
		return err
	}
	rows, err := impostor.RowsIn(t.record, data)
	if err != nil {
		return err
	}
	founded := g.scene.Network.Genesis
	var helds []*api.Held
	for i, key := range g.identities[:founded.Signers] {
		helds = append(helds, impostor.NewSigner(founded, key).Held(uint32(i+1), rows, time.Now()))
	}
	member := impostor.NewGateway(ctx, founded, g.identities[0])
	_, err = member.Store(ctx, 1, data)
	g.ExpectRefusal("a member gives a box a ballot", err, notAllowed)
	g.ExpectRefusal("a bundle that members have signed as boxes", member.Submit(ctx, rows, helds...), notAllowed)
	return nil
}

// ballotSeen returns a real voter's ciphertext. Anybody can fetch one once it has a receipt.
func (g *gang) ballotSeen(ctx context.Context, t *target) (*bfv.Ciphertext, error) {
	for {
		ballots, err := trial.Ballots(ctx, g.scene, t.Poll, t.record)
		if err == nil && len(ballots) > 0 {
			return ballots[0].Ciphertext, nil
		}
		if err := cmp.Or(err, sleep.For(ctx, 100*time.Millisecond)); err != nil {
			return nil, err
		}
	}
}

// shareOfBallot is the first rogue's share of one ciphertext, in the form of the total of a poll as it stands.
func (g *gang) shareOfBallot(ctx context.Context, t *target, job *api.Job, victim *bfv.Ciphertext) (bfv.Share, error) {
	total, err := impostor.AsTotal(t.Job.Params(), job, victim)
	if err != nil {
		return bfv.Share{}, err
	}
	return g.share(ctx, job, 0, total)
}

func (g *gang) attackShares(ctx context.Context, t, other *target) error {
	victim, err := g.ballotSeen(ctx, t)
	if err != nil {
		return err
	}
	ofBallot, err := g.shareOfBallot(ctx, t, t.record, victim)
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
	ofBallot, err3 := g.shareOfBallot(ctx, t, g.scene.Tracker.Job(forged), victim)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	g.ExpectRefusal("a share of one voter's ballot, after the close", send(0, ofBallot), badProof)
	g.ExpectRefusal("a true share with one bit changed", send(0, bfv.Share{Value: flipped(right.Value), Proof: right.Proof}), badProof)
	g.ExpectRefusal("a copy of another member's share", send(1, right), badProof)
	g.ExpectRefusal("a share replayed from another poll", send(0, foreign), badProof)
	g.ExpectRefusal("a share from outside the committee", g.sendShare(ctx, stranger(), t.record, right), notAllowed)
	g.ExpectRefusal("a share of one voter's ballot, at the boxes", g.atBoxes().sendShare(ctx, g.identities[0], t.record, ofBallot), badProof)
	g.ExpectRefusal("a copy of another member's share, at the boxes", g.atBoxes().sendShare(ctx, g.identities[2], t.record, right), badProof)

	for rogue := range rogues {
		share, err := g.share(ctx, other.record, rogue, otherTotal)
		if err == nil {
			err = g.eitherWay(rogue).sendShare(ctx, g.identities[rogue], other.record, share)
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
	t, err := newTarget(ctx, g.scene, poll)
	if err != nil {
		return err
	}
	victim, err := g.ballotSeen(ctx, t)
	if err != nil {
		return err
	}
	share, err := g.shareOfBallot(ctx, t, t.record, victim)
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
