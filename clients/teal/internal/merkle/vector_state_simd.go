//go:build amd64 && goexperiment.simd

package merkle

import "simd/archsimd"

// clearVectorState zeroes the upper halves of the vector registers.
func clearVectorState() {
	if archsimd.X86.AVX() {
		archsimd.ClearAVXUpperBits()
	}
}
