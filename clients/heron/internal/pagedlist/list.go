// Package pagedlist is a Merkleized list of flat SSZ records in copy-on-write pages.
//
// A page holds 8 records and their roots. Three levels of 8-ary nodes, which cache their
// children's roots, make a chunk of 4,096 records. Versions of a list share every page that
// neither has changed (journal/heron-state.md).
package pagedlist

import (
	"iter"
	"math/bits"
	"slices"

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

// page has no pointers, so the garbage collector does not scan it.
type page[T any] struct {
	records [fanout]T
	roots   [fanout]ssz.Hash
}

// node has pages at level 1 and children above. A dirty child belongs to this version alone,
// and its root is stale.
type node[T any] struct {
	children     [fanout]*node[T]
	pages        [fanout]*page[T]
	roots        [fanout]ssz.Hash
	dirtyRecords [fanout]uint8
	dirtyMask    uint8
}

// Chunk is one subtree of ChunkLength records.
type Chunk[T any] struct {
	top     *node[T]
	root    ssz.Hash
	isDirty bool
}

// List is one version of a list. After Commit, a copy of the struct is an independent version,
// and reading is safe from any goroutine. A list with uncommitted changes must not be copied.
type List[T any] struct {
	chunks  []Chunk[T]
	length  int
	depth   int
	root    ssz.Hash
	isDirty bool
}

// New returns a list of records whose SSZ limit is 2^depth.
func New[T any](depth int, records []T) List[T] {
	var chunks []Chunk[T]
	for part := range slices.Chunk(records, ChunkLength) {
		chunks = append(chunks, NewChunk(part))
	}
	return FromChunks(depth, chunks, len(records))
}

// NewChunk copies and hashes 1..ChunkLength records.
func NewChunk[T any](records []T) Chunk[T] {
	list := List[T]{depth: ChunkDepth}
	for _, record := range records {
		list.Append(record)
	}
	list.Commit()
	return list.chunks[0]
}

// DeriveChunk is NewChunk for the records of chunk chunkIndex in another version of base. It
// shares the pages that are unchanged, and does not hash them again.
func DeriveChunk[T comparable](base *List[T], chunkIndex int, records []T) Chunk[T] {
	baseLength := min(ChunkLength, base.length-chunkIndex*ChunkLength)
	if baseLength <= 0 || baseLength > len(records) {
		return NewChunk(records)
	}
	list := List[T]{chunks: []Chunk[T]{base.chunks[chunkIndex]}, length: baseLength, depth: ChunkDepth}
	for index := range records {
		if index >= baseLength {
			list.Append(records[index])
		} else if *list.Get(index) != records[index] {
			*list.Edit(index) = records[index]
		}
	}
	list.Commit()
	return list.chunks[0]
}

// Root returns the chunk's root (CHECKPOINT-CHUNK-1).
func (c Chunk[T]) Root() ssz.Hash { return c.root }

// FromChunks returns the list of length records that chunks hold.
func FromChunks[T any](depth int, chunks []Chunk[T], length int) List[T] {
	list := List[T]{chunks: chunks, length: length, depth: depth}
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
func (l *List[T]) Len() int { return l.length }

func getDigit(index, level int) int { return index >> (fanoutBits * level) & (fanout - 1) }

func (c Chunk[T]) getPage(index int) *page[T] {
	return c.top.children[getDigit(index, 3)].children[getDigit(index, 2)].pages[getDigit(index, 1)]
}

// Get returns the record at index < Len(). The caller must not modify it.
func (l *List[T]) Get(index int) *T {
	return &l.chunks[index>>ChunkDepth].getPage(index).records[getDigit(index, 0)]
}

// All yields the records in order. The caller must not modify them.
func (l *List[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for index := range l.length {
			if !yield(l.Get(index)) {
				return
			}
		}
	}
}

func cloneNode[T any](original *node[T], level int) *node[T] {
	clone := new(node[T])
	if original != nil {
		*clone = *original
		return clone
	}
	for i := range clone.roots {
		clone.roots[i] = ssz.GetZeroHash(fanoutBits * level)
	}
	return clone
}

func (l *List[T]) markDirty() {
	if !l.isDirty {
		l.chunks, l.isDirty = slices.Clone(l.chunks), true
	}
}

// Edit returns the record at index < Len() for modification until the next Commit.
func (l *List[T]) Edit(index int) *T {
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
		clone := new(page[T])
		if current.pages[digit] != nil {
			*clone = *current.pages[digit]
		}
		current.pages[digit] = clone
		current.dirtyMask |= 1 << digit
	}
	current.dirtyRecords[digit] |= 1 << getDigit(index, 0)
	return &current.pages[digit].records[getDigit(index, 0)]
}

// Append adds a record. The caller checks the list's limit.
func (l *List[T]) Append(record T) {
	l.markDirty()
	if l.length%ChunkLength == 0 {
		l.chunks = append(l.chunks, Chunk[T]{})
	}
	l.length++
	*l.Edit(l.length - 1) = record
}

// Commit hashes the changed records and returns hash_tree_root of the list.
func (l *List[T]) Commit() ssz.Hash {
	if !l.isDirty {
		return l.root
	}
	var hasher chunkHasher[T]
	for i := range l.chunks {
		if chunk := &l.chunks[i]; chunk.isDirty {
			hasher.collect(chunk.top, nodeLevels, &chunk.root)
			chunk.isDirty = false
			hasher.flush(minBatchRecords)
		}
	}
	hasher.flush(0)
	*l = FromChunks(l.depth, l.chunks, l.length)
	return l.root
}

// GetChunkRoots returns the roots of a committed list's chunks.
func (l *List[T]) GetChunkRoots() []ssz.Hash {
	roots := make([]ssz.Hash, len(l.chunks))
	for i := range roots {
		roots[i] = l.chunks[i].root
	}
	return roots
}

// GetChunk returns a chunk of a committed list.
func (l *List[T]) GetChunk(chunkIndex int) Chunk[T] { return l.chunks[chunkIndex] }

// AppendEncoding appends the encodings of the chunk's first length records to output.
func (c Chunk[T]) AppendEncoding(output []byte, length int) []byte {
	output = slices.Grow(output, length*len(ssz.AsBytes(c.getPage(0).records[:1])))
	for index := 0; index < length; index += fanout {
		output = append(output, ssz.AsBytes(c.getPage(index).records[:min(fanout, length-index)])...)
	}
	return output
}

// minBatchRecords is the number of changed records from which a batch is hashed.
const minBatchRecords = 256

// chunkHasher gathers the dirty paths of chunks, so that each level is hashed in one call.
type chunkHasher[T any] struct {
	records      []T
	recordRoots  []*ssz.Hash
	jobsPerLevel [nodeLevels + 1][]hashJob
	buffer       []ssz.Hash
}

type hashJob struct {
	input  *[fanout]ssz.Hash
	output *ssz.Hash
}

func (h *chunkHasher[T]) collect(current *node[T], level int, output *ssz.Hash) {
	h.jobsPerLevel[level] = append(h.jobsPerLevel[level], hashJob{&current.roots, output})
	for ; current.dirtyMask != 0; current.dirtyMask &= current.dirtyMask - 1 {
		digit := bits.TrailingZeros8(current.dirtyMask)
		if level > 1 {
			h.collect(current.children[digit], level-1, &current.roots[digit])
			continue
		}
		dirtyPage := current.pages[digit]
		h.jobsPerLevel[0] = append(h.jobsPerLevel[0], hashJob{&dirtyPage.roots, &current.roots[digit]})
		for mask := &current.dirtyRecords[digit]; *mask != 0; *mask &= *mask - 1 {
			index := bits.TrailingZeros8(*mask)
			h.records = append(h.records, dirtyPage.records[index])
			h.recordRoots = append(h.recordRoots, &dirtyPage.roots[index])
		}
	}
}

func (h *chunkHasher[T]) flush(minRecordCount int) {
	if len(h.records) < minRecordCount {
		return
	}
	h.buffer = slices.Grow(h.buffer[:0], len(h.records))[:len(h.records)]
	ssz.HashEach(h.buffer, h.records)
	for i, output := range h.recordRoots {
		*output = h.buffer[i]
	}
	h.records, h.recordRoots = h.records[:0], h.recordRoots[:0]
	for level, jobs := range h.jobsPerLevel {
		h.buffer = h.buffer[:0]
		for _, job := range jobs {
			h.buffer = append(h.buffer, job.input[:]...)
		}
		roots := ssz.HashLayer(ssz.HashLayer(ssz.HashLayer(h.buffer)))
		for i, job := range jobs {
			*job.output = roots[i]
		}
		h.jobsPerLevel[level] = jobs[:0]
	}
}
