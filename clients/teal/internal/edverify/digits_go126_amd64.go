//go:build goexperiment.simd && !go1.27

package edverify

import "simd/archsimd"

// multiplyDigits is VPMULDQ, whose method has different names in Go 1.26 and 1.27.
func multiplyDigits(a, b archsimd.Int32x8) archsimd.Int64x4 { return a.MulEvenWiden(b) }
