//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "avx2_amd64.h"

// A loop over CX elements, a multiple of four, is written
//
//	START_LOOP
// loop:
//	...load and store at AT(base)...
//	NEXT(loop)
#define START_LOOP \
	XORL BX, BX \
	JMP  test

#define NEXT(loop) \
	ADDQ $4, BX \
test:           \
	CMPQ BX, CX \
	JL   loop

#define AT(base) (base)(BX*8)

// func addVecAVX2(dst, a, b []Element)
TEXT ·addVecAVX2(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	START_LOOP

loop:
	VMOVDQU AT(SI), Y0
	VPADDQ  AT(DX), Y0, Y0
	REDUCE_ONCE(Y0)
	VMOVDQU Y0, AT(DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func subVecAVX2(dst, a, b []Element)
TEXT ·subVecAVX2(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	START_LOOP

loop:
	VMOVDQU AT(SI), Y0
	VPSUBQ  AT(DX), Y0, Y0
	LIFT(Y0)
	VMOVDQU Y0, AT(DI)
	NEXT(loop)
	VZEROUPPER
	RET

// TIMES_Y1 sets Y0 to the elements at src times the floats in Y1.
#define TIMES_Y1(src) \
	TO_FLOAT(src, Y0) \
	MUL(Y1, Y0, Y0)   \
	TO_ELEMENT(Y0)

#define ADD_TO(dst) \
	VPADDQ  dst, Y0, Y0 \
	REDUCE_ONCE(Y0)     \
	VMOVDQU Y0, dst

// func mulVecAVX2(dst, a, b []Element)
TEXT ·mulVecAVX2(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	LOAD_CONSTANTS
	START_LOOP

loop:
	TO_FLOAT(AT(DX), Y1)
	TIMES_Y1(AT(SI))
	VMOVDQU Y0, AT(DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func mulAddVecAVX2(dst, a, b []Element)
TEXT ·mulAddVecAVX2(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	LOAD_CONSTANTS
	START_LOOP

loop:
	TO_FLOAT(AT(DX), Y1)
	TIMES_Y1(AT(SI))
	ADD_TO(AT(DI))
	NEXT(loop)
	VZEROUPPER
	RET

// func scaleVecAVX2(dst, a []Element, c Element)
TEXT ·scaleVecAVX2(SB), NOSPLIT, $0-56
	MOVQ         dst_base+0(FP), DI
	MOVQ         dst_len+8(FP), CX
	MOVQ         a_base+24(FP), SI
	VPBROADCASTQ c+48(FP), Y1
	LOAD_CONSTANTS
	TO_FLOAT(Y1, Y1)
	START_LOOP

loop:
	TIMES_Y1(AT(SI))
	VMOVDQU Y0, AT(DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func scaleAddVecAVX2(dst, a []Element, c Element)
TEXT ·scaleAddVecAVX2(SB), NOSPLIT, $0-56
	MOVQ         dst_base+0(FP), DI
	MOVQ         dst_len+8(FP), CX
	MOVQ         a_base+24(FP), SI
	VPBROADCASTQ c+48(FP), Y1
	LOAD_CONSTANTS
	TO_FLOAT(Y1, Y1)
	START_LOOP

loop:
	TIMES_Y1(AT(SI))
	ADD_TO(AT(DI))
	NEXT(loop)
	VZEROUPPER
	RET

// func tritDefectsAVX2(dst, a []Element)
TEXT ·tritDefectsAVX2(SB), NOSPLIT, $0-48
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	LOAD_CONSTANTS
	START_LOOP

loop:
	TO_FLOAT(AT(SI), Y1)
	VMOVAPD Y1, Y0
	MUL(Y1, Y0, Y0)
	VSUBPD  CONSTANT(splats_one), Y0, Y0 // x² - 1
	MUL(Y1, Y0, Y0)
	TO_ELEMENT(Y0)
	VMOVDQU Y0, AT(DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func fromTritsAVX2(dst []Element, trits []int8)
TEXT ·fromTritsAVX2(SB), NOSPLIT, $0-48
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ trits_base+24(FP), SI
	START_LOOP

loop:
	VPMOVSXBQ (SI)(BX*1), Y0
	LIFT(Y0)
	VMOVDQU   Y0, AT(DI)
	NEXT(loop)
	VZEROUPPER
	RET

// The last two kernels check ranges. x - Q is negative exactly if x is in range,
// and Y2 keeps the AND of those differences.
#define START_CHECK \
	VPCMPEQQ Y2, Y2, Y2                  \
	VMOVDQU  CONSTANT(splats_low51), Y3 \
	VMOVDQU  CONSTANT(splats_q), Y4

// MASK_AND_CHECK stores the low 51 bits of Y0.
#define MASK_AND_CHECK(dst) \
	VPAND   Y3, Y0, Y0 \
	VMOVDQU Y0, dst    \
	VPSUBQ  Y4, Y0, Y0 \
	VPAND   Y0, Y2, Y2

#define FINISH_CHECK \
	VMOVMSKPD Y2, AX \
	CMPL      AX, $15

// func maskWordsAVX2(dst []Element, src []byte) (inRange bool)
TEXT ·maskWordsAVX2(SB), NOSPLIT, $0-49
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ src_base+24(FP), SI
	START_CHECK
	START_LOOP

loop:
	VMOVDQU AT(SI), Y0
	MASK_AND_CHECK(AT(DI))
	NEXT(loop)
	FINISH_CHECK
	SETEQ   inRange+48(FP)
	VZEROUPPER
	RET

// Element i of a group starts at bit 51·i, which is bit shifts[i] of byte 51·i/8.
DATA shifts<>+0(SB)/8, $0
DATA shifts<>+8(SB)/8, $3
DATA shifts<>+16(SB)/8, $6
DATA shifts<>+24(SB)/8, $1
DATA shifts<>+32(SB)/8, $4
DATA shifts<>+40(SB)/8, $7
DATA shifts<>+48(SB)/8, $2
DATA shifts<>+56(SB)/8, $5
GLOBL shifts<>(SB), RODATA|NOPTR, $64

// Each pair of elements is cut from 16 bytes, which start at byte 0, 12, 25 or 35
// of the group. Lane i lists the eight of them from element i's first byte on.
DATA windows<>+0(SB)/8, $0x0706050403020100
DATA windows<>+8(SB)/8, $0x0d0c0b0a09080706
DATA windows<>+16(SB)/8, $0x0706050403020100
DATA windows<>+24(SB)/8, $0x0e0d0c0b0a090807
DATA windows<>+32(SB)/8, $0x0706050403020100
DATA windows<>+40(SB)/8, $0x0d0c0b0a09080706
DATA windows<>+48(SB)/8, $0x0a09080706050403
DATA windows<>+56(SB)/8, $0x800f0e0d0c0b0a09
GLOBL windows<>(SB), RODATA|NOPTR, $64

#define UNPACK_FOUR(first, second, windows, shifts, dst) \
	VMOVDQU     first(SI), X0          \
	VINSERTI128 $1, second(SI), Y0, Y0 \
	VPSHUFB     windows, Y0, Y0        \
	VPSRLVQ     shifts, Y0, Y0         \
	MASK_AND_CHECK(dst)

// func unpackAVX2(dst []Element, src []byte) (inRange bool)
TEXT ·unpackAVX2(SB), NOSPLIT, $0-49
	MOVQ    dst_base+0(FP), DI
	MOVQ    dst_len+8(FP), CX
	MOVQ    src_base+24(FP), SI
	VMOVDQU windows<>+0(SB), Y5
	VMOVDQU windows<>+32(SB), Y6
	VMOVDQU shifts<>+0(SB), Y7
	VMOVDQU shifts<>+32(SB), Y8
	START_CHECK
	JMP     test

loop:
	UNPACK_FOUR(0, 12, Y5, Y7, 0(DI))
	UNPACK_FOUR(25, 35, Y6, Y8, 32(DI))
	ADDQ $51, SI
	ADDQ $64, DI

test:
	SUBQ  $8, CX
	JGE   loop
	FINISH_CHECK
	SETEQ inRange+48(FP)
	VZEROUPPER
	RET
