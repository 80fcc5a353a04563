//go:build goexperiment.simd

package edverify

import (
	"simd/archsimd"
	"unsafe"
)

// bucketRowCount is the number of vectors that the limbs of one point fill.
const bucketRowCount = 4 * limbCount / laneCount

// bucket is one lane of an extendedPoint in contiguous memory.
type bucket [bucketRowCount][laneCount]float64

// bucketSelection has one bucket for each lane.
type bucketSelection [laneCount]*bucket

// getBlocks returns the memory of p as laneCount bucket-sized blocks, for transposeBuckets.
func (p *extendedPoint) getBlocks() (blocks bucketSelection) {
	memory := (*[laneCount]bucket)(unsafe.Pointer(p))
	for index := range blocks {
		blocks[index] = &memory[index]
	}
	return blocks
}

// transposeIndices has the permutations that exchange blocks of 1, 2 and 4 lanes between two rows.
var transposeIndices = [6][laneCount]uint64{
	{0, 8, 2, 10, 4, 12, 6, 14}, {1, 9, 3, 11, 5, 13, 7, 15},
	{0, 1, 8, 9, 4, 5, 12, 13}, {2, 3, 10, 11, 6, 7, 14, 15},
	{0, 1, 2, 3, 8, 9, 10, 11}, {4, 5, 6, 7, 12, 13, 14, 15},
}

// transposeBuckets sets targets[i][row][j] to sources[j][row][i]. It gathers buckets into the lanes of
// a point if targets are that point's blocks, and scatters the lanes if sources are.
func transposeBuckets(targets, sources *bucketSelection) {
	low1, high1 := archsimd.LoadUint64x8(&transposeIndices[0]), archsimd.LoadUint64x8(&transposeIndices[1])
	low2, high2 := archsimd.LoadUint64x8(&transposeIndices[2]), archsimd.LoadUint64x8(&transposeIndices[3])
	low4, high4 := archsimd.LoadUint64x8(&transposeIndices[4]), archsimd.LoadUint64x8(&transposeIndices[5])
	for row := range bucketRowCount {
		r0, r1 := archsimd.LoadFloat64x8(&sources[0][row]), archsimd.LoadFloat64x8(&sources[1][row])
		r2, r3 := archsimd.LoadFloat64x8(&sources[2][row]), archsimd.LoadFloat64x8(&sources[3][row])
		r4, r5 := archsimd.LoadFloat64x8(&sources[4][row]), archsimd.LoadFloat64x8(&sources[5][row])
		r6, r7 := archsimd.LoadFloat64x8(&sources[6][row]), archsimd.LoadFloat64x8(&sources[7][row])
		r0, r1 = r0.ConcatPermute(r1, low1), r0.ConcatPermute(r1, high1)
		r2, r3 = r2.ConcatPermute(r3, low1), r2.ConcatPermute(r3, high1)
		r4, r5 = r4.ConcatPermute(r5, low1), r4.ConcatPermute(r5, high1)
		r6, r7 = r6.ConcatPermute(r7, low1), r6.ConcatPermute(r7, high1)
		r0, r2 = r0.ConcatPermute(r2, low2), r0.ConcatPermute(r2, high2)
		r1, r3 = r1.ConcatPermute(r3, low2), r1.ConcatPermute(r3, high2)
		r4, r6 = r4.ConcatPermute(r6, low2), r4.ConcatPermute(r6, high2)
		r5, r7 = r5.ConcatPermute(r7, low2), r5.ConcatPermute(r7, high2)
		r0, r4 = r0.ConcatPermute(r4, low4), r0.ConcatPermute(r4, high4)
		r1, r5 = r1.ConcatPermute(r5, low4), r1.ConcatPermute(r5, high4)
		r2, r6 = r2.ConcatPermute(r6, low4), r2.ConcatPermute(r6, high4)
		r3, r7 = r3.ConcatPermute(r7, low4), r3.ConcatPermute(r7, high4)
		r0.Store(&targets[0][row])
		r1.Store(&targets[1][row])
		r2.Store(&targets[2][row])
		r3.Store(&targets[3][row])
		r4.Store(&targets[4][row])
		r5.Store(&targets[5][row])
		r6.Store(&targets[6][row])
		r7.Store(&targets[7][row])
	}
}
