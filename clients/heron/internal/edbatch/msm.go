package edbatch

import (
	"encoding/binary"

	"filippo.io/edwards25519"
)

const (
	// minPippengerTerms is where the bucket method overtakes the library's Straus method.
	minPippengerTerms = 48
	// maxWindowBits keeps the buckets (160 bytes each) in the L2 cache.
	maxWindowBits = 12
)

// term is one product of a multi-scalar multiplication.
type term struct {
	point  *affinePoint
	scalar [4]uint64
	carry  uint32
}

func newTerm(point *affinePoint, scalar *edwards25519.Scalar) term {
	result := term{point: point}
	encoding := scalar.Bytes()
	for i := range result.scalar {
		result.scalar[i] = binary.LittleEndian.Uint64(encoding[8*i:])
	}
	return result
}

// toLibraryScalar sets scalar to the term's and returns it.
func (t *term) toLibraryScalar(scalar *edwards25519.Scalar) *edwards25519.Scalar {
	var encoding [32]byte
	for i, limb := range t.scalar {
		binary.LittleEndian.PutUint64(encoding[8*i:], limb)
	}
	if _, err := scalar.SetCanonicalBytes(encoding[:]); err != nil {
		panic("edbatch: a term's scalar is not reduced: " + err.Error())
	}
	return scalar
}

// getBits returns the scalar's 64 bits from offset on.
func (t *term) getBits(offset uint) (bits uint64) {
	limb, shift := offset/64, offset%64
	if limb < 4 {
		bits = t.scalar[limb] >> shift
	}
	if limb < 3 {
		bits |= t.scalar[limb+1] << (64 - shift)
	}
	return bits
}

// takeDigit returns the signed digit of the window that starts bits. Digits must be taken in ascending order.
func (t *term) takeDigit(bits uint64, windowBits uint) int {
	digit := int(bits&(1<<windowBits-1)) + int(t.carry)
	t.carry = uint32((digit + 1<<(windowBits-1) - 1) >> windowBits)
	return digit - int(t.carry)<<windowBits
}

// chooseWindowBits minimizes the estimated number of field multiplications.
func chooseWindowBits(shortCount, longCount int) uint {
	bestBits, bestCost := 0, 0
	for bits := 4; bits <= maxWindowBits; bits++ {
		cost := 7*(shortCount*(shortScalarBits/bits+1)+longCount*(253/bits+1)) + 12*(253/bits+1)<<(bits-1)
		if bestBits == 0 || cost < bestCost {
			bestBits, bestCost = bits, cost
		}
	}
	return uint(bestBits)
}

// sumTermsPortable returns the sum of scalar*point in variable time. The first shortCount scalars
// are at most 2^127, so their signed digits end at shortScalarBits.
func sumTermsPortable(terms []term, shortCount int) *edwards25519.Point {
	if len(terms) < minPippengerTerms {
		return sumTermsByLibrary(terms)
	}
	windowBits := chooseWindowBits(shortCount, len(terms)-shortCount)
	buckets := make([]extendedPoint, 1<<(windowBits-1))
	isUsed := make([]bool, len(buckets))
	windowSums := make([]extendedPoint, 253/windowBits+1)
	for window := range windowSums {
		offset := uint(window) * windowBits
		activeTerms := terms
		if offset >= shortScalarBits {
			activeTerms = terms[shortCount:]
		}
		clear(isUsed)
		for i := range activeTerms {
			yieldPeriodically(i)
			digit := activeTerms[i].takeDigit(activeTerms[i].getBits(offset), windowBits)
			if digit == 0 {
				continue
			}
			if index := max(digit, -digit) - 1; isUsed[index] {
				buckets[index].addAffine(activeTerms[i].point, digit < 0)
			} else {
				buckets[index].setAffine(activeTerms[i].point, digit < 0)
				isUsed[index] = true
			}
		}
		sumBuckets(&windowSums[window], buckets, isUsed)
	}
	return combineWindows(windowSums, windowBits)
}

// combineWindows returns the sum of 2^(i*windowBits)*windowSums[i].
func combineWindows(windowSums []extendedPoint, windowBits uint) *edwards25519.Point {
	total := windowSums[len(windowSums)-1]
	for window := len(windowSums) - 2; window >= 0; window-- {
		total.doubleRepeatedly(windowBits)
		total.addPoint(&windowSums[window])
	}
	return total.toLibraryPoint(new(edwards25519.Point))
}

// sumBuckets sets sum to the sum of (i+1)*buckets[i].
func sumBuckets(sum *extendedPoint, buckets []extendedPoint, isUsed []bool) {
	var running extendedPoint
	running.setIdentity()
	sum.setIdentity()
	hasStarted := false
	for i := len(buckets) - 1; i >= 0; i-- {
		if isUsed[i] {
			running.addPoint(&buckets[i])
			hasStarted = true
		}
		if hasStarted {
			sum.addPoint(&running)
		}
	}
}

func sumTermsByLibrary(terms []term) *edwards25519.Point {
	scalars := make([]*edwards25519.Scalar, len(terms))
	points := make([]*edwards25519.Point, len(terms))
	for i := range terms {
		var point extendedPoint
		point.setAffine(terms[i].point, false)
		scalars[i], points[i] = terms[i].toLibraryScalar(edwards25519.NewScalar()), point.toLibraryPoint(new(edwards25519.Point))
	}
	return edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points)
}
