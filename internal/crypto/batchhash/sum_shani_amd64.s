//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each SHA256RNDS2 waits for the one before, which leaves the unit idle half of
// the time. So this takes two messages in turn.
//
// The instructions keep the state as (a, b, e, f) and (c, d, g, h), highest word
// first. The first message has those in X1 and X2, and the last sixteen words of
// its schedule in X3 to X6. The second has X7 and X8, and X9 to X12.

#define T0        X13
#define BYTE_SWAP X14

// FOUR_ROUNDS uses round constants 4·i to 4·i + 3 from R8. Two rounds make the
// old (a, b, e, f) the new (c, d, g, h), so after four the names are right again.
#define FOUR_ROUNDS(abef, cdgh, w, i) \
	VPADDD      (16*i)(R8), w, X0 \
	SHA256RNDS2 X0, abef, cdgh    \
	VPSHUFD     $0x0e, X0, X0     \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces four words with those sixteen on, given those 4, 8 and 12 on.
#define SCHEDULE(w, w4, w8, w12) \
	SHA256MSG1 w4, w           \
	VPALIGNR   $4, w8, w12, T0 \
	VPADDD     T0, w, w        \
	SHA256MSG2 w12, w

#define BOTH(first, second, i) FOUR_ROUNDS(X1, X2, first, i); FOUR_ROUNDS(X7, X8, second, i)

#define LOAD_WORDS(first, second, i) \
	VMOVDQU (16*i)(SI), first        \
	VMOVDQU (16*i)(SI)(DX*1), second \
	VPSHUFB BYTE_SWAP, first, first  \
	VPSHUFB BYTE_SWAP, second, second

#define EACH_OF_STATE(op) op(X1, 0); op(X2, 1); op(X7, 2); op(X8, 3)

// The room for the digests holds the state from before each block.
#define SAVE(x, i)      VMOVDQU x, (16*i)(DI)
#define ADD_SAVED(x, i) VPADDD (16*i)(DI), x, x

// TO_DIGEST puts the words in order, and their bytes big-endian.
#define TO_DIGEST(abef, cdgh) \
	VPUNPCKLQDQ cdgh, abef, T0        \
	VPUNPCKHQDQ cdgh, abef, abef      \
	VPSHUFD     $0xb1, abef, abef     \
	VPSHUFD     $0xb1, T0, cdgh       \
	VPSHUFB     BYTE_SWAP, abef, abef \
	VPSHUFB     BYTE_SWAP, cdgh, cdgh

// func sumSHANI(digests *[32]byte, messages *byte, blocks int, t *tables)
TEXT ·sumSHANI(SB), NOSPLIT, $0-32
	MOVQ    digests+0(FP), DI
	MOVQ    messages+8(FP), SI
	MOVQ    blocks+16(FP), CX
	MOVQ    t+24(FP), BX
	MOVQ    CX, DX
	SHLQ    $6, DX // the length of a message
	VMOVDQU tables_byteSwap(BX), BYTE_SWAP

	VMOVDQU (tables_initialState+16)(BX), T0
	VSHUFPS $0x11, tables_initialState(BX), T0, X1
	VSHUFPS $0xbb, tables_initialState(BX), T0, X2
	VMOVDQA X1, X7
	VMOVDQA X2, X8

block:
	EACH_OF_STATE(SAVE)
	LOAD_WORDS(X3, X9, 0)
	LOAD_WORDS(X4, X10, 1)
	LOAD_WORDS(X5, X11, 2)
	LOAD_WORDS(X6, X12, 3)
	LEAQ tables_roundConstants(BX), R8
	MOVL $3, R9

sixteenRounds:
	BOTH(X3, X9, 0);  SCHEDULE(X3, X4, X5, X6); SCHEDULE(X9, X10, X11, X12)
	BOTH(X4, X10, 1); SCHEDULE(X4, X5, X6, X3); SCHEDULE(X10, X11, X12, X9)
	BOTH(X5, X11, 2); SCHEDULE(X5, X6, X3, X4); SCHEDULE(X11, X12, X9, X10)
	BOTH(X6, X12, 3); SCHEDULE(X6, X3, X4, X5); SCHEDULE(X12, X9, X10, X11)
	ADDQ $64, R8
	DECL R9
	JNZ  sixteenRounds

	BOTH(X3, X9, 0)
	BOTH(X4, X10, 1)
	BOTH(X5, X11, 2)
	BOTH(X6, X12, 3)
	EACH_OF_STATE(ADD_SAVED)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	TO_DIGEST(X1, X2)
	TO_DIGEST(X7, X8)
	EACH_OF_STATE(SAVE)
	RET
