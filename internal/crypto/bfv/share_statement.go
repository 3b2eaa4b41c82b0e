package bfv

import (
	"errors"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// valueOf returns d_j, with no proof: each sum's c1·x_s over its range, end to end, plus
// x_E entry by entry. So each slot has a smudging value of its own. Two values from
// one key share cancel those, and whoever publishes them gives the key share away.
func (s *keyShare) valueOf(pool *field.Pool, total *Total) []byte {
	if total.v2 != nil {
		return s.decrypt(pool, total.v2.sum, total.v2.withheld)
	}
	r := ring{pool.Get(), s.params.Profile.Degree()}
	defer r.Release()
	xs, product, d := r.ntt(s.x[:r.degree]), r.Vector(r.degree), r.Vector(total.slots)[:0]
	for i, c1 := range total.c1() {
		sumProducts(product, term{c1.forward, xs})
		d = append(d, total.ranges[i].of(product)...)
	}
	field.AddVec(d, d, s.x[r.degree:][:len(d)])
	return field.AppendPacked(nil, d)
}

// shareWitness is the shape of a share's witness: the digit planes of r‖e2‖e3‖e5 and the head of e1.
func (l sliceLayout) shareWitness() proof.Statement {
	digits := l.openingDigits()
	return proof.Statement{WitnessLen: digits.count * l.provedLen(), Places: digits.places()}
}

// earlyStatement is as much of a share's statement as is known before the close.
func (v *ShareVerifier) earlyStatement() proof.Statement {
	statement := v.sealer.shareWitness()
	statement.Chain = v.state
	return statement
}

// A shareSystem is, in order, the head of A1, A4, A3, and
//
//	(each sum's c1·x_s over its range) + x_E = d_j
//
// where x is A2 less the mask.
type shareSystem struct {
	*sealer
	lines sliceLines
	total *Total
	value vector
}

// statementOf is that of a share of a total that fits the job. It lives as long as r.
func (v *ShareVerifier) statementOf(r ring, total *Total, value []byte) (proof.Statement, error) {
	if total.v2 != nil {
		return v.statement(r, total.v2.sum, total.v2.withheld, value)
	}
	s := v.sealer
	d, valueErr := r.unpack("a share's value", total.slots, value)
	slice, sliceErr := r.unpack("a slice", s.sliceLen(), v.slice)
	if err := errors.Join(valueErr, sliceErr); err != nil {
		return proof.Statement{}, err
	}
	system := &shareSystem{s, s.cutLines(slice), total, d}

	statement := v.earlyStatement()
	statement.Late = [][]byte{total.digest[:], value}
	statement.Equations = s.headLen() + s.a4Len() + s.a3Len() + total.slots
	statement.Transpose = func(dst, weights vector) field.Element {
		r := r.another()
		defer r.Release()
		return system.transposeAll(r, dst, weights)
	}
	return statement, nil
}

func (s *shareSystem) transposeAll(r ring, dst, weights vector) field.Element {
	on := sliceLines{a1: take(&weights, s.headLen()), a4: take(&weights, s.a4Len()), a3: take(&weights, s.a3Len()), a2: r.Vector(s.a2Len())}
	sum := field.Dot(weights, s.value)

	// The mask has the negative of x's weights.
	field.NegVec(weights, weights)
	onKey, onSum, rest := r.Vector(s.degree), r.Vector(s.degree), weights
	for i, c1 := range s.total.c1() {
		clear(onSum)
		rest = rest[copy(s.total.ranges[i].of(onSum), rest):]
		field.NTT(onSum)
		field.MulAddVec(onKey, c1.transposed, onSum)
	}
	copy(on.a2, onKey)
	field.InvNTT(on.a2[:s.degree])
	copy(on.a2[s.degree:], weights)

	terms := []term{{s.ofA2[0].transposed, onKey}}
	if ranges := s.total.ranges; len(ranges) == 1 && ranges[0].From == 0 {
		terms = append(terms, term{s.ofA2[1].transposed, onSum}) // the same weights, so an NTT is spared
	} else {
		terms = r.appendTransposed(terms, s.ofA2[1:], weights)
	}
	return field.Add(sum, s.transpose(r, s.cutOpening(dst), on, s.lines, terms))
}
