package field

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tuneinsight/lattigo/v6/ring"
)

func randomVector(n int) []Element {
	v := make([]Element, n)
	for i := range v {
		v[i] = rand.Uint64N(Q)
	}
	return v
}

// testVectors returns a random vector and those most likely to overflow a lazy reduction.
func testVectors(n int) [][]Element {
	mixed := make([]Element, n)
	for i := range mixed {
		mixed[i] = edges[rand.IntN(len(edges))]
	}
	return [][]Element{randomVector(n), mixed, make([]Element, n), slices.Repeat([]Element{Q - 1}, n)}
}

var edges = []Element{0, 1, 2, 1<<17 - 1, 1 << 17, 1 << 34, Q / 2, Q/2 + 1, 1 << 50, Q - 2, Q - 1}

func horner(coefficients []Element, x Element) Element {
	var value Element
	for _, c := range slices.Backward(coefficients) {
		value = Add(Mul(value, x), c)
	}
	return value
}

func TestNTTAgreesWithLattigo(t *testing.T) {
	for n := minNTT; n <= maxNTT; n *= 2 {
		stock, err := ring.NewRing(n, []uint64{Q})
		if err != nil {
			t.Fatal(err)
		}
		for _, v := range testVectors(n) {
			got, want := slices.Clone(v), make([]Element, n)
			NTT(got)
			stock.SubRings[0].NTT(v, want)
			if !slices.Equal(got, want) {
				t.Fatalf("size %d: NTT differs from Lattigo's", n)
			}
			if InvNTT(got); !slices.Equal(got, v) {
				t.Fatalf("size %d: InvNTT does not undo NTT", n)
			}
		}
	}
}

func TestBlocksEvaluateAtTheSpecifiedPoints(t *testing.T) {
	for _, c := range []struct{ total, size, coefficients int }{
		{64, 64, 64}, {512, 64, 86}, {4096, 128, 189}, {8192, 512, 576}, {16384, 1024, 2238},
	} {
		for index := range c.total / c.size {
			d := Block(c.total, c.size, index)
			poly, values := randomVector(c.coefficients), make([]Element, c.size)
			d.Evaluate(values, poly)
			for _, j := range []int{0, 1, rand.IntN(c.size), c.size - 1} {
				reversed := bits.Reverse64(uint64(index*c.size+j)) >> (65 - bits.Len(uint(c.total)))
				x := Pow(5, (2*reversed+1)*((Q-1)/uint64(2*c.total)))
				if Point(c.total, index*c.size+j) != x || values[j] != horner(poly, x) || Pow(x, uint64(c.size)) != d.Constant {
					t.Fatalf("%+v: block %d is wrong at point %d", c, index, j)
				}
			}
			d.Evaluate(values, poly[:c.size])
			if d.Interpolate(values, values); !slices.Equal(values, poly[:c.size]) {
				t.Fatalf("%+v: block %d does not interpolate", c, index)
			}
		}
	}
}

func TestReversedNTTIsTheTranspose(t *testing.T) {
	const n = 256
	a, x, r := randomVector(n), randomVector(n), randomVector(n)
	times := func(a, v []Element) []Element {
		v = slices.Clone(v)
		NTT(v)
		MulVec(v, v, a)
		InvNTT(v)
		return v
	}
	NTT(a)
	want := Dot(r, times(a, x))
	slices.Reverse(a)
	if got := Dot(times(a, r), x); got != want {
		t.Errorf("⟨a(1/X)·r, x⟩ = %d, but ⟨r, a·x⟩ = %d", got, want)
	}
}

func TestPortableTransformsAgreeWithThoseInUse(t *testing.T) {
	for size := minNTT; size <= maxNTT; size *= 2 {
		d := Block(maxNTT, size, rand.IntN(maxNTT/size))
		for _, v := range testVectors(size) {
			got, want := make([]Element, size), make([]Element, size)
			newForward(d)(got, v)
			if d.Evaluate(want, v); !slices.Equal(got, want) {
				t.Fatalf("size %d, node %d: the forward transforms differ", size, d.node)
			}
			newInverse(d)(got, v)
			if d.Interpolate(want, v); !slices.Equal(got, want) {
				t.Fatalf("size %d, node %d: the inverse transforms differ", size, d.node)
			}
		}
	}
}
