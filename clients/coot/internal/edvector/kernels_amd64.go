package edvector

import "golang.org/x/sys/cpu"

// These select the kernels. Only tests change them.
var (
	usesAVX512 = hasAVX512()
	usesIFMA   = usesAVX512 && cpu.X86.HasAVX512IFMA
)

// IsSupported reports whether this build can evaluate a Sum on this processor.
func IsSupported() bool { return cpu.X86.HasAVX2 }

//go:noescape
func multiplyIFMA(product, left, right *elementVector)

//go:noescape
func squareIFMA(product, right *elementVector)

//go:noescape
func multiplyAVX2(product, left, right *elementVector)

//go:noescape
func squareAVX2(product, right *elementVector)

//go:noescape
func addAndSubtractAVX2(sum, difference, left, right *elementVector)

//go:noescape
func broadcastAVX2(target, source *affineVector, lane int, negationMask uint64)

//go:noescape
func gatherAVX2(target *pointVector, points *[laneCount]*pointRow)

//go:noescape
func scatterAVX2(points *[laneCount]*pointRow, source *pointVector)

// multiplyElements sets product, which may alias an input, to a reduced element.
func multiplyElements(product, left, right *elementVector) {
	if usesIFMA {
		multiplyIFMA(product, left, right)
	} else if usesAVX512 {
		multiplyAVX512(product, left, right)
	} else {
		multiplyAVX2(product, left, right)
	}
}

func squareElements(product, right *elementVector) {
	if usesIFMA {
		squareIFMA(product, right)
	} else if usesAVX512 {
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
		broadcastAVX2(target, source, lane, uint64(negationMask))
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
