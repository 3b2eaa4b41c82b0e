package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// A dealingWitness names the parts of a dealing's witness, or of a vector of weights on it.
type dealingWitness[T any] struct {
	dealerSecret[T]
	slices []sliceWitness[T]
}

// A sliceWitness is the randomness of one member's slice.
type sliceWitness[T any] struct {
	r, e1, e2, e3 []T
}

func cutDealingWitness[T any](p *Params, v []T) dealingWitness[T] {
	n, width := p.Profile.Degree(), p.width()
	w := dealingWitness[T]{dealerSecret: takeDealerSecret(p, &v)}
	for range p.Members {
		w.slices = append(w.slices, sliceWitness[T]{r: take(&v, n), e1: take(&v, n), e2: take(&v, width), e3: take(&v, width)})
	}
	return w
}

// dealingEquations are, in order,
//
//	e - a·s = b_i
//	g·r + e1 = C1                       for each member
//	hi(P, r) + e3 + shift·x_j = C3      for each member
//	Σ_j λ_j·j^d·x_j = 0                 for d = 0…n - t
//
// where x_0 = s‖E, and x_j = C2 - lo(P, r) - e2 for a member. The shares x_j
// are not small, so they cannot be part of the witness themselves.
type dealingEquations struct {
	job        *Job
	keyPart    vector
	slices     []slice
	recipients []triple     // transposed
	parity     field.Matrix // see parityWeights
}

// dealingStatement lives as long as r. It takes over the recipients.
func (j *Job) dealingStatement(r ring, dealer int, recipients []triple, body []byte) (proof.Statement, error) {
	p := j.params
	parts := p.cutDealing(body)
	keyPart, err := r.unpack("a key part", r.degree, parts.KeyPart)
	if err != nil {
		return proof.Statement{}, err
	}
	eq := &dealingEquations{job: j, keyPart: keyPart, recipients: recipients, parity: parityWeights(r, p.Members, p.Threshold)}
	for i, data := range parts.Slices {
		elements := r.Vector(p.sliceLen())
		if err := p.unpackDealt(elements, i+1, data); err != nil {
			return proof.Statement{}, err
		}
		eq.slices = append(eq.slices, p.cutSlice(elements))
		for _, poly := range recipients[i] {
			transpose(poly)
		}
	}
	return proof.Statement{
		WitnessLen: p.dealingWitnessLen(),
		Equations:  r.degree + p.Members*(r.degree+p.width()) + eq.parity.Cols*p.width(),
		Chain:      j.dealingChain(dealer, body),
		Transpose:  eq.transpose,
	}, nil
}

// transpose turns weights on the equations into weights on the witness, and
// returns the weighted sum of the right-hand sides.
func (eq *dealingEquations) transpose(dst, weights vector) field.Element {
	p := eq.job.params
	r := newRing(p.Profile)
	defer r.Release()
	w := cutDealingWitness(p, dst)
	onKeyPart := take(&weights, r.degree)
	onC1 := field.AsMatrix(take(&weights, p.Members*r.degree), r.degree)
	onC3 := field.AsMatrix(take(&weights, p.Members*p.width()), p.width())
	onParity := field.AsMatrix(weights, p.width())

	onX := r.Vector(p.width())
	field.Combine(onX, eq.parity.Row(0), onParity)
	eq.job.transposeSecret(r, w.dealerSecret, onKeyPart, onX)
	sum := field.Dot(onKeyPart, eq.keyPart)

	for i := range eq.slices {
		field.Combine(onX, eq.parity.Row(i+1), onParity)
		field.ScaleAddVec(onX, onC3.Row(i), shift)
		sum = field.Add(sum, eq.transposeSlice(i, w.slices[i], onC1.Row(i), onC3.Row(i), onX))
	}
	return sum
}

// transposeSlice is transpose for the terms of one member, given the whole weight on its x_j.
func (eq *dealingEquations) transposeSlice(i int, w sliceWitness[field.Element], onC1, onC3, onX vector) field.Element {
	r := newRing(eq.job.params.Profile)
	defer r.Release()
	copy(w.e1, onC1)
	field.NegVec(w.e2, onX)
	copy(w.e3, onC3)

	// lo and hi have the same weights as the e2 and e3 that stand beside them.
	key, onProduct := eq.recipients[i], r.splitLoHi(w.e2, w.e3)
	sumProducts(w.r, term{eq.job.g().transposed, r.ntt(onC1)},
		term{key[0], onProduct[0]}, term{key[1], onProduct[1]}, term{key[2], onProduct[2]})

	s := eq.slices[i]
	return field.Sub(field.Add(field.Dot(onC1, s.c1), field.Dot(onC3, s.c3)), field.Dot(onX, s.c2))
}
