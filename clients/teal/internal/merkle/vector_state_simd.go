//go:build amd64 && goexperiment.simd

package merkle

import "simd/archsimd"

// ClearVectorState zeroes the upper halves of the vector registers.
func ClearVectorState() {
	if archsimd.X86.AVX() {
		archsimd.ClearAVXUpperBits()
	}
}
