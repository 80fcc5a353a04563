// Package merkle has batched SHA-256 Merkleization and the persistent Merkle list that holds the state.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	hashtree "github.com/pk910/hashtree-bindings"
)

// Chunk is a node of a Merkle tree.
type Chunk = [32]byte

// zeroRoots[h] is the root of 2^h zero chunks.
var zeroRoots = func() (roots [41]Chunk) {
	for height := 1; height < len(roots); height++ {
		roots[height] = HashPair(roots[height-1], roots[height-1])
	}
	return roots
}()

// GetZeroRoot returns the root of 2^height zero chunks.
func GetZeroRoot(height int) Chunk { return zeroRoots[height] }

// HashBytes returns sha256(data).
func HashBytes(data []byte) Chunk {
	PrepareHashing()
	return sha256.Sum256(data)
}

// HashPair returns sha256(left ++ right).
func HashPair(left, right Chunk) Chunk {
	var input [64]byte
	copy(input[:], left[:])
	copy(input[32:], right[:])
	return HashBytes(input[:])
}

// HashLevel hashes an even number of chunks pairwise, in place, and returns the first half of the slice.
func HashLevel(chunks []Chunk) []Chunk {
	if err := hashtree.Hash(chunks[:len(chunks)/2], chunks); err != nil {
		panic(err) // The caller passed an odd number of chunks.
	}
	return chunks[:len(chunks)/2]
}

// Merkleize overwrites chunks, which are nodes at baseHeight, and returns their root at rootHeight, padded with zero subtrees.
func Merkleize(chunks []Chunk, baseHeight, rootHeight int) Chunk {
	if len(chunks) == 0 {
		return zeroRoots[rootHeight]
	}
	for height := baseHeight; height < rootHeight; height++ {
		evenLength := len(chunks) &^ 1
		HashLevel(chunks[:evenLength])
		if evenLength < len(chunks) {
			chunks[evenLength/2] = HashPair(chunks[evenLength], zeroRoots[height])
		}
		chunks = chunks[:(len(chunks)+1)/2]
	}
	return chunks[0]
}

// MerkleizeBytes returns the root at rootHeight of data packed into chunks.
func MerkleizeBytes(data []byte, rootHeight int) Chunk {
	chunks := make([]Chunk, (len(data)+31)/32)
	for index := range chunks {
		copy(chunks[index][:], data[32*index:])
	}
	return Merkleize(chunks, 0, rootHeight)
}

// EncodeUint64 returns the chunk of an integer.
func EncodeUint64(value uint64) (chunk Chunk) {
	binary.LittleEndian.PutUint64(chunk[:], value)
	return chunk
}

// MixLength returns the root of a list, given the root of its content.
func MixLength(contentRoot Chunk, length uint64) Chunk {
	return HashPair(contentRoot, EncodeUint64(length))
}

// FormatHex returns 0x-prefixed hex.
func FormatHex(data []byte) string { return "0x" + hex.EncodeToString(data) }
