//go:build goexperiment.simd

package edverify

import (
	"simd/archsimd"
	"unsafe"
)

// packedPoint is one lane of an affinePoint in contiguous memory.
type packedPoint [2][laneCount]int64

// pointReference is twice a point's index, plus 1 for its negation.
type pointReference uint32

// getMatrices returns the memory of p as square matrices with one lane in each column.
func (p *affinePoint) getMatrices() *[len(packedPoint{})][laneCount][laneCount]int64 {
	return (*[len(packedPoint{})][laneCount][laneCount]int64)(unsafe.Pointer(p))
}

// packLanes sets each of laneCount targets to its lane of p.
func (p *affinePoint) packLanes(targets []packedPoint) {
	matrices := p.getMatrices()
	for half := range matrices {
		for row := range laneCount {
			for lane, limb := range &matrices[half][row] {
				targets[lane][half][row] = limb
			}
		}
	}
}

// The indices that interleave the lower halves and the upper halves of two vectors.
var (
	interleaveLowerIndices = [laneCount]uint64{0, 8, 1, 9, 2, 10, 3, 11}
	interleaveUpperIndices = [laneCount]uint64{4, 12, 5, 13, 6, 14, 7, 15}
)

// gatherLanes sets each lane of p to the point that its reference names.
//
// The transposition is Stone's perfect shuffle. Interleaving the first 32 elements of an 8x8 matrix with
// the last 32 rotates each element's 6-bit index left by one bit, so three identical shuffles exchange
// the 3 bits of the vector index with the 3 bits of the lane index.
func (p *affinePoint) gatherLanes(points []packedPoint, references *[laneCount]pointReference) {
	var negationMask uint8
	for lane, reference := range references {
		negationMask |= uint8(reference%2) << lane
	}
	lowerIndices := loadIndices(&interleaveLowerIndices)
	upperIndices := loadIndices(&interleaveUpperIndices)
	interleave := func(a, b vector) (lower, upper vector) {
		return a.ConcatPermute(b, lowerIndices), a.ConcatPermute(b, upperIndices)
	}
	for half := range len(packedPoint{}) {
		loadLane := func(lane int) vector { return loadVector(&points[references[lane]/2][half]) }
		v0, v1, v2, v3, v4, v5, v6, v7 := loadLane(0), loadLane(1), loadLane(2), loadLane(3), loadLane(4), loadLane(5), loadLane(6), loadLane(7)
		// A loop would move every vector between registers in each round.
		v0, v4 = interleave(v0, v4)
		v1, v5 = interleave(v1, v5)
		v2, v6 = interleave(v2, v6)
		v3, v7 = interleave(v3, v7)
		v0, v2 = interleave(v0, v2)
		v4, v6 = interleave(v4, v6)
		v1, v3 = interleave(v1, v3)
		v5, v7 = interleave(v5, v7)
		v0, v1 = interleave(v0, v1)
		v2, v3 = interleave(v2, v3)
		v4, v5 = interleave(v4, v5)
		v6, v7 = interleave(v6, v7)
		rows := (*[laneCount]vector)(unsafe.Pointer(&p.getMatrices()[half]))
		rows[0], rows[1], rows[2], rows[3], rows[4], rows[5], rows[6], rows[7] = v0, v1, v2, v3, v4, v5, v6, v7
	}
	p.negateLanes(negationMask)
}

// negateLanes negates the points whose bit is set in laneMask.
func (p *affinePoint) negateLanes(laneMask uint8) {
	mask := archsimd.Mask64x8FromBits(laneMask)
	sums, differences, products := p.sum.getLimbs(), p.difference.getLimbs(), p.product.getLimbs()
	var zero vector
	for index := range limbCount {
		sum, difference, product := sums[index], differences[index], products[index]
		sums[index], differences[index] = difference.Merge(sum, mask), sum.Merge(difference, mask)
		products[index] = zero.Sub(product).Merge(product, mask)
	}
}
