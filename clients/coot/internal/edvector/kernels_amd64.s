#include "textflag.h"

#define LOAD(base, l0, l1, l2, l3, l4) \
	VMOVDQU64 0(base), l0; VMOVDQU64 64(base), l1; VMOVDQU64 128(base), l2; VMOVDQU64 192(base), l3; VMOVDQU64 256(base), l4

#define STORE(base, l0, l1, l2, l3, l4) \
	VMOVDQU64 l0, 0(base); VMOVDQU64 l1, 64(base); VMOVDQU64 l2, 128(base); VMOVDQU64 l3, 192(base); VMOVDQU64 l4, 256(base)

#define BROADCAST(value, target) MOVQ value, R8; VPBROADCASTQ R8, target

// Z30 is the limb mask and Z31 is 19, which is 2^255 modulo p.
#define LOAD_CARRY_CONSTANTS BROADCAST($0x7ffffffffffff, Z30); BROADCAST($19, Z31)

// Z28 is the lowest limb of 2p, and Z29 is each of its other limbs.
#define LOAD_DOUBLE_MODULUS BROADCAST($0xfffffffffffda, Z28); BROADCAST($0xffffffffffffe, Z29)

// CARRY reduces limbs below 2^61 to limbs below 2^51 + 2^15. It overwrites Z0 to Z4.
#define CARRY(l0, l1, l2, l3, l4) \
	VPSRLQ $51, l0, Z0; VPSRLQ $51, l1, Z1; VPSRLQ $51, l2, Z2; VPSRLQ $51, l3, Z3; VPSRLQ $51, l4, Z4; \
	VPANDQ Z30, l0, l0; VPANDQ Z30, l1, l1; VPANDQ Z30, l2, l2; VPANDQ Z30, l3, l3; VPANDQ Z30, l4, l4; \
	VPMADD52LUQ Z31, Z4, l0; VPADDQ Z0, l1, l1; VPADDQ Z1, l2, l2; VPADDQ Z2, l3, l3; VPADDQ Z3, l4, l4

#define CLEAR(r0, r1, r2) VPXORQ r0, r0, r0; VPXORQ r1, r1, r1; VPXORQ r2, r2, r2

// MULTIPLY_ROW accumulates the low and the high 52 bits of the products of one limb with Z0 to Z4.
#define MULTIPLY_ROW(limb, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	VPMADD52LUQ limb, Z0, l0; VPMADD52HUQ limb, Z0, h0; \
	VPMADD52LUQ limb, Z1, l1; VPMADD52HUQ limb, Z1, h1; \
	VPMADD52LUQ limb, Z2, l2; VPMADD52HUQ limb, Z2, h2; \
	VPMADD52LUQ limb, Z3, l3; VPMADD52HUQ limb, Z3, h3; \
	VPMADD52LUQ limb, Z4, l4; VPMADD52HUQ limb, Z4, h4

// A high half has the weight 2^52, which is twice that of the next column.
#define ADD_TWICE(high, column) VPADDQ high, high, high; VPADDQ high, column, column

// FOLD adds 19 * upper to lower, and overwrites upper.
#define FOLD(upper, lower) \
	VPADDQ upper, lower, lower; ADD_TWICE(upper, lower); VPSLLQ $3, upper, upper; VPADDQ upper, lower, lower

// func multiplyElements(product, left, right *elementVector)
TEXT ·multiplyElements(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ left+8(FP), AX
	MOVQ right+16(FP), BX
	LOAD_CARRY_CONSTANTS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)

	// Z10 to Z18 are the low halves of the nine columns, and Z19 to Z27 the high halves.
	CLEAR(Z10, Z11, Z12); CLEAR(Z13, Z14, Z15); CLEAR(Z16, Z17, Z18)
	CLEAR(Z19, Z20, Z21); CLEAR(Z22, Z23, Z24); CLEAR(Z25, Z26, Z27)
	MULTIPLY_ROW(Z5, Z10, Z11, Z12, Z13, Z14, Z19, Z20, Z21, Z22, Z23)
	MULTIPLY_ROW(Z6, Z11, Z12, Z13, Z14, Z15, Z20, Z21, Z22, Z23, Z24)
	MULTIPLY_ROW(Z7, Z12, Z13, Z14, Z15, Z16, Z21, Z22, Z23, Z24, Z25)
	MULTIPLY_ROW(Z8, Z13, Z14, Z15, Z16, Z17, Z22, Z23, Z24, Z25, Z26)
	MULTIPLY_ROW(Z9, Z14, Z15, Z16, Z17, Z18, Z23, Z24, Z25, Z26, Z27)
	ADD_TWICE(Z19, Z11); ADD_TWICE(Z20, Z12); ADD_TWICE(Z21, Z13); ADD_TWICE(Z22, Z14)
	ADD_TWICE(Z23, Z15); ADD_TWICE(Z24, Z16); ADD_TWICE(Z25, Z17); ADD_TWICE(Z26, Z18)
	VPADDQ Z27, Z27, Z27
	FOLD(Z15, Z10); FOLD(Z16, Z11); FOLD(Z17, Z12); FOLD(Z18, Z13); FOLD(Z27, Z14)
	CARRY(Z10, Z11, Z12, Z13, Z14)
	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	VZEROUPPER
	RET

#define ADD_AND_SUBTRACT(left, right, modulus, sum, difference) \
	VPADDQ left, right, sum; VPADDQ left, modulus, difference; VPSUBQ right, difference, difference

// func addAndSubtractElements(sum, difference, left, right *elementVector)
TEXT ·addAndSubtractElements(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), SI
	MOVQ left+16(FP), AX
	MOVQ right+24(FP), BX
	LOAD_CARRY_CONSTANTS
	LOAD_DOUBLE_MODULUS
	LOAD(AX, Z0, Z1, Z2, Z3, Z4)
	LOAD(BX, Z5, Z6, Z7, Z8, Z9)
	ADD_AND_SUBTRACT(Z0, Z5, Z28, Z10, Z16)
	ADD_AND_SUBTRACT(Z1, Z6, Z29, Z11, Z17)
	ADD_AND_SUBTRACT(Z2, Z7, Z29, Z12, Z18)
	ADD_AND_SUBTRACT(Z3, Z8, Z29, Z13, Z19)
	ADD_AND_SUBTRACT(Z4, Z9, Z29, Z14, Z20)
	CARRY(Z10, Z11, Z12, Z13, Z14)
	CARRY(Z16, Z17, Z18, Z19, Z20)
	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	STORE(SI, Z16, Z17, Z18, Z19, Z20)
	VZEROUPPER
	RET

// Negation, in the lanes of K1, swaps y+x with y-x and subtracts 2dxy from 2p.
#define BROADCAST_LIMB(offset, modulus) \
	VPBROADCASTQ (offset)(AX), Z0; VPBROADCASTQ (320+offset)(AX), Z1; VPBROADCASTQ (640+offset)(AX), Z2; \
	VPBLENDMQ Z1, Z0, K1, Z3; VPBLENDMQ Z0, Z1, K1, Z4; VPSUBQ Z2, modulus, K1, Z2; \
	VMOVDQU64 Z3, (offset)(DI); VMOVDQU64 Z4, (320+offset)(DI); VMOVDQU64 Z2, (640+offset)(DI)

// func broadcastLane(target, source *affineVector, lane int, negationMask uint16)
TEXT ·broadcastLane(SB), NOSPLIT, $0-26
	MOVQ    target+0(FP), DI
	MOVQ    source+8(FP), AX
	MOVQ    lane+16(FP), BX
	MOVWLZX negationMask+24(FP), CX
	KMOVW   CX, K1
	LEAQ    (AX)(BX*8), AX
	LOAD_DOUBLE_MODULUS
	BROADCAST_LIMB(0, Z28)
	BROADCAST_LIMB(64, Z29)
	BROADCAST_LIMB(128, Z29)
	BROADCAST_LIMB(192, Z29)
	BROADCAST_LIMB(256, Z29)
	VZEROUPPER
	RET

#define INTERLEAVE(first, second, even, odd) VPUNPCKLQDQ second, first, even; VPUNPCKHQDQ second, first, odd
#define SHUFFLE(first, second, even, odd) VSHUFI64X2 $0x88, second, first, even; VSHUFI64X2 $0xdd, second, first, odd

// TRANSPOSE writes the transpose of the 8x8 matrix in Z0 to Z7 to Z16 to Z23.
#define TRANSPOSE \
	INTERLEAVE(Z0, Z1, Z16, Z17); INTERLEAVE(Z2, Z3, Z18, Z19); INTERLEAVE(Z4, Z5, Z20, Z21); INTERLEAVE(Z6, Z7, Z22, Z23); \
	SHUFFLE(Z16, Z18, Z0, Z2); SHUFFLE(Z17, Z19, Z1, Z3); SHUFFLE(Z20, Z22, Z4, Z6); SHUFFLE(Z21, Z23, Z5, Z7); \
	SHUFFLE(Z0, Z4, Z16, Z20); SHUFFLE(Z1, Z5, Z17, Z21); SHUFFLE(Z2, Z6, Z18, Z22); SHUFFLE(Z3, Z7, Z19, Z23)

#define LOAD_ROW_POINTERS \
	MOVQ 0(SI), AX; MOVQ 8(SI), BX; MOVQ 16(SI), CX; MOVQ 24(SI), DX; \
	MOVQ 32(SI), R8; MOVQ 40(SI), R9; MOVQ 48(SI), R10; MOVQ 56(SI), R11

#define GATHER_LIMBS(offset) \
	VMOVDQU64 offset(AX), Z0; VMOVDQU64 offset(BX), Z1; VMOVDQU64 offset(CX), Z2; VMOVDQU64 offset(DX), Z3; \
	VMOVDQU64 offset(R8), Z4; VMOVDQU64 offset(R9), Z5; VMOVDQU64 offset(R10), Z6; VMOVDQU64 offset(R11), Z7; \
	TRANSPOSE

#define STORE_FOUR(offset, r0, r1, r2, r3) \
	VMOVDQU64 r0, (offset)(DI); VMOVDQU64 r1, (offset+64)(DI); VMOVDQU64 r2, (offset+128)(DI); VMOVDQU64 r3, (offset+192)(DI)

// func gatherPoints(target *pointVector, rows *[laneCount]*pointRow)
TEXT ·gatherPoints(SB), NOSPLIT, $0-16
	MOVQ target+0(FP), DI
	MOVQ rows+8(FP), SI
	LOAD_ROW_POINTERS
	GATHER_LIMBS(0); STORE_FOUR(0, Z16, Z17, Z18, Z19); STORE_FOUR(256, Z20, Z21, Z22, Z23)
	GATHER_LIMBS(64); STORE_FOUR(512, Z16, Z17, Z18, Z19); STORE_FOUR(768, Z20, Z21, Z22, Z23)
	GATHER_LIMBS(128); STORE_FOUR(1024, Z16, Z17, Z18, Z19)
	VZEROUPPER
	RET

#define LOAD_FOUR(offset, r0, r1, r2, r3) \
	VMOVDQU64 (offset)(DI), r0; VMOVDQU64 (offset+64)(DI), r1; VMOVDQU64 (offset+128)(DI), r2; VMOVDQU64 (offset+192)(DI), r3

#define SCATTER_LIMBS(offset) \
	TRANSPOSE; \
	VMOVDQU64 Z16, offset(AX); VMOVDQU64 Z17, offset(BX); VMOVDQU64 Z18, offset(CX); VMOVDQU64 Z19, offset(DX); \
	VMOVDQU64 Z20, offset(R8); VMOVDQU64 Z21, offset(R9); VMOVDQU64 Z22, offset(R10); VMOVDQU64 Z23, offset(R11)

// func scatterPoints(rows *[laneCount]*pointRow, source *pointVector)
TEXT ·scatterPoints(SB), NOSPLIT, $0-16
	MOVQ rows+0(FP), SI
	MOVQ source+8(FP), DI
	LOAD_ROW_POINTERS
	LOAD_FOUR(0, Z0, Z1, Z2, Z3); LOAD_FOUR(256, Z4, Z5, Z6, Z7); SCATTER_LIMBS(0)
	LOAD_FOUR(512, Z0, Z1, Z2, Z3); LOAD_FOUR(768, Z4, Z5, Z6, Z7); SCATTER_LIMBS(64)
	LOAD_FOUR(1024, Z0, Z1, Z2, Z3); SCATTER_LIMBS(128)
	VZEROUPPER
	RET
