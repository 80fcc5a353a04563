//go:build goexperiment.simd

package edvector

import (
	"simd/archsimd"
	"unsafe"
)

// IsSupported reports whether this build can evaluate a Sum on this processor.
func IsSupported() bool { return archsimd.X86.AVX512() }

// wrapFactor maps a multiple of 2^255 to a congruent multiple of 19.
var wrapFactor = broadcastElement(element{19 * 0x1p-255})[0]

// viewRow replaces archsimd's loads and stores, whose signatures differ between Go 1.26 and 1.27.
func viewRow(row *[laneCount]float64) *archsimd.Float64x8 {
	return (*archsimd.Float64x8)(unsafe.Pointer(row))
}

func (v *elementVector) viewLimbs() *[limbCount]archsimd.Float64x8 {
	return (*[limbCount]archsimd.Float64x8)(unsafe.Pointer(v))
}

// Adding and subtracting rounders[i] rounds to the nearest multiple of 2^limbOffsets[i+1].
var rounders = func() elementVector {
	var value element
	for limb := range value {
		value[limb] = 3 * getPowerOfTwo(51+limbOffsets[limb+1])
	}
	return broadcastElement(value)
}()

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
		yPlusX, yMinusX := archsimd.BroadcastFloat64x8(source.yPlusX[limb][lane]), archsimd.BroadcastFloat64x8(source.yMinusX[limb][lane])
		doubleDXY := archsimd.BroadcastFloat64x8(source.doubleDXY[limb][lane])
		*viewRow(&target.yPlusX[limb]) = yMinusX.Merge(yPlusX, isNegated)
		*viewRow(&target.yMinusX[limb]) = yPlusX.Merge(yMinusX, isNegated)
		*viewRow(&target.doubleDXY[limb]) = viewRow(&zero[limb]).Sub(doubleDXY).Merge(doubleDXY, isNegated)
	}
	archsimd.ClearAVXUpperBits()
}

// A tile is a square matrix. The limbs of a point's four coordinates fill tileCount rows of a tile's width.
const tileCount = 4 * limbCount / laneCount

type tileRow = [laneCount]float64

func (p *pointVector) getTile(index int) *[laneCount]tileRow {
	return &(*[tileCount][laneCount]tileRow)(unsafe.Pointer(p))[index]
}

func (p *pointRow) getTileRow(index int) *tileRow {
	return &(*[tileCount]tileRow)(unsafe.Pointer(p))[index]
}

// gatherPoints copies rows[i] to lane i of target.
func gatherPoints(target *pointVector, rows *[laneCount]*pointRow) {
	var sources, targets [laneCount]*tileRow
	for index := range tileCount {
		for lane, row := range rows {
			sources[lane], targets[lane] = row.getTileRow(index), &target.getTile(index)[lane]
		}
		transposeTile(&targets, &sources)
	}
	archsimd.ClearAVXUpperBits()
}

// scatterPoints copies lane i of source to rows[i].
func scatterPoints(rows *[laneCount]*pointRow, source *pointVector) {
	var sources, targets [laneCount]*tileRow
	for index := range tileCount {
		for lane, row := range rows {
			sources[lane], targets[lane] = &source.getTile(index)[lane], row.getTileRow(index)
		}
		transposeTile(&targets, &sources)
	}
	archsimd.ClearAVXUpperBits()
}

var evenIndices, oddIndices = [laneCount]uint64{0, 2, 4, 6, 8, 10, 12, 14}, [laneCount]uint64{1, 3, 5, 7, 9, 11, 13, 15}

// transposeTile separates the even from the odd entries three times. Each round rotates an entry's 6-bit index by one bit.
func transposeTile(targets, sources *[laneCount]*tileRow) {
	even, odd := *(*archsimd.Uint64x8)(unsafe.Pointer(&evenIndices)), *(*archsimd.Uint64x8)(unsafe.Pointer(&oddIndices))
	a0, a4 := deinterleave(*viewRow(sources[0]), *viewRow(sources[1]), even, odd)
	a1, a5 := deinterleave(*viewRow(sources[2]), *viewRow(sources[3]), even, odd)
	a2, a6 := deinterleave(*viewRow(sources[4]), *viewRow(sources[5]), even, odd)
	a3, a7 := deinterleave(*viewRow(sources[6]), *viewRow(sources[7]), even, odd)
	b0, b4 := deinterleave(a0, a1, even, odd)
	b1, b5 := deinterleave(a2, a3, even, odd)
	b2, b6 := deinterleave(a4, a5, even, odd)
	b3, b7 := deinterleave(a6, a7, even, odd)
	a0, a4 = deinterleave(b0, b1, even, odd)
	a1, a5 = deinterleave(b2, b3, even, odd)
	a2, a6 = deinterleave(b4, b5, even, odd)
	a3, a7 = deinterleave(b6, b7, even, odd)
	*viewRow(targets[0]) = a0
	*viewRow(targets[1]) = a1
	*viewRow(targets[2]) = a2
	*viewRow(targets[3]) = a3
	*viewRow(targets[4]) = a4
	*viewRow(targets[5]) = a5
	*viewRow(targets[6]) = a6
	*viewRow(targets[7]) = a7
}

func deinterleave(first, second archsimd.Float64x8, even, odd archsimd.Uint64x8) (evenEntries, oddEntries archsimd.Float64x8) {
	return first.ConcatPermute(second, even), first.ConcatPermute(second, odd)
}
