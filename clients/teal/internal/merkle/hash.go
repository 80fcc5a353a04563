// Package merkle implements the SHA-256 binary Merkle trees of SSZ: one-shot roots, and
// an incremental tree whose update cost follows the number of changed leaves.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/prysmaticlabs/gohashtree"
)

// Node is a 32-byte chunk or digest.
type Node = [32]byte

var zeroRoots = func() (roots [65]Node) {
	for depth := 1; depth < len(roots); depth++ {
		roots[depth] = HashPair(roots[depth-1], roots[depth-1])
	}
	return roots
}()

// GetDepth returns the depth of the smallest tree with at least leafCount leaves.
func GetDepth(leafCount uint64) int { return bits.Len64(max(leafCount, 1) - 1) }

// HashBytes returns SHA-256(data). Asynchronous preemption leaves the upper halves of the vector registers dirty, as the
// vector hasher does, and on Intel each SSE instruction of crypto/sha256 then waits for a state transition.
func HashBytes(data []byte) Node {
	ClearVectorState()
	return sha256.Sum256(data)
}

// HashPair returns SHA-256(left || right).
func HashPair(left, right Node) Node {
	var input [64]byte
	copy(input[:], left[:])
	copy(input[32:], right[:])
	return HashBytes(input[:])
}

// HashLevel hashes each adjacent pair of nodes in place and returns the parents, a prefix of
// nodes. len(nodes) must be even.
func HashLevel(nodes []Node) []Node {
	if len(nodes) > 0 {
		gohashtree.HashChunks(nodes, nodes)
		ClearVectorState() // For the libraries that call crypto/sha256.
	}
	return nodes[:len(nodes)/2]
}

// hashPaddedLevel is HashLevel for nodes at height, with a zero subtree after an odd count.
func hashPaddedLevel(nodes []Node, height int) []Node {
	evenCount := len(nodes) &^ 1
	parents := HashLevel(nodes[:evenCount])
	if evenCount < len(nodes) {
		parents = append(parents, HashPair(nodes[evenCount], zeroRoots[height]))
	}
	return parents
}

// ComputeRoot returns the root of a tree of the given depth whose first leaves are leaves and
// whose other leaves are zero. It overwrites leaves.
func ComputeRoot(leaves []Node, depth int) Node { return ComputeUpperRoot(leaves, 0, depth) }

// ComputeUpperRoot is ComputeRoot for nodes that are the roots of subtrees of the given height.
func ComputeUpperRoot(nodes []Node, height, depth int) Node {
	if len(nodes) == 0 {
		return zeroRoots[depth]
	}
	for ; height < depth; height++ {
		nodes = hashPaddedLevel(nodes, height)
	}
	return nodes[0]
}

// PackUint returns the chunk of an unsigned integer.
func PackUint(value uint64) (chunk Node) {
	binary.LittleEndian.PutUint64(chunk[:], value)
	return chunk
}

// MixLength returns the root of an SSZ list from the root of its elements and its length.
func MixLength(root Node, length int) Node { return HashPair(root, PackUint(uint64(length))) }
