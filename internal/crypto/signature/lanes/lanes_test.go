package lanes

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func needLanes(t *testing.T) *rand.ChaCha8 {
	if !Available {
		t.Skip("this processor lacks AVX-512 IFMA")
	}
	return rand.NewChaCha8([32]byte{})
}

func (n number) big() *big.Int {
	sum := new(big.Int)
	for _, limb := range slices.Backward(n[:]) {
		sum.Lsh(sum, 51).Add(sum, new(big.Int).SetUint64(limb))
	}
	return sum
}

func (e *element) raw(lane int) (n number) {
	for i := range n {
		n[i] = e[i][lane]
	}
	return n
}

func TestArithmeticAgreesWithBigNumbersAtEveryEdge(t *testing.T) {
	random := rand.New(needLanes(t))
	edges := []uint64{0, 1, 18, 19, low51 - 19, low51 - 18, low51 - 17, low51, low51, low51, low51 + 1, 1<<52 - 38, 1<<52 - 2, 1<<52 - 1, 1<<52 - 1}
	for round := range 5000 {
		var a, b, product, sum, difference element
		for _, e := range []*element{&a, &b} {
			for i := range e {
				for lane := range width {
					if e[i][lane] = edges[random.IntN(len(edges))]; random.IntN(4) < round%5 {
						e[i][lane] = random.Uint64() >> 12
					}
				}
			}
		}
		a.set(0, number{low51 - 20 + uint64(round%40), low51, low51, low51, low51 << (round / 40 % 2)}) // about p, or 2p
		multiply(&product, &a, &b)
		addAndSubtract(&sum, &difference, &a, &b)
		for lane := range width {
			x, y := a.raw(lane).big(), b.raw(lane).big()
			for got, want := range map[*element]*big.Int{
				&a: new(big.Int).Set(x), &product: new(big.Int).Mul(x, y), &sum: new(big.Int).Add(x, y), &difference: new(big.Int).Sub(x, y),
			} {
				raw, reduced := got.raw(lane), got.reduced(lane)
				if reduced.big().Cmp(want.Mod(want, prime)) != 0 || slices.Max(reduced[:]) > low51 || (got != &a && slices.Max(raw[:]) >= 1<<51+1<<18) {
					t.Fatalf("of %x and %x: got %x, want %x", a.raw(lane), b.raw(lane), raw, want)
				}
			}
		}
	}
}

func encode(p *curve.EdwardsPoint) [32]byte { return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p) }

func TestOnlyCanonicalPointsAreRead(t *testing.T) {
	random := needLanes(t)
	var encodings [][32]byte
	for low := range 256 {
		nearPrime := [32]byte(slices.Repeat([]byte{0xff}, 32))
		nearPrime[0] = byte(low)
		encodings = append(encodings, [32]byte{byte(low)}, nearPrime)
	}
	for _, small := range curve.EIGHT_TORSION {
		encodings = append(encodings, encode(small))
	}
	for range 1000 {
		var some [32]byte
		random.Read(some[:])
		encodings = append(encodings, some)
	}
	for i, encoded := range encodings {
		for range 2 {
			encoded[31] ^= 0x80
			theirs, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
			want := err == nil && encode(theirs) == encoded && theirs.Equal(curve.NewEdwardsPoint().Neg(theirs)) == 0
			terms := slices.Repeat([]Term{{Point: encode(curve.ED25519_BASEPOINT_POINT)}}, width)
			terms[i%width].Point = encoded
			if got := SumIsOfSmallOrder(terms); got != want {
				t.Errorf("%x is read: %v", encoded, got)
			}
		}
	}
}

func TestSumsAgreeWithTheLibrary(t *testing.T) {
	random := needLanes(t)
	someScalar := func() *scalar.Scalar {
		s, _ := scalar.New().SetRandom(random)
		return s
	}
	for count := range 70 {
		var terms []Term
		sum := curve.NewEdwardsPoint().Identity()
		for i := range count {
			p, multiplier := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, someScalar()), someScalar()
			if i > count/2 {
				multiplier = scalar.NewFromUint64(random.Uint64() >> i)
			}
			p.Add(p, curve.EIGHT_TORSION[random.Uint64()%8])
			sum.Add(sum, curve.NewEdwardsPoint().Mul(p, multiplier))
			terms = append(terms, Term{encode(p), multiplier.ToRadix16()})
		}
		sum.Add(sum, curve.EIGHT_TORSION[1])
		terms = append(terms, Term{encode(sum), [64]int8{-1}})
		if !SumIsOfSmallOrder(terms) {
			t.Errorf("%d terms, less their sum, do not vanish", count)
		}
		for i := range count {
			digit := &terms[i].Digits[random.Uint64()%64]
			was := *digit
			if *digit++; SumIsOfSmallOrder(terms) {
				t.Errorf("%d terms vanish, though term %d has been altered", count, i)
			}
			*digit = was
		}
	}
}
