//go:build !amd64

package edvector

import "errors"

// IsSupported reports whether this processor can evaluate a Sum.
func IsSupported() bool { return false }

func multiplyElements(_, _, _ *elementVector)           { panic(errors.ErrUnsupported) }
func addAndSubtractElements(_, _, _, _ *elementVector)  { panic(errors.ErrUnsupported) }
func broadcastLane(_, _ *affineVector, _ int, _ uint16) { panic(errors.ErrUnsupported) }
func gatherPoints(*pointVector, *[laneCount]*pointRow)  { panic(errors.ErrUnsupported) }
func scatterPoints(*[laneCount]*pointRow, *pointVector) { panic(errors.ErrUnsupported) }
