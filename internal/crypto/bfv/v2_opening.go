package bfv

import (
	"bytes"
	"crypto/subtle"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// openingFor derives the seed of an opening that has no anchor yet. The same
// randomness must never commit to two key shares, and bound fixes the key share.
func (s *OperatorSecret) openingFor(bound Digest) *Opening {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Opening{seed: chainOf(labelOpeningSeed, bound[:], s.seed[:]).Digest(), bound: bound}
}

// expand fills trits with r, e1, e2 and e3.
func (o *Opening) expand(trits []int8) {
	random := secretStream(labelOpening, o.seed[:])
	defer random.Wipe()
	random.Trits(trits)
}

// Anchor is the public part of a version 2 opening: the commitment and its proof.
func (o *Opening) Anchor() []byte { return o.rest }

// CheckOpening returns nil if a share that is resumed from o can rest on anchor.
// That need not be o's own: each proof of the same commitment is another anchor.
// Nothing secret touches it.
func (j *Job) CheckOpening(o *Opening, anchor []byte) error {
	if err := j.params.requireV2("anchors"); err != nil {
		return err
	}
	trits := make([]int8, j.params.openingLen())
	defer clear(trits)
	keyShare, body, err := j.open(o, trits)
	if err != nil {
		return err
	}
	clear(keyShare.x)
	if !bytes.HasPrefix(anchor, body) {
		return fmt.Errorf("%w: the anchor has another commitment", ErrWrongKey)
	}
	return nil
}

// resumeV2 prepares a share that rests on o's anchor.
func (j *Job) resumeV2(o *Opening) (*ShareProver, error) {
	trits := make([]int8, j.params.openingLen())
	defer clear(trits)
	keyShare, body, err := j.open(o, trits)
	if err != nil {
		return nil, err
	}
	prover, err := commitV2(j.anchoredVerifier(o.bound, body), keyShare, trits)
	if err != nil {
		clear(keyShare.x)
	}
	return prover, err
}

// open expands o into trits, and returns the key share and the commitment to it.
// A commitment to zero is the mask in A2, so x is the difference.
func (j *Job) open(o *Opening, trits []int8) (_ *keyShare, body []byte, err error) {
	p := j.params
	r := newRing(p.Profile)
	defer r.Release()
	body = o.rest[:min(len(o.rest), p.AnchorBodySize())]
	committed, err := r.unpack("an anchor", p.anchorBodyLen(), body)
	if err != nil {
		return nil, nil, err
	}
	o.expand(trits)
	share := &keyShare{params: p, x: make(vector, p.width())}
	packedMask := j.commitTo(share, trits)
	defer clear(packedMask)
	mask, err := r.unpack("a mask", p.anchorBodyLen(), packedMask)
	if err != nil {
		return nil, nil, err
	}
	field.SubVec(share.x, p.cutAnchor(committed).a2, p.cutAnchor(mask).a2)
	if subtle.ConstantTimeCompare(j.commitTo(share, trits), body) != 1 {
		clear(share.x)
		return nil, nil, fmt.Errorf("%w: the opening does not open its anchor", ErrWrongKey)
	}
	return share, body, nil
}
