package ssz

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/prysmaticlabs/gohashtree"
)

const (
	chunkSize = 32
	// parallelSubtreeDepth is the depth of the subtrees of a long list that are hashed concurrently.
	parallelSubtreeDepth = 10
)

// zeroRoots[d] is the root of a tree of depth d whose leaves are all zero.
var zeroRoots = func() (roots [65]Root) {
	for depth := 1; depth < len(roots); depth++ {
		roots[depth] = HashPair(roots[depth-1], roots[depth-1])
	}
	return roots
}()

// HashPair returns SHA-256 of left followed by right.
func HashPair(left, right Root) Root {
	var input [2 * chunkSize]byte
	copy(input[:], left[:])
	copy(input[chunkSize:], right[:])
	return HashBytes(input[:])
}

// HashBytes is sha256.Sum256, which by itself can take 60 times as long (journal/sha256-vector-state.md). Use it for frequent hashes.
func HashBytes(data []byte) Root {
	clearUpperVectorHalves()
	return sha256.Sum256(data)
}

// HashPairs replaces the start of nodes with the HashPair of each complete pair, and returns those
// parents. It hashes several pairs at once, which is several times as fast as calls of HashPair.
func HashPairs(nodes []Root) []Root {
	if len(nodes) >= 2 {
		chunks := unsafe.Slice((*[chunkSize]byte)(&nodes[0]), len(nodes)&^1)
		clearUpperVectorHalves()
		gohashtree.HashChunks(chunks, chunks)
	}
	return nodes[:len(nodes)/2]
}

// HashTreeRoot returns hash_tree_root(value). It panics if a list is longer
// than its limit, which no decoded value is; Validate checks a constructed one.
func HashTreeRoot(value any) Root {
	var h hasher
	return h.hashValue(Inspect(value))
}

// Merkleize returns the root of a tree of the given depth whose leaves are
// chunks followed by zero chunks.
func Merkleize(chunks []Root, depth int) Root {
	return MerkleizeSubtrees(chunks, 0, depth)
}

// MerkleizeSubtrees is Merkleize given the roots of the tree's first subtrees of depth subtreeDepth.
func MerkleizeSubtrees(subtreeRoots []Root, subtreeDepth, depth int) Root {
	return reduceNodes(slices.Clone(subtreeRoots), subtreeDepth, depth)
}

// MixInLength returns the root of a list, given the root of its contents.
func MixInLength(contentsRoot Root, length uint64) Root {
	return HashPair(contentsRoot, PackUint(length))
}

// PackUint returns the root of an integer.
func PackUint(value uint64) (chunk Root) {
	binary.LittleEndian.PutUint64(chunk[:], value)
	return chunk
}

// reduceNodes hashes nodes at height fromHeight up to one node at toHeight. It overwrites nodes.
func reduceNodes(nodes []Root, fromHeight, toHeight int) Root {
	if len(nodes) == 0 {
		return zeroRoots[toHeight]
	}
	for height := fromHeight; height < toHeight; height++ {
		last, isOdd := nodes[len(nodes)-1], len(nodes)%2 == 1
		nodes = HashPairs(nodes)
		if isOdd {
			nodes = append(nodes, HashPair(last, zeroRoots[height]))
		}
	}
	if len(nodes) != 1 {
		panic(fmt.Sprintf("ssz: more leaves than fit a tree of depth=%d", toHeight))
	}
	return nodes[0]
}

// isPacked reports whether the leaves of t are its encoding rather than the roots of its children.
func (t *Type) isPacked() bool {
	return t.Kind != KindContainer && (t.Element == nil || t.Element.isBasic())
}

func (t *Type) hasLength() bool { return t.Kind == KindList || t.Kind == KindBitlist }

// getDepth returns the depth of the tree of value's contents, without the length mix-in of a list.
func (t *Type) getDepth(value reflect.Value) int {
	chunkCount := t.Capacity
	switch {
	case t.treeCapacity > 0 && uint64(value.Len()) <= t.treeCapacity:
		chunkCount = t.treeCapacity
	case t.isBasic():
		return 0
	case t.Kind == KindContainer:
		chunkCount = uint64(len(t.GetFields(value)))
	case t.Element == nil:
		chunkCount = (t.Capacity + 255) / 256
	case t.Element.isBasic():
		chunkCount = (t.Capacity*uint64(t.Element.Size) + chunkSize - 1) / chunkSize
	}
	return bits.Len64(max(chunkCount, 1) - 1)
}

// hasher holds scratch buffers, so that hashing an element of a list does not allocate.
type hasher struct {
	stack   []Root
	encoded []byte
}

func (h *hasher) hashValue(t *Type, value reflect.Value) Root {
	if t.hasCodec {
		return getCodec(value).HashSSZ()
	}
	if t.hasLength() {
		if err := t.checkLength(value.Len()); err != nil {
			panic(fmt.Sprintf("ssz: hash %s: %v", value.Type(), err))
		}
	}
	var root Root
	if t.Kind == KindList && !t.isPacked() && value.Len() > 1<<parallelSubtreeDepth {
		root = hashLongList(t, value)
	} else {
		base := len(h.stack)
		h.pushLeaves(t, value)
		root = reduceNodes(h.stack[base:], 0, t.getDepth(value))
		h.stack = h.stack[:base]
	}
	if t.hasLength() {
		return MixInLength(root, uint64(value.Len()))
	}
	return root
}

func (h *hasher) pushLeaves(t *Type, value reflect.Value) {
	if t.Kind == KindList && t.Element.hasCodec && value.Len() > 0 {
		elements := value.Convert(reflect.SliceOf(value.Type().Elem())).Interface()
		h.stack = getCodec(value.Index(0)).AppendRootsSSZ(h.stack, elements)
		return
	}
	if !t.isPacked() {
		for index := range t.countChildren(value) {
			root := h.hashValue(t.getChild(value, index))
			h.stack = append(h.stack, root)
		}
		return
	}
	if t.Kind == KindBitlist {
		h.encoded = appendBits(h.encoded[:0], value, false)
	} else {
		h.encoded = appendValue(h.encoded[:0], t, value)
	}
	for start := 0; start < len(h.encoded); start += chunkSize {
		var chunk Root
		copy(chunk[:], h.encoded[start:])
		h.stack = append(h.stack, chunk)
	}
}

func hashLongList(t *Type, value reflect.Value) Root {
	const subtreeSize = 1 << parallelSubtreeDepth
	subtreeRoots := make([]Root, (value.Len()+subtreeSize-1)/subtreeSize)
	workerCount := min(runtime.GOMAXPROCS(0), len(subtreeRoots))
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			var h hasher
			for subtree := worker; subtree < len(subtreeRoots); subtree += workerCount {
				h.stack = h.stack[:0]
				h.pushLeaves(t, value.Slice(subtree*subtreeSize, min((subtree+1)*subtreeSize, value.Len())))
				subtreeRoots[subtree] = reduceNodes(h.stack, 0, parallelSubtreeDepth)
			}
		})
	}
	workers.Wait()
	return reduceNodes(subtreeRoots, parallelSubtreeDepth, t.getDepth(value))
}

// GetLeaves returns the leaves of the tree of value's contents, without padding.
func GetLeaves(value any) []Root {
	var h hasher
	h.pushLeaves(Inspect(value))
	return h.stack
}

// BuildBranch returns the siblings, from the leaf upwards, of leaves[index] in
// a tree of the given depth that is padded with zero chunks.
func BuildBranch(leaves []Root, index uint64, depth int) []Root {
	branch := make([]Root, depth)
	leafCount := uint64(len(leaves))
	for height := range branch {
		start := (index>>height ^ 1) << height
		branch[height] = Merkleize(leaves[min(start, leafCount):min(start+1<<height, leafCount)], height)
	}
	return branch
}

// ComputeBranchRoot returns the root that leaf and branch imply. Bit h of index
// is set if the node at height h is a right child; higher bits are ignored.
func ComputeBranchRoot(leaf Root, branch []Root, index uint64) Root {
	for height, sibling := range branch {
		if index>>height&1 == 1 {
			leaf = HashPair(sibling, leaf)
		} else {
			leaf = HashPair(leaf, sibling)
		}
	}
	return leaf
}

// Proof shows that Leaf is the node at Index, at depth len(Branch), of a tree.
type Proof struct {
	Leaf   Root
	Branch []Root
	Index  uint64
}

// Prove returns the proof against HashTreeRoot(value) of the node that path
// names. A step is a field name or an int element index. For an element of
// basic type the leaf is the chunk that contains it.
func Prove(value any, path ...any) (Proof, error) {
	t, reflected := Inspect(value)
	return provePath(t, reflected, path)
}

func provePath(t *Type, value reflect.Value, path []any) (proof Proof, err error) {
	var h hasher
	if len(path) == 0 {
		return Proof{Leaf: h.hashValue(t, value)}, nil
	}
	index, isIndex := path[0].(int)
	if t.Kind == KindContainer {
		index = slices.IndexFunc(t.Fields, func(field Field) bool { return field.Name == path[0] })
	} else if !isIndex || t.Element == nil {
		index = -1
	}
	if index < 0 || index >= t.countChildren(value) {
		return Proof{}, fmt.Errorf("path step=%v, expected a field or element of %s", path[0], value.Type())
	}
	h.pushLeaves(t, value)
	childType, child := t.getChild(value, index)
	proof, err = provePath(childType, child, path[1:])
	if err != nil {
		return Proof{}, err
	}
	if t.isPacked() {
		index = index * t.Element.Size / chunkSize
		proof.Leaf = h.stack[index]
	}
	proof.Index |= uint64(index) << len(proof.Branch)
	proof.Branch = append(proof.Branch, BuildBranch(h.stack, uint64(index), t.getDepth(value))...)
	if t.hasLength() {
		proof.Branch = append(proof.Branch, PackUint(uint64(value.Len())))
	}
	return proof, nil
}
