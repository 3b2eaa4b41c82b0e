//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "ifma_amd64.h"

// Between layers, values are not reduced. A butterfly moves its operands by
// less than 2Q, up or down, so a bias of 32Q at the start keeps them positive
// through 16 layers, and they stay far below 2^64.
#define BIAS Z23

// Indexes for ZIP.
#define FIRST  Z22
#define SECOND Z21

// A twiddle factor and its Shoup factor. R8 and R9 point into their tables.
#define TWIDDLE Z20
#define FACTOR  Z19

// SHRINK subtracts (y >> 51)·Q, modulo 2^52. That leaves a value below
// 2^51 + 2^30 in the low 52 bits, and the multiplier ignores the others.
#define SHRINK(y) \
	VPSRLQ      $51, y, T0 \
	VPMADD52LUQ MINUS_Q, T0, y

// BUTTERFLY sets x, y = x + TWIDDLE·y, x - TWIDDLE·y.
#define BUTTERFLY(x, y) \
	SHRINK(y)                         \
	MUL_SHOUP(y, TWIDDLE, FACTOR, T1) \
	VPSUBQ T1, x, y                   \
	VPADDQ T1, x, x

// TWIDDLES loads TWIDDLE and FACTOR with the given instruction.
#define TWIDDLES(load, offset, index) \
	load offset(R8)index, TWIDDLE \
	load offset(R9)index, FACTOR

// ZIP deals the 16 lanes of x and y out again, to x by the indexes FIRST and to y by SECOND.
#define ZIP(x, y) \
	VMOVDQA64 x, T0        \
	VPERMT2Q  y, FIRST, x  \
	VPERMT2Q  y, SECOND, T0 \
	VMOVDQA64 T0, y

// SET_INDEXES loads z from the bytes of a constant.
#define SET_INDEXES(bytes, z) \
	MOVQ      bytes, AX \
	VMOVQ     AX, X0    \
	VPMOVZXBQ X0, z

// A tile lies in Z0 to Z7.
#define EACH_PAIR(op) op(Z0, Z1); op(Z2, Z3); op(Z4, Z5); op(Z6, Z7)

#define LOAD_TILE(base) \
	VMOVDQU64 0(base), Z0;   VMOVDQU64 64(base), Z1  \
	VMOVDQU64 128(base), Z2; VMOVDQU64 192(base), Z3 \
	VMOVDQU64 256(base), Z4; VMOVDQU64 320(base), Z5 \
	VMOVDQU64 384(base), Z6; VMOVDQU64 448(base), Z7

#define STORE_TILE(base) \
	VMOVDQU64 Z0, 0(base);   VMOVDQU64 Z1, 64(base)  \
	VMOVDQU64 Z2, 128(base); VMOVDQU64 Z3, 192(base) \
	VMOVDQU64 Z4, 256(base); VMOVDQU64 Z5, 320(base) \
	VMOVDQU64 Z6, 384(base); VMOVDQU64 Z7, 448(base)

// func forwardLayerAVX512(dst, src []Element, half int, twiddles, factors *uint64)
TEXT ·forwardLayerAVX512(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ src_base+24(FP), SI
	MOVQ half+48(FP), DX
	MOVQ twiddles+56(FP), R8
	MOVQ factors+64(FP), R9
	LOAD_CONSTANTS
	SPLAT($(32*const_Q), BIAS)
	LEAQ (DI)(CX*8), CX // the end of dst

block:
	VPBROADCASTQ (R8), TWIDDLE
	VPBROADCASTQ (R9), FACTOR
	MOVQ         DX, BX

butterfly:
	// Only the first layer needs the bias, but it does the others no harm.
	VPADDQ    (SI), BIAS, Z0
	VMOVDQU64 (SI)(DX*8), Z1
	BUTTERFLY(Z0, Z1)
	VMOVDQU64 Z0, (DI)
	VMOVDQU64 Z1, (DI)(DX*8)
	ADDQ      $64, SI
	ADDQ      $64, DI
	SUBQ      $8, BX
	JG        butterfly

	LEAQ (SI)(DX*8), SI
	LEAQ (DI)(DX*8), DI
	ADDQ $8, R8
	ADDQ $8, R9
	CMPQ DI, CX
	JB   block
	VZEROUPPER
	RET

// FORWARD_PAIRS takes each pair of registers through a butterfly, with size
// bytes of twiddle factors of its own, repeated to fill a register.
#define FORWARD_PAIRS(load, size, index) \
	TWIDDLES(load, (0*size), index); BUTTERFLY(Z0, Z1) \
	TWIDDLES(load, (1*size), index); BUTTERFLY(Z2, Z3) \
	TWIDDLES(load, (2*size), index); BUTTERFLY(Z4, Z5) \
	TWIDDLES(load, (3*size), index); BUTTERFLY(Z6, Z7)

#define NORMALIZE_PAIR(x, y) NORMALIZE(x); NORMALIZE(y)

// func forwardTilesAVX512(v []Element, twiddles, factors *uint64)
TEXT ·forwardTilesAVX512(SB), NOSPLIT, $0-40
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ twiddles+24(FP), R8
	MOVQ factors+32(FP), R9
	LOAD_CONSTANTS

	// ZIP interleaves x and y. Each time, that lines up the elements that were
	// half as far apart, with their twiddle factors in a repeating pattern.
	// The fourth time restores the order.
	SET_INDEXES($0x0b030a0209010800, FIRST)
	SET_INDEXES($0x0f070e060d050c04, SECOND)

	// BX is the offset of the tile's node in the tables, and DX is 16 times that.
	// The first tile is node len(v)/64.
	MOVQ CX, BX
	SHRQ $3, BX

tile:
	MOVQ BX, DX
	SHLQ $4, DX
	LOAD_TILE(DI)

	TWIDDLES(VPBROADCASTQ, 0, (BX*1))
	BUTTERFLY(Z0, Z4); BUTTERFLY(Z1, Z5); BUTTERFLY(Z2, Z6); BUTTERFLY(Z3, Z7)
	TWIDDLES(VPBROADCASTQ, 0, (BX*2))
	BUTTERFLY(Z0, Z2); BUTTERFLY(Z1, Z3)
	TWIDDLES(VPBROADCASTQ, 8, (BX*2))
	BUTTERFLY(Z4, Z6); BUTTERFLY(Z5, Z7)
	FORWARD_PAIRS(VPBROADCASTQ, 8, (BX*4))

	EACH_PAIR(ZIP)
	FORWARD_PAIRS(VBROADCASTI64X2, 16, (BX*8))
	EACH_PAIR(ZIP)
	FORWARD_PAIRS(VBROADCASTI64X4, 32, (DX*1))
	EACH_PAIR(ZIP)
	FORWARD_PAIRS(VMOVDQU64, 64, (DX*2))
	EACH_PAIR(NORMALIZE_PAIR)
	EACH_PAIR(ZIP)

	STORE_TILE(DI)
	ADDQ $512, DI
	ADDQ $8, BX
	SUBQ $64, CX
	JG   tile
	VZEROUPPER
	RET

// FIRST_BUTTERFLY has the twiddle factor 1, and adds the bias.
#define FIRST_BUTTERFLY(x, y) \
	VPADDQ BIAS, x, T0 \
	VPADDQ y, T0, x    \
	VPSUBQ y, T0, y

#define INVERSE_TWIDDLES(register) TWIDDLES(VMOVDQU64, (64*register), (BX*1))

// func inverseTilesAVX512(dst, src []Element, twiddles, factors *uint64)
TEXT ·inverseTilesAVX512(SB), NOSPLIT, $0-64
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ src_base+24(FP), SI
	MOVQ twiddles+48(FP), R8
	MOVQ factors+56(FP), R9
	XORL BX, BX // Every tile has the same twiddle factors.
	LOAD_CONSTANTS
	SPLAT($(32*const_Q), BIAS)

	// Here ZIP works the other way: even lanes go to x, and odd ones to y.
	SET_INDEXES($0x0e0c0a0806040200, FIRST)
	SET_INDEXES($0x0f0d0b0907050301, SECOND)

tile:
	LOAD_TILE(SI)

	EACH_PAIR(ZIP)
	EACH_PAIR(FIRST_BUTTERFLY)
	EACH_PAIR(ZIP)
	INVERSE_TWIDDLES(0); EACH_PAIR(BUTTERFLY)
	EACH_PAIR(ZIP)
	INVERSE_TWIDDLES(1); EACH_PAIR(BUTTERFLY)
	EACH_PAIR(ZIP)

	INVERSE_TWIDDLES(2); EACH_PAIR(BUTTERFLY)
	INVERSE_TWIDDLES(3); BUTTERFLY(Z0, Z2); BUTTERFLY(Z4, Z6)
	INVERSE_TWIDDLES(4); BUTTERFLY(Z1, Z3); BUTTERFLY(Z5, Z7)
	INVERSE_TWIDDLES(5); BUTTERFLY(Z0, Z4)
	INVERSE_TWIDDLES(6); BUTTERFLY(Z1, Z5)
	INVERSE_TWIDDLES(7); BUTTERFLY(Z2, Z6)
	INVERSE_TWIDDLES(8); BUTTERFLY(Z3, Z7)

	STORE_TILE(DI)
	ADDQ $512, SI
	ADDQ $512, DI
	SUBQ $64, CX
	JG   tile
	VZEROUPPER
	RET

// func inverseLayerAVX512(v []Element, half int, twiddles, factors *uint64)
TEXT ·inverseLayerAVX512(SB), NOSPLIT, $0-48
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ half+24(FP), DX
	MOVQ twiddles+32(FP), R8
	MOVQ factors+40(FP), R9
	LOAD_CONSTANTS
	LEAQ (DI)(CX*8), CX // the end of v

block:
	LEAQ (DI)(DX*8), SI
	XORL BX, BX

butterfly:
	TWIDDLES(VMOVDQU64, 0, (BX*8))
	VMOVDQU64 (DI)(BX*8), Z0
	VMOVDQU64 (SI)(BX*8), Z1
	BUTTERFLY(Z0, Z1)
	VMOVDQU64 Z0, (DI)(BX*8)
	VMOVDQU64 Z1, (SI)(BX*8)
	ADDQ      $8, BX
	CMPQ      BX, DX
	JL        butterfly

	LEAQ (SI)(DX*8), DI
	CMPQ DI, CX
	JB   block
	VZEROUPPER
	RET

// func untwistAVX512(v []Element, scales, factors *uint64)
TEXT ·untwistAVX512(SB), NOSPLIT, $0-40
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ scales+24(FP), R8
	MOVQ factors+32(FP), R9
	LOAD_CONSTANTS
	XORL BX, BX

loop:
	TWIDDLES(VMOVDQU64, 0, (BX*8))
	VMOVDQU64 (DI)(BX*8), Z0
	SHRINK(Z0)
	MUL_SHOUP(Z0, TWIDDLE, FACTOR, Z1)
	REDUCE_ONCE(Z1)
	VMOVDQU64 Z1, (DI)(BX*8)
	ADDQ      $8, BX
	CMPQ      BX, CX
	JL        loop
	VZEROUPPER
	RET
