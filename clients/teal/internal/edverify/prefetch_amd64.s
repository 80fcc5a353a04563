//go:build goexperiment.simd

#include "textflag.h"

// A packedPoint has 128 bytes, and a reference is twice its index plus a sign.
#define PREFETCH_POINT(lane) \
	MOVL       (4*lane)(DX), AX; \
	ANDQ       $~1, AX; \
	SHLQ       $6, AX; \
	PREFETCHT0 (SI)(AX*1); \
	PREFETCHT0 64(SI)(AX*1)

// func prefetchPoints(points *packedPoint, references *[laneCount]pointReference)
TEXT ·prefetchPoints(SB), NOSPLIT, $0-16
	MOVQ points+0(FP), SI
	MOVQ references+8(FP), DX
	PREFETCH_POINT(0); PREFETCH_POINT(1); PREFETCH_POINT(2); PREFETCH_POINT(3)
	PREFETCH_POINT(4); PREFETCH_POINT(5); PREFETCH_POINT(6); PREFETCH_POINT(7)
	VZEROUPPER // The caller resets X15 with an SSE instruction.
	RET
