package field

// The functions in this file take vectors of one length. The destination may
// be one of the operands, but must not overlap one in any other way.

// AddVec sets dst = a + b.
func AddVec(dst, a, b []Element) {
	checkLengths(len(dst), len(a), len(b))
	kernels.addVec(dst, a, b)
}

// SubVec sets dst = a - b.
func SubVec(dst, a, b []Element) {
	checkLengths(len(dst), len(a), len(b))
	kernels.subVec(dst, a, b)
}

// MulVec sets dst to the entry-by-entry product of a and b.
func MulVec(dst, a, b []Element) {
	checkLengths(len(dst), len(a), len(b))
	kernels.mulVec(dst, a, b)
}

// MulAddVec adds the entry-by-entry product of a and b to dst.
func MulAddVec(dst, a, b []Element) {
	checkLengths(len(dst), len(a), len(b))
	kernels.mulAddVec(dst, a, b)
}

// ScaleVec sets dst = c·a.
func ScaleVec(dst, a []Element, c Element) {
	checkLengths(len(dst), len(a))
	kernels.scaleVec(dst, a, c)
}

// ScaleAddVec adds c·a to dst.
func ScaleAddVec(dst, a []Element, c Element) {
	checkLengths(len(dst), len(a))
	kernels.scaleAddVec(dst, a, c)
}

// NegVec sets dst = -a.
func NegVec(dst, a []Element) { ScaleVec(dst, a, Q-1) }

// Dot returns the inner product of a and b.
func Dot(a, b []Element) Element {
	checkLengths(len(a), len(b))
	return longDot(kernels.dot, a, b)
}

// longDot lifts a dot kernel's limit on length.
func longDot(dot func(a, b []Element) Element, a, b []Element) Element {
	var sum Element
	for len(a) > 0 {
		n := min(len(a), maxProducts)
		sum = Add(sum, dot(a[:n], b[:n]))
		a, b = a[n:], b[n:]
	}
	return sum
}

// FromTrits sets dst to the small integers in trits, modulo Q.
func FromTrits(dst []Element, trits []int8) {
	checkLengths(len(dst), len(trits))
	kernels.fromTrits(dst, trits)
}

// TritDefects sets each entry of dst to x³ - x for the same entry x of a. That
// is zero exactly if x is -1, 0 or 1.
func TritDefects(dst, a []Element) {
	checkLengths(len(dst), len(a))
	kernels.tritDefects(dst, a)
}

// Powers sets dst to 1, x, x², ….
func Powers(dst []Element, x Element) {
	if len(dst) == 0 {
		return
	}
	dst[0] = 1
	// Doubling the finished part avoids one long chain of dependent products.
	for done := 1; done < len(dst); done *= 2 {
		n := min(done, len(dst)-done)
		kernels.scaleVec(dst[done:done+n], dst[:n], x)
		x = Mul(x, x)
	}
}

func checkLengths(want int, others ...int) {
	for _, n := range others {
		if n != want {
			panic("field: operands differ in length")
		}
	}
}
