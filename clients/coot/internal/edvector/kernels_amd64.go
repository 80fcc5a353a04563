//go:build goexperiment.simd

package edvector

import (
	"math"
	"simd/archsimd"
	"slices"
	"unsafe"
)

// IsSupported reports whether this build can evaluate a Sum on this processor.
func IsSupported() bool { return archsimd.X86.AVX512() }

type kernelConstants struct {
	wrap, mask              archsimd.Int64x8
	floatWrap, inverseRadix archsimd.Float64x8
}

// constants is on the heap, where it starts on a cache line. It is filled without vector instructions, which the processor may lack.
var constants = func() *kernelConstants {
	rows := new([4][laneCount]uint64)
	for index, value := range []uint64{wrapFactor, limbMask, math.Float64bits(wrapFactor), math.Float64bits(1.0 / (1 << limbBits))} {
		rows[index] = [laneCount]uint64(slices.Repeat([]uint64{value}, laneCount))
	}
	return (*kernelConstants)(unsafe.Pointer(rows))
}()

// viewRow replaces archsimd's loads and stores, whose signatures differ between Go 1.26 and 1.27.
func viewRow(row *[laneCount]int64) *archsimd.Int64x8 {
	return (*archsimd.Int64x8)(unsafe.Pointer(row))
}

func (v *elementVector) viewLimbs() *[limbCount]archsimd.Int64x8 {
	return (*[limbCount]archsimd.Int64x8)(unsafe.Pointer(v))
}

// addAndSubtractElements accepts outputs that alias the inputs. The magnitude of each is the sum of the inputs' magnitudes.
func addAndSubtractElements(sum, difference, left, right *elementVector) {
	for limb := range limbCount {
		first, second := *viewRow(&left[limb]), *viewRow(&right[limb])
		*viewRow(&sum[limb]) = first.Add(second)
		*viewRow(&difference[limb]) = first.Sub(second)
	}
	archsimd.ClearAVXUpperBits()
}

// broadcastLane copies one lane of source to all lanes of target, negated in those of negationMask.
func broadcastLane(target, source *affineVector, lane int, negationMask uint8) {
	isNegated := archsimd.Mask64x8FromBits(negationMask)
	for limb := range limbCount {
		yPlusX, yMinusX := archsimd.BroadcastInt64x8(source.yPlusX[limb][lane]), archsimd.BroadcastInt64x8(source.yMinusX[limb][lane])
		doubleDXY := archsimd.BroadcastInt64x8(source.doubleDXY[limb][lane])
		*viewRow(&target.yPlusX[limb]) = yMinusX.Merge(yPlusX, isNegated)
		*viewRow(&target.yMinusX[limb]) = yPlusX.Merge(yMinusX, isNegated)
		*viewRow(&target.doubleDXY[limb]) = viewRow(&zero[limb]).Sub(doubleDXY).Merge(doubleDXY, isNegated)
	}
	archsimd.ClearAVXUpperBits()
}

// A tile is a square matrix. The limbs of a point's four coordinates fill tileCount rows of a tile's width.
const tileCount = (4*limbCount + paddingLimbs) / laneCount

func (p *pointVector) viewTile(index int) *[laneCount]archsimd.Int64x8 {
	return &(*[tileCount][laneCount]archsimd.Int64x8)(unsafe.Pointer(p))[index]
}

func viewTileRows(rows *[laneCount]*pointRow) *[laneCount]*[tileCount]archsimd.Int64x8 {
	return (*[laneCount]*[tileCount]archsimd.Int64x8)(unsafe.Pointer(rows))
}

// gatherPoints copies points[i] to lane i of target.
func gatherPoints(target *pointVector, points *[laneCount]*pointRow) {
	for index := range tileCount {
		tile, rows := target.viewTile(index), viewTileRows(points)
		tile[0], tile[1], tile[2], tile[3], tile[4], tile[5], tile[6], tile[7] = transposeTile(
			rows[0][index], rows[1][index], rows[2][index], rows[3][index], rows[4][index], rows[5][index], rows[6][index], rows[7][index])
	}
	archsimd.ClearAVXUpperBits()
}

// scatterPoints copies lane i of source to points[i].
func scatterPoints(points *[laneCount]*pointRow, source *pointVector) {
	for index := range tileCount {
		tile, rows := source.viewTile(index), viewTileRows(points)
		rows[0][index], rows[1][index], rows[2][index], rows[3][index], rows[4][index], rows[5][index], rows[6][index], rows[7][index] = transposeTile(
			tile[0], tile[1], tile[2], tile[3], tile[4], tile[5], tile[6], tile[7])
	}
	archsimd.ClearAVXUpperBits()
}

var evenIndices, oddIndices = [laneCount]uint64{0, 2, 4, 6, 8, 10, 12, 14}, [laneCount]uint64{1, 3, 5, 7, 9, 11, 13, 15}

// transposeTile separates the even from the odd entries three times. Each round rotates an entry's 6-bit index by one bit.
func transposeTile(row0, row1, row2, row3, row4, row5, row6, row7 archsimd.Int64x8) (a0, a1, a2, a3, a4, a5, a6, a7 archsimd.Int64x8) {
	even, odd := *(*archsimd.Uint64x8)(unsafe.Pointer(&evenIndices)), *(*archsimd.Uint64x8)(unsafe.Pointer(&oddIndices))
	a0, a4 = deinterleaveLanes(row0, row1, even, odd)
	a1, a5 = deinterleaveLanes(row2, row3, even, odd)
	a2, a6 = deinterleaveLanes(row4, row5, even, odd)
	a3, a7 = deinterleaveLanes(row6, row7, even, odd)
	b0, b4 := deinterleaveLanes(a0, a1, even, odd)
	b1, b5 := deinterleaveLanes(a2, a3, even, odd)
	b2, b6 := deinterleaveLanes(a4, a5, even, odd)
	b3, b7 := deinterleaveLanes(a6, a7, even, odd)
	a0, a4 = deinterleaveLanes(b0, b1, even, odd)
	a1, a5 = deinterleaveLanes(b2, b3, even, odd)
	a2, a6 = deinterleaveLanes(b4, b5, even, odd)
	a3, a7 = deinterleaveLanes(b6, b7, even, odd)
	return a0, a1, a2, a3, a4, a5, a6, a7
}

func deinterleaveLanes(first, second archsimd.Int64x8, even, odd archsimd.Uint64x8) (evenEntries, oddEntries archsimd.Int64x8) {
	return first.ConcatPermute(second, even), first.ConcatPermute(second, odd)
}
