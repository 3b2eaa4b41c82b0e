//go:build !purego

package field

// avx512Kernels needs the 52-bit multiplier, IFMA.
func avx512Kernels() kernelSet {
	return kernelSet{
		name: "AVX-512",

		addVec: addVecAVX512, subVec: subVecAVX512, mulVec: mulVecAVX512, mulAddVec: mulAddVecAVX512,
		tritDefects: tritDefectsAVX512, fromTrits: fromTritsAVX512,
		scaleVec:    func(dst, a []Element, c Element) { scaleVecAVX512(dst, a, c, shoupFactor52(c)) },
		scaleAddVec: func(dst, a []Element, c Element) { scaleAddVecAVX512(dst, a, c, shoupFactor52(c)) },

		dot:  dotAVX512,
		dots: dotsByFour,
		combine: func(dst, weights []Element, m Matrix) {
			combineAVX512(dst, weights, &m.data[0], m.stride)
		},
		sumProducts: func(dst []Element, a, b Matrix) {
			sumProductsAVX512(dst, a.Rows, &a.data[0], a.stride, &b.data[0], b.stride)
		},

		pack: packByGroups, unpack: unpackByGroups, sample: sampleAll,
		newForward: newForwardAVX512, newInverse: newInverseAVX512,
	}
}

// group is the number of elements in a vector register.
const lanes = 8

// shoupFactor52 is shoupFactor for a multiplier of 52 bits.
func shoupFactor52(c Element) uint64 { return shoupFactor(c) >> 12 }

// dotsByFour keeps four rows of b in the nearest cache while a streams past.
func dotsByFour(dst, a, b Matrix) {
	const longest = 2048 // see REDUCE
	if a.Cols > longest {
		dots(dst, a, b)
		return
	}
	for j := 0; j < b.Rows; j += 4 {
		var four [4]*Element
		for k := range four {
			four[k] = &b.Row(min(j+k, b.Rows-1))[0]
		}
		for i := range a.Rows {
			dot4AVX512(dst.Row(i)[j:min(j+4, b.Rows)], a.Row(i), &four)
		}
	}
}

// The assembly packs and unpacks whole groups, and plain Go the rest.

func packByGroups(dst []byte, v []Element) {
	groups := len(v) / group
	packAVX512(dst, v[:groups*group])
	pack(dst[groups*Bits:], v[groups*group:])
}

func unpackByGroups(dst []Element, src []byte) bool {
	groups := len(dst) / group
	largest := unpackAVX512(dst[:groups*group], src)
	return unpack(dst[groups*group:], src[groups*Bits:]) && largest < Q
}

// sampleAll bets that no value needs skipping, and loses once in 2^34 values.
func sampleAll(dst []Element, random []byte) int {
	if largest := maskWordsAVX512(dst, random); largest >= Q {
		return sample(dst, random)
	}
	return len(dst)
}

//go:noescape
func addVecAVX512(dst, a, b []Element)

//go:noescape
func subVecAVX512(dst, a, b []Element)

//go:noescape
func mulVecAVX512(dst, a, b []Element)

//go:noescape
func mulAddVecAVX512(dst, a, b []Element)

//go:noescape
func scaleVecAVX512(dst, a []Element, c Element, factor uint64)

//go:noescape
func scaleAddVecAVX512(dst, a []Element, c Element, factor uint64)

//go:noescape
func tritDefectsAVX512(dst, a []Element)

//go:noescape
func fromTritsAVX512(dst []Element, trits []int8)

//go:noescape
func dotAVX512(a, b []Element) Element

// dot4AVX512 sets dst, of up to four entries, to a's inner products with the rows at b.
//
//go:noescape
func dot4AVX512(dst, a []Element, b *[4]*Element)

//go:noescape
func combineAVX512(dst, weights []Element, rows *Element, stride int)

//go:noescape
func sumProductsAVX512(dst []Element, rows int, a *Element, aStride int, b *Element, bStride int)

//go:noescape
func packAVX512(dst []byte, v []Element)

//go:noescape
func unpackAVX512(dst []Element, src []byte) (largest uint64)

// maskWordsAVX512 sets dst to the low 51 bits of each word of src.
//
//go:noescape
func maskWordsAVX512(dst []Element, src []byte) (largest uint64)
