package bfv

import (
	"errors"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// An anchorBody is a commitment to a key share. See [Job.commitTo].
type anchorBody struct {
	a1, a2, a3 vector
}

func (p *Params) anchorBodyLen() int { return 2 * p.width() }

func (p *Params) cutAnchor(v vector) anchorBody {
	return anchorBody{a1: take(&v, p.Profile.Degree()), a2: take(&v, p.width()), a3: take(&v, p.Slots)}
}

// An anchorOpening names the parts of the trits that open an anchor, or of a vector of weights on them.
type anchorOpening struct {
	r, e1, e2, e3 vector
}

func (p *Params) openingLen() int { return p.Profile.Degree() + 2*p.width() }

func cutOpening(p *Params, v vector) anchorOpening {
	n := p.Profile.Degree()
	return anchorOpening{r: take(&v, n), e1: take(&v, n), e2: take(&v, p.width()), e3: take(&v, p.Slots)}
}

// anchorWitnessLen counts the witness that opens the slice, and then the anchor's opening.
func (p *Params) anchorWitnessLen() int { return p.shareWitnessLen() + p.openingLen() }

// anchorSource has x as A2 gives it, and in order the equations of A1 and A3.
func (j *Job) anchorSource(r ring, body []byte) (keyShareSource, error) {
	p := j.params
	elements, err := r.unpack("an anchor", p.anchorBodyLen(), body)
	a, h, n := p.cutAnchor(elements), j.h(), r.degree

	source := keyShareSource{witnessLen: p.openingLen(), equations: p.width()}
	source.transpose = func(r ring, dst, weights, onX vector) field.Element {
		w := cutOpening(p, dst)
		onA1, onA3 := take(&weights, n), weights
		field.ScaleAddVec(onX[n:], onA3, shift)
		onMask, onFirst := r.negated(onX), r.ntt(onA1)

		sumProducts(w.r, term{h[0].transposed, onFirst},
			term{h[2].transposed, r.ntt(onMask[:n])}, term{h[3].transposed, r.ntt(onMask[n:], onA3)})
		copy(w.e1, onA1)
		sumProducts(w.e2[:n], term{h[1].transposed, onFirst})
		field.AddVec(w.e2, w.e2, onMask)
		copy(w.e3, onA3)
		return field.Add(field.Dot(onA1, a.a1), field.Add(field.Dot(onA3, a.a3), field.Dot(onMask, a.a2)))
	}
	return source, err
}

// anchorStatement has the slice's equations, the anchor's, and then that the
// slice's x less the anchor's is zero. It lives as long as r.
func (v *ShareVerifier) anchorStatement(r ring, body []byte) (proof.Statement, error) {
	p := v.job.params
	slice, sliceErr := v.job.sliceSource(r, v.key, v.slice)
	anchor, anchorErr := v.job.anchorSource(r, body)
	if err := errors.Join(sliceErr, anchorErr); err != nil {
		return proof.Statement{}, err
	}
	return proof.Statement{
		WitnessLen: p.anchorWitnessLen(),
		Equations:  slice.equations + anchor.equations + p.width(),
		Chain:      v.chainAfter(labelAnchorProof, body),
		Transpose: func(dst, weights vector) field.Element {
			r := newRing(p.Profile)
			defer r.Release()
			onSlice, onAnchor := take(&weights, slice.equations), take(&weights, anchor.equations)
			onSlicesX, onAnchorsX := r.Vector(p.width()), r.negated(weights)
			copy(onSlicesX, weights)
			return field.Add(
				slice.transpose(r, dst[:slice.witnessLen], onSlice, onSlicesX),
				anchor.transpose(r, dst[slice.witnessLen:], onAnchor, onAnchorsX))
		},
	}, nil
}
