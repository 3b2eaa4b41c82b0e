package bfv

import (
	"errors"

	"github.com/quorumglass/quorumglass/internal/field"
	"github.com/quorumglass/quorumglass/internal/proof"
)

// A shareWitness names the parts of a share's witness, or of a vector of weights on it.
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

// shareEquations are, in order,
//
//	f_c - g·z_c = P_c                   for c = 1, 2, 3
//	shift·x - hi(z, C1) + v3 = C3
//	[c1·x_s] + x_E = d_j
//
// where x_s‖x_E = x = C2 + lo(z, C1) - v2, and c1 is the total's.
type shareEquations struct {
	job   *Job
	key   vector // P1‖P2‖P3
	slice slice
	value vector

	sliceC1, totalC1 nttPoly // transposed
}

// statement lives as long as r.
func (v *ShareVerifier) statement(r ring, total *Ciphertext, value []byte) (proof.Statement, error) {
	p := v.job.params
	d, valueErr := r.unpack("a share's value", p.Counters, value)
	key, keyErr := v.key.unpack(r)
	s, sliceErr := p.unpackSlice(r, v.slice)
	if err := errors.Join(p.checkCiphertext(total), valueErr, keyErr, sliceErr); err != nil {
		return proof.Statement{}, err
	}
	eq := &shareEquations{
		job: v.job, key: key, slice: s, value: d,
		sliceC1: transpose(r.ntt(s.c1)),
		totalC1: transpose(r.ntt(total.c1())),
	}

	state := v.state
	state.AbsorbVector(total.elements)
	state.Absorb(value)
	return proof.Statement{
		WitnessLen: p.shareWitnessLen(),
		Equations:  len(key) + p.width() + p.Counters,
		Chain:      state,
		Transpose:  eq.transpose,
	}, nil
}

// transpose turns weights on the equations into weights on the witness, and
// returns the weighted sum of the right-hand sides.
func (eq *shareEquations) transpose(dst, weights vector) field.Element {
	p := eq.job.params
	r := newRing(p.Profile)
	defer r.Release()
	w := cutShareWitness(p, dst)
	onKey, onC3, onValue := take(&weights, len(eq.key)), take(&weights, p.width()), weights

	onX := r.Vector(p.width())
	sumProducts(onX[:r.degree], term{eq.totalC1, r.ntt(onValue)})
	copy(onX[r.degree:], onValue)
	field.ScaleAddVec(onX, onC3, shift)

	copy(w.f, onKey)
	noiseDigits := p.sliceNoiseDigits()
	noiseDigits.spread(w.v2, r.negated(onX))
	noiseDigits.spread(w.v3, onC3)

	onProduct, onGz := r.splitLoHi(onX, r.negated(onC3)), r.nttTriple(r.negated(onKey))
	for c := range onProduct {
		sumProducts(take(&w.z, r.degree), term{eq.sliceC1, onProduct[c]}, term{eq.job.g().transposed, onGz[c]})
	}

	sum := field.Add(field.Dot(onKey, eq.key), field.Dot(onValue, eq.value))
	return field.Add(sum, field.Sub(field.Dot(onC3, eq.slice.c3), field.Dot(onX, eq.slice.c2)))
}
