package field

// These are the transforms in plain Go. Like Harvey's, they reduce lazily. But an
// element leaves 13 bits of a word spare, so no butterfly needs a comparison,
// which some compilers would turn into a branch on a secret.

// A twiddle is a factor with what mulShoup needs of it.
type twiddle struct{ value, factor uint64 }

func newTwiddles(values []Element) []twiddle {
	table := make([]twiddle, len(values))
	for i, value := range values {
		table[i] = twiddle{value, shoupFactor(value)}
	}
	return table
}

// times returns x·w in [0, 2Q), for any x below 2^62.
func (w twiddle) times(x uint64) uint64 { return mulShoupLazy(x, w.value, w.factor) }

// shrink maps any word to [0, 2Q), by taking off one Q for each 2^51 in it.
func shrink(x uint64) uint64 { return x - (x>>Bits)*Q }

// newForward makes a transform of Cooley-Tukey butterflies. Each of at most 16 layers adds at most 2Q to an entry.
func newForward(d *Domain) transform {
	twiddles := newTwiddles(d.twiddles(1))
	return func(dst, src []Element) {
		copy(dst, src)
		// Two layers at a time halve the loads and stores. An odd one goes first.
		blocks := 1
		if hasOddLayer(d.size) {
			forwardLayer(dst, twiddles[1])
			blocks = 2
		}
		for ; blocks < d.size; blocks *= 4 {
			forwardTwoLayers(dst, twiddles[blocks:2*blocks], twiddles[2*blocks:4*blocks])
		}
		for i, x := range dst {
			dst[i] = reduceOnce(shrink(x))
		}
	}
}

func hasOddLayer(size int) bool { return size&0x55555555 == 0 }

func forwardLayer(v []uint64, w twiddle) {
	low, high := v[:len(v)/2], v[len(v)/2:]
	for i, x := range low {
		y := w.times(high[i])
		low[i], high[i] = x+y, x+2*Q-y
	}
}

// quarters cuts four runs of n entries off the front of v.
func quarters(v []uint64, n int) (a, b, c, d, rest []uint64) {
	return v[:n], v[n:][:n], v[2*n:][:n], v[3*n:][:n], v[4*n:]
}

// forwardTwoLayers splits each of v's blocks in four, by a twiddle of upper and two of lower.
func forwardTwoLayers(v []uint64, upper, lower []twiddle) {
	n := len(v) / (4 * len(upper))
	for k, w := range upper {
		a, b, c, d, rest := quarters(v, n)
		left, right := lower[2*k], lower[2*k+1]
		for i := range a {
			y, z := w.times(c[i]), w.times(d[i])
			x0, x1 := a[i]+y, left.times(b[i]+z)
			x2, x3 := a[i]+2*Q-y, right.times(b[i]+2*Q-z)
			a[i], b[i], c[i], d[i] = x0+x1, x0+2*Q-x1, x2+x3, x2+2*Q-x3
		}
		v = rest
	}
}

// newInverse makes a transform of Gentleman-Sande butterflies. Entries are below 2Q between its passes.
func newInverse(d *Domain) transform {
	twiddles, overSize := newTwiddles(d.twiddles(inverting)), Inv(Element(d.size))
	return func(dst, src []Element) {
		copy(dst, src)
		for blocks := d.size / 4; blocks >= 1; blocks /= 4 {
			inverseTwoLayers(dst, twiddles[blocks:2*blocks], twiddles[2*blocks:4*blocks])
		}
		if hasOddLayer(d.size) {
			inverseLayer(dst, twiddles[1])
		}
		scaleVec(dst, dst, overSize)
	}
}

func inverseLayer(v []uint64, w twiddle) {
	low, high := v[:len(v)/2], v[len(v)/2:]
	for i, x := range low {
		low[i], high[i] = x+high[i], w.times(x+2*Q-high[i])
	}
}

func inverseTwoLayers(v []uint64, upper, lower []twiddle) {
	n := len(v) / (4 * len(upper))
	for k, w := range upper {
		a, b, c, d, rest := quarters(v, n)
		left, right := lower[2*k], lower[2*k+1]
		for i := range a {
			x0, x1 := a[i]+b[i], left.times(a[i]+2*Q-b[i])
			x2, x3 := c[i]+d[i], right.times(c[i]+2*Q-d[i])
			a[i], b[i], c[i], d[i] = shrink(x0+x2), shrink(x1+x3), w.times(x0+4*Q-x2), w.times(x1+2*Q-x3)
		}
		v = rest
	}
}
