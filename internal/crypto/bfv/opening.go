package bfv

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// An Opening is one member's anchor and the secret that opens it. It gives that
// member's key share of one job, and says nothing of the operator's secret or of
// any other job. So whoever keeps it can erase the operator's secret and still
// give a share. It is for one goroutine at a time.
type Opening struct {
	seed [SeedSize]byte
	// bound is the digest of the job, its key, the member's number and its slice.
	bound  Digest
	anchor []byte
}

// openingFor derives the seed of an opening that has no anchor yet. The same
// randomness must never commit to two key shares, and bound fixes the key share.
func (s *OperatorSecret) openingFor(bound Digest) *Opening {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Opening{seed: chainOf(labelOpeningSeed, bound[:], s.seed[:]).Digest(), bound: bound}
}

func randomOpening(bound Digest) *Opening {
	o := &Opening{bound: bound}
	rand.Read(o.seed[:])
	return o
}

// expand fills trits with r, e1, e2 and e3.
func (o *Opening) expand(trits []int8) {
	random := secretStream(labelOpening, o.seed[:])
	defer random.Wipe()
	random.Trits(trits)
}

// ParseOpening decodes what [Opening.Bytes] made, and keeps no reference to it.
// It must come from the member's own storage: the share of an anchor that someone
// else has altered gives the key share away.
func ParseOpening(data []byte) (*Opening, error) {
	const fixed = SeedSize + len(Digest{})
	if len(data) <= fixed {
		return nil, fmt.Errorf("%w: an opening of only %d bytes", ErrMalformed, len(data))
	}
	return &Opening{seed: [SeedSize]byte(data), bound: Digest(data[SeedSize:]), anchor: slices.Clone(data[fixed:])}, nil
}

// Bytes is secret in its first SeedSize bytes. The caller should clear it.
func (o *Opening) Bytes() []byte { return slices.Concat(o.seed[:], o.bound[:], o.anchor) }

// Anchor is the public part: the commitment and its proof.
func (o *Opening) Anchor() []byte { return o.anchor }

// Erase overwrites the secret.
func (o *Opening) Erase() { clear(o.seed[:]) }

// String leaves out the secret, so that it cannot leak through a log line.
func (o *Opening) String() string { return "opening" }

// CheckOpening returns nil if a share that is resumed from o can rest on anchor.
// That need not be o's own: each proof of the same commitment is another anchor.
// Nothing secret touches it.
func (j *Job) CheckOpening(o *Opening, anchor []byte) error {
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

// ResumeShare is like [Job.PrepareShare], for a share that rests on o's anchor. An
// opening may serve any number of provers, since each commits to it afresh.
func (j *Job) ResumeShare(o *Opening) (*ShareProver, error) {
	trits := make([]int8, j.params.openingLen())
	defer clear(trits)
	keyShare, body, err := j.open(o, trits)
	if err != nil {
		return nil, err
	}
	prover, err := newShareProver(j.anchoredVerifier(o.bound, body), keyShare, trits)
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
	body = o.anchor[:min(len(o.anchor), p.AnchorBodySize())]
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
