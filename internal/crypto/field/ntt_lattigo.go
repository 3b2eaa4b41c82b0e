//go:build !wasm

package field

import "github.com/tuneinsight/lattigo/v6/ring"

// Lattigo's butterflies take their twiddle factors as an argument, so they
// serve any Domain, and not only the roots of X^n + 1.

// Constants of Lattigo's Montgomery and Barrett reductions for Q.
const (
	montgomeryOne = 1 << 64 % Q
	// Q = 1 - e with e divisible by 2^17, so 1/Q = 1 + e + e² + e³ modulo 2^64.
	qInverse  = (1 + (1 - Q) + (1-Q)*(1-Q) + (1-Q)*(1-Q)*(1-Q)) & (1<<64 - 1)
	barrettHi = 1 << 64 / Q
	barrettLo = (1 << 128 / Q) & (1<<64 - 1)
)

func newForward(d *Domain) transform {
	twiddles := d.twiddles(1)
	ScaleVec(twiddles, twiddles, montgomeryOne)
	return func(dst, src []Element) {
		ring.NTTStandard(src, dst, d.size, Q, qInverse, [2]uint64{barrettHi, barrettLo}, twiddles)
	}
}

func newInverse(d *Domain) transform {
	twiddles := d.twiddles(inverting)
	ScaleVec(twiddles, twiddles, montgomeryOne)
	overSize := Mul(Inv(Element(d.size)), montgomeryOne)
	return func(dst, src []Element) {
		ring.INTTStandard(src, dst, d.size, overSize, Q, qInverse, twiddles)
	}
}
