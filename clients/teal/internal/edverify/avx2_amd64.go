//go:build goexperiment.simd

package edverify

import (
	"simd/archsimd"
	"unsafe"
)

// hasAVX512 selects the operations on elements. Without it they are those of this file, which need only AVX2.
// Only tests change it.
var hasAVX512 = archsimd.X86.AVX512()

func (e *element) getHalfLimbs() *[2 * limbCount]archsimd.Int64x4 {
	return (*[2 * limbCount]archsimd.Int64x4)(unsafe.Pointer(e))
}

func (e *element) setSumAVX2(left, right *element) {
	a, b, c := left.getHalfLimbs(), right.getHalfLimbs(), e.getHalfLimbs()
	for index := range c {
		c[index] = a[index].Add(b[index])
	}
}

func (e *element) setDifferenceAVX2(left, right *element) {
	a, b, c := left.getHalfLimbs(), right.getHalfLimbs(), e.getHalfLimbs()
	for index := range c {
		c[index] = a[index].Sub(b[index])
	}
}

func setSumAndDifferenceAVX2(sum, difference, left, right *element) {
	a, b, sums, differences := left.getHalfLimbs(), right.getHalfLimbs(), sum.getHalfLimbs(), difference.getHalfLimbs()
	for index := range a {
		x, y := a[index], b[index]
		sums[index], differences[index] = x.Add(y), x.Sub(y)
	}
}

// The remaining operations take little of a batch's time, and use no vectors.

func (e *element) canonicalizeEachLane() {
	for lane := range laneCount {
		// The steps are those of canonicalizeDigits.
		for range 2 {
			overflow := e.propagateLaneCarries(lane)
			e[0][lane] += overflow * wrapFactor
		}
		e[0][lane] += wrapFactor
		overflow := e.propagateLaneCarries(lane)
		e[0][lane] += (overflow - 1) * wrapFactor
		e.propagateLaneCarries(lane)
	}
}

func (e *element) propagateLaneCarries(lane int) (carry int64) {
	for index := range e {
		sum := e[index][lane] + carry
		e[index][lane], carry = sum&limbMask, sum>>limbBits
	}
	return carry
}

func (e *element) copyEachLane(source *element, laneMask uint8) {
	for lane := range laneCount {
		if laneMask>>lane&1 == 1 {
			for index := range e {
				e[index][lane] = source[index][lane]
			}
		}
	}
}

func (e *element) setEachLane(source *element, sourceLane int) {
	for index := range e {
		limb := source[index][sourceLane]
		for lane := range laneCount {
			e[index][lane] = limb
		}
	}
}

func (e *element) combineEachLane(source *element, matrix *laneMatrix) {
	for index := range e {
		x0, x1, x2, x3 := source[index][0], source[index][1], source[index][2], source[index][3]
		for lane := range matrix {
			e[index][lane] = x0*matrix[0][lane] + x1*matrix[1][lane] + x2*matrix[2][lane] + x3*matrix[3][lane]
		}
	}
}

func (p *affinePoint) gatherEachLane(points []packedPoint, references *[laneCount]pointReference) {
	for lane, reference := range references {
		// A negation exchanges the sum and the difference. Its bit is random, so it must not cause a branch.
		coordinates, signBit := (*[3][limbCount]int64)(unsafe.Pointer(&points[reference/2])), reference%2
		sum, difference, product, sign := &coordinates[signBit], &coordinates[signBit^1], &coordinates[2], 1-2*int64(signBit)
		for index := range limbCount {
			p.sum[index][lane], p.difference[index][lane], p.product[index][lane] = sum[index], difference[index], sign*product[index]
		}
	}
}
