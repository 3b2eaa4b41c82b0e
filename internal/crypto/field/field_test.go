package field

import (
	"math/big"
	"slices"
	"testing"
)

func toBig(x uint64) *big.Int { return new(big.Int).SetUint64(x) }

func reduceBig(x *big.Int) Element { return x.Mod(x, big.NewInt(Q)).Uint64() }

func TestArithmeticAgreesWithBigIntegers(t *testing.T) {
	values := append(randomVector(200), edges...)
	for _, a := range values {
		for _, b := range values {
			x, y, z := toBig(a), toBig(b), new(big.Int)
			got := [...]Element{Add(a, b), Sub(a, b), Mul(a, b), Pow(a, b)}
			want := [...]Element{
				reduceBig(z.Add(x, y)), reduceBig(z.Sub(x, y)), reduceBig(z.Mul(x, y)), z.Exp(x, y, big.NewInt(Q)).Uint64(),
			}
			if got != want {
				t.Fatalf("sum, difference, product and power of %d and %d: got %d, want %d", a, b, got, want)
			}
		}
		if Add(a, Neg(a)) != 0 || Neg(a) >= Q || a != 0 && Mul(a, Inv(a)) != 1 {
			t.Fatalf("%d has a wrong negative or inverse", a)
		}
		if c := Centered(a); c < -Q/2 || c > Q/2 || FromInt(c) != a {
			t.Fatalf("Centered(%d) = %d", a, c)
		}
	}
}

func TestModulusSuitsTheScheme(t *testing.T) {
	if !big.NewInt(Q).ProbablyPrime(20) {
		t.Error("Q is not prime")
	}
	if (Q-1)%3 != 0 || Pow(2, (Q-1)/3) == 1 {
		t.Error("2 is a cube, so the extension is not a field")
	}
}

func TestExtensionIsTheFieldWithACubeRootOfTwo(t *testing.T) {
	if theta := (Ext{0, 1}); theta.Mul(theta).Mul(theta) != (Ext{2}) {
		t.Error("θ³ is not 2")
	}
	for _, v := range testVectors(9) {
		a, b, c := Ext(v), Ext(v[3:]), Ext(v[6:])
		if a.Mul(b) != b.Mul(a) || a.Mul(b).Mul(c) != a.Mul(b.Mul(c)) || a.Mul(b.Add(c)).Sub(a.Mul(c)) != a.Mul(b) {
			t.Errorf("%v, %v and %v break a law of rings", a, b, c)
		}
		if a.Scale(v[3]) != a.Mul(Ext{v[3]}) {
			t.Errorf("scaling %v by %d is not multiplying", a, v[3])
		}
		powers := AsMatrix(randomVector(3*37), 37)
		a.Powers(powers)
		for n, want := 0, (Ext{1}); n < powers.Cols; n, want = n+1, want.Mul(a) {
			if (Ext{powers.Row(0)[n], powers.Row(1)[n], powers.Row(2)[n]}) != want {
				t.Fatalf("power %d of %v is wrong", n, a)
			}
		}
	}
}

func TestScratchHandsOutDisjointZeros(t *testing.T) {
	var pool Pool
	for round := range 4 { // Blocks are added, reused, and outgrown.
		s := pool.Get()
		var vectors [][]Element
		for _, n := range []int{1, 0, 13, minBlock * (round/2 + 1), 8, minBlock - 8} {
			v := s.Vector(n)
			if !slices.Equal(v, make([]Element, n)) || cap(v) != n {
				t.Fatalf("round %d: a vector of %d is dirty or can grow into its neighbour", round, n)
			}
			copy(v, randomVector(n))
			vectors = append(vectors, v)
		}
		s.Release()
		if all := slices.Concat(vectors...); slices.Max(all) != 0 {
			t.Fatalf("round %d: Release left values behind", round)
		}
	}
}
