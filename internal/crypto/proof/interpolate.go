package proof

import "github.com/quorumglass/quorumglass/internal/crypto/field"

// An interpolator recovers a polynomial from its values on a few domains of L
// points each.
//
// Write the polynomial as P_0 + P_1·y + P_2·y² + …, with y = x^L and each P_k
// of L coefficients. On a domain y is a constant, so interpolating there gives
// that sum at one value of y. Lagrange interpolation in y then gives the P_k.
type interpolator struct {
	domains []*field.Domain
	// Entry (k, b) is the coefficient of y^k in domain b's Lagrange polynomial.
	weights field.Matrix
	part    []field.Element
}

func newInterpolator(domains []*field.Domain, rowLen int, scratch *field.Scratch) interpolator {
	n := len(domains)
	in := interpolator{domains, scratch.Matrix(n, n), scratch.Vector(rowLen)}
	for b, domain := range domains {
		numerator, denominator := scratch.Vector(n), field.Element(1)
		numerator[0] = 1
		for _, other := range domains {
			if other != domain {
				multiplyByLinear(numerator, other.Constant)
				denominator = field.Mul(denominator, field.Sub(domain.Constant, other.Constant))
			}
		}
		scale := field.Inv(denominator)
		for k, coefficient := range numerator {
			in.weights.Row(k)[b] = field.Mul(coefficient, scale)
		}
	}
	return in
}

// multiplyByLinear multiplies poly, whose top coefficient is zero, by y - root.
func multiplyByLinear(poly []field.Element, root field.Element) {
	var lower field.Element
	for k, coefficient := range poly {
		poly[k], lower = field.Sub(lower, field.Mul(coefficient, root)), coefficient
	}
}

// addTo adds to dst the polynomial whose values on domain b are row b of
// values, leaving out coefficients that dst has no room for. It overwrites values.
func (in interpolator) addTo(dst []field.Element, values field.Matrix) {
	for b, domain := range in.domains {
		domain.Interpolate(values.Row(b), values.Row(b))
	}
	for k := range in.domains {
		field.Combine(in.part, in.weights.Row(k), values)
		n := min(len(dst), len(in.part))
		field.AddVec(dst[:n], dst[:n], in.part[:n])
		dst = dst[n:]
	}
}
