//go:build goexperiment.simd && amd64 && !go1.27

package ssz

import (
	"simd/archsimd"
	"testing"
)

var vectorOperand = [8]uint32{7: 1}

//go:noinline
func dirtyUpperVectorHalves() {
	vector := archsimd.LoadUint32x8(&vectorOperand)
	vector.Or(vector).Store(&vectorOperand)
}

// BenchmarkHashWithDirtyVectorState takes about 300 ns a hash, and on Intel about 11 µs if clearUpperVectorHalves has no effect.
func BenchmarkHashWithDirtyVectorState(b *testing.B) {
	if !archsimd.X86.AVX2() {
		b.Skip("the processor lacks AVX2")
	}
	nodes := make([]Root, 2)
	for name, hash := range map[string]func(){"HashPair": func() { HashPair(nodes[0], nodes[1]) }, "HashPairs": func() { HashPairs(nodes) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				dirtyUpperVectorHalves()
				hash()
			}
		})
	}
}
