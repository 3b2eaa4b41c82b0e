package bfv

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// digits writes integers within ±bound as trits, such that trits can express
// nothing beyond the bound. That is what turns "the witness is trits" into an
// exact range proof. The low digits are balanced base 3, and the top digit's
// place value is whatever brings the largest number up to the bound.
//
// A vector's digits lie in planes: digit 0 of every entry, then digit 1, and so on.
type digits struct {
	count    int   // D
	bound    int64 // B
	lowBound int64 // B′, the largest number that the low digits express
}

func digitsWithin(bound int64) digits {
	d := digits{count: 1, bound: bound}
	for 3*d.lowBound+1 < bound {
		d.lowBound = 3*d.lowBound + 1
		d.count++
	}
	return d
}

// voteNoiseDigits are the digits of a vote's e0.
var voteNoiseDigits = digitsWithin(voteNoiseBound)

// smudgingDigits are the digits of a dealing's E.
func (p *Params) smudgingDigits() digits { return digitsWithin(int64(p.Beta)) }

// sliceNoiseDigits are the digits of v2 and v3, the noise in a sum of t
// slices. Each slice adds two products of trit polynomials and one trit.
func (p *Params) sliceNoiseDigits() digits {
	return digitsWithin(int64(p.Threshold * (2*p.Profile.Degree() + 1)))
}

// below is 1 if a < b and 0 otherwise, with no branch. a - b must not overflow.
func below(a, b int64) int64 { return int64(uint64(a-b) >> 63) }

// covers reports whether all values are within the bound. It reveals nothing more.
func (d digits) covers(values []int64) bool {
	var outside int64
	for _, x := range values {
		outside |= below(d.bound, x) | below(x, -d.bound)
	}
	return outside == 0
}

// split writes the digits of values, which must be within the bound, in constant time.
func (d digits) split(planes []int8, values []int64) {
	n := len(values)
	rest := slices.Clone(values)
	defer clear(rest)
	top := planes[(d.count-1)*n:]
	for i, x := range values {
		sign := below(d.lowBound, x) - below(x, -d.lowBound)
		top[i] = int8(sign)
		// Adding B′ = 1 + 3 + 9 + … makes each balanced digit an ordinary one.
		rest[i] = x - sign*(d.bound-d.lowBound) + d.lowBound
	}
	for range d.count - 1 {
		plane := take(&planes, n)
		for i, x := range rest {
			// The compiler divides by a constant by multiplying.
			quotient := int64(uint64(x) / 3)
			plane[i], rest[i] = int8(x-3*quotient)-1, quotient
		}
	}
}

// places returns the digits' place values.
func (d digits) places() vector {
	places := make(vector, d.count)
	field.Powers(places, 3)
	places[d.count-1] = field.FromInt(d.bound - d.lowBound)
	return places
}

// join returns the values that planes of digits stand for.
func (d digits) join(r ring, planes []int8) vector {
	n := len(planes) / d.count
	values := r.Vector(n)
	field.Combine(values, d.places(), field.AsMatrix(r.fromTrits(planes), n))
	return values
}

// spread is the transpose of join: it turns weights on values into weights on their digits.
func (d digits) spread(planes, weights vector) {
	for _, place := range d.places() {
		field.ScaleVec(take(&planes, len(weights)), weights, place)
	}
}
