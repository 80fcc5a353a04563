// Package pagedlist is a Merkleized list of flat SSZ records in copy-on-write pages.
//
// A record of type T is stored in two parts: its first 32 bytes, the key, which rarely changes,
// and the rest, the Tail. A page holds 8 tails. Three levels of 8-ary nodes, which cache their
// children's roots, make a chunk of 4,096 records. Versions of a list share every page and every
// array of keys that neither has changed (journal/heron-state.md).
package pagedlist

import (
	"iter"
	"slices"
	"unsafe"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

const (
	fanoutBits = 3
	fanout     = 1 << fanoutBits
	nodeLevels = 3
	// ChunkDepth is the height of a chunk's Merkle tree.
	ChunkDepth = fanoutBits * (nodeLevels + 1)
	// ChunkLength is CHUNK_ELEMENTS.
	ChunkLength = 1 << ChunkDepth
)

// splitRecord has the memory layout of a record.
type splitRecord[Tail any] struct {
	key  [32]byte
	tail Tail
}

func getParts[Tail, T any](record *T) *splitRecord[Tail] {
	if unsafe.Sizeof(*record) != unsafe.Sizeof(splitRecord[Tail]{}) {
		panic("pagedlist: the size of a record is not 32 bytes plus the size of its tail")
	}
	return (*splitRecord[Tail])(unsafe.Pointer(record))
}

// node has keys and pages at level 1, and children above. A dirty child belongs to this version
// alone, and its root is stale.
type node[Tail any] struct {
	children     [fanout]*node[Tail]
	pages        [fanout]*[fanout]Tail
	keys         *[fanout * fanout][32]byte
	dirtyRecords [fanout]uint8
	dirtyMask    uint8
	// ownsKeys is set while keys belongs to this version alone.
	ownsKeys bool
	roots    [fanout]ssz.Hash
}

func (n *node[Tail]) getKey(index int) *[32]byte { return &n.keys[index&(fanout*fanout-1)] }
func (n *node[Tail]) getTail(index int) *Tail {
	return &n.pages[getDigit(index, 1)][getDigit(index, 0)]
}

func readRecord[T, Tail any](leaf *node[Tail], index int) (record T) {
	parts := getParts[Tail](&record)
	parts.key, parts.tail = *leaf.getKey(index), *leaf.getTail(index)
	return record
}

// Chunk is one subtree of ChunkLength records.
type Chunk[T, Tail any] struct {
	top     *node[Tail]
	cache   *rootCache
	root    ssz.Hash
	isDirty bool
}

// List is one version of a list. After Commit, a copy of the struct is an independent version,
// and reading is safe from any goroutine. A list with uncommitted changes must not be copied.
type List[T, Tail any] struct {
	chunks  []Chunk[T, Tail]
	length  int
	depth   int
	root    ssz.Hash
	isDirty bool
}

// New returns a list of records whose SSZ limit is 2^depth.
func New[T, Tail any](depth int, records []T) List[T, Tail] {
	var chunks []Chunk[T, Tail]
	for part := range slices.Chunk(records, ChunkLength) {
		chunks = append(chunks, NewChunk[T, Tail](part))
	}
	return FromChunks(depth, chunks, len(records))
}

// NewChunk copies and hashes 1..ChunkLength records.
func NewChunk[T, Tail any](records []T) Chunk[T, Tail] {
	list := List[T, Tail]{depth: ChunkDepth}
	for _, record := range records {
		list.Append(record)
	}
	list.Commit()
	return list.chunks[0]
}

// DeriveChunk is NewChunk for the records of chunk chunkIndex in another version of base. It
// shares the pages that are unchanged, and does not hash them again.
func DeriveChunk[T comparable, Tail any](base *List[T, Tail], chunkIndex int, records []T) Chunk[T, Tail] {
	baseLength := min(ChunkLength, base.length-chunkIndex*ChunkLength)
	if baseLength <= 0 || baseLength > len(records) {
		return NewChunk[T, Tail](records)
	}
	list := List[T, Tail]{chunks: []Chunk[T, Tail]{base.chunks[chunkIndex]}, length: baseLength, depth: ChunkDepth}
	for index := range records {
		if index >= baseLength {
			list.Append(records[index])
		} else if list.Get(index) != records[index] {
			list.Set(index, records[index])
		}
	}
	list.Commit()
	return list.chunks[0]
}

// Root returns the chunk's root (CHECKPOINT-CHUNK-1).
func (c Chunk[T, Tail]) Root() ssz.Hash { return c.root }

// FromChunks returns the list of length records that chunks hold.
func FromChunks[T, Tail any](depth int, chunks []Chunk[T, Tail], length int) List[T, Tail] {
	list := List[T, Tail]{chunks: chunks, length: length, depth: depth}
	list.root = ComputeRoot(list.GetChunkRoots(), depth, length)
	return list
}

// ComputeRoot returns hash_tree_root of a list from its chunk roots.
func ComputeRoot(chunkRoots []ssz.Hash, depth, length int) ssz.Hash {
	return ssz.MixInLength(ssz.Merkleize(slices.Clone(chunkRoots), ChunkDepth, depth), length)
}

// CountChunks returns the number of chunks in a list of length records.
func CountChunks(length int) int { return (length + ChunkLength - 1) / ChunkLength }

// Len returns the number of records.
func (l *List[T, Tail]) Len() int { return l.length }

func getDigit(index, level int) int { return index >> (fanoutBits * level) & (fanout - 1) }

// getLeaf returns the level-1 node of a record.
func (c *Chunk[T, Tail]) getLeaf(index int) *node[Tail] {
	return c.top.children[getDigit(index, 3)].children[getDigit(index, 2)]
}

// Get returns the record at index < Len().
func (l *List[T, Tail]) Get(index int) T {
	return readRecord[T](l.chunks[index>>ChunkDepth].getLeaf(index), index)
}

// GetKey returns the key of the record at index < Len(). The caller must not modify it.
func (l *List[T, Tail]) GetKey(index int) *[32]byte {
	return l.chunks[index>>ChunkDepth].getLeaf(index).getKey(index)
}

// GetTail returns the tail of the record at index < Len(). The caller must not modify it.
func (l *List[T, Tail]) GetTail(index int) *Tail {
	return l.chunks[index>>ChunkDepth].getLeaf(index).getTail(index)
}

// All yields the records in order.
func (l *List[T, Tail]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for index := range l.length {
			if !yield(l.Get(index)) {
				return
			}
		}
	}
}

// cloneValue returns a copy of *original, or a zero value if original is nil.
func cloneValue[V any](original *V) *V {
	if original == nil {
		return new(V)
	}
	return new(*original)
}

func cloneNode[Tail any](original *node[Tail], level int) *node[Tail] {
	clone := cloneValue(original)
	if original != nil {
		return clone
	}
	for i := range clone.roots {
		clone.roots[i] = ssz.GetZeroHash(fanoutBits * level)
	}
	return clone
}

func (l *List[T, Tail]) markDirty() {
	if !l.isDirty {
		l.chunks, l.isDirty = slices.Clone(l.chunks), true
	}
}

// editLeaf marks a record as changed, and returns its level-1 node with a page of this version's own.
func (l *List[T, Tail]) editLeaf(index int) *node[Tail] {
	l.markDirty()
	chunk := &l.chunks[index>>ChunkDepth]
	if !chunk.isDirty {
		chunk.top, chunk.isDirty = cloneNode(chunk.top, nodeLevels), true
	}
	current := chunk.top
	for level := nodeLevels; level > 1; level-- {
		digit := getDigit(index, level)
		if current.dirtyMask&(1<<digit) == 0 {
			current.children[digit] = cloneNode(current.children[digit], level-1)
			current.dirtyMask |= 1 << digit
		}
		current = current.children[digit]
	}
	digit := getDigit(index, 1)
	if current.dirtyMask&(1<<digit) == 0 {
		current.pages[digit] = cloneValue(current.pages[digit])
		current.dirtyMask |= 1 << digit
	}
	current.dirtyRecords[digit] |= 1 << getDigit(index, 0)
	return current
}

// EditTail returns the tail of the record at index < Len() for modification until the next Commit.
func (l *List[T, Tail]) EditTail(index int) *Tail { return l.editLeaf(index).getTail(index) }

// Set replaces the record at index < Len().
func (l *List[T, Tail]) Set(index int, record T) {
	leaf, parts := l.editLeaf(index), getParts[Tail](&record)
	*leaf.getTail(index) = parts.tail
	if leaf.keys != nil && *leaf.getKey(index) == parts.key {
		return
	}
	if !leaf.ownsKeys {
		leaf.keys, leaf.ownsKeys = cloneValue(leaf.keys), true
	}
	*leaf.getKey(index) = parts.key
}

// Append adds a record. The caller checks the list's limit.
func (l *List[T, Tail]) Append(record T) {
	l.markDirty()
	if l.length%ChunkLength == 0 {
		l.chunks = append(l.chunks, Chunk[T, Tail]{cache: new(rootCache)})
	}
	l.length++
	l.Set(l.length-1, record)
}

// Commit hashes the changed records and returns hash_tree_root of the list.
func (l *List[T, Tail]) Commit() ssz.Hash {
	if !l.isDirty {
		return l.root
	}
	var hasher chunkHasher[T, Tail]
	for i := range l.chunks {
		if chunk := &l.chunks[i]; chunk.isDirty {
			hasher.hashChunk(chunk, min(ChunkLength, l.length-i*ChunkLength))
		}
	}
	*l = FromChunks(l.depth, l.chunks, l.length)
	return l.root
}

// GetChunkRoots returns the roots of a committed list's chunks.
func (l *List[T, Tail]) GetChunkRoots() []ssz.Hash {
	roots := make([]ssz.Hash, len(l.chunks))
	for i := range roots {
		roots[i] = l.chunks[i].root
	}
	return roots
}

// GetChunk returns a chunk of a committed list.
func (l *List[T, Tail]) GetChunk(chunkIndex int) Chunk[T, Tail] { return l.chunks[chunkIndex] }

// AppendEncoding appends the encodings of the chunk's first length records to output.
func (c Chunk[T, Tail]) AppendEncoding(output []byte, length int) []byte {
	var records [fanout * fanout]T
	output = slices.Grow(output, length*len(ssz.AsBytes(records[:1])))
	for start := 0; start < length; start += len(records) {
		leaf, count := c.getLeaf(start), min(len(records), length-start)
		for offset := range count {
			records[offset] = readRecord[T](leaf, offset)
		}
		output = append(output, ssz.AsBytes(records[:count])...)
	}
	return output
}

// ListChanges yields the records of a committed list's chunk that base lacks or has with another value, by their
// index in the chunk. It reads only the pages whose roots differ.
func ListChanges[T comparable, Tail any](chunk Chunk[T, Tail], length int, base *List[T, Tail], chunkIndex int) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		baseLength := min(ChunkLength, base.length-chunkIndex*ChunkLength)
		for index := 0; index < length; index++ {
			leaf := chunk.getLeaf(index)
			if index < baseLength {
				baseLeaf, digit := base.chunks[chunkIndex].getLeaf(index), getDigit(index, 1)
				if leaf == baseLeaf {
					index |= fanout*fanout - 1
					continue
				} else if leaf.roots[digit] == baseLeaf.roots[digit] {
					index |= fanout - 1
					continue
				} else if readRecord[T](leaf, index) == readRecord[T](baseLeaf, index) {
					continue
				}
			}
			if !yield(index, readRecord[T](leaf, index)) {
				return
			}
		}
	}
}
