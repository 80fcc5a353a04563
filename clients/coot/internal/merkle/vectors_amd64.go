//go:build goexperiment.simd

package merkle

import "simd/archsimd"

// PrepareHashing must precede each use of crypto/sha256 on a busy path. Go's preemption leaves the upper halves of a thread's
// vector registers in use, and on Intel processors a hash then takes 20 µs instead of 0.2 (journal/coot-segments.md).
func PrepareHashing() {
	if archsimd.X86.AVX() {
		archsimd.ClearAVXUpperBits()
	}
}
