package state

import (
	"io"
	"math/bits"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// A delta has what differs between the lists of two states:
//
//	the element count of each list                                 8 bytes each
//	for each chunk the offset of its patches, and then their end   8 bytes each
//	patches: the element's index in its chunk, and a mask          2 bytes each
//	         the element's words that the mask names               8 bytes each
//
// An element that the earlier state lacks counts as zero.
const (
	wordBytes        = 8
	deltaHeaderBytes = wordBytes * int(listCount)
	patchHeaderBytes = 4
)

func (s *State) countElements() [listCount]uint64 {
	return [listCount]uint64{s.Validators.Len(), s.Accounts.Len(), s.References.Len()}
}

// CountChunkBytes returns the size of all chunks.
func (s *State) CountChunkBytes() (byteCount int) {
	for list, elementCount := range s.countElements() {
		byteCount += int(elementCount) * elementBytesByList[list]
	}
	return byteCount
}

// getChunkIndex is the inverse of locateChunk. For listCount and 0 it returns the number of chunks.
func getChunkIndex(elementCounts [listCount]uint64, list listKind, element uint64) (index int) {
	for _, elementCount := range elementCounts[:list] {
		index += countChunks(elementCount)
	}
	return index + int(element/types.ChunkElements)
}

// EncodeDelta returns what turns the chunks of base into those of s, or nil if base has a longer list.
func (s *State) EncodeDelta(base *State) (delta []byte) {
	counts, baseCounts := s.countElements(), base.countElements()
	for list, count := range counts {
		if count < baseCounts[list] {
			return nil
		}
		delta = littleEndian.AppendUint64(delta, count)
	}
	chunkCount, startedCount := getChunkIndex(counts, listCount, 0), 0
	delta = append(delta, make([]byte, wordBytes*(chunkCount+1))...)
	startChunksUpTo := func(index int) {
		for ; startedCount <= index; startedCount++ {
			littleEndian.PutUint64(delta[deltaHeaderBytes+wordBytes*startedCount:], uint64(len(delta)))
		}
	}
	var element, earlier []byte
	makeVisitor := func(list listKind) func(uint64) {
		return func(index uint64) {
			element = s.appendElements(element[:0], chunkRange{list, index, index + 1})
			earlier = append(earlier[:0], make([]byte, len(element))...)
			if index < baseCounts[list] {
				earlier = base.appendElements(earlier[:0], chunkRange{list, index, index + 1})
			}
			startChunksUpTo(getChunkIndex(counts, list, index))
			delta = appendPatch(delta, index, element, earlier)
		}
	}
	s.Validators.VisitChanges(&base.Validators, makeVisitor(validatorList))
	s.Accounts.ledgers.VisitChanges(base.Accounts.ledgers, makeVisitor(accountList))
	s.References.VisitChanges(&base.References, makeVisitor(referenceList))
	startChunksUpTo(chunkCount)
	return delta
}

// appendPatch appends nothing for equal elements.
func appendPatch(delta []byte, index uint64, element, earlier []byte) []byte {
	start, mask := len(delta), uint16(0)
	delta = littleEndian.AppendUint32(delta, uint32(index%types.ChunkElements))
	for offset := 0; offset < len(element); offset += wordBytes {
		if word := littleEndian.Uint64(element[offset:]); word != littleEndian.Uint64(earlier[offset:]) {
			delta, mask = littleEndian.AppendUint64(delta, word), mask|1<<(offset/wordBytes)
		}
	}
	if mask == 0 {
		return delta[:start]
	}
	littleEndian.PutUint16(delta[start+2:], mask)
	return delta
}

// PatchedSource is the Source of a state that consecutive deltas derive from a base.
type PatchedSource struct {
	Manifest *types.StateManifest
	Base     Source
	// VisitDeltas passes each delta to use, oldest first, and returns the first error.
	VisitDeltas func(use func(delta io.ReaderAt) error) error
}

// GetManifest implements Source.
func (p *PatchedSource) GetManifest() *types.StateManifest { return p.Manifest }

// AppendChunk implements Source.
func (p *PatchedSource) AppendChunk(output []byte, index int) (_ []byte, err error) {
	chunk, baseCounts, start := locateManifestChunk(p.Manifest, index), countManifestElements(p.Base.GetManifest()), len(output)
	if chunk.start < baseCounts[chunk.list] {
		output, err = p.Base.AppendChunk(output, getChunkIndex(baseCounts, chunk.list, chunk.start))
		if err != nil {
			return output, err
		}
	}
	end := start + int(chunk.end-chunk.start)*elementBytesByList[chunk.list]
	output = append(output, make([]byte, max(0, end-len(output)))...)[:end]
	return output, p.VisitDeltas(func(delta io.ReaderAt) error {
		patches, err := readPatches(delta, chunk)
		if err != nil {
			return err
		}
		return applyPatches(output[start:], elementBytesByList[chunk.list], patches)
	})
}

func readPatches(delta io.ReaderAt, chunk chunkRange) ([]byte, error) {
	var header [deltaHeaderBytes]byte
	if _, err := delta.ReadAt(header[:], 0); err != nil {
		return nil, err
	}
	var counts [listCount]uint64
	for list := range counts {
		counts[list] = littleEndian.Uint64(header[wordBytes*list:])
	}
	if chunk.start >= counts[chunk.list] {
		return nil, nil
	}
	var offsets [2 * wordBytes]byte
	if _, err := delta.ReadAt(offsets[:], int64(deltaHeaderBytes+wordBytes*getChunkIndex(counts, chunk.list, chunk.start))); err != nil {
		return nil, err
	}
	start, end := littleEndian.Uint64(offsets[:]), littleEndian.Uint64(offsets[wordBytes:])
	if end-start > MaxChunkBytes+patchHeaderBytes*types.ChunkElements {
		return nil, types.Reject("NODE-STORE-3", types.CodeWrongChunk, "a chunk's patches are at offsets %d..%d of a delta", start, end)
	}
	patches := make([]byte, end-start)
	_, err := io.ReadFull(io.NewSectionReader(delta, int64(start), int64(len(patches))), patches)
	return patches, err
}

func applyPatches(chunk []byte, elementBytes int, patches []byte) error {
	for len(patches) >= patchHeaderBytes {
		start, mask := int(littleEndian.Uint16(patches))*elementBytes, littleEndian.Uint16(patches[2:])
		if start >= len(chunk) || wordBytes*bits.Len16(mask) > elementBytes || patchHeaderBytes+wordBytes*bits.OnesCount16(mask) > len(patches) {
			break
		}
		for patches = patches[patchHeaderBytes:]; mask != 0; mask &= mask - 1 {
			copy(chunk[start+wordBytes*bits.TrailingZeros16(mask):], patches[:wordBytes])
			patches = patches[wordBytes:]
		}
	}
	if len(patches) > 0 {
		return types.Reject("NODE-STORE-3", types.CodeWrongChunk, "the last %d bytes of a chunk's patches are malformed", len(patches))
	}
	return nil
}
