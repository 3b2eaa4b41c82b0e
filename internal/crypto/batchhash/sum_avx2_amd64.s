//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// This is the AVX-512 kernel with half the lanes, no rotations and too few
// registers. Y0 to Y7 are a to h, and the last sixteen words of the message
// schedule are on the stack, from R10.
#define W(i) (32*((i)&15))(R10)

#define T0        Y8
#define T1        Y9
#define T2        Y10
#define T3        Y11
#define T4        Y12
#define BYTE_SWAP Y13

// A rotation is two shifts. XOR_SHIFT and XOR_ROTATION work on T0.
#define XOR_SHIFT(shift, n, x) \
	shift $(n), x, T1 \
	VPXOR T1, T0, T0

#define XOR_ROTATION(n, x) XOR_SHIFT(VPSRLD, n, x); XOR_SHIFT(VPSLLD, 32-n, x)

// SMALL_SIGMA sets T0 to the XOR of two rotations of x and a shift.
#define SMALL_SIGMA(x, r0, r1, r2) \
	VPSRLD $r2, x, T0   \
	XOR_ROTATION(r0, x) \
	XOR_ROTATION(r1, x)

// BIG_SIGMA makes the shift a third rotation.
#define BIG_SIGMA(x, r0, r1, r2) SMALL_SIGMA(x, r0, r1, r2); XOR_SHIFT(VPSLLD, 32-r2, x)

// ROUND uses round constant i from R8. It leaves the new a in h and the new e in
// d, and the next round names the registers accordingly. The majority of a, b
// and c is b ^ ((a^b) & (b^c)), and one round's a^b is the next one's b^c.
#define ROUND(a, b, c, d, e, f, g, h, ab, bc, i) \
	VPBROADCASTD (4*i)(R8), T2 \
	VPADDD       W(i), T2, T2  \
	VPADDD       T2, h, h      \
	VPXOR        f, g, T2      \
	VPAND        e, T2, T2     \
	VPXOR        g, T2, T2     \
	VPADDD       T2, h, h      \
	BIG_SIGMA(e, 6, 11, 25)    \
	VPADDD       T0, h, h      \
	VPADDD       h, d, d       \
	VPXOR        a, b, ab      \
	VPAND        ab, bc, bc    \
	VPXOR        b, bc, bc     \
	VPADDD       bc, h, h      \
	BIG_SIGMA(a, 2, 13, 22)    \
	VPADDD       T0, h, h

#define EIGHT_ROUNDS(i) \
	ROUND(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y14, Y15, (i+0)) \
	ROUND(Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y15, Y14, (i+1)) \
	ROUND(Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y14, Y15, (i+2)) \
	ROUND(Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y15, Y14, (i+3)) \
	ROUND(Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y14, Y15, (i+4)) \
	ROUND(Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y15, Y14, (i+5)) \
	ROUND(Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y14, Y15, (i+6)) \
	ROUND(Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y15, Y14, (i+7))

// SCHEDULE replaces word i with the one sixteen on.
#define SCHEDULE(i) \
	VMOVDQA W(i+1), T2          \
	SMALL_SIGMA(T2, 7, 18, 3)   \
	VPADDD  W(i), T0, T3        \
	VPADDD  W(i+9), T3, T3      \
	VMOVDQA W(i+14), T2         \
	SMALL_SIGMA(T2, 17, 19, 10) \
	VPADDD  T0, T3, T3          \
	VMOVDQA T3, W(i)

#define EACH_WORD(op) \
	op(0); op(1); op(2); op(3); op(4); op(5); op(6); op(7) \
	op(8); op(9); op(10); op(11); op(12); op(13); op(14); op(15)

// TRANSPOSE works on four words by four, in each half of the registers, and swaps their bytes.
#define TRANSPOSE(w, x, y, z) \
	VPUNPCKLDQ  x, w, T4        \
	VPUNPCKHDQ  x, w, w         \
	VPUNPCKLDQ  z, y, x         \
	VPUNPCKHDQ  z, y, z         \
	VPUNPCKLQDQ z, w, y         \
	VPUNPCKHQDQ z, w, z         \
	VPUNPCKLQDQ x, T4, w        \
	VPUNPCKHQDQ x, T4, x        \
	VPSHUFB     BYTE_SWAP, w, w \
	VPSHUFB     BYTE_SWAP, x, x \
	VPSHUFB     BYTE_SWAP, y, y \
	VPSHUFB     BYTE_SWAP, z, z

// LOAD_PAIR reads from the message at AX and the one four on, and moves AX to the next.
#define LOAD_PAIR(x, y) \
	VMOVDQU     (AX), x              \
	VINSERTI128 $1, (AX)(DX*4), y, y \
	ADDQ        DX, AX

// LOAD_WORDS reads words i to i + 3 of the block at SI.
#define LOAD_WORDS(i) \
	LEAQ    (4*i)(SI), AX     \
	LOAD_PAIR(X8, T0)         \
	LOAD_PAIR(X9, T1)         \
	LOAD_PAIR(X10, T2)        \
	LOAD_PAIR(X11, T3)        \
	TRANSPOSE(T0, T1, T2, T3) \
	VMOVDQA T0, W(i)          \
	VMOVDQA T1, W(i+1)        \
	VMOVDQA T2, W(i+2)        \
	VMOVDQA T3, W(i+3)

#define EACH_OF_STATE(op) \
	op(Y0, 0); op(Y1, 1); op(Y2, 2); op(Y3, 3) \
	op(Y4, 4); op(Y5, 5); op(Y6, 6); op(Y7, 7)

// The room for the digests holds the state from before each block.
#define INITIALIZE(y, i) VPBROADCASTD (tables_initialState+4*i)(BX), y
#define SAVE(y, i)       VMOVDQU y, (32*i)(DI)
#define ADD_SAVED(y, i)  VPADDD (32*i)(DI), y, y

// STORE_DIGESTS writes digests i and i + 4, given their first halves and their second.
#define STORE_DIGESTS(first, second, i) \
	VPERM2I128 $0x20, second, first, T0 \
	VPERM2I128 $0x31, second, first, T1 \
	SAVE(T0, i)                         \
	SAVE(T1, (i+4))

#define WIPE(i) VMOVDQA T0, W(i)

// func sumAVX2(digests *[32]byte, messages *byte, blocks int, t *tables)
TEXT ·sumAVX2(SB), 0, $544-32
	MOVQ           digests+0(FP), DI
	MOVQ           messages+8(FP), SI
	MOVQ           blocks+16(FP), CX
	MOVQ           t+24(FP), BX
	MOVQ           CX, DX
	SHLQ           $6, DX // the length of a message
	LEAQ           31(SP), R10
	ANDQ           $-32, R10
	VBROADCASTI128 tables_byteSwap(BX), BYTE_SWAP
	EACH_OF_STATE(INITIALIZE)

block:
	EACH_OF_STATE(SAVE)
	LOAD_WORDS(0); LOAD_WORDS(4); LOAD_WORDS(8); LOAD_WORDS(12)
	VPXOR Y1, Y2, Y15
	LEAQ  tables_roundConstants(BX), R8
	MOVL  $4, R9

sixteenRounds:
	EIGHT_ROUNDS(0)
	EIGHT_ROUNDS(8)
	DECL R9
	JZ   blockDone

	EACH_WORD(SCHEDULE)
	ADDQ $64, R8
	JMP  sixteenRounds

blockDone:
	EACH_OF_STATE(ADD_SAVED)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	TRANSPOSE(Y0, Y1, Y2, Y3)
	TRANSPOSE(Y4, Y5, Y6, Y7)
	STORE_DIGESTS(Y0, Y4, 0)
	STORE_DIGESTS(Y1, Y5, 1)
	STORE_DIGESTS(Y2, Y6, 2)
	STORE_DIGESTS(Y3, Y7, 3)

	// The schedule can be run backward to the last block, which may be secret.
	VPXOR T0, T0, T0
	EACH_WORD(WIPE)
	VZEROUPPER
	RET
