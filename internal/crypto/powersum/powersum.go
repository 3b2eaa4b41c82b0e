// Package powersum finds b elements of the field, repeats included, from the
// sums of their first b powers. Its input is public: its time depends on it.
package powersum

import (
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// Solve returns, in rising order, the len(sums) elements whose i-th powers add up
// to sums[i-1]. It reports false if there are none.
func Solve(sums []field.Element) ([]field.Element, bool) {
	if len(sums) == 0 {
		return nil, true
	}
	f, x := fromPowerSums(sums), poly{0, 1}
	// X^q - X has every element as a root, once. So whatever the sums are, this has
	// only distinct linear factors, and the search for them ends.
	distinct := gcd(f, x.power(field.Q, f).minus(x))

	// The shifts follow from all the sums, so nobody can choose elements that they fail to part.
	state := transcript.New("quorumglass/v3/power-sums")
	state.AbsorbVector(sums)
	var elements []field.Element
	for _, root := range distinct.roots(state.Draw()) {
		factor := poly{field.Neg(root), 1}
		for rest, remainder := f.divide(factor); len(remainder) == 0; rest, remainder = f.divide(factor) {
			f, elements = rest, append(elements, root)
		}
	}
	if len(elements) != len(sums) {
		return nil, false
	}
	slices.Sort(elements)
	return elements, true
}

// A poly has its coefficients from the lowest. The last is not zero.
type poly []field.Element

// fromPowerSums returns the monic polynomial whose roots have these power sums. If its
// coefficients from the top are 1, c_1, c_2, …, Newton's identities say i·c_i = -Σ c_(i-j)·s_j, for j = 1…i.
func fromPowerSums(sums []field.Element) poly {
	n := len(sums)
	f := make(poly, n+1)
	f[n] = 1
	for i := 1; i <= n; i++ {
		f[n-i] = field.Neg(field.Mul(field.Dot(f[n-i+1:], sums[:i]), field.Inv(field.Element(i))))
	}
	return f
}

// roots is the method of Cantor and Zassenhaus, for a monic product of distinct linear factors.
// About half of the roots r have r + shift a square, and those are roots of (X + shift)^((q-1)/2) - 1.
func (f poly) roots(shifts *transcript.Stream) []field.Element {
	switch len(f) {
	case 1:
		return nil
	case 2:
		return []field.Element{field.Neg(f[0])}
	}
	for {
		shifted := poly{0, 1}
		shifts.Elements(shifted[:1])
		if some := gcd(f, shifted.power((field.Q-1)/2, f).minus(poly{1})); 1 < len(some) && len(some) < len(f) {
			others, _ := f.divide(some)
			return append(some.roots(shifts), others.roots(shifts)...)
		}
	}
}

func (f poly) trimmed() poly {
	for len(f) > 0 && f[len(f)-1] == 0 {
		f = f[:len(f)-1]
	}
	return f
}

func (f poly) minus(g poly) poly {
	difference := make(poly, max(len(f), len(g)))
	copy(difference, f)
	field.SubVec(difference[:len(g)], difference[:len(g)], g)
	return difference.trimmed()
}

func (f poly) times(g poly) poly {
	product := make(poly, len(f)+len(g))
	for i, c := range f {
		field.ScaleAddVec(product[i:][:len(g)], g, c)
	}
	return product.trimmed()
}

// divide takes a monic divisor.
func (f poly) divide(divisor poly) (quotient, remainder poly) {
	// Each coefficient of the quotient takes the place of the one that it cancels.
	both, degree := slices.Clone(f), len(divisor)-1
	for i := len(both) - 1; i >= degree; i-- {
		field.ScaleAddVec(both[i-degree:i], divisor[:degree], field.Neg(both[i]))
	}
	cut := min(degree, len(both))
	return both[cut:], both[:cut].trimmed()
}

// power returns fⁿ modulo a monic polynomial.
func (f poly) power(n uint64, modulus poly) poly {
	power := poly{1}
	for bit := bits.Len64(n) - 1; bit >= 0; bit-- {
		_, power = power.times(power).divide(modulus)
		if n>>bit&1 == 1 {
			_, power = f.times(power).divide(modulus)
		}
	}
	return power
}

// gcd returns the monic greatest common divisor. f must be monic.
func gcd(f, g poly) poly {
	for len(g) > 0 {
		monic := make(poly, len(g))
		field.ScaleVec(monic, g, field.Inv(g[len(g)-1]))
		_, g = f.divide(monic)
		f = monic
	}
	return f
}
