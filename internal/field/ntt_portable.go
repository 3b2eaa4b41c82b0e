package field

import "math/bits"

// These are the transforms in plain Go. Q leaves 13 bits of a word unused, so
// values may grow from layer to layer, and are made elements only at the end.
// Each pass over the vector does two layers.

// A twiddle is a factor, with what Shoup's method needs to multiply by it.
type twiddle struct{ factor, shoup uint64 }

func newTwiddles(factors []Element) []twiddle {
	table := make([]twiddle, len(factors))
	for i, factor := range factors {
		table[i] = twiddle{factor, shoupFactor(factor)}
	}
	return table
}

// times returns a number below 2Q that stands for the product. x must be below 2^62.
func (w *twiddle) times(x uint64) uint64 {
	quotient, _ := bits.Mul64(x, w.shoup)
	return x*w.factor - quotient*Q
}

// shrink returns a number below 2Q that stands for x.
func shrink(x uint64) uint64 { return x - x>>Bits*Q }

// split is a Cooley-Tukey butterfly. Its results exceed x by at most 2Q.
func (w *twiddle) split(x, y uint64) (uint64, uint64) {
	y = w.times(y)
	return x + y, x + 2*Q - y
}

// join is a Gentleman-Sande butterfly, for y up to 4Q. Its second result is below 2Q.
func (w *twiddle) join(x, y uint64) (uint64, uint64) { return x + y, w.times(x + 4*Q - y) }

// quarters cuts up the part of v that belongs to a node of the given layer.
func quarters(v []Element, size int) (a, b, c, d []Element) {
	return v[:size], v[size:][:size], v[2*size:][:size], v[3*size:][:size]
}

func oddLayers(size int) bool { return bits.TrailingZeros(uint(size))%2 == 1 }

// newForward's values stay below 33Q, since there are at most 16 layers.
func newForward(d *Domain) transform {
	twiddles := newTwiddles(d.twiddles(1))
	return func(dst, src []Element) {
		copy(dst, src)
		nodes := 1
		if oddLayers(d.size) {
			low, high := dst[:d.size/2], dst[d.size/2:]
			for i := range low {
				low[i], high[i] = twiddles[1].split(low[i], high[i])
			}
			nodes = 2
		}
		for ; nodes < d.size/4; nodes *= 4 {
			size := d.size / nodes / 4
			for i := range nodes {
				splitTwice(dst[4*size*i:], size, &twiddles[nodes+i], (*[2]twiddle)(twiddles[2*(nodes+i):]))
			}
		}
		for i := range nodes {
			v, w, below := (*[4]Element)(dst[4*i:]), &twiddles[nodes+i], (*[2]twiddle)(twiddles[2*(nodes+i):])
			a, c := w.split(v[0], v[2])
			b, d := w.split(v[1], v[3])
			a, b = below[0].split(a, b)
			v[0], v[1] = reduceOnce(shrink(a)), reduceOnce(shrink(b))
			c, d = below[1].split(c, d)
			v[2], v[3] = reduceOnce(shrink(c)), reduceOnce(shrink(d))
		}
	}
}

// splitTwice takes the first four quarters of v through a node and its two children.
func splitTwice(v []Element, size int, w *twiddle, below *[2]twiddle) {
	as, bs, cs, ds := quarters(v, size)
	for i := range as {
		a, c := w.split(as[i], cs[i])
		b, d := w.split(bs[i], ds[i])
		as[i], bs[i] = below[0].split(a, b)
		cs[i], ds[i] = below[1].split(c, d)
	}
}

// newInverse's values are below 2Q between passes.
func newInverse(d *Domain) transform {
	twiddles, overSize := newTwiddles(d.twiddles(inverting)), Inv(Element(d.size))
	return func(dst, src []Element) {
		copy(dst, src)
		for nodes := d.size / 4; nodes > 0; nodes /= 4 {
			size := d.size / nodes / 4
			for i := range nodes {
				joinTwice(dst[4*size*i:], size, &twiddles[nodes+i], (*[2]twiddle)(twiddles[2*(nodes+i):]))
			}
		}
		if oddLayers(d.size) {
			low, high := dst[:d.size/2], dst[d.size/2:]
			for i := range low {
				low[i], high[i] = twiddles[1].join(low[i], high[i])
			}
		}
		scaleVec(dst, dst, overSize)
	}
}

// joinTwice undoes splitTwice, but for a factor of four, given the inverse twiddles.
func joinTwice(v []Element, size int, w *twiddle, below *[2]twiddle) {
	as, bs, cs, ds := quarters(v, size)
	for i := range as {
		a, b := below[0].join(as[i], bs[i])
		c, d := below[1].join(cs[i], ds[i])
		a, cs[i] = w.join(a, c)
		b, ds[i] = w.join(b, d)
		as[i], bs[i] = shrink(a), shrink(b)
	}
}
