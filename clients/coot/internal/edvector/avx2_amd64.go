//go:build goexperiment.simd && !go1.27

package edvector

import (
	"simd/archsimd"
	"unsafe"
)

// These kernels process the lanes of a vector in two halves. AVX2 multiplies only 32-bit integers, so each limb is split into
// an unsigned digit of lowDigitBits and a signed one for the rest. TestDigitColumnsFit63Bits has the bounds of a product's columns.
const (
	halfCount, halfLanes = 2, laneCount / 2
	digitCount           = 2 * limbCount
	lowDigitBits         = 26
	highDigitBits        = limbBits - lowDigitBits
	// Each column starts with its digit of p * 2^biasBits. That keeps it positive, because AVX2 has no arithmetic shift of 64 bits.
	biasBits = 36
)

type (
	quad = archsimd.Uint64x4
	// elementHalf is one half of an elementVector: limb i is at index halfCount * i.
	elementHalf [halfCount*limbCount - 1]quad
	// digitSet has the digits of an element in the low 32 bits of each lane.
	digitSet [digitCount]archsimd.Int32x8
	// factorDigits has the digits of a right factor, and the same times wrapFactor.
	factorDigits struct{ plain, wrapped digitSet }
)

type halfConstants struct {
	limbMask, lowDigitMask, highDigitMask quad
	wrap                                  archsimd.Int32x8
	firstBias, lowBias, highBias          archsimd.Int64x4
}

// digitConstants is filled without vector instructions, which the processor may lack.
var digitConstants = func() *halfConstants {
	rows := new([8][halfLanes]uint64)
	for index, value := range []uint64{
		limbMask, 1<<lowDigitBits - 1, 1<<highDigitBits - 1, wrapFactor,
		(1<<lowDigitBits - wrapFactor) << biasBits, (1<<lowDigitBits - 1) << biasBits, (1<<highDigitBits - 1) << biasBits,
	} {
		rows[index] = [halfLanes]uint64{value, value, value, value}
	}
	return (*halfConstants)(unsafe.Pointer(rows))
}()

// laneMasks has all bits of lane i set if the index has bit i.
var laneMasks = func() (masks [1 << halfLanes][halfLanes]int64) {
	for index := range masks {
		for lane := range halfLanes {
			masks[index][lane] = -int64(index >> lane & 1)
		}
	}
	return masks
}()

func hasAVX2() bool { return archsimd.X86.AVX2() }

func (v *elementVector) viewHalf(half int) *elementHalf {
	return (*elementHalf)(unsafe.Pointer(&v[0][half*halfLanes]))
}

// digitBuffer has room for aligned factorDigits. On the stack those would straddle cache lines, which defeats store forwarding.
type digitBuffer [unsafe.Sizeof(factorDigits{}) + unsafe.Sizeof(quad{})]byte

func (b *digitBuffer) viewDigits() *factorDigits {
	return (*factorDigits)(unsafe.Pointer(&b[-uintptr(unsafe.Pointer(b))%unsafe.Sizeof(quad{})]))
}

func multiplyAVX2(product, left, right *elementVector) {
	digits := new(digitBuffer).viewDigits()
	for half := range halfCount {
		splitFactor(digits, right.viewHalf(half))
		multiplyHalf(product.viewHalf(half), left.viewHalf(half), digits)
	}
	archsimd.ClearAVXUpperBits()
}

func squareAVX2(product, right *elementVector) {
	digits := new(digitBuffer).viewDigits()
	for half := range halfCount {
		splitFactor(digits, right.viewHalf(half))
		squareHalf(product.viewHalf(half), digits)
	}
	archsimd.ClearAVXUpperBits()
}

func (v *elementVector) viewQuads() *[limbCount * halfCount]quad {
	return (*[limbCount * halfCount]quad)(unsafe.Pointer(v))
}

func addAndSubtractAVX2(sum, difference, left, right *elementVector) {
	sums, differences, lefts, rights := sum.viewQuads(), difference.viewQuads(), left.viewQuads(), right.viewQuads()
	for index := range sums {
		first, second := lefts[index], rights[index]
		sums[index], differences[index] = first.Add(second), first.Sub(second)
	}
	archsimd.ClearAVXUpperBits()
}

func broadcastAVX2(target, source *affineVector, lane int, negationMask uint8) {
	for half := range halfCount {
		isNegated := *(*quad)(unsafe.Pointer(&laneMasks[negationMask>>(half*halfLanes)%(1<<halfLanes)]))
		sums, differences, products := target.yPlusX.viewHalf(half), target.yMinusX.viewHalf(half), target.doubleDXY.viewHalf(half)
		for limb := range limbCount {
			yPlusX, yMinusX := archsimd.BroadcastUint64x4(uint64(source.yPlusX[limb][lane])), archsimd.BroadcastUint64x4(uint64(source.yMinusX[limb][lane]))
			swapped := yPlusX.Xor(yMinusX).And(isNegated)
			sums[halfCount*limb], differences[halfCount*limb] = yPlusX.Xor(swapped), yMinusX.Xor(swapped)
			products[halfCount*limb] = archsimd.BroadcastUint64x4(uint64(source.doubleDXY[limb][lane])).Xor(isNegated).Sub(isNegated)
		}
	}
	archsimd.ClearAVXUpperBits()
}

// A point's limbs fill quadTileCount square matrices in each half.
const quadTileCount = 4 * limbCount / halfLanes

type (
	quadTiles [quadTileCount][halfLanes][halfCount]quad
	quadRows  [halfCount][halfLanes]*[quadTileCount]quad
)

func viewQuadTiles(vector *pointVector, points *[laneCount]*pointRow) (*quadTiles, *quadRows) {
	return (*quadTiles)(unsafe.Pointer(vector)), (*quadRows)(unsafe.Pointer(points))
}

func gatherAVX2(target *pointVector, points *[laneCount]*pointRow) {
	tiles, halves := viewQuadTiles(target, points)
	for half := range halves {
		rows := &halves[half]
		for index := range tiles {
			tile := &tiles[index]
			tile[0][half], tile[1][half], tile[2][half], tile[3][half] = transposeQuads(rows[0][index], rows[1][index], rows[2][index], rows[3][index])
		}
	}
	archsimd.ClearAVXUpperBits()
}

func scatterAVX2(points *[laneCount]*pointRow, source *pointVector) {
	tiles, halves := viewQuadTiles(source, points)
	for half := range halves {
		rows := &halves[half]
		for index := range tiles {
			tile := &tiles[index]
			rows[0][index], rows[1][index], rows[2][index], rows[3][index] = transposeQuads(tile[0][half], tile[1][half], tile[2][half], tile[3][half])
		}
	}
	archsimd.ClearAVXUpperBits()
}

func transposeQuads(a, b, c, d quad) (_, _, _, _ quad) {
	a, b = a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b)
	c, d = c.InterleaveLoGrouped(d), c.InterleaveHiGrouped(d)
	return a.Select128FromPair(0, 2, c), b.Select128FromPair(0, 2, d), a.Select128FromPair(1, 3, c), b.Select128FromPair(1, 3, d)
}
