package bfv

import (
	"errors"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// A keyShareSource is some equations that leave a witness one value, and a key
// share x that is an affine function of that witness. A member's slice is one,
// and its anchor another.
type keyShareSource struct {
	witnessLen, equations int
	// transpose turns weights on the equations, and on x, into weights on the
	// witness. It returns the weighted sum of the right-hand sides, with the
	// constant part of x moved there. It may overwrite onX.
	transpose func(r ring, dst, weights, onX vector) field.Element
}

// statement is that of a share: the source's equations, and then
//
//	[c1·x_s] + x_E = d_j
//
// where c1 is the total's. In a withheld slot it is 0 = d_j instead. It lives as long as r.
func (v *ShareVerifier) statement(r ring, total *Ciphertext, withheld []uint32, value []byte) (proof.Statement, error) {
	p := v.job.params
	d, valueErr := r.unpack("a share's value", p.Slots, value)
	source, sourceErr := v.source(r)
	if err := errors.Join(p.checkCiphertext(total), p.checkWithheld(withheld), valueErr, sourceErr); err != nil {
		return proof.Statement{}, err
	}
	totalC1 := transpose(r.ntt(total.c1()))

	state := v.state
	state.AbsorbVector(total.elements)
	state.AbsorbUint(uint64(len(withheld)))
	for _, group := range withheld {
		state.AbsorbUint(uint64(group))
	}
	state.Absorb(value)
	return proof.Statement{
		WitnessLen: source.witnessLen,
		Equations:  source.equations + p.Slots,
		Chain:      state,
		Transpose: func(dst, weights vector) field.Element {
			r := r.another()
			defer r.Release()
			onSource, onValue := take(&weights, source.equations), weights
			sum := field.Dot(onValue, d)
			p.withhold(onValue, withheld)
			onX := r.Vector(p.width())
			sumProducts(onX[:r.degree], term{totalC1, r.ntt(onValue)})
			copy(onX[r.degree:], onValue)
			return field.Add(source.transpose(r, dst, onSource, onX), sum)
		},
	}, nil
}

func (v *ShareVerifier) source(r ring) (keyShareSource, error) {
	if v.anchor != nil {
		return v.job.anchorSource(r, v.anchor)
	}
	return v.job.sliceSource(r, v.key, v.slice)
}

// A shareWitness names the parts of the witness that opens a slice, or of a vector of weights on it.
type shareWitness[T any] struct {
	z, f   []T // three polynomials each
	v2, v3 []T // their digits
}

func (p *Params) shareWitnessLen() int {
	return 6*p.Profile.Degree() + 2*p.sliceNoiseDigits().count*p.width()
}

func cutShareWitness[T any](p *Params, v []T) shareWitness[T] {
	secret, noise := 3*p.Profile.Degree(), p.sliceNoiseDigits().count*p.width()
	return shareWitness[T]{z: take(&v, secret), f: take(&v, secret), v2: take(&v, noise), v3: take(&v, noise)}
}

// sliceSource has x = C2 + lo(z, C1) - v2, and in order the equations
//
//	f_c - g·z_c = P_c                   for c = 1, 2, 3
//	shift·x - hi(z, C1) + v3 = C3
func (j *Job) sliceSource(r ring, operatorKey *OperatorKey, data []byte) (keyShareSource, error) {
	p := j.params
	key, keyErr := operatorKey.unpack(r)
	s, sliceErr := p.unpackSlice(r, data)
	if err := errors.Join(keyErr, sliceErr); err != nil {
		return keyShareSource{}, err
	}
	sliceC1 := transpose(r.ntt(s.c1))

	source := keyShareSource{witnessLen: p.shareWitnessLen(), equations: len(key) + p.width()}
	source.transpose = func(r ring, dst, weights, onX vector) field.Element {
		w := cutShareWitness(p, dst)
		onKey, onC3 := take(&weights, len(key)), weights
		field.ScaleAddVec(onX, onC3, shift)

		copy(w.f, onKey)
		noiseDigits := p.sliceNoiseDigits()
		noiseDigits.spread(w.v2, r.negated(onX))
		noiseDigits.spread(w.v3, onC3)

		onProduct, onGz := r.splitLoHi(onX, r.negated(onC3)), r.nttTriple(r.negated(onKey))
		for c := range onProduct {
			sumProducts(take(&w.z, r.degree), term{sliceC1, onProduct[c]}, term{j.g().transposed, onGz[c]})
		}
		return field.Add(field.Dot(onKey, key), field.Sub(field.Dot(onC3, s.c3), field.Dot(onX, s.c2)))
	}
	return source, nil
}
