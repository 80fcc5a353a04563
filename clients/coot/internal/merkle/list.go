package merkle

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"sync"
	"unsafe"

	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
)

const (
	// fanout is the number of children of a node and of elements in a page: two binary levels.
	fanout = 4
	// hashBatchLength pages or nodes are hashed in one call, whose scratch memory fits the L2 cache.
	hashBatchLength   = 64
	minWorkerSubtrees = 4096
	// ScratchChunksPerElement is the scratch memory that a HashFunc gets for each element.
	ScratchChunksPerElement = 4
)

// HashFunc writes the root of each element to the start of scratch. indices has their indices in the list, which may be past its end.
type HashFunc[T any] func(elements []T, indices []uint64, scratch []Chunk)

// Schema describes a list type.
type Schema[T any] struct {
	height  int
	zero    T
	batches sync.Pool
}

type hashBatch[T any] struct {
	elements [hashBatchLength * fanout]T
	indices  [hashBatchLength * fanout]uint64
	scratch  [hashBatchLength * fanout * ScratchChunksPerElement]Chunk
}

// NewSchema describes List[T, 2^height]. The height must be even and at least 4.
func NewSchema[T any](height int) *Schema[T] {
	return &Schema[T]{height: height, batches: sync.Pool{New: func() any { return new(hashBatch[T]) }}}
}

// node has pages as children at height 4 and nodes above it. A zero entry of roots marks
// a child that an Editor has copied and owns; a committed node has none.
type node[T any] struct {
	nodes [fanout]*node[T]
	pages [fanout]*[fanout]T
	roots [fanout]Chunk
}

func newNode[T any](height int) *node[T] {
	zero := zeroRoots[height-2]
	return &node[T]{roots: [fanout]Chunk{zero, zero, zero, zero}}
}

func getChildIndex(index uint64, height int) int { return int(index >> (uint(height-2) % 64) % fanout) }

// isZero is inlined, unlike a comparison of arrays.
func isZero(root *Chunk) bool {
	order := binary.LittleEndian
	return order.Uint64(root[:])|order.Uint64(root[8:])|order.Uint64(root[16:])|order.Uint64(root[24:]) == 0
}

// List is an immutable SSZ list. Versions share every subtree that did not change.
type List[T any] struct {
	schema *Schema[T]
	top    *node[T]
	length uint64
}

// NewList returns the empty list.
func (s *Schema[T]) NewList() List[T] { return List[T]{schema: s, top: newNode[T](s.height)} }

// Len returns the number of elements.
func (l *List[T]) Len() uint64 { return l.length }

// findNode returns nil within a range that AppendZeros has added and nothing has changed.
func (l *List[T]) findNode(index uint64, height int) *node[T] {
	current := l.top
	for currentHeight := l.schema.height; currentHeight > height && current != nil; currentHeight -= 2 {
		current = current.nodes[getChildIndex(index, currentHeight)]
	}
	return current
}

// Get returns the element at index, or nil past the end. The caller must not modify it.
func (l *List[T]) Get(index uint64) *T {
	if index >= l.length {
		return nil
	}
	if parent := l.findNode(index, 4); parent != nil && parent.pages[getChildIndex(index, 4)] != nil {
		return &parent.pages[getChildIndex(index, 4)][index%fanout]
	}
	return &l.schema.zero
}

// PrefetchLength is the most indices that Prefetch takes.
const PrefetchLength = 64

// Prefetch loads the paths to some elements into the processor's cache. It descends one level for all of them
// at a time, so that their cache misses overlap. Indices past the end are harmless.
func (l *List[T]) Prefetch(indices []uint64) {
	var paths [PrefetchLength]*node[T]
	var loaded byte
	if l.length == 0 {
		return
	}
	// Above topHeight, all elements have one path.
	topHeight := max(4, (bits.Len64(l.length-1)+1)&^1)
	top := l.findNode(0, topHeight)
	for position := range indices {
		paths[position] = top
	}
	for height := topHeight; height >= 4; height -= 2 {
		for position, index := range indices {
			current := paths[position]
			if current == nil {
				continue
			}
			loaded += current.roots[0][0] + current.roots[fanout-1][0]
			if height > 4 {
				paths[position] = current.nodes[getChildIndex(index, height)]
			} else if page := current.pages[getChildIndex(index, height)]; page != nil {
				loaded += *(*byte)(unsafe.Pointer(&page[0])) + *(*byte)(unsafe.Pointer(&page[fanout-1]))
			}
		}
	}
	runtime.KeepAlive(loaded)
}

// GetSubtreeRoot returns the root of the 2^height elements around index. The height must be even and index below Len.
func (l *List[T]) GetSubtreeRoot(index uint64, height int) Chunk {
	if parent := l.findNode(index, height+2); parent != nil {
		return parent.roots[getChildIndex(index, height+2)]
	}
	return zeroRoots[height]
}

// ComputeRoot returns hash_tree_root of the list.
func (l *List[T]) ComputeRoot() Chunk {
	roots := &l.top.roots
	return MixLength(HashPair(HashPair(roots[0], roots[1]), HashPair(roots[2], roots[3])), l.length)
}

// Editor derives a new version of a list. Its embedded List reads the edited elements; roots are valid only after Commit.
type Editor[T any] struct {
	List[T]
	// copied[h/2] lists the copied subtrees of height h.
	copied [][]childReference[T]
	// tail is the last page if the latest change of the length was an Append since the last Commit, and otherwise nil.
	tail *[fanout]T
}

type childReference[T any] struct {
	parent *node[T]
	index  uint64 // Of any element below the child.
}

// Edit returns an editor. The list itself never changes.
func (l *List[T]) Edit() *Editor[T] {
	top := *l.top
	return &Editor[T]{List[T]{l.schema, &top, l.length}, make([][]childReference[T], l.schema.height/2), nil}
}

// EditElement returns the element at index, which must be below Len, for modification until Commit.
func (e *Editor[T]) EditElement(index uint64) *T { return &e.editPage(index)[index%fanout] }

func (e *Editor[T]) editPage(index uint64) *[fanout]T {
	parent, child := e.editNode(index, 4), getChildIndex(index, 4)
	if !isZero(&parent.roots[child]) {
		e.copyChild(parent, child, 2, index)
	}
	return parent.pages[child]
}

func (e *Editor[T]) editNode(index uint64, height int) *node[T] {
	current := e.top
	for currentHeight := e.schema.height; currentHeight > height; currentHeight -= 2 {
		child := getChildIndex(index, currentHeight)
		if !isZero(&current.roots[child]) {
			e.copyChild(current, child, currentHeight-2, index)
		}
		current = current.nodes[child]
	}
	return current
}

func (e *Editor[T]) copyChild(parent *node[T], child, childHeight int, index uint64) {
	parent.roots[child] = Chunk{}
	e.copied[childHeight/2] = append(e.copied[childHeight/2], childReference[T]{parent, index})
	switch {
	case childHeight == 2:
		page := new([fanout]T)
		if parent.pages[child] != nil {
			*page = *parent.pages[child]
		}
		parent.pages[child] = page
	case parent.nodes[child] == nil:
		parent.nodes[child] = newNode[T](childHeight)
	default:
		copied := *parent.nodes[child]
		parent.nodes[child] = &copied
	}
}

// Append adds an element. The caller enforces the list's limit.
func (e *Editor[T]) Append(element T) {
	if e.tail == nil || e.length%fanout == 0 {
		e.tail = e.editPage(e.length)
	}
	e.tail[e.length%fanout] = element
	e.length++
}

// AppendSubtree adds the elements of a list without hashing them again. They must fit a subtree of the given even height, above 2,
// and the editor's length must be a multiple of that subtree's.
func (e *Editor[T]) AppendSubtree(subtree *List[T], height int) {
	parent, child := e.editNode(e.length, height+2), getChildIndex(e.length, height+2)
	parent.nodes[child], parent.roots[child] = subtree.findNode(0, height), subtree.GetSubtreeRoot(0, height)
	e.length, e.tail = e.length+subtree.length, nil
}

// AppendZeros adds zero elements, which take no memory until they change. The root of a zero element must be the zero chunk.
func (e *Editor[T]) AppendZeros(count uint64) { e.length, e.tail = e.length+count, nil }

// Commit hashes the modified subtrees level by level and returns the new version. The editor may be used further.
func (e *Editor[T]) Commit(hash HashFunc[T]) List[T] {
	for level, references := range e.copied {
		parallel.RunRanges(len(references), hashBatchLength, minWorkerSubtrees, func(start, end int) {
			e.hashChildren(references[start:end], 2*level, hash)
		})
		e.copied[level] = references[:0]
	}
	committed, top := e.List, *e.top
	e.top, e.tail = &top, nil
	return committed
}

func (e *Editor[T]) hashChildren(references []childReference[T], height int, hash HashFunc[T]) {
	batch := e.schema.batches.Get().(*hashBatch[T])
	defer e.schema.batches.Put(batch)
	chunks := batch.scratch[:fanout*len(references)]
	for position, reference := range references {
		child := getChildIndex(reference.index, height+2)
		if height == 2 {
			copy(batch.elements[fanout*position:], reference.parent.pages[child][:])
			for offset := range fanout {
				batch.indices[fanout*position+offset] = reference.index&^(fanout-1) + uint64(offset)
			}
		} else {
			copy(chunks[fanout*position:], reference.parent.nodes[child].roots[:])
		}
	}
	if height == 2 {
		hash(batch.elements[:len(chunks)], batch.indices[:len(chunks)], batch.scratch[:len(chunks)*ScratchChunksPerElement])
		for position, reference := range references {
			usedLength := min(fanout, e.length-reference.index&^(fanout-1))
			clear(chunks[fanout*position:][usedLength:fanout])
		}
	}
	for position, root := range HashLevel(HashLevel(chunks)) {
		references[position].parent.roots[getChildIndex(references[position].index, height+2)] = root
	}
}
