package rogue

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// An anchoring is a true anchor, with the prover of the share that rests on it.
type anchoring struct {
	*bfv.ShareProver
	anchor []byte
}

func (g *gang) anchoring(ctx context.Context, t *target, rogue int) (anchoring, error) {
	number, secret, slice, err := g.seatOf(ctx, t.record, keyfile.Public(g.identities[rogue]))
	if err != nil {
		return anchoring{}, err
	}
	prover, anchor, err := t.Job.PrepareAnchoredShare(t.Key.Digest(), number, secret, slice)
	return anchoring{prover, anchor}, err
}

func (g *gang) sendAnchor(ctx context.Context, key ed25519.PrivateKey, t *target, anchor []byte) error {
	hash := sha256.Sum256(anchor)
	return g.write(ctx, key, &api.Write{Action: &api.Write_SetAnchor{SetAnchor: &api.SetAnchor{Job: t.Number, Hash: hash[:]}}}, anchor)
}

func (g *gang) sendAnchoredShare(ctx context.Context, rogue int, t *target, anchor []byte, share bfv.Share) error {
	anchorHash, proofHash := sha256.Sum256(anchor), sha256.Sum256(share.Proof)
	give := &api.GiveShare{Job: t.Number, Value: share.Value, ProofHash: proofHash[:], AnchorHash: anchorHash[:]}
	return g.write(ctx, g.identities[rogue], &api.Write{Action: &api.Write_GiveShare{GiveShare: give}}, share.Proof)
}

// attackAnchors leaves all five with true anchors, which puts them in the line
// for a share ahead of most honest members. They never give a true one.
func (g *gang) attackAnchors(ctx context.Context, t, other *target) error {
	var set [rogues]anchoring
	for rogue := range set {
		var err error
		if set[rogue], err = g.anchoring(ctx, t, rogue); err != nil {
			return err
		}
	}
	second, err1 := g.anchoring(ctx, t, 0)
	foreign, err2 := g.anchoring(ctx, other, 0)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	anchor, body := set[0].anchor, t.Job.Params().AnchorBodySize()
	send := func(rogue int, anchor []byte) error { return g.sendAnchor(ctx, g.identities[rogue], t, anchor) }
	g.ExpectRefusal("a true anchor with one bit changed", send(0, flipped(anchor)), badProof)
	g.ExpectRefusal("an anchor with the proof of another", send(0, slices.Concat(anchor[:body], second.anchor[body:])), badProof)
	g.ExpectRefusal("a copy of another member's anchor", send(1, anchor), badProof)
	g.ExpectRefusal("an anchor replayed from another poll", send(0, foreign.anchor), badProof)
	g.ExpectRefusal("an anchor from outside the committee", g.sendAnchor(ctx, stranger(), t, anchor), notAllowed)
	for rogue, a := range set {
		if err := send(rogue, a.anchor); err != nil {
			return err
		}
	}
	g.Expect(true, "five true anchors, whose members will give no true share", "accepted")
	g.ExpectRefusal("a second true anchor", send(0, second.anchor), api.Reason_REASON_DUPLICATE)

	if _, err := trial.Reach(ctx, g.scene, forged, api.Stage_STAGE_DECRYPTING); err != nil {
		return err
	}
	total, err1 := g.total(ctx, t.record)
	stuffed, err2 := t.thousandVotes()
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	right, err1 := set[0].Finish(total, nil)
	unset, err2 := second.Finish(total, nil)
	ofOther, err3 := set[1].Finish(stuffed, nil)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	changed := bfv.Share{Value: flipped(right.Value), Proof: right.Proof}
	g.ExpectRefusal("an anchored share with one bit changed", g.sendAnchoredShare(ctx, 0, t, anchor, changed), badProof)
	g.ExpectRefusal("an anchored share of another ciphertext", g.sendAnchoredShare(ctx, 1, t, set[1].anchor, ofOther), badProof)
	g.ExpectRefusal("a share on an anchor that the ledger refused", g.sendAnchoredShare(ctx, 0, t, second.anchor, unset), api.Reason_REASON_MALFORMED)
	g.ExpectRefusal("the same, naming the anchor that it took", g.sendAnchoredShare(ctx, 0, t, anchor, unset), badProof)
	g.ExpectRefusal("a share on another member's anchor", g.sendAnchoredShare(ctx, 1, t, anchor, right), api.Reason_REASON_MALFORMED)
	return nil
}
