package field

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	// generator generates the multiplicative group. Lattigo picks the same one.
	generator = 5

	// The size of a transform is a power of two between these bounds.
	minNTT = 64
	maxNTT = 1 << 16
)

// NTT replaces the coefficients of a polynomial modulo X^n + 1, n = len(v),
// with its values at the n roots of X^n + 1, in Lattigo's order. Polynomials
// are then multiplied entry by entry, and reversing v gives the NTT of v(1/X).
func NTT(v []Element) { Block(len(v), len(v), 0).Evaluate(v, v) }

// InvNTT undoes NTT.
func InvNTT(v []Element) { Block(len(v), len(v), 0).Interpolate(v, v) }

// An NTT splits its modulus again and again, X^2m - r² into X^m - r and
// X^m + r, down to linear factors. Number the moduli as in a heap, with
// X^n + 1 as node 1. Node k is then X^m - constant(k), whatever n is, and
// the butterflies that split it multiply by constant(2k).
func constant(node int) Element {
	x := Element(1)
	for rest := uint(node); rest != 0; rest &= rest - 1 {
		x = Mul(x, bitConstants[bits.TrailingZeros(rest)])
	}
	return x
}

// A Domain is a run of consecutive points of an NTT: the roots of
// X^size - Constant. Evaluating a short polynomial one Domain at a time skips
// the first layers of the large NTT, and needs no room for all its values.
type Domain struct {
	// Constant is the value of X^size on the whole domain.
	Constant Element

	size, node int

	// Each has tables of its own, built on first use.
	forward, inverse func() transform
}

// A transform is one direction of a Domain's NTT. dst and src may be the same vector.
type transform func(dst, src []Element)

// domains caches every Domain asked for; the profiles use a few dozen. Those of
// one size have nodes below 2·maxNTT/size, and start at that index.
var domains [4 * maxNTT / minNTT]atomic.Pointer[Domain]

// Block returns the points index·size to (index+1)·size - 1 of the NTT of size total.
func Block(total, size, index int) *Domain {
	powersOfTwo := total&(total-1) == 0 && size&(size-1) == 0
	if !powersOfTwo || size < minNTT || total > maxNTT || index < 0 || index >= total/size {
		panic("field: no such NTT block")
	}
	node := total/size + index
	slot := &domains[2*maxNTT/size+node]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, newDomain(size, node))
	}
	return slot.Load()
}

func newDomain(size, node int) *Domain {
	d := &Domain{Constant: constant(node), size: size, node: node}
	d.forward = sync.OnceValue(func() transform { return kernels.newForward(d) })
	d.inverse = sync.OnceValue(func() transform { return kernels.newInverse(d) })
	return d
}

// twiddles returns the twiddle factors below d's node, in heap order from
// index 1, each raised to the given power. Within a layer, factor i+m is factor
// i times a root of unity that depends only on the power of two m > i.
func (d *Domain) twiddles(power uint64) []Element {
	table := make([]Element, d.size)
	var roots []Element // by the logarithm of m
	for width := 1; width < d.size; width *= 2 {
		layer := table[width : 2*width]
		layer[0] = Pow(constant(2*d.node*width), power)
		for i, root := range roots {
			ScaleVec(layer[1<<i:2<<i], layer[:1<<i], root)
		}
		roots = append(roots, Pow(constant(2*width), power))
	}
	return table
}

// bitConstants has constant(2^b) at index b. Any node's constant is the product of those of its bits.
var bitConstants = func() (table []Element) {
	for node := 1; node <= maxNTT; node *= 2 {
		table = append(table, Pow(generator, (Q-1)/uint64(2*node)))
	}
	return table
}()

// Point returns point j of the NTT of size total. Its time depends on j. A few
// products take less than a table does in a process whose cache is cold.
func Point(total, j int) Element { return constant(total + j) }

// Evaluate sets dst to the values on the domain of the polynomial with the
// given coefficients, of which there must be at least len(dst). The two may
// start at the same element.
func (d *Domain) Evaluate(dst, coefficients []Element) {
	checkLengths(d.size, len(dst))
	low, high := coefficients[:d.size], coefficients[d.size:]
	if len(high) > 0 {
		copy(dst, low)
		low = dst
	}
	for power := d.Constant; len(high) > 0; power = Mul(power, d.Constant) {
		n := min(len(high), d.size)
		kernels.scaleAddVec(dst[:n], high[:n], power)
		high = high[n:]
	}
	d.forward()(dst, low)
}

// Interpolate sets dst to the coefficients of the polynomial of least degree
// that has the given values on the domain. The two may be the same vector.
func (d *Domain) Interpolate(dst, values []Element) {
	checkLengths(d.size, len(dst), len(values))
	d.inverse()(dst, values)
}
