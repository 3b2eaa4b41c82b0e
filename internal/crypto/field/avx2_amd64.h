// Arithmetic modulo Q on four elements at a time, with AVX2 and FMA.
//
// AVX2 has no wide integer multiplier, so products are taken in floating point.
// Every float here is an integer, of either sign. A float holds any integer up
// to 2^53 > 4Q, so sums and differences in that range are exact. A fused
// multiply-add rounds only once, so it is exact whenever its result is in that
// range, however large the product. Go keeps the rounding mode at "nearest".
//
// The time of these instructions depends on their operands only for subnormal
// numbers, and an integer is never one. Nor is a negative zero ever kept: a sum
// or difference gives one only if its first operand is one.
//
// As everywhere in Go assembly, the destination comes last:
//
//	VSUBPD       b, a, d    d = a - b
//	VFMADD231PD  b, a, d    d = a·b + d
//	VFNMADD231PD b, a, d    d = d - a·b
//	VFMSUB213PD  b, a, d    d = a·d - b
//	VBLENDVPD s, b, a, d    d = b if the top bit of s is set, or else a

// CONSTANT is a field of avx2Constants, which has the same value in every lane.
#define CONSTANT(offset) ·avx2Constants+offset(SB)

#define MODULUS Y15 // Q as a float
#define OVER_Q  Y14
#define ROUNDER Y13 // 3·2^51
#define TWO_52  Y12

// The macros below overwrite these two.
#define T0 Y11
#define T1 Y10

#define LOAD_CONSTANTS \
	VMOVUPD CONSTANT(splats_modulus), MODULUS \
	VMOVUPD CONSTANT(splats_overQ), OVER_Q    \
	VMOVUPD CONSTANT(splats_rounder), ROUNDER \
	VMOVUPD CONSTANT(splats_two52), TWO_52

// TO_FLOAT sets v to the element src as a float. An integer below 2^52, put in
// the fraction of the float 2^52, adds itself to it.
#define TO_FLOAT(src, v) \
	VPOR   src, TWO_52, v \
	VSUBPD TWO_52, v, v

// TO_ELEMENT goes the other way, from (-Q, Q), and adds Q to a negative v.
#define TO_ELEMENT(v) \
	VBLENDVPD v, CONSTANT(splats_two52PlusQ), TWO_52, T0 \
	VADDPD    T0, v, v                                   \
	VPXOR     TWO_52, v, v

// REDUCE subtracts from v the multiple of Q nearest to it, for |v| < 2^51·Q.
//
// Adding ROUNDER puts v·OVER_Q between 2^52 and 2^53, where the floats are just
// the integers, and so rounds it. Q = 2^51·(1 - e) with e < 2^-34, and OVER_Q is
// exactly (1 + e)/2^51, which is 1/Q times 1 - e². So the quotient is within
// 1/2 + 2^-68·|v|/Q of v/Q, and the new |v| is at most Q/2 + 2^-68·|v|. That is
// an integer and Q is odd, so for |v| ≤ 4Q it is below Q/2.
#define REDUCE(v) \
	VMOVAPD      ROUNDER, T0     \
	VFMADD231PD  OVER_Q, v, T0   \
	VSUBPD       ROUNDER, T0, T0 \
	VFNMADD231PD MODULUS, T0, v

// MUL sets d to a value below 0.63Q in size that is congruent to y·w, for
// |y·w| ≤ Q². It overwrites y, which may be d but not w.
//
// T1 is the product, rounded. It is below 2^102, so the rounding error, which is
// put in y, is at most 2^48. REDUCE leaves at most Q/2 + 2^34 of T1.
#define MUL(w, y, d) \
	VMULPD      w, y, T1 \
	VFMSUB213PD T1, w, y \
	REDUCE(T1)           \
	VADDPD      T1, y, d

// REDUCE_ONCE maps integers in [0, 2Q) to [0, Q).
#define REDUCE_ONCE(v) \
	VPSUBQ    CONSTANT(splats_q), v, T0 \
	VBLENDVPD T0, v, T0, v

// LIFT maps integers in [-Q, Q) to [0, Q).
#define LIFT(v) \
	VPADDQ    CONSTANT(splats_q), v, T0 \
	VBLENDVPD v, T0, v, v
