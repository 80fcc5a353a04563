// Package digest calls SHA-256 with clean vector registers.
//
// The SHA instructions have only a legacy encoding, and both libraries mix them with AVX instructions. While the upper
// half of any vector register is dirty, an Intel core saves or restores it at each such change, which makes hashing up to
// 145 times slower. The Go runtime leaves them dirty after each asynchronous preemption (journal/heron-dirty-vector-registers.md).
package digest

import (
	"crypto/sha256"

	"github.com/prysmaticlabs/gohashtree"
)

// SumParts returns the SHA-256 of the concatenation of parts.
func SumParts(parts ...[]byte) (sum [32]byte) {
	clearUpperHalves()
	hasher := sha256.New()
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(sum[:0])
	return sum
}

// Sum returns the SHA-256 of data.
func Sum(data []byte) [32]byte {
	clearUpperHalves()
	return sha256.Sum256(data)
}

// SumPairs sets digests[i] to the SHA-256 of the 64 bytes at chunks[2*i]. The slices may start at the same element.
func SumPairs(digests, chunks [][32]byte) error {
	clearUpperHalves()
	return gohashtree.Hash(digests, chunks)
}

// SumBytePairs is SumPairs for concatenated chunks.
func SumBytePairs(digests, chunks []byte) error {
	clearUpperHalves()
	return gohashtree.HashByteSlice(digests, chunks)
}
