package ssz

import (
	"encoding/binary"
	"fmt"

	"puddlewick.example/puddlewick/clients/heron/internal/digest"
)

// Hash is a node of a Merkle tree.
type Hash = [32]byte

// zeroHashes[d] is the root of 2^d zero leaves.
var zeroHashes = func() (hashes [40]Hash) {
	for depth := 1; depth < len(hashes); depth++ {
		hashes[depth] = HashPair(hashes[depth-1], hashes[depth-1])
	}
	return hashes
}()

// GetZeroHash returns the root of 2^depth zero leaves.
func GetZeroHash(depth int) Hash { return zeroHashes[depth] }

// HashPair returns sha256(left ++ right).
func HashPair(left, right Hash) Hash {
	var input [64]byte
	copy(input[:], left[:])
	copy(input[32:], right[:])
	return digest.Sum(input[:])
}

// HashLayer replaces an even number of nodes with their parents, in place, and returns the parents.
func HashLayer(nodes []Hash) []Hash {
	if err := digest.SumPairs(nodes, nodes); err != nil {
		panic(fmt.Sprintf("ssz: hash a layer of %d nodes: %v", len(nodes), err))
	}
	return nodes[:len(nodes)/2]
}

// Merkleize returns the node at rootDepth above nodes, which are roots of subtrees of
// nodeDepth; missing subtrees have zero leaves. It overwrites nodes and its spare capacity.
func Merkleize(nodes []Hash, nodeDepth, rootDepth int) Hash {
	if len(nodes) == 0 {
		return zeroHashes[rootDepth]
	}
	for depth := nodeDepth; depth < rootDepth; depth++ {
		if len(nodes)%2 == 1 {
			nodes = append(nodes, zeroHashes[depth])
		}
		nodes = HashLayer(nodes)
	}
	return nodes[0]
}

// MixInLength returns a list's root from the root of its elements.
func MixInLength(root Hash, length int) Hash {
	var chunk Hash
	binary.LittleEndian.PutUint64(chunk[:], uint64(length))
	return HashPair(root, chunk)
}
