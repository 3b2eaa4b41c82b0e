//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "ifma_amd64.h"

// func addVecAVX512(dst, a, b []Element)
TEXT ·addVecAVX512(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	LOAD_CONSTANTS
	START_LOOP

loop:
	LOAD(SI, Z0)
	LOAD(DX, Z1)
	VPADDQ Z1, Z0, Z0
	REDUCE_ONCE(Z0)
	STORE(Z0, DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func subVecAVX512(dst, a, b []Element)
TEXT ·subVecAVX512(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	LOAD_CONSTANTS
	START_LOOP

loop:
	LOAD(SI, Z0)
	LOAD(DX, Z1)
	VPSUBQ Z1, Z0, Z0
	LIFT(Z0)
	STORE(Z0, DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func mulVecAVX512(dst, a, b []Element)
TEXT ·mulVecAVX512(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	LOAD_CONSTANTS
	START_LOOP

loop:
	LOAD(SI, Z0)
	LOAD(DX, Z1)
	ZERO(Z2)
	MUL_ADD(Z0, Z1, Z2)
	STORE(Z2, DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func mulAddVecAVX512(dst, a, b []Element)
TEXT ·mulAddVecAVX512(SB), NOSPLIT, $0-72
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	LOAD_CONSTANTS
	START_LOOP

loop:
	LOAD(SI, Z0)
	LOAD(DX, Z1)
	LOAD(DI, Z2)
	MUL_ADD(Z0, Z1, Z2)
	STORE(Z2, DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func scaleVecAVX512(dst, a []Element, c Element, factor uint64)
TEXT ·scaleVecAVX512(SB), NOSPLIT, $0-64
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	SPLAT(c+48(FP), Z2)
	SPLAT(factor+56(FP), Z3)
	LOAD_CONSTANTS
	START_LOOP

loop:
	LOAD(SI, Z0)
	MUL_SHOUP(Z0, Z2, Z3, Z1)
	REDUCE_ONCE(Z1)
	STORE(Z1, DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func scaleAddVecAVX512(dst, a []Element, c Element, factor uint64)
TEXT ·scaleAddVecAVX512(SB), NOSPLIT, $0-64
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	SPLAT(c+48(FP), Z2)
	SPLAT(factor+56(FP), Z3)
	LOAD_CONSTANTS
	START_LOOP

loop:
	LOAD(SI, Z0)
	MUL_SHOUP(Z0, Z2, Z3, Z1)
	REDUCE_ONCE(Z1)
	LOAD(DI, Z0)
	VPADDQ Z0, Z1, Z1
	REDUCE_ONCE(Z1)
	STORE(Z1, DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func tritDefectsAVX512(dst, a []Element)
TEXT ·tritDefectsAVX512(SB), NOSPLIT, $0-48
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	SPLAT($(const_Q-1), Z3)
	LOAD_CONSTANTS
	START_LOOP

loop:
	LOAD(SI, Z0)
	VMOVDQA64 Z3, Z1
	MUL_ADD(Z0, Z0, Z1) // x² - 1
	ZERO(Z2)
	MUL_ADD(Z0, Z1, Z2)
	STORE(Z2, DI)
	NEXT(loop)
	VZEROUPPER
	RET

// func fromTritsAVX512(dst []Element, trits []int8)
TEXT ·fromTritsAVX512(SB), NOSPLIT, $0-48
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ trits_base+24(FP), SI
	LOAD_CONSTANTS
	START_LOOP

loop:
	VPMOVSXBQ.Z (SI)(BX*1), K1, Z0
	LIFT(Z0)
	STORE(Z0, DI)
	NEXT(loop)
	VZEROUPPER
	RET
