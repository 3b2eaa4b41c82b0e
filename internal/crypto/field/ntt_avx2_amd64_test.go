//go:build !purego

package field

import (
	"math"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/cpu"
)

// REDUCE's proof rests on this.
func TestTheFloatReciprocalIsAsTheProofSays(t *testing.T) {
	const e = 1 - Q/0x1p51
	if e >= 0x1p-34 || avx2Constants.overQ[0]*0x1p51-1 != e {
		t.Errorf("1/Q is %x", avx2Constants.overQ[0])
	}
}

// No input to a whole transform is known to drive its values to the bounds that
// the comments prove, so this gives them to a single pass.
func TestPassesKeepTheirBoundsFromTheWorstValues(t *testing.T) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		t.Skip("no AVX2")
	}
	const quarter = 64
	near := func(bound int64) int64 {
		x := bound - rand.Int64N(1<<rand.IntN(50))
		if rand.IntN(8) == 0 {
			x = rand.Int64N(bound/(Q/2)+1) * (Q / 2)
		}
		return x * (1 - 2*rand.Int64N(2))
	}
	forward := func(x, y, w Element) (Element, Element) { return Add(x, Mul(w, y)), Sub(x, Mul(w, y)) }
	inverse := func(x, y, w Element) (Element, Element) { return Add(x, y), Mul(w, Sub(x, y)) }
	// A butterfly is two quarters and a node.
	type butterfly struct{ x, y, node int }
	for name, c := range map[string]struct {
		pass        func(v *Element, nodes, quarter int, twiddles *float64)
		in, out     int64
		step        func(x, y, w Element) (Element, Element)
		butterflies []butterfly
	}{
		"forward": {forwardPassAVX2, 2 * Q, 176 * Q / 100, forward, []butterfly{{0, 2, 1}, {1, 3, 1}, {0, 1, 2}, {2, 3, 3}}},
		"inverse": {inversePassAVX2, Q, Q, inverse, []butterfly{{0, 1, 2}, {2, 3, 3}, {0, 2, 1}, {1, 3, 1}}},
	} {
		for range 2000 {
			var twiddles [4]float64
			for i := range twiddles {
				twiddles[i] = float64(near(Q / 2))
			}
			var floats, want [4 * quarter]Element
			for i := range floats {
				x := near(c.in)
				floats[i], want[i] = math.Float64bits(float64(x)), FromInt(x%Q)
			}
			c.pass(&floats[0], 1, quarter, &twiddles[0])
			for _, b := range c.butterflies {
				x, y := want[b.x*quarter:], want[b.y*quarter:]
				for i := range quarter {
					x[i], y[i] = c.step(x[i], y[i], FromInt(int64(twiddles[b.node])))
				}
			}
			for i, word := range floats {
				x := int64(math.Float64frombits(word))
				if word != math.Float64bits(float64(x)) || max(x, -x) > c.out || FromInt(x%Q) != want[i] {
					t.Fatalf("%s gives %f, want an integer within %d that is %d modulo Q", name, math.Float64frombits(word), c.out, want[i])
				}
			}
		}
	}
}
