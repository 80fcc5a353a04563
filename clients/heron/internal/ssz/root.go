package ssz

import (
	"math/bits"
	"reflect"
	"slices"
	"sync"

	fastssz "github.com/ferranbt/fastssz"

	"puddlewick.example/puddlewick/clients/heron/internal/digest"
)

// batchValueCount values are hashed together: enough for the SIMD lanes, few enough for the L1 cache.
const batchValueCount = 64

var hashers = sync.Pool{New: func() any { return fastssz.NewHasherWithHashFn(digest.SumBytePairs) }}

var nodeBuffers = sync.Pool{New: func() any { return new([]Hash) }}

// Root returns hash_tree_root of the value that pointer points to. Its lists must be within their limits.
func Root(pointer any) Hash {
	s, value := inspectPointer(pointer)
	return s.computeRoot(value)
}

// FieldRoot returns hash_tree_root of one field of the container that pointer points to.
func FieldRoot(pointer any, fieldName string) Hash {
	s, value := inspectPointer(pointer)
	field, _ := value.Type().FieldByName(fieldName)
	child, childValue := s.getChild(value, field.Index[0])
	return child.computeRoot(childValue)
}

func (s *schema) computeRoot(value reflect.Value) Hash {
	hasher := hashers.Get().(*fastssz.Hasher)
	defer hashers.Put(hasher)
	hasher.Reset()
	s.putRoot(hasher, value)
	return Hash(hasher.Hash())
}

func (s *schema) putRoot(hasher *fastssz.Hasher, value reflect.Value) {
	s = s.selectShape(value)
	memory, isMemory := s.getMemory(value)
	if s.isBasic() {
		hasher.AppendBytes32(memory)
		return
	}
	if s.kind == kindBitlist {
		hasher.PutBitlist(memory, uint64(s.count))
		return
	}
	start, count, chunkLimit := hasher.Index(), s.getChildCount(value), s.count
	if s.hashLimit > 0 && count <= s.hashLimit {
		chunkLimit = s.hashLimit
	}
	switch {
	case s.kind != kindContainer && s.element.isBasic():
		chunkLimit = (s.count*s.element.size + 31) / 32
		if !isMemory {
			memory = s.encodeValue(nil, value)
		}
		hasher.AppendBytes32(memory)
	case s.kind != kindContainer && isMemory:
		roots := make([]Hash, count)
		s.element.hashFlat(roots, memory, s.element.size)
		hasher.Append(AsBytes(roots))
	default:
		for i := range count {
			child, childValue := s.getChild(value, i)
			child.putRoot(hasher, childValue)
		}
	}
	if s.kind == kindList {
		hasher.MerkleizeWithMixin(start, uint64(count), uint64(chunkLimit))
	} else {
		hasher.Merkleize(start)
	}
}

// HashEach sets roots[i] to hash_tree_root(values[i]) for a flat type.
func HashEach[T any](roots []Hash, values []T) { HashEachPrefix[T](roots, values) }

// HashEachPrefix sets roots[i] to hash_tree_root of the Prefix with which values[i] starts.
func HashEachPrefix[Prefix, T any](roots []Hash, values []T) {
	getFlatSchema[Prefix]().hashFlat(roots[:len(values)], AsBytes(values), getFlatSchema[T]().size)
}

// getLeafCount returns the number of chunks that a flat value's tree has before padding.
func (s *schema) getLeafCount() int {
	switch {
	case s.kind == kindContainer:
		return len(s.fields)
	case s.kind == kindVector && !s.element.isBasic():
		return s.count
	}
	return (s.size + 31) / 32
}

// hashFlat computes the roots of values that lie stride bytes apart in memory. It hashes one
// tree level of a whole batch in one call.
func (s *schema) hashFlat(roots []Hash, memory []byte, stride int) {
	leafCount := s.getLeafCount()
	width := leafCount + leafCount%2
	pooled, length := nodeBuffers.Get().(*[]Hash), min(len(roots), batchValueCount)*(width+1)
	defer nodeBuffers.Put(pooled)
	*pooled = slices.Grow(*pooled, length)
	buffer := (*pooled)[:length]
	for start := 0; start < len(roots); start += batchValueCount {
		batchRoots := roots[start:min(start+batchValueCount, len(roots))]
		nodes := buffer[:len(batchRoots)*width]
		clear(nodes)
		s.fillLeaves(nodes, buffer[len(nodes):][:len(batchRoots)], memory[start*stride:], stride)
		nodesPerValue := width
		for depth := range bits.Len(uint(leafCount - 1)) {
			if nodesPerValue%2 == 1 {
				nodes = padEach(nodes, nodesPerValue, zeroHashes[depth])
				nodesPerValue++
			}
			nodes, nodesPerValue = HashLayer(nodes), nodesPerValue/2
		}
		for i := range batchRoots {
			batchRoots[i] = nodes[i*nodesPerValue]
		}
	}
}

// fillLeaves writes the leaves of len(childRoots) values to nodes; childRoots is scratch space.
func (s *schema) fillLeaves(nodes, childRoots []Hash, memory []byte, stride int) {
	width, offset := len(nodes)/len(childRoots), 0
	for leaf := range s.getLeafCount() {
		child, size := s.element, min(32, s.size-offset)
		if s.kind == kindContainer {
			child = s.fields[leaf]
		} else if s.kind != kindVector || child.isBasic() {
			child = nil
		}
		if child != nil {
			size = child.size
		}
		if child != nil && !child.isOwnRoot() {
			child.hashFlat(childRoots, memory[offset:], stride)
			for i := range childRoots {
				nodes[i*width+leaf] = childRoots[i]
			}
		} else if size == 8 { // A constant size makes the most frequent copy one instruction.
			for i := range childRoots {
				*(*[8]byte)(nodes[i*width+leaf][:]) = [8]byte(memory[i*stride+offset:])
			}
		} else {
			for i := range childRoots {
				copy(nodes[i*width+leaf][:], memory[i*stride+offset:][:size])
			}
		}
		offset += size
	}
}

// padEach appends padding to each run of runLength nodes, in place.
func padEach(nodes []Hash, runLength int, padding Hash) []Hash {
	runCount := len(nodes) / runLength
	nodes = nodes[:len(nodes)+runCount]
	for run := runCount - 1; run >= 0; run-- {
		copy(nodes[run*(runLength+1):][:runLength], nodes[run*runLength:])
		nodes[run*(runLength+1)+runLength] = padding
	}
	return nodes
}

// isOwnRoot reports whether a flat value's root is its encoding, padded to one chunk.
func (s *schema) isOwnRoot() bool {
	return s.isBasic() || s.kind == kindVector && s.element.isBasic() && s.size <= 32
}
