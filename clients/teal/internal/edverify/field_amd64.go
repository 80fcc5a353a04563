//go:build goexperiment.simd

package edverify

import (
	"encoding/binary"
	"math/big"
	"simd/archsimd"
	"slices"
	"unsafe"
)

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
	// wrapFactor is 2^255 modulo p.
	wrapFactor = 19
)

type vector = archsimd.Int64x8

// The next three functions convert pointers, because archsimd's loads and stores have different
// signatures in Go 1.26 and 1.27.

func loadVector(source *[laneCount]int64) vector { return *(*vector)(unsafe.Pointer(source)) }

func storeVector(target *[laneCount]int64, value vector) {
	*(*vector)(unsafe.Pointer(target)) = value
}

func loadIndices(source *[laneCount]uint64) archsimd.Uint64x8 {
	return *(*archsimd.Uint64x8)(unsafe.Pointer(source))
}

// element holds one integer modulo p = 2^255-19 in each AVX-512 lane, as signed limbs of radix 2^51.
//
// An element has magnitude m if |limb| <= 1.01 * m * 2^51 for every limb. Magnitudes add under addition
// and subtraction. A product is exact if the magnitudes of its factors multiply to at most 16.
type element [limbCount][laneCount]int64

// newConstant returns an element of magnitude 1 with a decimal number below 2^255 in every lane.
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

// decodeLane sets a lane to the low 255 bits of a little-endian encoding, with magnitude 1.
func (e *element) decodeLane(lane int, encoding *[32]byte) {
	for index := range e {
		e[index][lane] = int64(readBits(encoding, index*limbBits, limbBits))
	}
}

// encodeLane returns the little-endian encoding of a lane. e must be canonical.
func (e *element) encodeLane(lane int) (encoding [32]byte) {
	var sum big.Int
	for index := limbCount - 1; index >= 0; index-- {
		sum.Add(sum.Lsh(&sum, limbBits), big.NewInt(e[index][lane]))
	}
	slices.Reverse(sum.FillBytes(encoding[:]))
	return encoding
}

// isZero reports whether a lane is 0. e must be canonical.
func (e *element) isZero(lane int) bool {
	return e[0][lane]|e[1][lane]|e[2][lane]|e[3][lane]|e[4][lane] == 0
}

// getParity returns the low bit of a lane. e must be canonical.
func (e *element) getParity(lane int) byte { return byte(e[0][lane] & 1) }

// canonicalizeDigits reduces an element of magnitude at most 16 to the digits of an integer in [0, p).
func (e *element) canonicalizeDigits() {
	limbs, wrap := e.getLimbs(), archsimd.BroadcastInt64x8(wrapFactor)
	// The first wrap leaves an integer within 19 * 17 of [0, 2^255), and the second one inside it.
	for range 2 {
		overflow := e.propagateCarries()
		limbs[0] = limbs[0].Add(overflow.Mul(wrap))
	}
	// Adding 19 overflows exactly if the integer is at least p. Otherwise it is subtracted again.
	limbs[0] = limbs[0].Add(wrap)
	overflow := e.propagateCarries()
	limbs[0] = limbs[0].Add(overflow.Mul(wrap)).Sub(wrap)
	e.propagateCarries()
}

// propagateCarries sets e to the digits of its integer modulo 2^255, and returns the quotient.
func (e *element) propagateCarries() (carry vector) {
	limbs, mask := e.getLimbs(), archsimd.BroadcastInt64x8(limbMask)
	for index := range limbs {
		sum := limbs[index].Add(carry)
		limbs[index], carry = sum.And(mask), sum.ShiftAllRight(limbBits)
	}
	return carry
}

func (e *element) getLimbs() *[limbCount]vector { return (*[limbCount]vector)(unsafe.Pointer(e)) }

func (e *element) setSum(left, right *element) {
	a, b, c := left.getLimbs(), right.getLimbs(), e.getLimbs()
	for index := range c {
		c[index] = a[index].Add(b[index])
	}
}

func (e *element) setDifference(left, right *element) {
	a, b, c := left.getLimbs(), right.getLimbs(), e.getLimbs()
	for index := range c {
		c[index] = a[index].Sub(b[index])
	}
}

func setSumAndDifference(sum, difference, a, b *element) {
	for index := range a {
		left, right := loadVector(&a[index]), loadVector(&b[index])
		storeVector(&sum[index], left.Add(right))
		storeVector(&difference[index], left.Sub(right))
	}
}

// copyLanes copies the lanes of source whose bit is set in laneMask.
func (e *element) copyLanes(source *element, laneMask uint8) {
	mask := archsimd.Mask64x8FromBits(laneMask)
	for index := range e {
		storeVector(&e[index], loadVector(&source[index]).Merge(loadVector(&e[index]), mask))
	}
}

// broadcastLane sets every lane to one lane of source.
func (e *element) broadcastLane(source *element, lane int) {
	for index := range e {
		storeVector(&e[index], archsimd.BroadcastInt64x8(source[index][lane]))
	}
}

// laneMatrix has in row j the factors of source lane j for each target lane.
type laneMatrix [4][laneCount]int64

// combineLanes sets each lane to a linear combination of the first four lanes of source.
func (e *element) combineLanes(source *element, matrix *laneMatrix) {
	for index := range e {
		var sum vector
		for lane := range matrix {
			sum = sum.Add(archsimd.BroadcastInt64x8(source[index][lane]).Mul(loadVector(&matrix[lane])))
		}
		storeVector(&e[index], sum)
	}
}
