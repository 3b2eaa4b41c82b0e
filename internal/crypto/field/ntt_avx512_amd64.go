//go:build !purego

package field

// tile is how many elements the assembly holds in registers. It takes them
// through the six layers whose butterflies stay within a tile. Each other layer
// is a pass over the whole vector.
const tile = 64

// shoupTable holds constants and their factors for Shoup's multiplication.
type shoupTable struct{ values, factors []uint64 }

func newShoupTable(values []Element) shoupTable {
	factors := make([]uint64, len(values))
	for i, value := range values {
		factors[i] = shoupFactor52(value)
	}
	return shoupTable{values, factors}
}

func newForwardAVX512(d *Domain) transform {
	if d.size <= tile {
		return newForward(d) // The tiles need the bias that an earlier layer adds.
	}
	twiddles := newShoupTable(d.twiddles(1))
	return func(dst, src []Element) {
		for node, half := 1, d.size/2; half >= tile; node, half = 2*node, half/2 {
			forwardLayerAVX512(dst, src, half, &twiddles.values[node], &twiddles.factors[node])
			src = dst
		}
		forwardTilesAVX512(dst, &twiddles.values[0], &twiddles.factors[0])
	}
}

// newInverseAVX512 does not run the forward butterflies backward, since those
// sums would double at each layer and need reducing. A domain's points are x·ω^i
// in bit-reversed order, for a root of unity ω. So a cyclic transform by 1/ω,
// with the same butterflies as the forward one, gives coefficient k times size·x^k.
func newInverseAVX512(d *Domain) transform {
	twiddles := newShoupTable(cyclicTwiddles(d.size))
	scales := make([]Element, d.size)
	Powers(scales, Inv(constant(d.node*d.size)))
	ScaleVec(scales, scales, Inv(Element(d.size)))
	untwist := newShoupTable(scales)
	return func(dst, src []Element) {
		inverseTilesAVX512(dst, src, &twiddles.values[0], &twiddles.factors[0])
		for half := tile; half < d.size; half *= 2 {
			inverseLayerAVX512(dst, half, &twiddles.values[lanes+half], &twiddles.factors[lanes+half])
		}
		untwistAVX512(dst, &untwist.values[0], &untwist.factors[0])
	}
}

// cyclicTwiddles lists the twiddle factors for butterflies that reach 2, 4, 8, …
// places. Those for 2 and 4 are repeated to fill a register each.
func cyclicTwiddles(size int) []Element {
	table := make([]Element, 0, lanes+size)
	for half := 2; half < size; half *= 2 {
		layer := make([]Element, half)
		Powers(layer, Inv(constant(half)))
		for _, twiddle := range layer {
			for range max(1, lanes/half) {
				table = append(table, twiddle)
			}
		}
	}
	return table
}

// forwardLayerAVX512 uses one twiddle factor for each block of 2·half elements.
//
//go:noescape
func forwardLayerAVX512(dst, src []Element, half int, twiddles, factors *uint64)

// forwardTilesAVX512 takes the whole table, in heap order, and reduces its output.
//
//go:noescape
func forwardTilesAVX512(v []Element, twiddles, factors *uint64)

//go:noescape
func inverseTilesAVX512(dst, src []Element, twiddles, factors *uint64)

// inverseLayerAVX512 uses the same half twiddle factors for each block.
//
//go:noescape
func inverseLayerAVX512(v []Element, half int, twiddles, factors *uint64)

// untwistAVX512 multiplies entry by entry, and reduces its output.
//
//go:noescape
func untwistAVX512(v []Element, scales, factors *uint64)
