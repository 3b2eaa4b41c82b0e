// Arithmetic modulo Q on eight elements at a time.
//
// VPMADD52LUQ and VPMADD52HUQ multiply the low 52 bits of two operands, and add
// the low or the high 52 bits of the product to a third. Since Q < 2^51, a value
// below 2Q is a valid operand. As everywhere in Go assembly, the destination
// comes last, and VPSUBQ b, a, d is d = a - b.

#define MODULUS Z31 // Q
#define MINUS_Q Z30 // -Q modulo 2^52
#define LOW51   Z29
#define LOW52   Z28
#define TWO_51  Z27 // 2^51 modulo Q, which is 2^17 - 1
#define TWO_52  Z26 // 2^52 modulo Q

// The macros below overwrite these two.
#define T0 Z25
#define T1 Z24

#define SPLAT(value, z) \
	MOVQ         value, AX \
	VPBROADCASTQ AX, z

#define LOAD_CONSTANTS \
	SPLAT($const_Q, MODULUS)            \
	SPLAT($((1<<52)-const_Q), MINUS_Q)  \
	SPLAT($((1<<51)-1), LOW51)          \
	SPLAT($((1<<52)-1), LOW52)          \
	SPLAT($((1<<51)-const_Q), TWO_51)   \
	SPLAT($((1<<52)-2*const_Q), TWO_52)

#define ZERO(z) VPXORQ z, z, z

// REDUCE_ONCE maps [0, 2Q) to [0, Q). If v - Q wraps around, v is the smaller.
#define REDUCE_ONCE(v) \
	VPSUBQ  MODULUS, v, T0 \
	VPMINUQ T0, v, v

// LIFT maps [-Q, Q) to [0, Q), in the same way.
#define LIFT(v) \
	VPADDQ  MODULUS, v, T0 \
	VPMINUQ T0, v, v

// NORMALIZE maps any 64 bits to [0, Q). The top 13 bits, folded down, add less than 2^30.
#define NORMALIZE(v) \
	VPSRLQ      $51, v, T0    \
	VPANDQ      LOW51, v, v   \
	VPMADD52LUQ TWO_51, T0, v \
	REDUCE_ONCE(v)

// MUL_ADD_WIDE adds a·b to the number hi·2^52 + lo, with no carry between the two.
#define MUL_ADD_WIDE(a, b, hi, lo) \
	VPMADD52LUQ a, b, lo \
	VPMADD52HUQ a, b, hi

// FOLD sets lo to T0·2^52 + (hi mod 2^52)·(2^52 mod Q) + lo, modulo Q, for T0 < 2^31.
#define FOLD(hi, lo) \
	MUL_ADD_WIDE(TWO_52, hi, T0, lo) \
	VPMADD52LUQ TWO_52, T0, lo       \
	NORMALIZE(lo)

// REDUCE sets lo to hi·2^52 + lo modulo Q. That may be a sum of up to 2048
// products: lo is then below 2^63, and FOLD cannot overflow it.
#define REDUCE(hi, lo) \
	VPSRLQ      $52, hi, T1    \
	ZERO(T0)                   \
	VPMADD52LUQ TWO_52, T1, T0 \
	FOLD(hi, lo)

// MUL_ADD sets d to d + a·b modulo Q.
#define MUL_ADD(a, b, d) \
	ZERO(T1)                  \
	MUL_ADD_WIDE(a, b, T1, d) \
	ZERO(T0)                  \
	FOLD(T1, d)

// MUL_SHOUP sets d to a value below 2Q that is congruent to y·w, given the
// factor w·2^52/Q. The low 52 bits of y must be below about 2^51, and the rest
// are ignored. The quotient is then short by at most one, so the remainder
// fits in 52 bits and can be worked out modulo 2^52.
#define MUL_SHOUP(y, w, factor, d) \
	ZERO(T0)                   \
	VPMADD52HUQ factor, y, T0  \
	ZERO(d)                    \
	VPMADD52LUQ w, y, d        \
	VPMADD52LUQ MINUS_Q, T0, d \
	VPANDQ      LOW52, d, d

// A loop over CX elements is written
//
//	START_LOOP
// loop:
//	...load and store at (base)(BX*8), under the mask K1...
//	NEXT(loop)
//
// K1 is full but for the last round. Masked lanes are neither read nor written.
#define START_LOOP \
	XORL   BX, BX     \
	KXNORB K1, K1, K1 \
	JMP    test

#define NEXT(loop) \
	ADDQ  $8, BX     \
	SUBQ  $8, CX     \
test:                \
	CMPQ  CX, $8     \
	JGE   loop       \
	MOVL  $-1, AX    \
	BZHIL CX, AX, AX \
	KMOVB AX, K1     \
	TESTQ CX, CX     \
	JG    loop

#define LOAD(base, z)  VMOVDQU64.Z (base)(BX*8), K1, z
#define STORE(z, base) VMOVDQU64 z, K1, (base)(BX*8)

// ACROSS combines the eight lanes of z with op, and leaves the result in all of them.
#define ACROSS(op, z) \
	VALIGNQ $4, z, z, T0 \
	op      T0, z, z     \
	VALIGNQ $2, z, z, T0 \
	op      T0, z, z     \
	VALIGNQ $1, z, z, T0 \
	op      T0, z, z
