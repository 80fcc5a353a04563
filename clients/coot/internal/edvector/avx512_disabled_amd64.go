//go:build !goexperiment.simd

package edvector

import "errors"

func hasAVX512() bool { return false }

func multiplyAVX512(_, _, _ *elementVector)              { panic(errors.ErrUnsupported) }
func squareAVX512(_, _ *elementVector)                   { panic(errors.ErrUnsupported) }
func addAndSubtractAVX512(_, _, _, _ *elementVector)     { panic(errors.ErrUnsupported) }
func broadcastAVX512(_, _ *affineVector, _ int, _ uint8) { panic(errors.ErrUnsupported) }
func gatherAVX512(*pointVector, *[laneCount]*pointRow)   { panic(errors.ErrUnsupported) }
func scatterAVX512(*[laneCount]*pointRow, *pointVector)  { panic(errors.ErrUnsupported) }
