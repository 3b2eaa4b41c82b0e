package field

import "slices"

// These are the transforms that WebAssembly uses. They are compiled everywhere
// so that the ordinary tests cover them.

// newTextbookForward makes a transform of Cooley-Tukey butterflies.
func newTextbookForward(d *Domain) transform {
	twiddles := d.twiddles(1)
	return func(dst, src []Element) {
		copy(dst, src)
		for half := d.size / 2; half >= 1; half /= 2 {
			node := d.size / (2 * half)
			for block := range slices.Chunk(dst, 2*half) {
				for i, x := range block[:half] {
					y := Mul(block[half+i], twiddles[node])
					block[i], block[half+i] = Add(x, y), Sub(x, y)
				}
				node++
			}
		}
	}
}

// newTextbookInverse makes a transform of Gentleman-Sande butterflies.
func newTextbookInverse(d *Domain) transform {
	twiddles, overSize := d.twiddles(inverting), Inv(Element(d.size))
	return func(dst, src []Element) {
		ScaleVec(dst, src, overSize)
		for half := 1; half < d.size; half *= 2 {
			node := d.size / (2 * half)
			for block := range slices.Chunk(dst, 2*half) {
				for i, x := range block[:half] {
					y := block[half+i]
					block[i], block[half+i] = Add(x, y), Mul(Sub(x, y), twiddles[node])
				}
				node++
			}
		}
	}
}
