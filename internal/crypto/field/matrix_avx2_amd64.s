//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "avx2_amd64.h"

// These kernels add products up unreduced, each sum as hi·2^51 + lo in a pair of
// registers of integers. They have no use for MODULUS, OVER_Q or ROUNDER.
#define TWO_103  Y15
#define SPLITTER Y14 // 2^103 + 3·2^51

#define LOAD_SUM_CONSTANTS \
	VMOVUPD CONSTANT(splats_two103), TWO_103    \
	VMOVUPD CONSTANT(splats_splitter), SPLITTER \
	VMOVUPD CONSTANT(splats_two52), TWO_52

// ADD_PRODUCT adds to a sum the floats in Y8 times the elements at src.
//
// Write a product, which is below 2^102, as h·2^51 + l with |l| ≤ 2^50. From
// 2^103 to 2^104 the floats are 2^51 apart, so adding 2^103 rounds l away, and
// leaves the bits of 2^103, plus h. Taking off SPLITTER gives (h - 3)·2^51
// exactly, and the product less that is 3·2^51 + l, which has the bits of 3·2^51,
// plus l. A sum's starting values, from sumStart, cancel the constants' bits.
#define ADD_PRODUCT(src, hi, lo) \
	TO_FLOAT(src, Y9)            \
	VMOVAPD     TWO_103, T0      \
	VFMADD231PD Y8, Y9, T0       \
	VPADDQ      T0, hi, hi       \
	VSUBPD      SPLITTER, T0, T0 \
	VFMSUB213PD T0, Y8, Y9       \
	VPADDQ      Y9, lo, lo

// FOLD adds to v the bits of src from the given one up, times 2^17 - 1, which is
// 2^51 modulo Q. There may be 32 such bits.
#define FOLD(bit, src, v) \
	VPSRLQ   $bit, src, T0                      \
	VPMULUDQ CONSTANT(splats_two51ModQ), T0, T0 \
	VPADDQ   T0, v, v

// FINISH_SUM sets lo to hi·2^51 + lo modulo Q, for a sum of up to 2048 products.
//
// That is lo - hi + hi·2^17, and bit 34 of hi lands on 2^51. hi is at most 2^62,
// and lo is within 2^61 of the 4096Q < 2^63 that it started from, so nothing
// wraps around. The second fold adds less than 2^30 to 51 bits.
#define FINISH_SUM(hi, lo) \
	VPSUBQ hi, lo, lo                     \
	FOLD(34, hi, lo)                      \
	VPSLLQ $17, hi, hi                    \
	VPAND  CONSTANT(splats_low51), hi, hi \
	VPADDQ lo, hi, hi                     \
	VPAND  CONSTANT(splats_low51), hi, lo \
	FOLD(51, hi, lo)                      \
	REDUCE_ONCE(lo)

// An inner product of CX elements, at least four, takes the odd ones first. Its
// first step is on the first four, with zeros in Y8 for all but 1 + (CX - 1) mod 4.
DATA firstLanes<>+0(SB)/8, $-1
DATA firstLanes<>+8(SB)/8, $-1
DATA firstLanes<>+16(SB)/8, $-1
DATA firstLanes<>+24(SB)/8, $-1
GLOBL firstLanes<>(SB), RODATA|NOPTR, $56

// EACH_FOUR runs step with Y8 loaded from (SI)(BX*8).
#define EACH_FOUR(step) \
	MOVQ  CX, DX               \
	NEGQ  DX                   \
	ANDQ  $3, DX               \
	LEAQ  firstLanes<>(SB), AX \
	XORL  BX, BX               \
	TO_FLOAT((SI), Y8)         \
	VPAND (AX)(DX*8), Y8, Y8   \
	step                       \
	SUBQ  DX, BX               \
	JMP   test                 \
loop:                          \
	TO_FLOAT((SI)(BX*8), Y8)   \
	step                       \
test:                          \
	ADDQ  $4, BX               \
	CMPQ  BX, CX               \
	JL    loop

#define ZERO(v) VPXOR v, v, v

// ACROSS adds up the lanes of a, b and c, into the first three lanes of a.
#define ACROSS(a, b, c) \
	VPUNPCKHQDQ b, a, T0        \
	VPUNPCKLQDQ b, a, a         \
	VPADDQ      T0, a, a        \
	VPUNPCKHQDQ c, c, T0        \
	VPADDQ      T0, c, c        \
	VPERM2I128  $0x31, c, a, T0 \
	VPERM2I128  $0x20, c, a, a  \
	VPADDQ      T0, a, a

#define ADD_START(start, v) \
	VPBROADCASTQ start, T0 \
	VPADDQ       T0, v, v

#define ONE_ROW ADD_PRODUCT((R8)(BX*8), Y0, Y4)

// func dotAVX2(a, b []Element, hi, lo uint64) Element
TEXT ·dotAVX2(SB), NOSPLIT, $0-72
	MOVQ a_base+0(FP), SI
	MOVQ a_len+8(FP), CX
	MOVQ b_base+24(FP), R8
	LOAD_SUM_CONSTANTS
	ZERO(Y0); ZERO(Y1); ZERO(Y4)
	EACH_FOUR(ONE_ROW)
	ACROSS(Y0, Y1, Y1)
	ACROSS(Y4, Y1, Y1)
	ADD_START(hi+48(FP), Y0)
	ADD_START(lo+56(FP), Y4)
	FINISH_SUM(Y0, Y4)
	VMOVQ X4, ret+64(FP)
	VZEROUPPER
	RET

#define THREE_ROWS \
	ADD_PRODUCT((R8)(BX*8), Y0, Y4) \
	ADD_PRODUCT((R9)(BX*8), Y1, Y5) \
	ADD_PRODUCT((R10)(BX*8), Y2, Y6)

// func dot3AVX2(dst *[4]Element, a []Element, b *[3]*Element, hi, lo uint64)
TEXT ·dot3AVX2(SB), NOSPLIT, $0-56
	MOVQ    dst+0(FP), DI
	MOVQ    a_base+8(FP), SI
	MOVQ    a_len+16(FP), CX
	MOVQ    b+32(FP), DX
	MOVQ    0(DX), R8
	MOVQ    8(DX), R9
	MOVQ    16(DX), R10
	LOAD_SUM_CONSTANTS
	ZERO(Y0); ZERO(Y1); ZERO(Y2)
	ZERO(Y4); ZERO(Y5); ZERO(Y6)
	EACH_FOUR(THREE_ROWS)
	ACROSS(Y0, Y1, Y2)
	ACROSS(Y4, Y5, Y6)
	ADD_START(hi+40(FP), Y0)
	ADD_START(lo+48(FP), Y4)
	FINISH_SUM(Y0, Y4)
	VMOVDQU Y4, (DI)
	VZEROUPPER
	RET

// The last two kernels take one strip of 16 columns, from the top row to the bottom.

#define START_STRIP(hi, lo) \
	LOAD_SUM_CONSTANTS                             \
	VPBROADCASTQ hi, Y0                            \
	VPBROADCASTQ lo, Y4                            \
	VMOVDQA Y0, Y1; VMOVDQA Y0, Y2; VMOVDQA Y0, Y3 \
	VMOVDQA Y4, Y5; VMOVDQA Y4, Y6; VMOVDQA Y4, Y7

#define FINISH_STRIP \
	FINISH_SUM(Y0, Y4); VMOVDQU Y4, 0(DI)  \
	FINISH_SUM(Y1, Y5); VMOVDQU Y5, 32(DI) \
	FINISH_SUM(Y2, Y6); VMOVDQU Y6, 64(DI) \
	FINISH_SUM(Y3, Y7); VMOVDQU Y7, 96(DI)

// func combineAVX2(dst *Element, weights []Element, rows *Element, stride int, hi, lo uint64)
TEXT ·combineAVX2(SB), NOSPLIT, $0-64
	MOVQ dst+0(FP), DI
	MOVQ weights_base+8(FP), SI
	MOVQ weights_len+16(FP), CX
	MOVQ rows+32(FP), R8
	MOVQ stride+40(FP), R10
	START_STRIP(hi+48(FP), lo+56(FP))

row:
	VPBROADCASTQ (SI), Y8
	TO_FLOAT(Y8, Y8)
	ADD_PRODUCT(0(R8), Y0, Y4)
	ADD_PRODUCT(32(R8), Y1, Y5)
	ADD_PRODUCT(64(R8), Y2, Y6)
	ADD_PRODUCT(96(R8), Y3, Y7)
	LEAQ         (R8)(R10*8), R8
	ADDQ         $8, SI
	DECQ         CX
	JG           row

	FINISH_STRIP
	VZEROUPPER
	RET

// func sumProductsAVX2(dst *Element, rows int, a *Element, aStride int, b *Element, bStride int, hi, lo uint64)
TEXT ·sumProductsAVX2(SB), NOSPLIT, $0-64
	MOVQ dst+0(FP), DI
	MOVQ rows+8(FP), CX
	MOVQ a+16(FP), R8
	MOVQ aStride+24(FP), R10
	MOVQ b+32(FP), R9
	MOVQ bStride+40(FP), R11
	START_STRIP(hi+48(FP), lo+56(FP))

row:
	TO_FLOAT(0(R9), Y8);  ADD_PRODUCT(0(R8), Y0, Y4)
	TO_FLOAT(32(R9), Y8); ADD_PRODUCT(32(R8), Y1, Y5)
	TO_FLOAT(64(R9), Y8); ADD_PRODUCT(64(R8), Y2, Y6)
	TO_FLOAT(96(R9), Y8); ADD_PRODUCT(96(R8), Y3, Y7)
	LEAQ (R8)(R10*8), R8
	LEAQ (R9)(R11*8), R9
	DECQ CX
	JG   row

	FINISH_STRIP
	VZEROUPPER
	RET
