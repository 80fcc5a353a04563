package ssz

import "bytes"

var zeroBlock [64]byte

// clearUpperVectorHalves precedes SHA-256. gohashtree and crypto/sha256 both mix SHA-NI with AVX instructions, which takes 60 to 120
// times as long on Intel while the upper halves of the vector registers are dirty, as they can be after an asynchronous preemption.
//
// archsimd.ClearAVXUpperBits needs GOEXPERIMENT=simd, which a bank's build lacks. On amd64 with AVX2, bytes.IndexByte ends a search
// of more than 32 bytes with the same instruction. BenchmarkHashWithDirtyVectorState shows whether it still does (journal/sha256-vector-state.md).
func clearUpperVectorHalves() { bytes.IndexByte(zeroBlock[:], 1) }
