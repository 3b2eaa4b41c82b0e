//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "avx2_amd64.h"

// The first pass of a transform turns the elements into floats, in dst, and the
// last turns them back. Twiddle factors are below Q/2 in size, so MUL can take
// values up to 2Q.

// A pass takes Y0 to Y3, a value from each quarter of a node, through two
// layers. These are the twiddle factors of the node and of its children.
#define PARENT Y7
#define LEFT   Y8
#define RIGHT  Y9

#define EACH(op) op(Y0); op(Y1); op(Y2); op(Y3)

// BUTTERFLY sets x, y = x + w·y, x - w·y.
#define BUTTERFLY(w, x, y) \
	MUL(w, y, T1)   \
	VSUBPD T1, x, y \
	VADDPD T1, x, x

// FORWARD keeps values within 2Q: they are within 0.5Q + 0.63Q after the first
// layer, and 1.76Q after the second.
#define FORWARD \
	REDUCE(Y0)                \
	REDUCE(Y1)                \
	BUTTERFLY(PARENT, Y1, Y3) \
	BUTTERFLY(PARENT, Y0, Y2) \
	BUTTERFLY(LEFT, Y0, Y1)   \
	BUTTERFLY(RIGHT, Y2, Y3)

// UNBUTTERFLY sets x, y = x + y, w·(x - y).
#define UNBUTTERFLY(w, x, y) \
	VSUBPD y, x, Y4 \
	VADDPD y, x, x  \
	MUL(w, Y4, y)

// INVERSE keeps values within Q, so that their differences are within 2Q. Y0
// ends as the sum of two reduced values, Y1 is reduced, and the others are products.
#define INVERSE \
	UNBUTTERFLY(LEFT, Y0, Y1)   \
	UNBUTTERFLY(RIGHT, Y2, Y3)  \
	REDUCE(Y0)                  \
	REDUCE(Y2)                  \
	UNBUTTERFLY(PARENT, Y0, Y2) \
	UNBUTTERFLY(PARENT, Y1, Y3) \
	REDUCE(Y1)

// EACH_NODE runs layers over the vector at DI, which holds nodes CX to 2·CX - 1,
// each of four quarters of DX elements. R8 is the table of twiddle factors.
#define EACH_NODE(layers) \
	LEAQ         (R8)(CX*8), R8  \
	LEAQ         (R8)(CX*8), R9  \
	SHLQ         $3, DX          \
	LEAQ         (DX)(DX*2), R10 \
node:                            \
	VBROADCASTSD (R8), PARENT    \
	VBROADCASTSD (R9), LEFT      \
	VBROADCASTSD 8(R9), RIGHT    \
	LEAQ         (DI)(DX*1), BX  \
four:                            \
	VMOVUPD      (DI), Y0        \
	VMOVUPD      (DI)(DX*1), Y1  \
	VMOVUPD      (DI)(DX*2), Y2  \
	VMOVUPD      (DI)(R10*1), Y3 \
	layers                       \
	VMOVUPD      Y0, (DI)        \
	VMOVUPD      Y1, (DI)(DX*1)  \
	VMOVUPD      Y2, (DI)(DX*2)  \
	VMOVUPD      Y3, (DI)(R10*1) \
	ADDQ         $32, DI         \
	CMPQ         DI, BX          \
	JB           four            \
	ADDQ         R10, DI         \
	ADDQ         $8, R8          \
	ADDQ         $16, R9         \
	DECQ         CX              \
	JG           node

// func forwardPassAVX2(v *Element, nodes, quarter int, twiddles *float64)
TEXT ·forwardPassAVX2(SB), NOSPLIT, $0-32
	MOVQ v+0(FP), DI
	MOVQ nodes+8(FP), CX
	MOVQ quarter+16(FP), DX
	MOVQ twiddles+24(FP), R8
	LOAD_CONSTANTS
	EACH_NODE(FORWARD)
	VZEROUPPER
	RET

// func inversePassAVX2(v *Element, nodes, quarter int, twiddles *float64)
TEXT ·inversePassAVX2(SB), NOSPLIT, $0-32
	MOVQ v+0(FP), DI
	MOVQ nodes+8(FP), CX
	MOVQ quarter+16(FP), DX
	MOVQ twiddles+24(FP), R8
	LOAD_CONSTANTS
	EACH_NODE(INVERSE)
	VZEROUPPER
	RET

// In the two layers at the leaves a node has only four elements. There, each
// lane takes a node of its own, so 16 elements are transposed on the way in and out.

// LOAD_COLUMNS reads two neighbouring elements of each node into x and y.
#define LOAD_COLUMNS(offset, base, x, y) \
	VMOVUPD     (offset+0)(base), X4          \
	VMOVUPD     (offset+32)(base), X5         \
	VINSERTF128 $1, (offset+64)(base), Y4, Y4 \
	VINSERTF128 $1, (offset+96)(base), Y5, Y5 \
	VUNPCKLPD   Y5, Y4, x                     \
	VUNPCKHPD   Y5, Y4, y

#define STORE_COLUMNS(x, y, offset, base) \
	VUNPCKLPD    y, x, Y4                  \
	VUNPCKHPD    y, x, Y5                  \
	VMOVUPD      X4, (offset+0)(base)      \
	VMOVUPD      X5, (offset+32)(base)     \
	VEXTRACTF128 $1, Y4, (offset+64)(base) \
	VEXTRACTF128 $1, Y5, (offset+96)(base)

// EACH_LEAF runs layers from the CX elements at SI to those at DI. The first node is CX/4.
#define EACH_LEAF(layers) \
	LEAQ    (R8)(CX*4), R9        \
	LEAQ    (R8)(CX*2), R8        \
sixteen:                          \
	VMOVUPD (R8), PARENT          \
	VMOVUPD (R9), LEFT            \
	VMOVUPD 32(R9), RIGHT         \
	LOAD_COLUMNS(0, SI, Y0, Y1)   \
	LOAD_COLUMNS(16, SI, Y2, Y3)  \
	layers                        \
	STORE_COLUMNS(Y0, Y1, 0, DI)  \
	STORE_COLUMNS(Y2, Y3, 16, DI) \
	ADDQ    $128, SI              \
	ADDQ    $128, DI              \
	ADDQ    $32, R8               \
	ADDQ    $64, R9               \
	SUBQ    $16, CX               \
	JG      sixteen

#define FORWARD_TO_ELEMENTS FORWARD; EACH(REDUCE); EACH(TO_ELEMENT)

// func forwardLeavesAVX2(v []Element, twiddles *float64)
TEXT ·forwardLeavesAVX2(SB), NOSPLIT, $0-32
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ twiddles+24(FP), R8
	MOVQ DI, SI
	LOAD_CONSTANTS
	EACH_LEAF(FORWARD_TO_ELEMENTS)
	VZEROUPPER
	RET

#define TO_FLOAT_IN_PLACE(v)  TO_FLOAT(v, v)
#define INVERSE_FROM_ELEMENTS EACH(TO_FLOAT_IN_PLACE); INVERSE

// func inverseLeavesAVX2(dst, src []Element, twiddles *float64)
TEXT ·inverseLeavesAVX2(SB), NOSPLIT, $0-56
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ src_base+24(FP), SI
	MOVQ twiddles+48(FP), R8
	LOAD_CONSTANTS
	EACH_LEAF(INVERSE_FROM_ELEMENTS)
	VZEROUPPER
	RET

// func forwardRootAVX2(dst, src []Element, twiddle float64)
TEXT ·forwardRootAVX2(SB), NOSPLIT, $0-56
	MOVQ         dst_base+0(FP), DI
	MOVQ         dst_len+8(FP), DX
	MOVQ         src_base+24(FP), SI
	VBROADCASTSD twiddle+48(FP), PARENT
	LOAD_CONSTANTS
	LEAQ         (DI)(DX*4), BX // the middle of dst

loop:
	TO_FLOAT((SI), Y0)
	TO_FLOAT((SI)(DX*4), Y1)
	BUTTERFLY(PARENT, Y0, Y1) // within 1.63Q
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, (DI)(DX*4)
	ADDQ    $32, SI
	ADDQ    $32, DI
	CMPQ    DI, BX
	JB      loop
	VZEROUPPER
	RET

// func inverseRootAVX2(v []Element, scale, scaledTwiddle float64)
TEXT ·inverseRootAVX2(SB), NOSPLIT, $0-40
	MOVQ         v_base+0(FP), DI
	MOVQ         v_len+8(FP), DX
	VBROADCASTSD scale+24(FP), LEFT
	VBROADCASTSD scaledTwiddle+32(FP), RIGHT
	LOAD_CONSTANTS
	LEAQ         (DI)(DX*4), BX // the middle of v

loop:
	VMOVUPD (DI), Y0
	VMOVUPD (DI)(DX*4), Y1
	UNBUTTERFLY(RIGHT, Y0, Y1)
	MUL(LEFT, Y0, Y0)
	TO_ELEMENT(Y0)
	TO_ELEMENT(Y1)
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, (DI)(DX*4)
	ADDQ    $32, DI
	CMPQ    DI, BX
	JB      loop
	VZEROUPPER
	RET

// func toFloatsAVX2(dst, src []Element)
TEXT ·toFloatsAVX2(SB), NOSPLIT, $0-48
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), CX
	MOVQ src_base+24(FP), SI
	LOAD_CONSTANTS

loop:
	TO_FLOAT((SI), Y0)
	TO_FLOAT(32(SI), Y1)
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, 32(DI)
	ADDQ    $64, SI
	ADDQ    $64, DI
	SUBQ    $8, CX
	JG      loop
	VZEROUPPER
	RET

// func scaleToElementsAVX2(v []Element, scale float64)
TEXT ·scaleToElementsAVX2(SB), NOSPLIT, $0-32
	MOVQ         v_base+0(FP), DI
	MOVQ         v_len+8(FP), CX
	VBROADCASTSD scale+24(FP), PARENT
	LOAD_CONSTANTS

loop:
	VMOVUPD (DI), Y0
	MUL(PARENT, Y0, Y0)
	TO_ELEMENT(Y0)
	VMOVUPD Y0, (DI)
	ADDQ    $32, DI
	SUBQ    $4, CX
	JG      loop
	VZEROUPPER
	RET
