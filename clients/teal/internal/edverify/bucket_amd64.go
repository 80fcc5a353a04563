//go:build goexperiment.simd

package edverify

import (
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

// The indices that interleave the lower halves and the upper halves of two vectors.
var (
	interleaveLowerIndices = [laneCount]uint64{0, 8, 1, 9, 2, 10, 3, 11}
	interleaveUpperIndices = [laneCount]uint64{4, 12, 5, 13, 6, 14, 7, 15}
)

// transposeBuckets sets targets[i][row][j] to sources[j][row][i]. It gathers buckets into the lanes of
// a point if targets are that point's blocks, and scatters the lanes if sources are.
//
// The method is Stone's perfect shuffle. Interleaving the first 32 elements of an 8x8 matrix with the
// last 32 rotates each element's 6-bit index left by one bit, so three identical shuffles exchange
// the 3 bits of the vector index with the 3 bits of the lane index.
func transposeBuckets(targets, sources *bucketSelection) {
	lowerIndices := loadIndices(&interleaveLowerIndices)
	upperIndices := loadIndices(&interleaveUpperIndices)
	for row := range bucketRowCount {
		v0 := loadVector(&sources[0][row])
		v1 := loadVector(&sources[1][row])
		v2 := loadVector(&sources[2][row])
		v3 := loadVector(&sources[3][row])
		v4 := loadVector(&sources[4][row])
		v5 := loadVector(&sources[5][row])
		v6 := loadVector(&sources[6][row])
		v7 := loadVector(&sources[7][row])
		for range 3 {
			v0, v1, v2, v3, v4, v5, v6, v7 =
				v0.ConcatPermute(v4, lowerIndices), v0.ConcatPermute(v4, upperIndices),
				v1.ConcatPermute(v5, lowerIndices), v1.ConcatPermute(v5, upperIndices),
				v2.ConcatPermute(v6, lowerIndices), v2.ConcatPermute(v6, upperIndices),
				v3.ConcatPermute(v7, lowerIndices), v3.ConcatPermute(v7, upperIndices)
		}
		storeVector(&targets[0][row], v0)
		storeVector(&targets[1][row], v1)
		storeVector(&targets[2][row], v2)
		storeVector(&targets[3][row], v3)
		storeVector(&targets[4][row], v4)
		storeVector(&targets[5][row], v5)
		storeVector(&targets[6][row], v6)
		storeVector(&targets[7][row], v7)
	}
}
