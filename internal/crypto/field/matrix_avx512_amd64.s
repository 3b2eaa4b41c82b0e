//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "ifma_amd64.h"

// These kernels add products up unreduced, each sum in a pair of registers.

// Four sums are kept at once, so that the multiplier never waits for its own
// result: the high halves in Z0 to Z3 and the low halves in Z4 to Z7.
#define ZERO_SUMS \
	ZERO(Z0); ZERO(Z1); ZERO(Z2); ZERO(Z3) \
	ZERO(Z4); ZERO(Z5); ZERO(Z6); ZERO(Z7)

// func dotAVX512(a, b []Element) Element
TEXT ·dotAVX512(SB), NOSPLIT, $0-56
	MOVQ a_base+0(FP), SI
	MOVQ a_len+8(FP), CX
	MOVQ b_base+24(FP), DX
	LOAD_CONSTANTS
	ZERO(Z0)
	ZERO(Z4)
	START_LOOP

loop:
	LOAD(SI, Z8)
	LOAD(DX, Z9)
	MUL_ADD_WIDE(Z8, Z9, Z0, Z4)
	NEXT(loop)

	ACROSS(VPADDQ, Z0)
	ACROSS(VPADDQ, Z4)
	REDUCE(Z0, Z4)
	VMOVQ X4, ret+48(FP)
	VZEROUPPER
	RET

// DOT_STEP adds Z8 times the next lanes of a row to a sum. The mask is on the
// products, where it is free: a masked load would take an arithmetic port.
#define DOT_STEP(row, hi, lo) \
	VPMADD52LUQ (row)(BX*8), Z8, K1, lo \
	VPMADD52HUQ (row)(BX*8), Z8, K1, hi

// PAIR_UP adds neighbouring lanes. Those of a go to its even lanes, and those of b to its odd ones.
#define PAIR_UP(a, b) \
	VPUNPCKHQDQ b, a, T0 \
	VPUNPCKLQDQ b, a, a  \
	VPADDQ      T0, a, a

// QUARTER_UP adds neighbouring quarters. Those of a go to its low half, and those of b to its high half.
#define QUARTER_UP(a, b) \
	VSHUFI64X2 $0xdd, b, a, T0 \
	VSHUFI64X2 $0x88, b, a, a  \
	VPADDQ     T0, a, a

// func dot4AVX512(dst, a []Element, b *[4]*Element)
TEXT ·dot4AVX512(SB), NOSPLIT, $0-56
	MOVQ a_base+24(FP), SI
	MOVQ a_len+32(FP), CX
	MOVQ b+48(FP), DX
	MOVQ 0(DX), R8
	MOVQ 8(DX), R9
	MOVQ 16(DX), R10
	MOVQ 24(DX), R11
	LOAD_CONSTANTS
	ZERO_SUMS
	START_LOOP

loop:
	LOAD(SI, Z8)
	DOT_STEP(R8, Z0, Z4)
	DOT_STEP(R9, Z1, Z5)
	DOT_STEP(R10, Z2, Z6)
	DOT_STEP(R11, Z3, Z7)
	NEXT(loop)

	// Add up each register's lanes, into four high halves and then four low ones.
	PAIR_UP(Z0, Z1)
	PAIR_UP(Z2, Z3)
	PAIR_UP(Z4, Z5)
	PAIR_UP(Z6, Z7)
	QUARTER_UP(Z0, Z2)
	QUARTER_UP(Z4, Z6)
	QUARTER_UP(Z0, Z4)
	VALIGNQ $4, Z0, Z0, Z4
	REDUCE(Z0, Z4)

	MOVQ      dst_base+0(FP), DI
	MOVQ      dst_len+8(FP), CX
	MOVL      $-1, AX
	BZHIL     CX, AX, AX
	KMOVB     AX, K1
	VMOVDQU64 Z4, K1, (DI)
	VZEROUPPER
	RET

// The last two kernels take a strip of 32 columns at a time, from the top row to the bottom.

// START_STRIP sets K1 to K4 to the strip's columns that exist, with CX columns to go.
#define START_STRIP \
	MOVL     $32, BX     \
	CMPQ     CX, BX      \
	CMOVQLT  CX, BX      \
	MOVL     $-1, AX     \
	BZHIL    BX, AX, AX  \
	KMOVD    AX, K1      \
	KSHIFTRD $8, K1, K2  \
	KSHIFTRD $16, K1, K3 \
	KSHIFTRD $24, K1, K4 \
	ZERO_SUMS

// FINISH_STRIP stores the strip's sums at DI, and moves DI on.
#define FINISH_STRIP \
	REDUCE(Z0, Z4)            \
	REDUCE(Z1, Z5)            \
	REDUCE(Z2, Z6)            \
	REDUCE(Z3, Z7)            \
	VMOVDQU64 Z4, K1, 0(DI)   \
	VMOVDQU64 Z5, K2, 64(DI)  \
	VMOVDQU64 Z6, K3, 128(DI) \
	VMOVDQU64 Z7, K4, 192(DI) \
	ADDQ      $256, DI

// STRIP_STEP adds Z8 times part of the row at R8 to a sum.
#define STRIP_STEP(offset, mask, hi, lo) \
	VPMADD52LUQ offset(R8), Z8, mask, lo \
	VPMADD52HUQ offset(R8), Z8, mask, hi

// func combineAVX512(dst, weights []Element, rows *Element, stride int)
TEXT ·combineAVX512(SB), NOSPLIT, $0-64
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ rows+48(FP), SI
	MOVQ stride+56(FP), R10
	LOAD_CONSTANTS

strip:
	START_STRIP
	MOVQ SI, R8
	MOVQ weights_base+24(FP), R9
	MOVQ weights_len+32(FP), BX

row:
	VPBROADCASTQ (R9), Z8
	STRIP_STEP(0, K1, Z0, Z4)
	STRIP_STEP(64, K2, Z1, Z5)
	STRIP_STEP(128, K3, Z2, Z6)
	STRIP_STEP(192, K4, Z3, Z7)
	LEAQ         (R8)(R10*8), R8
	ADDQ         $8, R9
	DECQ         BX
	JG           row

	FINISH_STRIP
	ADDQ $256, SI
	SUBQ $32, CX
	JG   strip
	VZEROUPPER
	RET

#define PRODUCT_STEP(offset, mask, hi, lo) \
	VMOVDQU64.Z offset(R9), mask, Z8 \
	STRIP_STEP(offset, mask, hi, lo)

// func sumProductsAVX512(dst []Element, rows int, a *Element, aStride int, b *Element, bStride int)
TEXT ·sumProductsAVX512(SB), NOSPLIT, $0-64
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a+32(FP), SI
	MOVQ aStride+40(FP), R10
	MOVQ b+48(FP), DX
	MOVQ bStride+56(FP), R11
	LOAD_CONSTANTS

strip:
	START_STRIP
	MOVQ SI, R8
	MOVQ DX, R9
	MOVQ rows+24(FP), BX

row:
	PRODUCT_STEP(0, K1, Z0, Z4)
	PRODUCT_STEP(64, K2, Z1, Z5)
	PRODUCT_STEP(128, K3, Z2, Z6)
	PRODUCT_STEP(192, K4, Z3, Z7)
	LEAQ (R8)(R10*8), R8
	LEAQ (R9)(R11*8), R9
	DECQ BX
	JG   row

	FINISH_STRIP
	ADDQ $256, SI
	ADDQ $256, DX
	SUBQ $32, CX
	JG   strip
	VZEROUPPER
	RET
