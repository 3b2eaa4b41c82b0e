//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "ifma_amd64.h"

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

// Lane i lists the eight bytes from that one on.
DATA windows<>+0(SB)/8, $0x0706050403020100
DATA windows<>+8(SB)/8, $0x0d0c0b0a09080706
DATA windows<>+16(SB)/8, $0x131211100f0e0d0c
DATA windows<>+24(SB)/8, $0x1a19181716151413
DATA windows<>+32(SB)/8, $0x201f1e1d1c1b1a19
DATA windows<>+40(SB)/8, $0x262524232221201f
DATA windows<>+48(SB)/8, $0x2d2c2b2a29282726
DATA windows<>+56(SB)/8, $0x333231302f2e2d2c
GLOBL windows<>(SB), RODATA|NOPTR, $64

// The other way round: for each byte of a group, the byte of the register that
// goes there. Neighbours share a byte, so even and odd elements take turns.
DATA fromEven<>+0(SB)/8, $0x0006050403020100
DATA fromEven<>+8(SB)/8, $0x1312111000000000
DATA fromEven<>+16(SB)/8, $0x0000000017161514
DATA fromEven<>+24(SB)/8, $0x2625242322212000
DATA fromEven<>+32(SB)/8, $0x3130000000000000
DATA fromEven<>+40(SB)/8, $0x0000003635343332
DATA fromEven<>+48(SB)/8, $0x0000000000000000
DATA fromEven<>+56(SB)/8, $0x0000000000000000
GLOBL fromEven<>(SB), RODATA|NOPTR, $64

DATA fromOdd<>+0(SB)/8, $0x0908000000000000
DATA fromOdd<>+8(SB)/8, $0x0000000e0d0c0b0a
DATA fromOdd<>+16(SB)/8, $0x1c1b1a1918000000
DATA fromOdd<>+24(SB)/8, $0x2800000000001e1d
DATA fromOdd<>+32(SB)/8, $0x002f2e2d2c2b2a29
DATA fromOdd<>+40(SB)/8, $0x3b3a393800000000
DATA fromOdd<>+48(SB)/8, $0x00000000003e3d3c
DATA fromOdd<>+56(SB)/8, $0x0000000000000000
GLOBL fromOdd<>(SB), RODATA|NOPTR, $64

// The bytes of a group that hold bits of an even element, of an odd one, and of any.
#define EVEN_BYTES $0x01fc0fe0ff07f
#define ODD_BYTES  $0x7f07f83f81fc0
#define ALL_BYTES  $((1<<51)-1)

#define SET_MASK(value, k) \
	MOVQ  value, AX \
	KMOVQ AX, k

// func packAVX512(dst []byte, v []Element)
TEXT ·packAVX512(SB), NOSPLIT, $0-48
	MOVQ      dst_base+0(FP), DI
	MOVQ      v_base+24(FP), SI
	MOVQ      v_len+32(FP), CX
	VMOVDQU64 shifts<>(SB), Z3
	VMOVDQU64 fromEven<>(SB), Z4
	VMOVDQU64 fromOdd<>(SB), Z5
	SET_MASK(ALL_BYTES, K1)
	SET_MASK(EVEN_BYTES, K2)
	SET_MASK(ODD_BYTES, K3)
	JMP       test

loop:
	VMOVDQU64 (SI), Z0
	VPSLLVQ   Z3, Z0, Z0
	VPERMB.Z  Z0, Z4, K2, Z1
	VPERMB.Z  Z0, Z5, K3, Z2
	VPORQ     Z2, Z1, Z1
	VMOVDQU8  Z1, K1, (DI)
	ADDQ      $64, SI
	ADDQ      $51, DI

test:
	SUBQ $8, CX
	JGE  loop
	VZEROUPPER
	RET

// func unpackAVX512(dst []Element, src []byte) (largest uint64)
TEXT ·unpackAVX512(SB), NOSPLIT, $0-56
	MOVQ      dst_base+0(FP), DI
	MOVQ      dst_len+8(FP), CX
	MOVQ      src_base+24(FP), SI
	VMOVDQU64 shifts<>(SB), Z3
	VMOVDQU64 windows<>(SB), Z4
	SET_MASK(ALL_BYTES, K1)
	LOAD_CONSTANTS
	ZERO(Z1)
	JMP       test

loop:
	VMOVDQU8.Z (SI), K1, Z0
	VPERMB     Z0, Z4, Z0
	VPSRLVQ    Z3, Z0, Z0
	VPANDQ     LOW51, Z0, Z0
	VPMAXUQ    Z0, Z1, Z1
	VMOVDQU64  Z0, (DI)
	ADDQ       $51, SI
	ADDQ       $64, DI

test:
	SUBQ  $8, CX
	JGE   loop
	ACROSS(VPMAXUQ, Z1)
	VMOVQ X1, largest+48(FP)
	VZEROUPPER
	RET

// func maskWordsAVX512(dst []Element, src []byte) (largest uint64)
TEXT ·maskWordsAVX512(SB), NOSPLIT, $0-56
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ src_base+24(FP), SI
	LOAD_CONSTANTS
	ZERO(Z1)
	START_LOOP

loop:
	LOAD(SI, Z0)
	VPANDQ  LOW51, Z0, Z0
	VPMAXUQ Z0, Z1, Z1
	STORE(Z0, DI)
	NEXT(loop)
	ACROSS(VPMAXUQ, Z1)
	VMOVQ   X1, largest+48(FP)
	VZEROUPPER
	RET
