// Package field is arithmetic modulo the prime Q = 2^51 - 2^17 + 1: elements,
// vectors and matrices of them, their wire form, the number-theoretic
// transform (NTT), and the cubic extension.
//
// Arithmetic never branches on or indexes by the value of an element, so it
// may be given secrets. Operands of the wrong length are a bug in the caller,
// and panic.
//
// The hot loops are a small set of kernels. Each exists in plain Go, and in
// assembly for processors with AVX-512 IFMA or with AVX2 and FMA; the choice is
// made at start-up.
package field

import "math/bits"

const (
	// Q is the modulus.
	Q = 1<<51 - 1<<17 + 1
	// Bits is the width of an element on the wire.
	Bits = 51

	elementMask = 1<<Bits - 1
	// inverting is the power that takes an element to its inverse.
	inverting = Q - 2
)

// Element is an integer in [0, Q). Every function here expects that range and
// keeps it. It is an alias, so counts and weights need no conversion.
type Element = uint64

// reduceOnce maps [0, 2Q) to [0, Q).
func reduceOnce(x uint64) Element {
	x -= Q
	// The subtraction wrapped exactly if the top bit is now set.
	return x + Q&uint64(int64(x)>>63)
}

// wide is an unreduced sum of at most maxProducts products of elements.
type wide struct{ hi, lo uint64 }

// maxProducts keeps a wide below 2^112, which reduce relies on.
const maxProducts = 1024

func (w wide) addProduct(a, b Element) wide {
	hi, lo := bits.Mul64(a, b)
	lo, carry := bits.Add64(w.lo, lo, 0)
	hi, _ = bits.Add64(w.hi, hi, carry)
	return wide{hi, lo}
}

// reduce is Barrett reduction. The quotient is estimated as
// (w / 2^50) · (2^114 / Q) / 2^64. Rounding the first factor down loses about
// 1/2 and rounding the second at most 1/4, so the estimate is short by at most
// one and the remainder is below 2Q.
func (w wide) reduce() Element {
	const reciprocal = 1 << 114 / Q
	quotient, _ := bits.Mul64(w.hi<<14|w.lo>>50, reciprocal)
	return reduceOnce(w.lo - quotient*Q)
}

// Add returns a + b.
func Add(a, b Element) Element { return reduceOnce(a + b) }

// Sub returns a - b.
func Sub(a, b Element) Element { return reduceOnce(a + Q - b) }

// Neg returns -a.
func Neg(a Element) Element { return reduceOnce(Q - a) }

// Mul returns a·b.
func Mul(a, b Element) Element {
	hi, lo := bits.Mul64(a, b)
	return wide{hi, lo}.reduce()
}

// Pow returns a to the power n, with 0^0 = 1. Its time depends on n.
func Pow(a Element, n uint64) Element {
	result := Element(1)
	for ; n > 0; n >>= 1 {
		if n&1 == 1 {
			result = Mul(result, a)
		}
		a = Mul(a, a)
	}
	return result
}

// Inv returns 1/a, or 0 if a is 0.
func Inv(a Element) Element { return Pow(a, inverting) }

// FromInt returns x modulo Q, for x strictly between -Q and Q.
func FromInt(x int64) Element { return uint64(x + Q&(x>>63)) }

// Centered returns the integer within ±Q/2 that a stands for.
func Centered(a Element) int64 {
	x := int64(a)
	return x - Q&((Q/2-x)>>63)
}
