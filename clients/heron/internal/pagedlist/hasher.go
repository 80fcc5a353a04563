package pagedlist

import (
	"math/bits"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// minBatchRecords is the number of changed records from which a batch is hashed.
const minBatchRecords = 64

// rootCache holds the record roots of the latest hashed version of each page of a chunk. All
// versions of the chunk share it. An entry is valid for every page that has its pageRoot.
type rootCache struct {
	mutex   sync.Mutex
	entries [ChunkLength / fanout]rootCacheEntry
}

type rootCacheEntry struct {
	pageRoot    ssz.Hash
	recordRoots [fanout]ssz.Hash
}

// recordHasher is a pointer to a record type that has a faster ssz.HashEach. The pointer is nil.
type recordHasher[T any] interface {
	HashEach(roots []ssz.Hash, records []T)
}

// hashJob computes the root of 8 sibling roots.
type hashJob struct {
	input  *[fanout]ssz.Hash
	output *ssz.Hash
	// cachedRoot, if not nil, receives the root as well.
	cachedRoot *ssz.Hash
}

// chunkHasher gathers the dirty paths of a chunk, so that each level is hashed in batches.
type chunkHasher[T, Tail any] struct {
	cache        *rootCache
	length       int
	records      []T
	recordRoots  []*ssz.Hash
	jobsPerLevel [nodeLevels + 1][]hashJob
	buffer       []ssz.Hash
}

// hashChunk updates the roots of a dirty chunk of length records.
func (h *chunkHasher[T, Tail]) hashChunk(chunk *Chunk[T, Tail], length int) {
	h.cache, h.length = chunk.cache, length
	h.cache.mutex.Lock()
	defer h.cache.mutex.Unlock()
	h.collectNode(chunk.top, nodeLevels, 0, &chunk.root)
	h.hashPages()
	for level := 1; level <= nodeLevels; level++ {
		h.hashLevel(level)
	}
	chunk.isDirty = false
}

func (h *chunkHasher[T, Tail]) collectNode(current *node[Tail], level, firstIndex int, output *ssz.Hash) {
	h.jobsPerLevel[level] = append(h.jobsPerLevel[level], hashJob{input: &current.roots, output: output})
	for current.ownsKeys = false; current.dirtyMask != 0; current.dirtyMask &= current.dirtyMask - 1 {
		digit := bits.TrailingZeros8(current.dirtyMask)
		if index := firstIndex + digit<<(fanoutBits*level); level > 1 {
			h.collectNode(current.children[digit], level-1, index, &current.roots[digit])
		} else {
			h.collectPage(current, digit, index)
		}
	}
}

func (h *chunkHasher[T, Tail]) collectPage(parent *node[Tail], digit, firstIndex int) {
	entry, mask := &h.cache.entries[firstIndex/fanout], parent.dirtyRecords[digit]
	if entry.pageRoot != parent.roots[digit] { // The parent still has the root from before the edits.
		*entry, mask = rootCacheEntry{}, uint8(uint(1)<<min(fanout, h.length-firstIndex)-1)
	}
	h.jobsPerLevel[0] = append(h.jobsPerLevel[0], hashJob{&entry.recordRoots, &parent.roots[digit], &entry.pageRoot})
	for parent.dirtyRecords[digit] = 0; mask != 0; mask &= mask - 1 {
		offset := bits.TrailingZeros8(mask)
		h.records = append(h.records, readRecord[T](parent, firstIndex+offset))
		h.recordRoots = append(h.recordRoots, &entry.recordRoots[offset])
	}
	if len(h.records) >= minBatchRecords {
		h.hashPages()
	}
}

func (h *chunkHasher[T, Tail]) hashPages() {
	h.buffer = slices.Grow(h.buffer[:0], len(h.records))[:len(h.records)]
	if specialized, isSpecialized := any((*T)(nil)).(recordHasher[T]); isSpecialized {
		specialized.HashEach(h.buffer, h.records)
	} else {
		ssz.HashEach(h.buffer, h.records)
	}
	for i, output := range h.recordRoots {
		*output = h.buffer[i]
	}
	h.records, h.recordRoots = h.records[:0], h.recordRoots[:0]
	h.hashLevel(0)
}

func (h *chunkHasher[T, Tail]) hashLevel(level int) {
	jobs := h.jobsPerLevel[level]
	h.buffer = slices.Grow(h.buffer[:0], fanout*len(jobs))
	for _, job := range jobs {
		h.buffer = append(h.buffer, job.input[:]...)
	}
	roots := ssz.HashLayer(ssz.HashLayer(ssz.HashLayer(h.buffer)))
	for i, job := range jobs {
		*job.output = roots[i]
		if job.cachedRoot != nil {
			*job.cachedRoot = roots[i]
		}
	}
	h.jobsPerLevel[level] = jobs[:0]
}
