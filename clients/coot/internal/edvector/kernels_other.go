//go:build !amd64 || !goexperiment.simd

package edvector

import "errors"

// IsSupported reports whether this build can evaluate a Sum on this processor.
func IsSupported() bool { return false }

func multiplyElements(_, _, _ *elementVector)           { panic(errors.ErrUnsupported) }
func squareElements(_, _ *elementVector)                { panic(errors.ErrUnsupported) }
func addAndSubtractElements(_, _, _, _ *elementVector)  { panic(errors.ErrUnsupported) }
func broadcastLane(_, _ *affineVector, _ int, _ uint8)  { panic(errors.ErrUnsupported) }
func gatherPoints(*pointVector, *[laneCount]*pointRow)  { panic(errors.ErrUnsupported) }
func scatterPoints(*[laneCount]*pointRow, *pointVector) { panic(errors.ErrUnsupported) }
