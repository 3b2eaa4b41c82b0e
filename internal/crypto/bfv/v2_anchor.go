package bfv

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// Nearly all of a share's witness serves to show what the member's key share is,
// which has nothing to do with the total. An anchor shows that before the close.
// It is a commitment to the key share, followed by the proof that it holds what
// the member's slice does. A share of the total then need only open the
// commitment, which takes a ninth of the witness.

// PrepareAnchoredShare is like [Job.PrepareShare], but also returns an anchor. The
// prover's share is quicker to make and to check, and holds only for a verifier
// that has been given that anchor. Its opening is random, and lasts only as the prover.
func (j *Job) PrepareAnchoredShare(keyDigest Digest, member int, secret *OperatorSecret, slice []byte) (_ *ShareProver, anchor []byte, err error) {
	opening, err := j.anchor(keyDigest, member, secret, slice, randomOpening)
	if err != nil {
		return nil, nil, err
	}
	defer opening.Erase()
	prover, err := j.ResumeShare(opening)
	return prover, opening.Anchor(), err
}

// Anchor opens the member's slice, which must be the sum of verified dealings,
// and makes an anchor with its opening. The same arguments always give the same
// commitment and opening, with a new proof.
func (j *Job) Anchor(keyDigest Digest, member int, secret *OperatorSecret, slice []byte) (*Opening, error) {
	return j.anchor(keyDigest, member, secret, slice, secret.openingFor)
}

func (j *Job) anchor(keyDigest Digest, member int, secret *OperatorSecret, slice []byte, openingFor func(bound Digest) *Opening) (_ *Opening, err error) {
	p := j.params
	if err := p.requireV2("anchors"); err != nil {
		return nil, err
	}
	verifier, err := j.NewShareVerifier(keyDigest, member, secret.Public(), slice)
	if err != nil {
		return nil, err
	}
	// The seed comes first: if the secret is erased meanwhile, the slice will not open.
	opening := openingFor(verifier.state.Digest())
	defer func() {
		if err != nil {
			opening.Erase()
		}
	}()
	witness := make([]int8, p.anchorWitnessLen())
	defer clear(witness)
	keyShare, err := p.openSlice(secret, slice, witness)
	if err != nil {
		return nil, err
	}
	defer clear(keyShare.x)

	trits := witness[p.shareWitnessLen():]
	opening.expand(trits)
	body := j.commitTo(keyShare, trits)

	r := newRing(p.Profile)
	defer r.Release()
	statement, err := verifier.anchorStatement(r, body)
	if err != nil {
		return nil, err
	}
	proved, err := proof.Prove(p.Profile.proofs(), statement, witness)
	if err != nil {
		return nil, err
	}
	opening.rest = slices.Concat(body, proved)
	return opening, nil
}

// VerifyAnchor checks the member's anchor, and returns the verifier of the share that rests on it.
func (v *ShareVerifier) VerifyAnchor(anchor []byte) (*ShareVerifier, error) {
	body, proved, err := v.splitAnchor(anchor)
	if err != nil {
		return nil, err
	}
	profile := v.job.params.Profile
	r := newRing(profile)
	defer r.Release()
	statement, err := v.anchorStatement(r, body)
	if err != nil {
		return nil, err
	}
	if err := verify("anchor", profile.proofs(), statement, proved); err != nil {
		return nil, err
	}
	return v.anchoredTo(body), nil
}

// TrustAnchor is [ShareVerifier.VerifyAnchor] without the check, for an anchor
// that has passed it before. With any other, a share may have any value.
func (v *ShareVerifier) TrustAnchor(anchor []byte) (*ShareVerifier, error) {
	body, _, err := v.splitAnchor(anchor)
	if err != nil {
		return nil, err
	}
	return v.anchoredTo(body), nil
}

func (v *ShareVerifier) splitAnchor(anchor []byte) (body, proved []byte, err error) {
	if err := v.job.params.requireV2("anchors"); err != nil {
		return nil, nil, err
	}
	size := v.job.params.AnchorBodySize()
	switch {
	case v.anchor != nil:
		return nil, nil, fmt.Errorf("%w: a second anchor for one share", ErrMalformed)
	case len(anchor) < size:
		return nil, nil, fmt.Errorf("%w: an anchor has %d bytes, and its commitment alone takes %d", ErrMalformed, len(anchor), size)
	}
	return anchor[:size], anchor[size:], nil
}

// anchoredTo copies body, so as not to keep the anchor's proof in memory.
func (v *ShareVerifier) anchoredTo(body []byte) *ShareVerifier {
	return v.job.anchoredVerifier(v.state.Digest(), body)
}

// anchoredVerifier takes the digest of a plain share's chain before the total.
func (j *Job) anchoredVerifier(bound Digest, body []byte) *ShareVerifier {
	return &ShareVerifier{job: j, anchor: slices.Clone(body), state: chainOf(labelAnchoredShareProof, bound[:], body)}
}

// chainAfter starts a new chain from all that v is bound to, and an anchor's body.
func (v *ShareVerifier) chainAfter(label string, body []byte) transcript.Chain {
	bound := v.state.Digest()
	return chainOf(label, bound[:], body)
}

// commitTo returns the body of an anchor:
//
//	A1 = h1·r + h2·e2_s + e1
//	A2 = (h3·r ‖ coefficients 0…k-1 of h4·r) + e2 + x
//	A3 = coefficients k…2k-1 of h4·r + e3 + shift·x_E
//
// A1 fixes r and e2_s, and so x_s. A3 fixes the rest, as C3 does in a slice.
func (j *Job) commitTo(s *keyShare, opening []int8) []byte {
	p := j.params
	r := newRing(p.Profile)
	defer r.Release()
	n, k, h := r.degree, p.Slots, j.h()
	o := cutOpening(p, r.fromTrits(opening))
	body := r.Vector(p.anchorBodyLen())
	a := p.cutAnchor(body)
	secret := r.ntt(o.r)

	sumProducts(a.a1, term{h[0].forward, secret}, term{h[1].forward, r.ntt(o.e2[:n])})
	field.AddVec(a.a1, a.a1, o.e1)

	tails := r.product(h[3].forward, secret)
	sumProducts(a.a2[:n], term{h[2].forward, secret})
	copy(a.a2[n:], tails[:k])
	field.AddVec(a.a2, a.a2, o.e2)
	field.AddVec(a.a2, a.a2, s.x)

	field.AddVec(a.a3, tails[k:2*k], o.e3)
	field.ScaleAddVec(a.a3, s.x[n:], shift)
	return field.AppendPacked(nil, body)
}

// AnchorBodySize is the exact size of an anchor without its proof.
func (p *Params) AnchorBodySize() int { return field.PackedLen(p.anchorBodyLen()) }

// MaxAnchorSize bounds an anchor with its proof. It is 0 in version 3, which has none.
func (p *Params) MaxAnchorSize() int {
	if p.Version != V2 {
		return 0
	}
	return p.AnchorBodySize() + proof.MaxSize(p.Profile.proofs(), p.anchorWitnessLen())
}

// requireV2 guards what only version 2 has.
func (p *Params) requireV2(what string) error {
	if p.Version != V2 {
		return fmt.Errorf("%w: a version %d job has no %s", ErrInvalidJob, p.Version, what)
	}
	return nil
}
