package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// An anchoring is an anchor, with the prover of the share that rests on it.
type anchoring struct {
	prover *bfv.ShareProver
	anchor []byte
}

func (p *play) anchoring(number int) anchoring {
	slices := must(p.client.GetSlices(p.ctx, &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{uint32(number)}})).Slices
	prover, anchor, err := p.crypto.PrepareAnchoredShare(p.key.Digest(), number, p.member(number).secret, slices[0])
	return anchoring{must(prover, err), anchor}
}

func (p *play) setAnchor(signer ed25519.PrivateKey, anchor []byte) *api.SubmitRequest {
	return p.signed(signer, &api.Write{Action: &api.Write_SetAnchor{SetAnchor: &api.SetAnchor{Job: p.job.Id, Hash: hashOf(anchor)}}}, anchor)
}

func (p *play) giveOn(anchor []byte, signer ed25519.PrivateKey, share bfv.Share) *api.SubmitRequest {
	give := &api.GiveShare{Job: p.job.Id, Value: share.Value, ProofHash: hashOf(share.Proof), AnchorHash: hashOf(anchor)}
	return p.signed(signer, &api.Write{Action: &api.Write_GiveShare{GiveShare: give}}, share.Proof)
}

func (w *world) fetchBlob(data []byte) error {
	_, err := w.client.GetBlobs(w.ctx, &api.GetBlobsRequest{Hashes: [][]byte{hashOf(data)}})
	return err
}

func TestBadAnchors(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 3, 3, func(g *genesis.Genesis) { g.RetentionMs = 300 })
	far := time.Now().Add(time.Hour)
	p, other, keyless := c.keyed(c.spec(far)), c.keyed(c.spec(far)), c.drawn(c.spec(far))
	c.upgrade()
	signer, anchor := p.member(1).key, p.anchoring(1).anchor
	body := p.crypto.Params().AnchorBodySize()
	second := p.anchoring(1).anchor

	c.refuseAll([]refusedWrite{
		{"a changed proof", p.setAnchor(signer, flipped(anchor, len(anchor)-1)), api.Reason_REASON_BAD_PROOF},
		{"a changed commitment", p.setAnchor(signer, flipped(anchor, 0)), api.Reason_REASON_BAD_PROOF},
		{"another anchor's proof", p.setAnchor(signer, slices.Concat(anchor[:body], second[body:])), api.Reason_REASON_BAD_PROOF},
		{"no proof", p.setAnchor(signer, anchor[:body]), api.Reason_REASON_BAD_PROOF},
		{"another member's", p.setAnchor(p.member(2).key, anchor), api.Reason_REASON_BAD_PROOF},
		{"another job's", other.setAnchor(other.member(1).key, anchor), api.Reason_REASON_BAD_PROOF},
		{"an outsider's", p.setAnchor(c.treasury, anchor), api.Reason_REASON_NOT_ALLOWED},
		{"before the key", keyless.setAnchor(signer, anchor), api.Reason_REASON_TOO_EARLY},
		{"an empty one", p.setAnchor(signer, nil), api.Reason_REASON_MALFORMED},
		{"an oversized one", p.setAnchor(signer, slices.Concat(anchor, anchor)), api.Reason_REASON_TOO_LARGE},
		{"swapped in transit", altered(p.setAnchor(signer, anchor), func(r *api.SubmitRequest) { r.Attachment = second }), api.Reason_REASON_MALFORMED},
	})
	wantRefusal(t, "fetching a refused anchor", c.fetchBlob(flipped(anchor, 0)), api.Reason_REASON_NOT_FOUND)

	c.accept(p.setAnchor(signer, anchor))
	c.refuseAll([]refusedWrite{
		{"the same anchor again", p.setAnchor(signer, anchor), api.Reason_REASON_UNSPECIFIED},
		{"a second anchor", p.setAnchor(signer, second), api.Reason_REASON_DUPLICATE},
	})
	wantRefusal(t, "fetching the anchor", c.fetchBlob(anchor), api.Reason_REASON_UNSPECIFIED)
	c.accept(p.cancel(c.treasury))
	eventually(t, "the anchor is dropped", func() bool { return api.ReasonOf(c.fetchBlob(anchor)) == api.Reason_REASON_GONE })
}

// Each replica finds its own anchor good. If it went on to trust that one, and
// not the one in the record, it would take a share that no auditor could check.
func TestOfRacingAnchorsOnlyTheRecordedOneCounts(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 3, 3, nil)
	p := c.keyed(c.spec(time.Now().Add(votingTime)))
	c.upgrade()
	p.vote([]uint64{0, 1, 0, 0}, 1)
	signer, rivals := p.member(1).key, []anchoring{p.anchoring(1), p.anchoring(1), p.anchoring(1)}
	verdicts := make([]error, len(rivals))
	inParallel(t, len(rivals), len(rivals), func(i int) error {
		_, verdicts[i] = c.client.Submit(c.at(i), p.setAnchor(signer, rivals[i].anchor))
		return nil
	})
	winner := slices.Index(verdicts, nil)
	if p.close(); winner < 0 || len(p.job.Anchors) != 1 {
		t.Fatalf("the anchors got %v, and the job has %d", verdicts, len(p.job.Anchors))
	}
	for i, rival := range rivals {
		if i == winner {
			continue
		}
		wantRefusal(t, "a losing anchor", verdicts[i], api.Reason_REASON_DUPLICATE)
		share := must(rival.prover.Finish(p.total, nil))
		_, err := c.client.Submit(c.at(i), p.giveOn(rival.anchor, signer, share))
		wantRefusal(t, "a share on a losing anchor", err, api.Reason_REASON_MALFORMED)
		_, err = c.client.Submit(c.at(i), p.giveOn(rivals[winner].anchor, signer, share))
		wantRefusal(t, "the same, naming the winner", err, api.Reason_REASON_BAD_PROOF)
	}
}

func TestAnchoredShares(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 3, 4, nil)
	p := c.keyed(altered(c.spec(time.Now().Add(votingTime)), func(s *api.JobSpec) { s.Committee, s.Threshold = 4, 3 }))
	c.upgrade()
	p.vote([]uint64{0, 1, 0, 0}, 1)
	// acceptAt lets no other replica do the verifying.
	acceptAt := func(replica int, request *api.SubmitRequest) {
		t.Helper()
		c.settle()
		if _, err := only(c.world, replica, c.client.Submit, request); err != nil {
			t.Fatal(err)
		}
	}
	key := func(number int) ed25519.PrivateKey { return p.member(number).key }
	first, second, third, late := p.anchoring(1), p.anchoring(2), p.anchoring(3), p.anchoring(4)
	for i, a := range []anchoring{first, second, third} {
		acceptAt(0, p.setAnchor(key(i+1), a.anchor))
	}
	p.close()

	share, unanchored := must(first.prover.Finish(p.total, nil)), must(late.prover.Finish(p.total, nil))
	ofAnotherTotal := must(third.prover.Finish(p.encrypt(0, 1, 0, 0), nil))
	c.refuseAll([]refusedWrite{
		{"a late anchor", p.setAnchor(key(4), late.anchor), api.Reason_REASON_TOO_LATE},
		{"a share on it", p.giveOn(late.anchor, key(4), unanchored), api.Reason_REASON_MALFORMED},
		{"a share on another member's anchor", p.giveOn(first.anchor, key(4), share), api.Reason_REASON_MALFORMED},
		{"another member's share on one's own anchor", p.giveOn(second.anchor, key(2), share), api.Reason_REASON_BAD_PROOF},
		{"an anchored share called plain", p.give(key(1), share), api.Reason_REASON_BAD_PROOF},
		{"a plain share called anchored", p.giveOn(first.anchor, key(1), p.share(1)), api.Reason_REASON_BAD_PROOF},
		{"a changed value", p.giveOn(first.anchor, key(1), bfv.Share{Value: flipped(share.Value, 0), Proof: share.Proof}), api.Reason_REASON_BAD_PROOF},
		{"a share of another total", p.giveOn(third.anchor, key(3), ofAnotherTotal), api.Reason_REASON_BAD_PROOF},
	})

	acceptAt(1, p.giveOn(first.anchor, key(1), share))
	for i, r := range c.replicas {
		r.stop()
		c.start(i)
	}
	acceptAt(2, p.giveOn(second.anchor, key(2), must(second.prover.Finish(p.total, nil))))
	acceptAt(0, p.shareBy(3)) // plain, though its member has an anchor
	final := c.accept(p.publish(0, 1, 0, 0)).Final
	for i, want := range [][]byte{hashOf(first.anchor), hashOf(second.anchor), nil} {
		if got := final.Shares[i].AnchorHash; !slices.Equal(got, want) {
			t.Errorf("the log has share %d on anchor %x, want %x", i, got, want)
		}
	}
}
