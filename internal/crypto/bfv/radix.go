package bfv

import (
	"math"
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A radix packs several digits within ±t, and some noise, into one element:
//
//	noise + unit·Σ φ^i·(digit i)        for i = 0…count - 1
//
// where φ = 2t + 1 and the noise is within ±(unit - 1)/2. Since unit·φ^count is
// below q, an element has at most one such reading.
type radix struct {
	unit, base uint64
	count      int
}

// newRadix takes as many digits as fit above the noise.
func newRadix(digitBound, noiseBound int) radix {
	x := radix{unit: uint64(2*noiseBound + 1), base: uint64(2*digitBound + 1)}
	for span := x.unit * x.base; span < field.Q; span *= x.base {
		x.count++
	}
	return x
}

// foldedLen is m, the number of elements that hold n digits.
func (x radix) foldedLen(n int) int { return (n + x.count - 1) / x.count }

// A direction is either a linear map from digits to elements, or its transpose,
// for one stretch of each. The maps below are thus written once for both.
type direction func(packed, digits vector, place field.Element)

func adding(packed, digits vector, place field.Element) { field.ScaleAddVec(packed, digits, place) }

func subtracting(packed, digits vector, place field.Element) {
	adding(packed, digits, field.Neg(place))
}

func transposing(packed, digits vector, place field.Element) {
	field.ScaleAddVec(digits, packed, place)
}

// stack maps entry j + i·m of digits to digit i of entry j of packed, which has m entries.
func (x radix) stack(apply direction, packed, digits vector) {
	place := x.unit
	for part := range slices.Chunk(digits, len(packed)) {
		apply(packed[:len(part)], part, place)
		place *= x.base
	}
}

// fold maps a polynomial v to the first m coefficients of unit·Σ φ^i·X^(-i·m)·v. That
// is stack, and then v's head again, negated, in the few digits that are left. Those
// tell nothing new, but they make the map a product in the ring, which hiding rests on.
func (x radix) fold(apply direction, packed, v vector) {
	x.stack(apply, packed, v)
	for n, m, at := len(v), len(packed), len(v); at < x.count*m; at += m - at%m {
		part := packed[at%m:]
		apply(part, v[at-n:][:len(part)], field.Neg(x.unit*field.Pow(x.base, uint64(at/m))))
	}
}

// unstack reads off the digits that stack or fold put into packed, in constant time.
// Whatever packed holds, they are within ±t.
func (x radix) unstack(digits, packed vector) {
	unit, base, m := newDivisor(x.unit), newDivisor(x.base), len(packed)
	// Adding half of the span makes the noise, and each balanced digit, an ordinary remainder.
	half := x.unit * field.Pow(x.base, uint64(x.count)) / 2
	for j, element := range packed {
		rest, _ := unit.divide(field.Add(element, half))
		for at := j; at < len(digits); at += m {
			var digit uint64
			rest, digit = base.divide(rest)
			digits[at] = field.Sub(digit, x.base/2)
		}
	}
}

// A divisor divides secrets by a public number. A processor's own division takes
// a time that depends on both.
type divisor struct{ by, reciprocal uint64 }

func newDivisor(by uint64) divisor { return divisor{by, math.MaxUint64 / by} }

// divide needs x below 2^63. The estimated quotient is then short by at most one.
func (d divisor) divide(x uint64) (quotient, remainder uint64) {
	quotient, _ = bits.Mul64(x, d.reciprocal)
	remainder = x - quotient*d.by
	short := uint64(below(int64(d.by-1), int64(remainder)))
	return quotient + short, remainder - short*d.by
}
