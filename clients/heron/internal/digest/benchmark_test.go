//go:build goexperiment.simd && amd64 && !go1.27

package digest

import (
	"bytes"
	"simd/archsimd"
	"testing"

	"github.com/prysmaticlabs/gohashtree"
)

var lanes [8]uint64

//go:noinline
func dirtyRegisters() { archsimd.LoadUint64x8(&lanes).Add(archsimd.BroadcastUint64x8(1)).Store(&lanes) }

// BenchmarkDirtyRegisters hashes 256 pairs after an AVX-512 instruction: with the library alone, and with each way to clear the registers.
func BenchmarkDirtyRegisters(b *testing.B) {
	if !archsimd.X86.AVX512() {
		b.Skip("the processor lacks AVX-512")
	}
	nodes, searched := make([][32]byte, 512), make([]byte, 64)
	for name, hash := range map[string]func(digests, chunks [][32]byte) error{
		"library": gohashtree.Hash, "SumPairs": SumPairs,
		"portable": func(digests, chunks [][32]byte) error {
			_ = bytes.IndexByte(searched, 0)
			return gohashtree.Hash(digests, chunks)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				dirtyRegisters()
				if err := hash(nodes, nodes); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
