//go:build goexperiment.simd

package edvector

import "simd/archsimd"

// usesAVX512 selects the kernels. Only tests change it.
var usesAVX512 = archsimd.X86.AVX512()

// IsSupported reports whether this build can evaluate a Sum on this processor.
func IsSupported() bool { return usesAVX512 || hasAVX2() }

// multiplyElements sets product, which may alias an input, to a reduced element.
func multiplyElements(product, left, right *elementVector) {
	if usesAVX512 {
		multiplyAVX512(product, left, right)
	} else {
		multiplyAVX2(product, left, right)
	}
}

func squareElements(product, right *elementVector) {
	if usesAVX512 {
		squareAVX512(product, right)
	} else {
		squareAVX2(product, right)
	}
}

// addAndSubtractElements accepts outputs that alias the inputs. The magnitude of each is the sum of the inputs' magnitudes.
func addAndSubtractElements(sum, difference, left, right *elementVector) {
	if usesAVX512 {
		addAndSubtractAVX512(sum, difference, left, right)
	} else {
		addAndSubtractAVX2(sum, difference, left, right)
	}
}

// broadcastLane copies one lane of source to all lanes of target, negated in those of negationMask.
func broadcastLane(target, source *affineVector, lane int, negationMask uint8) {
	if usesAVX512 {
		broadcastAVX512(target, source, lane, negationMask)
	} else {
		broadcastAVX2(target, source, lane, negationMask)
	}
}

// gatherPoints copies points[i] to lane i of target.
func gatherPoints(target *pointVector, points *[laneCount]*pointRow) {
	if usesAVX512 {
		gatherAVX512(target, points)
	} else {
		gatherAVX2(target, points)
	}
}

// scatterPoints copies lane i of source to points[i].
func scatterPoints(points *[laneCount]*pointRow, source *pointVector) {
	if usesAVX512 {
		scatterAVX512(points, source)
	} else {
		scatterAVX2(points, source)
	}
}
