//go:build goexperiment.simd

#include "textflag.h"

// The AVX2 products of package edverify. They are in assembly because the compiler keeps all operands of
// a basic block in registers, and would spill most of them.
//
// AVX2 multiplies signed 32-bit integers, so each limb is split into two digits: its low 26 bits, and the signed
// rest. Digit i has the weight 2^ceil(25.5 * i), so a product of two odd digits counts twice. One pass handles
// four lanes, with the ten columns in Y0 to Y9.
//
// The bounds: at magnitude 3, 19 times an odd digit is below 19 * 3.03 * 2^25 < 2^31. If the magnitudes multiply
// to at most 9, an even column is in (-437 * 2^52, 514 * 2^52), and an odd one within 2^61 of zero. Each column starts
// from its digit of 2^36 * p, about 2^62 and 2^61, which keeps it in [0, 2^63) for the logical shifts.
// A carry is then below 2^38, and a limb of the result below 2^51 + 19 * 2^38.

#define LIMB 64
#define HALF 32

// The table at BX has 19 times digit j of the right factor in entry j, and that digit in entry 10 + j.
#define WRAPPED(j) ((j)*32)(BX)
#define DIGIT(j) ((10+(j))*32)(BX)

DATA constants<>+0(SB)/8, $0x3ffffff                // The mask of an even digit.
DATA constants<>+8(SB)/8, $19
DATA constants<>+16(SB)/8, $((0x4000000-19)<<36)    // Digit 0 of 2^36 * p.
DATA constants<>+24(SB)/8, $(0x1ffffff<<36)         // Its odd digits.
DATA constants<>+32(SB)/8, $(0x3ffffff<<36)         // Its other even digits.
GLOBL constants<>(SB), RODATA|NOPTR, $40

// START sets BX to an aligned table, and Y15 to the mask.
#define START \
	LEAQ         31(SP), BX; \
	ANDQ         $~31, BX; \
	VPBROADCASTQ constants<>+0(SB), Y15

#define STORE_DIGITS(limb) \
	VMOVDQU (limb*LIMB)(DX), Y11; \
	VPAND   Y15, Y11, Y10; \
	VPSRLQ  $26, Y11, Y11; \
	VMOVDQA Y10, DIGIT(2*limb); \
	VMOVDQA Y11, DIGIT(2*limb+1); \
	VPMULDQ Y14, Y10, Y10; \
	VPMULDQ Y14, Y11, Y11; \
	VMOVDQA Y10, WRAPPED(2*limb); \
	VMOVDQA Y11, WRAPPED(2*limb+1)

// START_PASS fills the table from the factor at DX, and initializes the columns.
#define START_PASS \
	VPBROADCASTQ constants<>+8(SB), Y14; \
	STORE_DIGITS(0); STORE_DIGITS(1); STORE_DIGITS(2); STORE_DIGITS(3); STORE_DIGITS(4); \
	VPBROADCASTQ constants<>+16(SB), Y0; \
	VPBROADCASTQ constants<>+24(SB), Y1; \
	VPBROADCASTQ constants<>+32(SB), Y2; \
	VMOVDQA Y1, Y3; VMOVDQA Y1, Y5; VMOVDQA Y1, Y7; VMOVDQA Y1, Y9; \
	VMOVDQA Y2, Y4; VMOVDQA Y2, Y6; VMOVDQA Y2, Y8

#define ADD_TERM(entry, factor, column) \
	VPMULDQ entry, factor, Y13; \
	VPADDQ  Y13, column, column

// JOIN_COLUMNS leaves the low 51 bits of two columns in even, and their carry in odd.
#define JOIN_COLUMNS(even, odd) \
	VPSRLQ $26, even, Y13; \
	VPADDQ Y13, odd, odd; \
	VPAND  Y15, even, even; \
	VPSLLQ $39, odd, Y13; \
	VPSRLQ $13, Y13, Y13; \
	VPOR   Y13, even, even; \
	VPSRLQ $25, odd, odd

#define STORE_LIMB(limb, even, carry) \
	VPADDQ  carry, even, even; \
	VMOVDQU even, (limb*LIMB)(DI)

// FINISH_PASS stores the result at DI. The last carry is multiplied by 19 = 16 + 2 + 1.
#define FINISH_PASS \
	JOIN_COLUMNS(Y0, Y1); JOIN_COLUMNS(Y2, Y3); JOIN_COLUMNS(Y4, Y5); JOIN_COLUMNS(Y6, Y7); JOIN_COLUMNS(Y8, Y9); \
	VPSLLQ $4, Y9, Y13; \
	VPADDQ Y9, Y0, Y0; \
	VPADDQ Y9, Y9, Y9; \
	VPADDQ Y13, Y9, Y9; \
	STORE_LIMB(0, Y0, Y9); STORE_LIMB(1, Y2, Y1); STORE_LIMB(2, Y4, Y3); STORE_LIMB(3, Y6, Y5); STORE_LIMB(4, Y8, Y7)

// ADD_ROW adds the products of digit i of the left factor. Column k takes table entry 10 + k - i.
#define ADD_ROW(i, forEven, forOdd) \
	ADD_TERM(DIGIT(0-(i)), forEven, Y0); ADD_TERM(DIGIT(1-(i)), forOdd, Y1); \
	ADD_TERM(DIGIT(2-(i)), forEven, Y2); ADD_TERM(DIGIT(3-(i)), forOdd, Y3); \
	ADD_TERM(DIGIT(4-(i)), forEven, Y4); ADD_TERM(DIGIT(5-(i)), forOdd, Y5); \
	ADD_TERM(DIGIT(6-(i)), forEven, Y6); ADD_TERM(DIGIT(7-(i)), forOdd, Y7); \
	ADD_TERM(DIGIT(8-(i)), forEven, Y8); ADD_TERM(DIGIT(9-(i)), forOdd, Y9)

#define ADD_ROWS(limb) \
	VMOVDQU (limb*LIMB)(SI), Y11; \
	VPAND   Y15, Y11, Y10; \
	VPSRLQ  $26, Y11, Y11; \
	VPADDQ  Y11, Y11, Y12; \
	ADD_ROW(2*limb, Y10, Y10); \
	ADD_ROW(2*limb+1, Y12, Y11)

// func multiplyAVX2(result, left, right *element)
TEXT ·multiplyAVX2(SB), 0, $672-24
	MOVQ result+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DX
	MOVQ $2, CX
	START

pass:
	START_PASS
	ADD_ROWS(0); ADD_ROWS(1); ADD_ROWS(2); ADD_ROWS(3); ADD_ROWS(4)
	FINISH_PASS
	ADDQ $HALF, DI
	ADDQ $HALF, SI
	ADDQ $HALF, DX
	DECQ CX
	JNZ  pass
	VZEROUPPER
	RET

// LOAD_EVEN sets Y10 and Y11 to one and two times digit i. LOAD_ODD also sets Y12 to four times that digit.
#define LOAD_EVEN(i) \
	VMOVDQA DIGIT(i), Y10; \
	VPADDQ  Y10, Y10, Y11

#define LOAD_ODD(i) \
	LOAD_EVEN(i); \
	VPADDQ Y11, Y11, Y12

// func squareAVX2(result, base *element)
TEXT ·squareAVX2(SB), 0, $672-16
	MOVQ result+0(FP), DI
	MOVQ base+8(FP), DX
	MOVQ $2, CX
	START

pass:
	START_PASS
	LOAD_EVEN(0)
	ADD_TERM(DIGIT(0), Y10, Y0); ADD_TERM(DIGIT(1), Y11, Y1); ADD_TERM(DIGIT(2), Y11, Y2); ADD_TERM(DIGIT(3), Y11, Y3)
	ADD_TERM(DIGIT(4), Y11, Y4); ADD_TERM(DIGIT(5), Y11, Y5); ADD_TERM(DIGIT(6), Y11, Y6); ADD_TERM(DIGIT(7), Y11, Y7)
	ADD_TERM(DIGIT(8), Y11, Y8); ADD_TERM(DIGIT(9), Y11, Y9)
	LOAD_ODD(1)
	ADD_TERM(DIGIT(1), Y11, Y2); ADD_TERM(DIGIT(2), Y11, Y3); ADD_TERM(DIGIT(3), Y12, Y4); ADD_TERM(DIGIT(4), Y11, Y5)
	ADD_TERM(DIGIT(5), Y12, Y6); ADD_TERM(DIGIT(6), Y11, Y7); ADD_TERM(DIGIT(7), Y12, Y8); ADD_TERM(DIGIT(8), Y11, Y9)
	ADD_TERM(WRAPPED(9), Y12, Y0)
	LOAD_EVEN(2)
	ADD_TERM(DIGIT(2), Y10, Y4); ADD_TERM(DIGIT(3), Y11, Y5); ADD_TERM(DIGIT(4), Y11, Y6); ADD_TERM(DIGIT(5), Y11, Y7)
	ADD_TERM(DIGIT(6), Y11, Y8); ADD_TERM(DIGIT(7), Y11, Y9); ADD_TERM(WRAPPED(8), Y11, Y0); ADD_TERM(WRAPPED(9), Y11, Y1)
	LOAD_ODD(3)
	ADD_TERM(DIGIT(3), Y11, Y6); ADD_TERM(DIGIT(4), Y11, Y7); ADD_TERM(DIGIT(5), Y12, Y8); ADD_TERM(DIGIT(6), Y11, Y9)
	ADD_TERM(WRAPPED(7), Y12, Y0); ADD_TERM(WRAPPED(8), Y11, Y1); ADD_TERM(WRAPPED(9), Y12, Y2)
	LOAD_EVEN(4)
	ADD_TERM(DIGIT(4), Y10, Y8); ADD_TERM(DIGIT(5), Y11, Y9); ADD_TERM(WRAPPED(6), Y11, Y0); ADD_TERM(WRAPPED(7), Y11, Y1)
	ADD_TERM(WRAPPED(8), Y11, Y2); ADD_TERM(WRAPPED(9), Y11, Y3)
	LOAD_ODD(5)
	ADD_TERM(WRAPPED(5), Y11, Y0); ADD_TERM(WRAPPED(6), Y11, Y1); ADD_TERM(WRAPPED(7), Y12, Y2); ADD_TERM(WRAPPED(8), Y11, Y3)
	ADD_TERM(WRAPPED(9), Y12, Y4)
	LOAD_EVEN(6)
	ADD_TERM(WRAPPED(6), Y10, Y2); ADD_TERM(WRAPPED(7), Y11, Y3); ADD_TERM(WRAPPED(8), Y11, Y4); ADD_TERM(WRAPPED(9), Y11, Y5)
	LOAD_ODD(7)
	ADD_TERM(WRAPPED(7), Y11, Y4); ADD_TERM(WRAPPED(8), Y11, Y5); ADD_TERM(WRAPPED(9), Y12, Y6)
	LOAD_EVEN(8)
	ADD_TERM(WRAPPED(8), Y10, Y6); ADD_TERM(WRAPPED(9), Y11, Y7)
	LOAD_ODD(9)
	ADD_TERM(WRAPPED(9), Y11, Y8)
	FINISH_PASS
	ADDQ $HALF, DI
	ADDQ $HALF, DX
	DECQ CX
	JNZ  pass
	VZEROUPPER
	RET
