package edvector

import "golang.org/x/sys/cpu"

// IsSupported reports whether this processor can evaluate a Sum.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA }

// multiplyElements accepts limbs below 2^52. product may alias an input.
//
//go:noescape
func multiplyElements(product, left, right *elementVector)

// addAndSubtractElements accepts outputs that alias the inputs.
//
//go:noescape
func addAndSubtractElements(sum, difference, left, right *elementVector)

// broadcastLane copies one lane of source to all lanes of target, negated in those of negationMask.
// target is valid only as an input of multiplyElements.
//
//go:noescape
func broadcastLane(target, source *affineVector, lane int, negationMask uint16)

// gatherPoints copies rows[i] to lane i of target.
//
//go:noescape
func gatherPoints(target *pointVector, rows *[laneCount]*pointRow)

// scatterPoints copies lane i of source to rows[i].
//
//go:noescape
func scatterPoints(rows *[laneCount]*pointRow, source *pointVector)
