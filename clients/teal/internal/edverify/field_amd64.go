//go:build goexperiment.simd

package edverify

import (
	"encoding/binary"
	"math"
	"math/big"
	"simd/archsimd"
	"slices"
	"unsafe"
)

const (
	laneCount = 8
	limbCount = 12
	// wrapFactor maps a multiple of 2^255 to the congruent multiple of 19.
	wrapFactor = 19 * 0x1p-255
)

type vector = archsimd.Float64x8

// The next three functions convert pointers, because archsimd's loads and stores have different
// signatures in Go 1.26 and 1.27.

func loadVector(source *[laneCount]float64) vector { return *(*vector)(unsafe.Pointer(source)) }

func storeVector(target *[laneCount]float64, value vector) {
	*(*vector)(unsafe.Pointer(target)) = value
}

func loadIndices(source *[laneCount]uint64) archsimd.Uint64x8 {
	return *(*archsimd.Uint64x8)(unsafe.Pointer(source))
}

// element holds one integer modulo p = 2^255-19 in each AVX-512 lane. The integer is the sum of its
// limbs, and limb i is a signed multiple of 2^limbOffsets[i].
//
// An element has magnitude m if |limb i| <= 1.01 * m * 2^(limbOffsets[i+1]-1). Magnitudes add under
// addition and subtraction. A product is exact if the magnitudes of its factors multiply to at most
// 16, because every partial sum then fits the 53-bit significand.
type element [limbCount][laneCount]float64

var (
	limbOffsets = [limbCount + 1]int{0, 22, 43, 64, 85, 107, 128, 149, 170, 192, 213, 234, 255}
	limbWeights = [limbCount]float64{1, 0x1p22, 0x1p43, 0x1p64, 0x1p85, 0x1p107, 0x1p128, 0x1p149, 0x1p170, 0x1p192, 0x1p213, 0x1p234}
	fieldOrder  = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

	// roundingBiases has in limb i a float whose unit in the last place is 2^limbOffsets[i+1].
	roundingBiases = func() *element {
		biases := new(element)
		for index := range biases {
			for lane := range laneCount {
				biases[index][lane] = math.Ldexp(1.5, 52+limbOffsets[index+1])
			}
		}
		return biases
	}()
)

// newConstant returns an element of magnitude 2 with a decimal number below 2^255 in every lane.
// It executes no AVX-512 instruction, so package initialization may call it.
func newConstant(decimal string) *element {
	value, _ := new(big.Int).SetString(decimal, 10)
	var encoding [32]byte
	slices.Reverse(value.FillBytes(encoding[:]))
	constant := new(element)
	for lane := range laneCount {
		constant.decodeLane(lane, &encoding)
	}
	return constant
}

// readBits returns bitCount bits of a little-endian value from bit start. They must span at most 8 bytes.
func readBits(value *[32]byte, start, bitCount int) uint64 {
	byteIndex := min(start/8, len(value)-8)
	return binary.LittleEndian.Uint64(value[byteIndex:]) >> (start - 8*byteIndex) & (1<<bitCount - 1)
}

// decodeLane sets a lane to the low 255 bits of a little-endian encoding, with magnitude 2.
func (e *element) decodeLane(lane int, encoding *[32]byte) {
	for index := range e {
		start, end := limbOffsets[index], limbOffsets[index+1]
		e[index][lane] = float64(readBits(encoding, start, end-start)) * limbWeights[index]
	}
}

// encodeLane returns the canonical little-endian encoding of a lane.
func (e *element) encodeLane(lane int) (encoding [32]byte) {
	var sum, limb big.Int
	for index := range e {
		big.NewFloat(e[index][lane]).Int(&limb)
		sum.Add(&sum, &limb)
	}
	slices.Reverse(sum.Mod(&sum, fieldOrder).FillBytes(encoding[:]))
	return encoding
}

// estimateLane returns a float with the sign of the lane's integer. e must have magnitude 1: the
// highest nonzero limb then dominates and the integer is in (-p, p), so only 0 is congruent to 0.
func (e *element) estimateLane(lane int) (sum float64) {
	for index := range e {
		sum += e[index][lane]
	}
	return sum
}

// getParity returns the low bit of the lane's canonical encoding. e must have magnitude 1.
func (e *element) getParity(lane int) byte {
	parity := byte(int64(e[0][lane]) & 1)
	if e.estimateLane(lane) < 0 {
		parity ^= 1
	}
	return parity
}

func (e *element) getLimb(index int) vector { return loadVector(&e[index]) }

func (e *element) getLimbs() *[limbCount]vector { return (*[limbCount]vector)(unsafe.Pointer(e)) }

func (e *element) setSum(a, b *element) {
	for index := range e {
		storeVector(&e[index], a.getLimb(index).Add(b.getLimb(index)))
	}
}

func (e *element) setDifference(a, b *element) {
	for index := range e {
		storeVector(&e[index], a.getLimb(index).Sub(b.getLimb(index)))
	}
}

func setSumAndDifference(sum, difference, a, b *element) {
	for index := range a {
		left, right := a.getLimb(index), b.getLimb(index)
		storeVector(&sum[index], left.Add(right))
		storeVector(&difference[index], left.Sub(right))
	}
}

// copyLanes copies the lanes of source whose bit is set in laneMask.
func (e *element) copyLanes(source *element, laneMask uint8) {
	mask := archsimd.Mask64x8FromBits(laneMask)
	for index := range e {
		storeVector(&e[index], source.getLimb(index).Merge(e.getLimb(index), mask))
	}
}

// broadcastLane sets every lane to one lane of source.
func (e *element) broadcastLane(source *element, lane int) {
	for index := range e {
		storeVector(&e[index], archsimd.BroadcastFloat64x8(source[index][lane]))
	}
}

// laneMatrix has in row j the factors of source lane j for each target lane.
type laneMatrix [4][laneCount]float64

// combineLanes sets each lane to a linear combination of the first four lanes of source.
func (e *element) combineLanes(source *element, matrix *laneMatrix) {
	row0, row1 := loadVector(&matrix[0]), loadVector(&matrix[1])
	row2, row3 := loadVector(&matrix[2]), loadVector(&matrix[3])
	for index := range e {
		sum := archsimd.BroadcastFloat64x8(source[index][0]).Mul(row0)
		sum = archsimd.BroadcastFloat64x8(source[index][1]).MulAdd(row1, sum)
		sum = archsimd.BroadcastFloat64x8(source[index][2]).MulAdd(row2, sum)
		storeVector(&e[index], archsimd.BroadcastFloat64x8(source[index][3]).MulAdd(row3, sum))
	}
}

// setProduct sets e to left*right with magnitude 1. e must not alias a factor.
//
// The compiler allocates 15 vector registers and spills to an unaligned stack, which is slow.
// Here and in setSquare, each column depends on a load that follows the previous column's store, so
// that the scheduler cannot interleave columns and exceed that number.
func (e *element) setProduct(left, right *element) {
	a, b, c := left.getLimbs(), right.getLimbs(), e.getLimbs()
	wrap := archsimd.BroadcastFloat64x8(wrapFactor)
	a0, a1, a2, a3, a4, a5 := a[0], a[1], a[2], a[3], a[4], a[5]
	c[0] = b[0].MulAdd(a0, b[7].MulAdd(a5, b[8].MulAdd(a4, b[9].MulAdd(a3, b[10].MulAdd(a2, b[11].Mul(a1))))).Mul(wrap))
	c[1] = b[0].MulAdd(a1, b[1].MulAdd(a0, b[8].MulAdd(a5, b[9].MulAdd(a4, b[10].MulAdd(a3, b[11].Mul(a2)))).Mul(wrap)))
	c[2] = b[0].MulAdd(a2, b[1].MulAdd(a1, b[2].MulAdd(a0, b[9].MulAdd(a5, b[10].MulAdd(a4, b[11].Mul(a3))).Mul(wrap))))
	c[3] = b[0].MulAdd(a3, b[1].MulAdd(a2, b[2].MulAdd(a1, b[3].MulAdd(a0, b[10].MulAdd(a5, b[11].Mul(a4)).Mul(wrap)))))
	c[4] = b[0].MulAdd(a4, b[1].MulAdd(a3, b[2].MulAdd(a2, b[3].MulAdd(a1, b[4].MulAdd(a0, b[11].Mul(a5).Mul(wrap))))))
	c[5] = b[0].MulAdd(a5, b[1].MulAdd(a4, b[2].MulAdd(a3, b[3].MulAdd(a2, b[4].MulAdd(a1, b[5].Mul(a0))))))
	c[6] = b[1].MulAdd(a5, b[2].MulAdd(a4, b[3].MulAdd(a3, b[4].MulAdd(a2, b[5].MulAdd(a1, b[6].Mul(a0))))))
	c[7] = b[2].MulAdd(a5, b[3].MulAdd(a4, b[4].MulAdd(a3, b[5].MulAdd(a2, b[6].MulAdd(a1, b[7].Mul(a0))))))
	c[8] = b[3].MulAdd(a5, b[4].MulAdd(a4, b[5].MulAdd(a3, b[6].MulAdd(a2, b[7].MulAdd(a1, b[8].Mul(a0))))))
	c[9] = b[4].MulAdd(a5, b[5].MulAdd(a4, b[6].MulAdd(a3, b[7].MulAdd(a2, b[8].MulAdd(a1, b[9].Mul(a0))))))
	c[10] = b[5].MulAdd(a5, b[6].MulAdd(a4, b[7].MulAdd(a3, b[8].MulAdd(a2, b[9].MulAdd(a1, b[10].Mul(a0))))))
	c[11] = b[6].MulAdd(a5, b[7].MulAdd(a4, b[8].MulAdd(a3, b[9].MulAdd(a2, b[10].MulAdd(a1, b[11].Mul(a0))))))
	a6, a7, a8, a9, a10, a11 := a[6], a[7], a[8], a[9], a[10], a[11]
	c[0] = b[1].MulAdd(a11, b[2].MulAdd(a10, b[3].MulAdd(a9, b[4].MulAdd(a8, b[5].MulAdd(a7, b[6].Mul(a6)))))).MulAdd(wrap, c[0])
	c[1] = b[2].MulAdd(a11, b[3].MulAdd(a10, b[4].MulAdd(a9, b[5].MulAdd(a8, b[6].MulAdd(a7, b[7].Mul(a6)))))).MulAdd(wrap, c[1])
	c[2] = b[3].MulAdd(a11, b[4].MulAdd(a10, b[5].MulAdd(a9, b[6].MulAdd(a8, b[7].MulAdd(a7, b[8].Mul(a6)))))).MulAdd(wrap, c[2])
	c[3] = b[4].MulAdd(a11, b[5].MulAdd(a10, b[6].MulAdd(a9, b[7].MulAdd(a8, b[8].MulAdd(a7, b[9].Mul(a6)))))).MulAdd(wrap, c[3])
	c[4] = b[5].MulAdd(a11, b[6].MulAdd(a10, b[7].MulAdd(a9, b[8].MulAdd(a8, b[9].MulAdd(a7, b[10].Mul(a6)))))).MulAdd(wrap, c[4])
	c[5] = b[6].MulAdd(a11, b[7].MulAdd(a10, b[8].MulAdd(a9, b[9].MulAdd(a8, b[10].MulAdd(a7, b[11].Mul(a6)))))).MulAdd(wrap, c[5])
	c[6] = b[0].MulAdd(a6, b[7].MulAdd(a11, b[8].MulAdd(a10, b[9].MulAdd(a9, b[10].MulAdd(a8, b[11].Mul(a7))))).MulAdd(wrap, c[6]))
	c[7] = b[0].MulAdd(a7, b[1].MulAdd(a6, b[8].MulAdd(a11, b[9].MulAdd(a10, b[10].MulAdd(a9, b[11].Mul(a8)))).MulAdd(wrap, c[7])))
	c[8] = b[0].MulAdd(a8, b[1].MulAdd(a7, b[2].MulAdd(a6, b[9].MulAdd(a11, b[10].MulAdd(a10, b[11].Mul(a9))).MulAdd(wrap, c[8]))))
	c[9] = b[0].MulAdd(a9, b[1].MulAdd(a8, b[2].MulAdd(a7, b[3].MulAdd(a6, b[10].MulAdd(a11, b[11].Mul(a10)).MulAdd(wrap, c[9])))))
	c[10] = b[0].MulAdd(a10, b[1].MulAdd(a9, b[2].MulAdd(a8, b[3].MulAdd(a7, b[4].MulAdd(a6, b[11].Mul(a11).MulAdd(wrap, c[10]))))))
	c[11] = b[0].MulAdd(a11, b[1].MulAdd(a10, b[2].MulAdd(a9, b[3].MulAdd(a8, b[4].MulAdd(a7, b[5].MulAdd(a6, c[11]))))))
	e.propagateCarries()
}

// setSquare sets e to base^2 with magnitude 1. e must not alias base.
func (e *element) setSquare(base *element) {
	a, c := base.getLimbs(), e.getLimbs()
	halfWrap := archsimd.BroadcastFloat64x8(wrapFactor / 2)
	a0, a1, a2, a3, a4, a5 := a[0], a[1], a[2], a[3], a[4], a[5]
	a6, a7, a8, a9, a10, a11 := a[6], a[7], a[8], a[9], a[10], a[11]
	sum := a5.MulAdd(a7, a4.MulAdd(a8, a3.MulAdd(a9, a2.MulAdd(a10, a[1].Mul(a11)))))
	sum = a6.MulAdd(a6, sum.Add(sum)).Mul(halfWrap)
	c[0] = a0.MulAdd(a0, sum.Add(sum))
	sum = a6.MulAdd(a7, a5.MulAdd(a8, a4.MulAdd(a9, a3.MulAdd(a10, a[2].Mul(a11)))))
	sum = a0.MulAdd(a1, sum.Add(sum).Mul(halfWrap))
	c[1] = sum.Add(sum)
	sum = a6.MulAdd(a8, a5.MulAdd(a9, a4.MulAdd(a10, a[3].Mul(a11))))
	sum = a0.MulAdd(a2, a7.MulAdd(a7, sum.Add(sum)).Mul(halfWrap))
	c[2] = a1.MulAdd(a1, sum.Add(sum))
	sum = a7.MulAdd(a8, a6.MulAdd(a9, a5.MulAdd(a10, a[4].Mul(a11))))
	sum = a1.MulAdd(a2, a0.MulAdd(a3, sum.Add(sum).Mul(halfWrap)))
	c[3] = sum.Add(sum)
	sum = a7.MulAdd(a9, a6.MulAdd(a10, a[5].Mul(a11)))
	sum = a1.MulAdd(a3, a0.MulAdd(a4, a8.MulAdd(a8, sum.Add(sum)).Mul(halfWrap)))
	c[4] = a2.MulAdd(a2, sum.Add(sum))
	sum = a8.MulAdd(a9, a7.MulAdd(a10, a[6].Mul(a11)))
	sum = a2.MulAdd(a3, a1.MulAdd(a4, a0.MulAdd(a5, sum.Add(sum).Mul(halfWrap))))
	c[5] = sum.Add(sum)
	sum = a8.MulAdd(a10, a[7].Mul(a11))
	sum = a2.MulAdd(a4, a1.MulAdd(a5, a0.MulAdd(a6, a9.MulAdd(a9, sum.Add(sum)).Mul(halfWrap))))
	c[6] = a3.MulAdd(a3, sum.Add(sum))
	sum = a9.MulAdd(a10, a[8].Mul(a11))
	sum = a3.MulAdd(a4, a2.MulAdd(a5, a1.MulAdd(a6, a0.MulAdd(a7, sum.Add(sum).Mul(halfWrap)))))
	c[7] = sum.Add(sum)
	sum = a[9].Mul(a11)
	sum = a3.MulAdd(a5, a2.MulAdd(a6, a1.MulAdd(a7, a0.MulAdd(a8, a10.MulAdd(a10, sum.Add(sum)).Mul(halfWrap)))))
	c[8] = a4.MulAdd(a4, sum.Add(sum))
	sum = a[10].Mul(a11)
	sum = a4.MulAdd(a5, a3.MulAdd(a6, a2.MulAdd(a7, a1.MulAdd(a8, a0.MulAdd(a9, sum.Add(sum).Mul(halfWrap))))))
	c[9] = sum.Add(sum)
	sum = a4.MulAdd(a6, a3.MulAdd(a7, a2.MulAdd(a8, a1.MulAdd(a9, a0.MulAdd(a10, a[11].Mul(a11).Mul(halfWrap))))))
	c[10] = a5.MulAdd(a5, sum.Add(sum))
	sum = a5.MulAdd(a6, a4.MulAdd(a7, a3.MulAdd(a8, a2.MulAdd(a9, a1.MulAdd(a10, a[0].Mul(a11))))))
	c[11] = sum.Add(sum)
	e.propagateCarries()
}

// storeRemainder returns the multiple of 2^limbOffsets[index+1] nearest to column and sets the limb at
// index to the remainder.
func (e *element) storeRemainder(index int, column vector) (carry vector) {
	bias := roundingBiases.getLimb(index)
	carry = column.Add(bias).Sub(bias)
	storeVector(&e[index], column.Sub(carry))
	return carry
}

// propagateCarries reduces e to magnitude 1, in three interleaved carry chains.
func (e *element) propagateCarries() {
	low, middle, high := e.getLimb(0), e.getLimb(4), e.getLimb(8)
	low = e.storeRemainder(0, low).Add(e.getLimb(1))
	middle = e.storeRemainder(4, middle).Add(e.getLimb(5))
	high = e.storeRemainder(8, high).Add(e.getLimb(9))
	low = e.storeRemainder(1, low).Add(e.getLimb(2))
	middle = e.storeRemainder(5, middle).Add(e.getLimb(6))
	high = e.storeRemainder(9, high).Add(e.getLimb(10))
	low = e.storeRemainder(2, low).Add(e.getLimb(3))
	middle = e.storeRemainder(6, middle).Add(e.getLimb(7))
	high = e.storeRemainder(10, high).Add(e.getLimb(11))
	low = e.storeRemainder(3, low).Add(e.getLimb(4))
	middle = e.storeRemainder(7, middle).Add(e.getLimb(8))
	high = e.storeRemainder(11, high).MulAdd(archsimd.BroadcastFloat64x8(wrapFactor), e.getLimb(0))
	storeVector(&e[5], e.storeRemainder(4, low).Add(e.getLimb(5)))
	storeVector(&e[9], e.storeRemainder(8, middle).Add(e.getLimb(9)))
	storeVector(&e[1], e.storeRemainder(0, high).Add(e.getLimb(1)))
}
