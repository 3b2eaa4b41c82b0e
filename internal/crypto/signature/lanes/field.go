package lanes

import "encoding/binary"

const (
	width = 8
	low51 = 1<<51 - 1
)

// A number is one modulo p = 2^255 - 19, as limbs of 51 bits from the lowest.
type number [5]uint64

// An element has a number in each lane. Every limb is below 2^52, which is all that the multiplier reads.
type element [5][width]uint64

var (
	zero = splat(number{})
	one  = splat(number{1})
	// The curve is -x² + y² = 1 + d·x²·y², with d = -121665/121666.
	curveD       = splat(number{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	twiceD       = splat(number{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	rootOfMinus1 = splat(number{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

func splat(n number) *element {
	e := new(element)
	for lane := range width {
		e.set(lane, n)
	}
	return e
}

func (e *element) set(lane int, n number) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = n[0], n[1], n[2], n[3], n[4]
}

// take copies one lane of another element.
func (e *element) take(lane int, from *element) {
	for i := range e {
		e[i][lane] = from[i][lane]
	}
}

// reduced returns a lane's number in its one form below p.
func (e *element) reduced(lane int) (n number) {
	var carry uint64
	for i := range n {
		n[i] = e[i][lane] + carry
		n[i], carry = n[i]&low51, n[i]>>51
	}
	n[0] += 19 * carry
	// Now n < 2p. It is p or more just if adding 19 carries into bit 255, and that sum less 2^255 is then n - p.
	carry = 19
	for _, limb := range n {
		carry = (limb + carry) >> 51
	}
	carry *= 19
	for i := range n {
		n[i] += carry
		n[i], carry = n[i]&low51, n[i]>>51
	}
	return n
}

// numberOf reads the low 255 bits of an encoding.
func numberOf(encoded *[32]byte) number {
	word := func(at int) uint64 { return binary.LittleEndian.Uint64(encoded[at:]) }
	return number{word(0) & low51, word(6) >> 3 & low51, word(12) >> 6 & low51, word(19) >> 1 & low51, word(24) >> 12 & low51}
}

func negate(negative, a *element) { addAndSubtract(new(element), negative, zero, a) }

// raise raises a to the power (p-5)/8, which is 2^252 - 3. It overwrites the other two.
func raise(a, run, shifted *element) {
	// Run has so many ones in its exponent. Each step doubles them, and some add one more.
	ones := 1
	*run = *a
	for _, next := range []int{3, 7, 15, 31, 62, 125, 250} {
		*shifted = *run
		for range ones {
			multiply(shifted, shifted, shifted)
		}
		if multiply(run, run, shifted); next > 2*ones {
			multiply(run, run, run)
			multiply(run, run, a)
		}
		ones = next
	}
	multiply(run, run, run)
	multiply(run, run, run)
	multiply(a, run, a)
}
