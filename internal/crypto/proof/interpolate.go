package proof

import (
	"math/bits"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A run is H, or a block of code points, or the front of such a block.
type run struct {
	*field.Domain
	points int
	// y is the value of x^L on all of it.
	y field.Element
}

// leastRun is the smallest transform that every set of kernels does in assembly.
const leastRun = 128

// codeRuns returns the first blocks of code points, with no more of the last than it takes to have so many points.
func (p parameters) codeRuns(points int) (runs []run) {
	for b := 0; points > 0; b, points = b+1, points-p.rowLen {
		n := min(p.rowLen, max(leastRun, 1<<bits.Len(uint(points-1))))
		runs = append(runs, run{field.Block(p.codeNTT(), n, b*p.rowLen/n), n, p.codeBlock(b).Constant})
	}
	return runs
}

// productRuns returns H and two runs of code points. They fix a row times a polynomial of L coefficients.
func (p parameters) productRuns() []run {
	h := p.witnessDomain()
	return append([]run{{h, p.rowLen, h.Constant}}, p.codeRuns(p.polyLen()-1)...)
}

// An interpolator recovers a polynomial from its values on a few runs, of which only the last may be short.
//
// Write the polynomial as P_0 + P_1·y + P_2·y² + …, with y = x^L and each P_k of L coefficients.
// On a whole run y is a constant, so interpolating there gives that sum at one value of y. Lagrange
// interpolation in y then gives the polynomial modulo V(y), which is zero on just the whole runs.
// What that leaves is V(y)·T(x), and T has no more coefficients than the last run has points.
type interpolator struct {
	whole []run
	last  run
	// Entry (k, b) is the coefficient of y^k in whole run b's Lagrange polynomial.
	weights field.Matrix
	// vanishing has the coefficients of V, over its value on the last run.
	vanishing []field.Element
	low, top  []field.Element
}

func newInterpolator(runs []run, scratch *field.Scratch) interpolator {
	n := len(runs) - 1
	in := interpolator{whole: runs[:n], last: runs[n], weights: scratch.Matrix(n, n)}
	in.low, in.top = scratch.Vector(n*runs[0].points), scratch.Vector(in.last.points)
	for b, one := range in.whole {
		for k, coefficient := range lagrange(scratch.Vector(n), one, in.whole) {
			in.weights.Row(k)[b] = coefficient
		}
	}
	in.vanishing = lagrange(scratch.Vector(n+1), in.last, runs)
	return in
}

// lagrange sets poly, which is zero, to the polynomial in y that is 1 on one of some runs and 0 on the others.
func lagrange(poly []field.Element, one run, runs []run) []field.Element {
	denominator := field.Element(1)
	poly[0] = 1
	for _, other := range runs {
		if other != one {
			multiplyByLinear(poly, other.y)
			denominator = field.Mul(denominator, field.Sub(one.y, other.y))
		}
	}
	field.ScaleVec(poly, poly, field.Inv(denominator))
	return poly
}

// multiplyByLinear multiplies poly, whose top coefficient is zero, by y - root.
func multiplyByLinear(poly []field.Element, root field.Element) {
	var lower field.Element
	for k, coefficient := range poly {
		poly[k], lower = field.Sub(lower, field.Mul(coefficient, root)), coefficient
	}
}

// addTo adds to dst the polynomial whose values on run b begin row b of values,
// leaving out coefficients that dst has no room for. It overwrites values.
func (in interpolator) addTo(dst []field.Element, values field.Matrix) {
	n, low := len(in.whole), field.AsMatrix(in.low, values.Cols)
	for b, whole := range in.whole {
		whole.Interpolate(values.Row(b), values.Row(b))
	}
	for k := range n {
		field.Combine(low.Row(k), in.weights.Row(k), values.RowRange(0, n))
	}
	field.AddVec(dst[:len(in.low)], dst[:len(in.low)], in.low)

	in.last.Evaluate(in.top, in.low)
	field.SubVec(in.top, values.Row(n)[:len(in.top)], in.top)
	in.last.Interpolate(in.top, in.top)
	for k, coefficient := range in.vanishing {
		part := dst[k*values.Cols:]
		size := min(len(part), len(in.top))
		field.ScaleAddVec(part[:size], in.top[:size], coefficient)
	}
}
