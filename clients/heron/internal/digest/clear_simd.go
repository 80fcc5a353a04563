//go:build goexperiment.simd && amd64 && !go1.27

package digest

import "simd/archsimd"

func clearUpperHalves() {
	if archsimd.X86.AVX() {
		archsimd.ClearAVXUpperBits()
	}
}
