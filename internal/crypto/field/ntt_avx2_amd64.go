//go:build !purego

package field

import (
	"math/bits"
	"slices"
)

// These transforms take two layers in each pass over the vector. If the number
// of layers is odd, the one at the root goes alone.

func newForwardAVX2(d *Domain) transform {
	twiddles, first := floatTwiddles(d.twiddles(1)), firstPairedNode(d.size)
	return func(dst, src []Element) {
		if first == 1 {
			toFloatsAVX2(dst, src)
		} else {
			forwardRootAVX2(dst, src, twiddles[1])
		}
		for nodes, quarter := first, d.size/4/first; quarter > 1; nodes, quarter = 4*nodes, quarter/4 {
			forwardPassAVX2(&dst[0], nodes, quarter, &twiddles[0])
		}
		forwardLeavesAVX2(dst, &twiddles[0])
	}
}

func newInverseAVX2(d *Domain) transform {
	inverses, overSize := d.twiddles(inverting), Inv(Element(d.size))
	twiddles, first := floatTwiddles(inverses), firstPairedNode(d.size)
	scale, scaledTwiddle := centeredFloat(overSize), centeredFloat(Mul(overSize, inverses[1]))
	return func(dst, src []Element) {
		inverseLeavesAVX2(dst, src, &twiddles[0])
		for nodes, quarter := d.size/16, 4; nodes >= first; nodes, quarter = nodes/4, 4*quarter {
			inversePassAVX2(&dst[0], nodes, quarter, &twiddles[0])
		}
		if first == 1 {
			scaleToElementsAVX2(dst, scale)
		} else {
			inverseRootAVX2(dst, scale, scaledTwiddle)
		}
	}
}

// firstPairedNode is 1 if a transform has an even number of layers, or else 2.
func firstPairedNode(size int) int { return 1 + bits.TrailingZeros(uint(size))%2 }

func centeredFloat(a Element) float64 { return float64(Centered(a)) }

// floatTwiddles converts a table in heap order. In the last layer, it puts the
// left children of every four nodes before their right children.
func floatTwiddles(table []Element) []float64 {
	floats := make([]float64, len(table))
	for i, twiddle := range table {
		floats[i] = centeredFloat(twiddle)
	}
	for c := range slices.Chunk(floats[len(floats)/2:], 8) {
		copy(c, []float64{c[0], c[2], c[4], c[6], c[1], c[3], c[5], c[7]})
	}
	return floats
}

// forwardPassAVX2 takes floats through the layer that has the given number of
// nodes, each of 4·quarter elements, and through the layer below it.
//
//go:noescape
func forwardPassAVX2(v *Element, nodes, quarter int, twiddles *float64)

//go:noescape
func inversePassAVX2(v *Element, nodes, quarter int, twiddles *float64)

// forwardLeavesAVX2 takes floats through the last two layers, and leaves elements.
//
//go:noescape
func forwardLeavesAVX2(v []Element, twiddles *float64)

//go:noescape
func inverseLeavesAVX2(dst, src []Element, twiddles *float64)

// forwardRootAVX2 takes elements through the first layer, and leaves floats.
//
//go:noescape
func forwardRootAVX2(dst, src []Element, twiddle float64)

//go:noescape
func inverseRootAVX2(v []Element, scale, scaledTwiddle float64)

//go:noescape
func toFloatsAVX2(dst, src []Element)

//go:noescape
func scaleToElementsAVX2(v []Element, scale float64)
