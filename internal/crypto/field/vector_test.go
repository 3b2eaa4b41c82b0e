package field

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// testLengths covers every remainder that an unrolled loop could leave.
func testLengths() []int {
	lengths := []int{189, 255, 256, 257, 576, 1023, 1024, 1025, 2238}
	for n := 1; n <= 70; n++ {
		lengths = append(lengths, n)
	}
	return lengths
}

func TestVectorOperationsAgreeWithScalarOnes(t *testing.T) {
	type e = Element
	operations := map[string]struct {
		vector func(dst, a, b []e)
		scalar func(dst, a, b, firstOfB e) e
	}{
		"AddVec":      {AddVec, func(_, a, b, _ e) e { return Add(a, b) }},
		"SubVec":      {SubVec, func(_, a, b, _ e) e { return Sub(a, b) }},
		"MulVec":      {MulVec, func(_, a, b, _ e) e { return Mul(a, b) }},
		"MulAddVec":   {MulAddVec, func(dst, a, b, _ e) e { return Add(dst, Mul(a, b)) }},
		"NegVec":      {func(dst, a, _ []e) { NegVec(dst, a) }, func(_, a, _, _ e) e { return Neg(a) }},
		"ScaleVec":    {func(dst, a, b []e) { ScaleVec(dst, a, b[0]) }, func(_, a, _, c e) e { return Mul(a, c) }},
		"ScaleAddVec": {func(dst, a, b []e) { ScaleAddVec(dst, a, b[0]) }, func(dst, a, _, c e) e { return Add(dst, Mul(a, c)) }},
		"TritDefects": {func(dst, a, _ []e) { TritDefects(dst, a) }, func(_, a, _, _ e) e { return Sub(Pow(a, 3), a) }},
	}
	const guard = 12345 // stands just past the destination
	for name, op := range operations {
		for _, n := range testLengths() {
			for _, a := range testVectors(n) {
				for _, b := range testVectors(n) {
					dst, inPlace := append(slices.Clone(b), guard), slices.Clone(a)
					op.vector(dst[:n], a, b)
					op.vector(inPlace, inPlace, b)
					for i := range n {
						if dst[i] != op.scalar(b[i], a[i], b[i], b[0]) || inPlace[i] != op.scalar(a[i], a[i], b[i], b[0]) {
							t.Fatalf("%s of length %d is wrong at %d, for %d and %d", name, n, i, a[i], b[i])
						}
					}
					if dst[n] != guard {
						t.Fatalf("%s of length %d writes past the end", name, n)
					}
				}
			}
		}
	}
}

func bigDot(a, b []Element) Element {
	sum, term := new(big.Int), new(big.Int)
	for i := range a {
		sum.Add(sum, term.Mul(toBig(a[i]), toBig(b[i])))
	}
	return reduceBig(sum)
}

func TestDotPowersAndFromTrits(t *testing.T) {
	for _, n := range append(testLengths(), 40000) {
		for _, a := range testVectors(n) {
			for _, b := range testVectors(n) {
				if got, want := Dot(a, b), bigDot(a, b); got != want {
					t.Fatalf("Dot of length %d = %d, want %d", n, got, want)
				}
			}
		}
		powers, lifted, trits := make([]Element, n), make([]Element, n), make([]int8, n)
		for i := range trits {
			trits[i] = int8(rand.Uint32())
		}
		x := rand.Uint64N(Q)
		Powers(powers, x)
		FromTrits(lifted, trits)
		for i := range n {
			if powers[i] != Pow(x, uint64(i)) || Centered(lifted[i]) != int64(trits[i]) || lifted[i] >= Q {
				t.Fatalf("length %d: Powers or FromTrits is wrong at %d", n, i)
			}
		}
	}
}

// testMatrices returns views that are narrower than the rows beneath them.
func testMatrices(rows, cols int) (matrices []Matrix) {
	for _, v := range testVectors(rows * (cols + 3)) {
		matrices = append(matrices, AsMatrix(v, cols+3).ColRange(1, cols+1))
	}
	return matrices
}

func column(m Matrix, j int) (v []Element) {
	for i := range m.Rows {
		v = append(v, m.Row(i)[j])
	}
	return v
}

func TestColumnSums(t *testing.T) {
	sizes := [][2]int{{maxProducts, 9}, {maxProducts, 70}, {118, 576}}
	for _, cols := range testLengths() {
		sizes = append(sizes, [2]int{1 + cols%7, cols})
	}
	for _, size := range sizes {
		rows, cols := size[0], size[1]
		others := testMatrices(rows, cols)
		for i, a := range testMatrices(rows, cols) {
			b, weights := others[i], column(others[i], 0)
			combined, products := randomVector(cols), randomVector(cols)
			Combine(combined, weights, a)
			SumProducts(products, a, b)
			for j := range cols {
				if combined[j] != bigDot(weights, column(a, j)) || products[j] != bigDot(column(a, j), column(b, j)) {
					t.Fatalf("%d by %d: Combine or SumProducts is wrong in column %d", rows, cols, j)
				}
			}
		}
	}
}

func TestCombineTakesAnyNumberOfRows(t *testing.T) {
	for _, rows := range []int{maxProducts + 1, 2 * maxProducts, 5000} {
		for _, m := range testMatrices(rows, 19) {
			weights, combined := column(m, 0), randomVector(m.Cols)
			Combine(combined, weights, m)
			for j, got := range combined {
				if got != bigDot(weights, column(m, j)) {
					t.Fatalf("%d rows: column %d is wrong", rows, j)
				}
			}
		}
	}
}

func TestDots(t *testing.T) {
	for n, cols := range append(testLengths(), 20000) {
		aRows, bRows := 1+n%9, 1+n/9
		others := testMatrices(bRows, cols)
		for i, a := range testMatrices(aRows, cols) {
			b, dst := others[i], testMatrices(aRows, bRows)[0]
			Dots(dst, a, b)
			for i := range aRows {
				for j, got := range dst.Row(i) {
					if got != bigDot(a.Row(i), b.Row(j)) {
						t.Fatalf("%d and %d rows of %d: entry (%d, %d) is wrong", aRows, bRows, cols, i, j)
					}
				}
			}
		}
	}
}
