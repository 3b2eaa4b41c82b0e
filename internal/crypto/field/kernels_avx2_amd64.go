//go:build !purego

package field

import "math"

func avx2Kernels() kernelSet {
	return kernelSet{
		name: "AVX2",

		addVec: withTail(addVecAVX2, addVec), subVec: withTail(subVecAVX2, subVec),
		mulVec: withTail(mulVecAVX2, mulVec), mulAddVec: withTail(mulAddVecAVX2, mulAddVec),
		scaleVec: scaleWithTail(scaleVecAVX2, scaleVec), scaleAddVec: scaleWithTail(scaleAddVecAVX2, scaleAddVec),
		tritDefects: mapWithTail(tritDefectsAVX2, tritDefects), fromTrits: mapWithTail(fromTritsAVX2, fromTrits),

		dot: dotByFours, dots: dotsByThree, combine: combineByStrips, sumProducts: sumProductsByStrips,

		pack: pack, unpack: unpackByGroupsAVX2, sample: sampleByFours,
		newForward: newForwardAVX2, newInverse: newInverseAVX2,
	}
}

// splats holds the assembly's constants, each once for every lane.
type splats struct {
	modulus, overQ, rounder, one, two52, two52PlusQ, two103, splitter [4]float64
	q, low51, two51ModQ                                               [4]uint64
}

const (
	rounder = 3 << 51
	two103  = 1 << 103
)

var avx2Constants = splats{
	modulus: splat[float64](Q), overQ: splat(1.0 / Q), rounder: splat[float64](rounder), one: splat(1.0),
	two52: splat[float64](1 << 52), two52PlusQ: splat[float64](1<<52 + Q),
	two103: splat[float64](two103), splitter: splat[float64](two103 + rounder),
	q: splat[uint64](Q), low51: splat[uint64](elementMask), two51ModQ: splat[uint64](1<<51 - Q),
}

func splat[T any](x T) [4]T { return [4]T{x, x, x, x} }

// The assembly takes whole registers of four elements, and plain Go the rest.

func wholeFours(n int) int { return n &^ 3 }

func withTail(body, tail func(dst, a, b []Element)) func(dst, a, b []Element) {
	return func(dst, a, b []Element) {
		n := wholeFours(len(dst))
		if body(dst[:n], a, b); n < len(dst) {
			tail(dst[n:], a[n:], b[n:])
		}
	}
}

func scaleWithTail(body, tail func(dst, a []Element, c Element)) func(dst, a []Element, c Element) {
	return func(dst, a []Element, c Element) {
		n := wholeFours(len(dst))
		if body(dst[:n], a, c); n < len(dst) {
			tail(dst[n:], a[n:], c)
		}
	}
}

func mapWithTail[T any](body, tail func(dst []Element, a []T)) func(dst []Element, a []T) {
	return func(dst []Element, a []T) {
		n := wholeFours(len(dst))
		if body(dst[:n], a); n < len(dst) {
			tail(dst[n:], a[n:])
		}
	}
}

// sumStart returns the values from which the halves of a sum of products start.
// They cancel what ADD_PRODUCT adds besides the products, and keep FINISH_SUM positive.
func sumStart(products int) (hi, lo uint64) {
	n := uint64(products)
	return -n * math.Float64bits(two103), 4096*Q - n*math.Float64bits(rounder)
}

// dotStart counts the products by zero that fill an inner product's first register.
func dotStart(length int) (hi, lo uint64) { return sumStart(wholeFours(length + 3)) }

func dotByFours(a, b []Element) Element {
	if len(a) < 4 {
		return dot(a, b)
	}
	hi, lo := dotStart(len(a))
	return dotAVX2(a, b, hi, lo)
}

// dotsByThree keeps three rows of b in the nearest cache while a streams past.
// Often b has just three, for the parts of an Ext.
func dotsByThree(dst, a, b Matrix) {
	const longest = 2048 // see FINISH_SUM
	if a.Cols < 4 || a.Cols > longest {
		dots(dst, a, b)
		return
	}
	hi, lo := dotStart(a.Cols)
	var sums [4]Element
	for j := 0; j < b.Rows; j += 3 {
		var three [3]*Element
		for k := range three {
			three[k] = &b.Row(min(j+k, b.Rows-1))[0]
		}
		for i := range a.Rows {
			dot3AVX2(&sums, a.Row(i), &three, hi, lo)
			copy(dst.Row(i)[j:], sums[:3])
		}
	}
}

// stripAVX2 is how many columns the assembly sums at a time. The last strip ends
// at the last column, and so may work some out a second time.
const stripAVX2 = 16

func combineByStrips(dst, weights []Element, m Matrix) {
	if len(dst) < stripAVX2 {
		combine(dst, weights, m)
		return
	}
	hi, lo := sumStart(m.Rows)
	for from := 0; from < len(dst); from += stripAVX2 {
		j := min(from, len(dst)-stripAVX2)
		combineAVX2(&dst[j], weights, &m.data[j], m.stride, hi, lo)
	}
}

func sumProductsByStrips(dst []Element, a, b Matrix) {
	if len(dst) < stripAVX2 {
		sumProducts(dst, a, b)
		return
	}
	hi, lo := sumStart(a.Rows)
	for from := 0; from < len(dst); from += stripAVX2 {
		j := min(from, len(dst)-stripAVX2)
		sumProductsAVX2(&dst[j], a.Rows, &a.data[j], a.stride, &b.data[j], b.stride, hi, lo)
	}
}

func unpackByGroupsAVX2(dst []Element, src []byte) bool {
	groups := len(dst) / group
	inRange := unpackAVX2(dst[:groups*group], src)
	return unpack(dst[groups*group:], src[groups*Bits:]) && inRange
}

// sampleByFours makes the same bet as sampleAll.
func sampleByFours(dst []Element, random []byte) int {
	n := wholeFours(len(dst))
	if !maskWordsAVX2(dst[:n], random) {
		n = 0
	}
	return n + sample(dst[n:], random[8*n:])
}

//go:noescape
func addVecAVX2(dst, a, b []Element)

//go:noescape
func subVecAVX2(dst, a, b []Element)

//go:noescape
func mulVecAVX2(dst, a, b []Element)

//go:noescape
func mulAddVecAVX2(dst, a, b []Element)

//go:noescape
func scaleVecAVX2(dst, a []Element, c Element)

//go:noescape
func scaleAddVecAVX2(dst, a []Element, c Element)

//go:noescape
func tritDefectsAVX2(dst, a []Element)

//go:noescape
func fromTritsAVX2(dst []Element, trits []int8)

//go:noescape
func dotAVX2(a, b []Element, hi, lo uint64) Element

// dot3AVX2 sets the first three entries of dst to a's inner products with the rows at b.
//
//go:noescape
func dot3AVX2(dst *[4]Element, a []Element, b *[3]*Element, hi, lo uint64)

//go:noescape
func combineAVX2(dst *Element, weights []Element, rows *Element, stride int, hi, lo uint64)

//go:noescape
func sumProductsAVX2(dst *Element, rows int, a *Element, aStride int, b *Element, bStride int, hi, lo uint64)

//go:noescape
func unpackAVX2(dst []Element, src []byte) (inRange bool)

// maskWordsAVX2 sets dst to the low 51 bits of each word of src.
//
//go:noescape
func maskWordsAVX2(dst []Element, src []byte) (inRange bool)
