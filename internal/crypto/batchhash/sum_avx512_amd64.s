//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// This is SHA-256 as in FIPS 180-4, section 6.2.2, with a register for each
// variable and a lane for each message. Z0 to Z7 are a to h, and Z8 to Z23 are
// the last sixteen words of the message schedule.

#define T0        Z24
#define T1        Z25
#define T2        Z26
#define ZIP_LOWER Z27
#define ZIP_UPPER Z28
#define BYTE_SWAP Z29
#define OLD_D     Z30

// Truth tables for VPTERNLOGD.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

// ADD_SIGMA adds to sum the XOR of two rotations of x and a third rotation or shift.
#define ADD_SIGMA(x, r0, r1, third, r2, sum) \
	VPRORD     $r0, x, T0       \
	VPRORD     $r1, x, T1       \
	third      $r2, x, T2       \
	VPTERNLOGD XOR3, T2, T1, T0 \
	VPADDD     T0, sum, sum

#define ADD_LOGIC(table, x, y, z, sum) \
	VMOVDQA32  x, T0           \
	VPTERNLOGD table, z, y, T0 \
	VPADDD     T0, sum, sum

// ROUND uses round constant i from R8. It leaves the new a in h and the new e in
// d, and the next round names the registers accordingly. The new a is worked out from the
// new e. That is one more addition, but each waits for only three instructions since its last.
#define ROUND(a, b, c, d, e, f, g, h, w, i) \
	VPADDD.BCST (4*i)(R8), w, T0         \
	VPADDD      T0, h, h                 \
	VMOVDQA32   d, OLD_D                 \
	VPADDD      h, d, d                  \
	ADD_LOGIC(CHOOSE, e, f, g, d)        \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, d)   \
	VPSUBD      OLD_D, d, h              \
	ADD_LOGIC(MAJORITY, a, b, c, h)      \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

// SCHEDULE replaces a word with the one sixteen on, given those 1, 9 and 14 on.
#define SCHEDULE(w, w1, w9, w14) \
	VPADDD w9, w, w                    \
	ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w) \
	ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w)

// SIXTEEN_ROUNDS follows each with next, which may replace the word that it has used.
#define SIXTEEN_ROUNDS(next) \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, 0); next(Z8, Z9, Z17, Z22) \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z9, 1); next(Z9, Z10, Z18, Z23) \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z10, 2); next(Z10, Z11, Z19, Z8) \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z11, 3); next(Z11, Z12, Z20, Z9) \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z12, 4); next(Z12, Z13, Z21, Z10) \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z13, 5); next(Z13, Z14, Z22, Z11) \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z14, 6); next(Z14, Z15, Z23, Z12) \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z15, 7); next(Z15, Z16, Z8, Z13) \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 8); next(Z16, Z17, Z9, Z14) \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 9); next(Z17, Z18, Z10, Z15) \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 10); next(Z18, Z19, Z11, Z16) \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 11); next(Z19, Z20, Z12, Z17) \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 12); next(Z20, Z21, Z13, Z18) \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 13); next(Z21, Z22, Z14, Z19) \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 14); next(Z22, Z23, Z15, Z20) \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 15); next(Z23, Z8, Z16, Z21)

#define NOTHING(w, w1, w9, w14)

// ZIP interleaves the lanes of x and y. Zipping registers 8 apart, then 4, 2 and
// 1, moves the bits of the register number one by one into the lane number,
// and the other way round: it transposes.
#define ZIP(x, y) \
	VMOVDQA32 x, T0            \
	VPERMT2D  y, ZIP_LOWER, x  \
	VPERMT2D  y, ZIP_UPPER, T0 \
	VMOVDQA32 T0, y

// LOAD_BLOCK reads a block at AX, and moves AX on to the next message.
#define LOAD_BLOCK(z) \
	VMOVDQU32 (AX), z         \
	VPSHUFB   BYTE_SWAP, z, z \
	ADDQ      DX, AX

#define EACH_OF_STATE(op) \
	op(Z0, 0); op(Z1, 1); op(Z2, 2); op(Z3, 3) \
	op(Z4, 4); op(Z5, 5); op(Z6, 6); op(Z7, 7)

// The room for the digests holds the state from before each block.
#define INITIALIZE(z, i) VPBROADCASTD (tables_initialState+4*i)(BX), z
#define SAVE(z, i)       VMOVDQU32 z, (64*i)(DI)
#define ADD_SAVED(z, i)  VPADDD (64*i)(DI), z, z
#define SWAP_BYTES(z, i) VPSHUFB BYTE_SWAP, z, z

#define LOAD_WORD(z, i) VMOVDQU32 (64*i)(SI), z

// func sumAVX512(digests *[32]byte, messages unsafe.Pointer, blocks int, t *tables, asWords bool)
TEXT ·sumAVX512(SB), NOSPLIT, $0-33
	MOVQ            digests+0(FP), DI
	MOVQ            messages+8(FP), SI
	MOVQ            blocks+16(FP), CX
	MOVQ            t+24(FP), BX
	MOVQ            CX, DX
	SHLQ            $6, DX // the length of a message
	VMOVDQU32       tables_zipLower(BX), ZIP_LOWER
	VMOVDQU32       tables_zipUpper(BX), ZIP_UPPER
	VBROADCASTI32X4 tables_byteSwap(BX), BYTE_SWAP
	EACH_OF_STATE(INITIALIZE)

block:
	EACH_OF_STATE(SAVE)
	CMPB asWords+32(FP), $0
	JEQ  transpose
	LOAD_WORD(Z8, 0); LOAD_WORD(Z9, 1); LOAD_WORD(Z10, 2); LOAD_WORD(Z11, 3)
	LOAD_WORD(Z12, 4); LOAD_WORD(Z13, 5); LOAD_WORD(Z14, 6); LOAD_WORD(Z15, 7)
	LOAD_WORD(Z16, 8); LOAD_WORD(Z17, 9); LOAD_WORD(Z18, 10); LOAD_WORD(Z19, 11)
	LOAD_WORD(Z20, 12); LOAD_WORD(Z21, 13); LOAD_WORD(Z22, 14); LOAD_WORD(Z23, 15)
	ADDQ $(16*64), SI
	JMP  rounds

transpose:
	MOVQ SI, AX
	ADDQ $64, SI
	LOAD_BLOCK(Z8); LOAD_BLOCK(Z9); LOAD_BLOCK(Z10); LOAD_BLOCK(Z11)
	LOAD_BLOCK(Z12); LOAD_BLOCK(Z13); LOAD_BLOCK(Z14); LOAD_BLOCK(Z15)
	LOAD_BLOCK(Z16); LOAD_BLOCK(Z17); LOAD_BLOCK(Z18); LOAD_BLOCK(Z19)
	LOAD_BLOCK(Z20); LOAD_BLOCK(Z21); LOAD_BLOCK(Z22); LOAD_BLOCK(Z23)

	ZIP(Z8, Z16); ZIP(Z9, Z17); ZIP(Z10, Z18); ZIP(Z11, Z19)
	ZIP(Z12, Z20); ZIP(Z13, Z21); ZIP(Z14, Z22); ZIP(Z15, Z23)
	ZIP(Z8, Z12); ZIP(Z9, Z13); ZIP(Z10, Z14); ZIP(Z11, Z15)
	ZIP(Z16, Z20); ZIP(Z17, Z21); ZIP(Z18, Z22); ZIP(Z19, Z23)
	ZIP(Z8, Z10); ZIP(Z9, Z11); ZIP(Z12, Z14); ZIP(Z13, Z15)
	ZIP(Z16, Z18); ZIP(Z17, Z19); ZIP(Z20, Z22); ZIP(Z21, Z23)
	ZIP(Z8, Z9); ZIP(Z10, Z11); ZIP(Z12, Z13); ZIP(Z14, Z15)
	ZIP(Z16, Z17); ZIP(Z18, Z19); ZIP(Z20, Z21); ZIP(Z22, Z23)

rounds:
	LEAQ tables_roundConstants(BX), R8
	MOVL $3, R9

scheduling:
	SIXTEEN_ROUNDS(SCHEDULE)
	ADDQ $64, R8
	DECL R9
	JNZ  scheduling
	SIXTEEN_ROUNDS(NOTHING)

	EACH_OF_STATE(ADD_SAVED)
	DECQ CX
	JNZ  block

	// Transpose back, which leaves two digests in each register.
	ZIP(Z0, Z4); ZIP(Z1, Z5); ZIP(Z2, Z6); ZIP(Z3, Z7)
	ZIP(Z0, Z2); ZIP(Z1, Z3); ZIP(Z4, Z6); ZIP(Z5, Z7)
	ZIP(Z0, Z1); ZIP(Z2, Z3); ZIP(Z4, Z5); ZIP(Z6, Z7)
	EACH_OF_STATE(SWAP_BYTES)
	EACH_OF_STATE(SAVE)
	VZEROUPPER
	RET

#define EVEN ZIP_LOWER
#define ODD  ZIP_UPPER

// LOAD_ROW parts sixteen elements at SI into their low four bytes and their high three, and moves SI to the next row.
#define LOAD_ROW(low, high) \
	VMOVDQU32 (SI), low      \
	VMOVDQU32 64(SI), T0     \
	VMOVDQA32 low, high      \
	VPERMT2D  T0, EVEN, low  \
	VPERMT2D  T0, ODD, high  \
	ADDQ      DX, SI

// PUT_WORD stores, as word i, the bytes of x from one on and then the first of y.
#define PUT_WORD(i, x, skipped, y, kept) \
	VPSRLD    $(8*skipped), x, T0 \
	VPSLLD    $(8*kept), y, T1    \
	VPORD     T1, T0, T0          \
	VPSHUFB   BYTE_SWAP, T0, T0   \
	VMOVDQU32 T0, (64*i)(DI)

// func putRowsAVX512(words *laneWords, rows *uint64, stride, fours int, t *tables)
TEXT ·putRowsAVX512(SB), NOSPLIT, $0-40
	MOVQ            words+0(FP), DI
	MOVQ            rows+8(FP), SI
	MOVQ            stride+16(FP), DX
	MOVQ            fours+24(FP), CX
	MOVQ            t+32(FP), BX
	SHLQ            $3, DX
	VMOVDQU32       tables_even(BX), EVEN
	VMOVDQU32       tables_odd(BX), ODD
	VBROADCASTI32X4 tables_byteSwap(BX), BYTE_SWAP
	VMOVDQU32       (DI), Z8 // the byte that is left over

four:
	LOAD_ROW(Z0, Z1); LOAD_ROW(Z2, Z3); LOAD_ROW(Z4, Z5); LOAD_ROW(Z6, Z7)
	PUT_WORD(0, Z8, 0, Z0, 1)
	PUT_WORD(1, Z0, 3, Z1, 1)
	VPSHUFB   BYTE_SWAP, Z2, T0
	VMOVDQU32 T0, (64*2)(DI)
	PUT_WORD(3, Z3, 0, Z4, 3)
	PUT_WORD(4, Z4, 1, Z5, 3)
	PUT_WORD(5, Z5, 1, Z6, 2)
	PUT_WORD(6, Z6, 2, Z7, 2)
	VPSRLD $16, Z7, Z8
	ADDQ   $(64*7), DI
	DECQ   CX
	JNZ    four

	VMOVDQU32 Z8, (DI)
	VZEROUPPER
	RET
