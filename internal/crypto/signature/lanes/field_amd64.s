//go:build !purego

#include "textflag.h"

// An element is five vectors, one for each limb of 51 bits. VPMADD52LUQ and VPMADD52HUQ multiply the low 52 bits
// of two operands, and add the low or the high 52 bits of the product to a third. The destination comes last.

#define LOW51    Z30
#define NINETEEN Z31

#define SPLAT(value, z) \
	MOVQ         value, AX \
	VPBROADCASTQ AX, z

#define CONSTANTS \
	SPLAT($((1<<51)-1), LOW51) \
	SPLAT($19, NINETEEN)

#define LOAD(from, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(from), l0   \
	VMOVDQU64 64(from), l1  \
	VMOVDQU64 128(from), l2 \
	VMOVDQU64 192(from), l3 \
	VMOVDQU64 256(from), l4

#define SPLIT(limb, carry) \
	VPSRLQ $51, limb, carry \
	VPANDQ LOW51, limb, limb

// CARRY_AND_STORE takes limbs of any 64 bits. Each carry is then below 2^13, so it leaves them below 2^51 + 2^18. It overwrites Z25 to Z29.
#define CARRY_AND_STORE(l0, l1, l2, l3, l4, to) \
	SPLIT(l0, Z25)                \
	SPLIT(l1, Z26)                \
	SPLIT(l2, Z27)                \
	SPLIT(l3, Z28)                \
	SPLIT(l4, Z29)                \
	VPMADD52LUQ NINETEEN, Z29, l0 \
	VPADDQ      Z25, l1, l1       \
	VPADDQ      Z26, l2, l2       \
	VPADDQ      Z27, l3, l3       \
	VPADDQ      Z28, l4, l4       \
	VMOVDQU64   l0, 0(to)         \
	VMOVDQU64   l1, 64(to)        \
	VMOVDQU64   l2, 128(to)       \
	VMOVDQU64   l3, 192(to)       \
	VMOVDQU64   l4, 256(to)

// ROW adds one half of the products of a limb with Z5 to Z9 to five columns.
#define ROW(half, limb, c0, c1, c2, c3, c4) \
	half Z5, limb, c0 \
	half Z6, limb, c1 \
	half Z7, limb, c2 \
	half Z8, limb, c3 \
	half Z9, limb, c4

#define EACH(op, c0, c1, c2, c3, c4) \
	op c0, c0, c0 \
	op c1, c1, c1 \
	op c2, c2, c2 \
	op c3, c3, c3 \
	op c4, c4, c4

// FOLD adds 19 times a column to the one that is five below it, since 2^255 is 19.
#define FOLD(high, low) \
	VPSLLQ $4, high, Z25    \
	VPADDQ high, low, low   \
	VPADDQ high, high, high \
	VPADDQ Z25, low, low    \
	VPADDQ high, low, low

// func multiply(product, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)
	EACH(VPXORQ, Z10, Z11, Z12, Z13, Z14)
	EACH(VPXORQ, Z15, Z16, Z17, Z18, Z19)

	// A high half is worth 2^52, and so counts twice in the next column.
	ROW(VPMADD52HUQ, Z0, Z11, Z12, Z13, Z14, Z15)
	ROW(VPMADD52HUQ, Z1, Z12, Z13, Z14, Z15, Z16)
	ROW(VPMADD52HUQ, Z2, Z13, Z14, Z15, Z16, Z17)
	ROW(VPMADD52HUQ, Z3, Z14, Z15, Z16, Z17, Z18)
	ROW(VPMADD52HUQ, Z4, Z15, Z16, Z17, Z18, Z19)
	EACH(VPADDQ, Z10, Z11, Z12, Z13, Z14)
	EACH(VPADDQ, Z15, Z16, Z17, Z18, Z19)
	ROW(VPMADD52LUQ, Z0, Z10, Z11, Z12, Z13, Z14)
	ROW(VPMADD52LUQ, Z1, Z11, Z12, Z13, Z14, Z15)
	ROW(VPMADD52LUQ, Z2, Z12, Z13, Z14, Z15, Z16)
	ROW(VPMADD52LUQ, Z3, Z13, Z14, Z15, Z16, Z17)
	ROW(VPMADD52LUQ, Z4, Z14, Z15, Z16, Z17, Z18)

	// Each column is below 15·2^52, and so below 2^61 once folded.
	FOLD(Z15, Z10)
	FOLD(Z16, Z11)
	FOLD(Z17, Z12)
	FOLD(Z18, Z13)
	FOLD(Z19, Z14)
	CARRY_AND_STORE(Z10, Z11, Z12, Z13, Z14, DI)
	VZEROUPPER
	RET

// SUM_AND_DIFFERENCE leaves a + b in sum, and a + bias - b in a.
#define SUM_AND_DIFFERENCE(a, b, bias, sum) \
	VPADDQ b, a, sum  \
	VPADDQ bias, a, a \
	VPSUBQ b, a, a

// func addAndSubtract(sum, difference, a, b *element)
TEXT ·addAndSubtract(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), CX
	MOVQ a+16(FP), SI
	MOVQ b+24(FP), DX
	CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)

	// The limbs of 4p are larger than any of b's.
	SPLAT($((1<<53)-4*19), Z20)
	SPLAT($((1<<53)-4), Z21)
	SUM_AND_DIFFERENCE(Z0, Z5, Z20, Z10)
	SUM_AND_DIFFERENCE(Z1, Z6, Z21, Z11)
	SUM_AND_DIFFERENCE(Z2, Z7, Z21, Z12)
	SUM_AND_DIFFERENCE(Z3, Z8, Z21, Z13)
	SUM_AND_DIFFERENCE(Z4, Z9, Z21, Z14)
	CARRY_AND_STORE(Z10, Z11, Z12, Z13, Z14, DI)
	CARRY_AND_STORE(Z0, Z1, Z2, Z3, Z4, CX)
	VZEROUPPER
	RET

// LOAD_WHERE loads an element into the lanes that K1 has.
#define LOAD_WHERE(at, l0, l1, l2, l3, l4) \
	VMOVDQU64 (at+0)(SI), K1, l0   \
	VMOVDQU64 (at+64)(SI), K1, l1  \
	VMOVDQU64 (at+128)(SI), K1, l2 \
	VMOVDQU64 (at+192)(SI), K1, l3 \
	VMOVDQU64 (at+256)(SI), K1, l4

// STORE_SIGNED stores one limb of an addend. In the lanes that K2 has, y + x and y - x change places, and t is taken from 2p.
#define STORE_SIGNED(at, plus, minus, z2, t2d, twiceP) \
	VPBLENDMQ minus, plus, K2, Z25 \
	VPBLENDMQ plus, minus, K2, Z26 \
	VPSUBQ    t2d, twiceP, K2, t2d \
	VMOVDQU64 Z25, (at+0)(DI)      \
	VMOVDQU64 Z26, (at+320)(DI)    \
	VMOVDQU64 z2, (at+640)(DI)     \
	VMOVDQU64 t2d, (at+960)(DI)

// func pick(picked *addend, multiples *[9]addend, digits *[8]int8)
TEXT ·pick(SB), NOSPLIT, $0-24
	MOVQ      picked+0(FP), DI
	MOVQ      multiples+8(FP), SI
	MOVQ      digits+16(FP), DX
	VPMOVSXBQ (DX), Z20
	VPABSQ    Z20, Z21
	VPCMPQ    $4, Z20, Z21, K2 // not equal
	XORL      CX, CX

next:
	VPBROADCASTQ CX, Z22
	VPCMPQ       $5, Z22, Z21, K1 // not less, so each lane is last loaded from its own multiple
	LOAD_WHERE(0, Z0, Z1, Z2, Z3, Z4)
	LOAD_WHERE(320, Z5, Z6, Z7, Z8, Z9)
	LOAD_WHERE(640, Z10, Z11, Z12, Z13, Z14)
	LOAD_WHERE(960, Z15, Z16, Z17, Z18, Z19)
	ADDQ         $1280, SI
	INCL         CX
	CMPL         CX, $9
	JLT          next

	SPLAT($((1<<52)-2*19), Z20)
	SPLAT($((1<<52)-2), Z21)
	STORE_SIGNED(0, Z0, Z5, Z10, Z15, Z20)
	STORE_SIGNED(64, Z1, Z6, Z11, Z16, Z21)
	STORE_SIGNED(128, Z2, Z7, Z12, Z17, Z21)
	STORE_SIGNED(192, Z3, Z8, Z13, Z18, Z21)
	STORE_SIGNED(256, Z4, Z9, Z14, Z19, Z21)
	VZEROUPPER
	RET
