//go:build goexperiment.simd && go1.27

package edvector

import "errors"

// The AVX2 kernels have been tested only with the experimental API of Go 1.26.
func hasAVX2() bool { return false }

func multiplyAVX2(_, _, _ *elementVector)              { panic(errors.ErrUnsupported) }
func squareAVX2(_, _ *elementVector)                   { panic(errors.ErrUnsupported) }
func addAndSubtractAVX2(_, _, _, _ *elementVector)     { panic(errors.ErrUnsupported) }
func broadcastAVX2(_, _ *affineVector, _ int, _ uint8) { panic(errors.ErrUnsupported) }
func gatherAVX2(*pointVector, *[laneCount]*pointRow)   { panic(errors.ErrUnsupported) }
func scatterAVX2(*[laneCount]*pointRow, *pointVector)  { panic(errors.ErrUnsupported) }
