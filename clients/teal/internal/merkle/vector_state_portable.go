//go:build !(amd64 && goexperiment.simd)

package merkle

import "bytes"

// ClearVectorState zeroes the upper halves of the vector registers. Without package archsimd no function does only
// that, but on amd64 a search of more than 32 bytes uses AVX2 and ends with that instruction.
func ClearVectorState() {
	var searched [64]byte
	_ = bytes.IndexByte(searched[:], 0)
}
