package field

import "math/bits"

// These are the kernels in plain Go. Reslicing at the top of each lets the
// compiler drop its bounds checks.

func addVec(dst, a, b []Element) {
	a, b = a[:len(dst)], b[:len(dst)]
	for i := range dst {
		dst[i] = Add(a[i], b[i])
	}
}

func subVec(dst, a, b []Element) {
	a, b = a[:len(dst)], b[:len(dst)]
	for i := range dst {
		dst[i] = Sub(a[i], b[i])
	}
}

func mulVec(dst, a, b []Element) {
	a, b = a[:len(dst)], b[:len(dst)]
	for i := range dst {
		dst[i] = Mul(a[i], b[i])
	}
}

func mulAddVec(dst, a, b []Element) {
	a, b = a[:len(dst)], b[:len(dst)]
	for i := range dst {
		dst[i] = wide{lo: dst[i]}.addProduct(a[i], b[i]).reduce()
	}
}

func tritDefects(dst, a []Element) {
	a = a[:len(dst)]
	for i, x := range a {
		dst[i] = Mul(Sub(Mul(x, x), 1), x)
	}
}

// shoupFactor returns c·2^64/Q, short by less than 3, for mulShoup. It
// multiplies by 2^114/Q, kept to 64 bits after the point, since the time of a
// division would depend on c.
func shoupFactor(c Element) uint64 {
	const whole, fraction = 1 << 114 / Q, (1 << 178 / Q) & (1<<64 - 1)
	hi, lo := bits.Mul64(c, whole)
	extra, _ := bits.Mul64(c, fraction)
	lo, carry := bits.Add64(lo, extra, 0)
	return (hi+carry)<<14 | lo>>50
}

// mulShoup returns a·c by Shoup's method, which pays when c is used many times.
func mulShoup(a, c Element, factor uint64) Element { return reduceOnce(mulShoupLazy(a, c, factor)) }

// mulShoupLazy leaves its result in [0, 2Q). For a below 2^62, the quotient is short by at most one.
func mulShoupLazy(a uint64, c Element, factor uint64) uint64 {
	quotient, _ := bits.Mul64(a, factor)
	return a*c - quotient*Q
}

func scaleVec(dst, a []Element, c Element) {
	a, factor := a[:len(dst)], shoupFactor(c)
	for i := range dst {
		dst[i] = mulShoup(a[i], c, factor)
	}
}

func scaleAddVec(dst, a []Element, c Element) {
	a, factor := a[:len(dst)], shoupFactor(c)
	for i := range dst {
		dst[i] = Add(dst[i], mulShoup(a[i], c, factor))
	}
}

func fromTrits(dst []Element, trits []int8) {
	trits = trits[:len(dst)]
	for i := range dst {
		dst[i] = FromInt(int64(trits[i]))
	}
}

// dot takes at most maxProducts elements.
func dot(a, b []Element) Element {
	b = b[:len(a)]
	var sum wide
	i := 0
	for ; i+4 <= len(a); i += 4 {
		x, y := a[i:i+4:i+4], b[i:i+4:i+4]
		sum = sum.addProduct(x[0], y[0]).addProduct(x[1], y[1])
		sum = sum.addProduct(x[2], y[2]).addProduct(x[3], y[3])
	}
	for ; i < len(a); i++ {
		sum = sum.addProduct(a[i], b[i])
	}
	return sum.reduce()
}

func dots(dst, a, b Matrix) {
	for i := range a.Rows {
		out, row := dst.Row(i), a.Row(i)
		for j := range out {
			out[j] = longDot(dot, row, b.Row(j))
		}
	}
}

// strip is how many columns combine and sumProducts take at a time: few
// enough for their unreduced sums to stay in the nearest cache.
const strip = 256

func combine(dst, weights []Element, m Matrix) {
	for from := 0; from < len(dst); from += strip {
		var buffer [strip]wide
		sums := buffer[:min(strip, len(dst)-from)]
		for i, weight := range weights {
			row := m.Row(i)[from:][:len(sums)]
			for j := range sums {
				sums[j] = sums[j].addProduct(weight, row[j])
			}
		}
		reduceAll(dst[from:], sums)
	}
}

func sumProducts(dst []Element, a, b Matrix) {
	for from := 0; from < len(dst); from += strip {
		var buffer [strip]wide
		sums := buffer[:min(strip, len(dst)-from)]
		for i := range a.Rows {
			x, y := a.Row(i)[from:][:len(sums)], b.Row(i)[from:][:len(sums)]
			for j := range sums {
				sums[j] = sums[j].addProduct(x[j], y[j])
			}
		}
		reduceAll(dst[from:], sums)
	}
}

func reduceAll(dst []Element, sums []wide) {
	for j, sum := range sums {
		dst[j] = sum.reduce()
	}
}
