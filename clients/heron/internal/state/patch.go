package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/pagedlist"
)

// Patch holds changed elements of one chunk. Each follows its little-endian index in the chunk, and the last one for an index counts.
type Patch []byte

const patchIndexBytes = 2

func (p Patch) appendElement(elementIndex int, element []byte) Patch {
	return append(binary.LittleEndian.AppendUint16(p, uint16(elementIndex)), element...)
}

func (c *Chunks) getElementBytes(index int) int {
	_, chunkBytes := c.descriptors[index].list.getEncodedBytes()
	return chunkBytes / pagedlist.ChunkLength
}

// Extends reports whether none of base's lists is longer than this state's, as patches require.
func (c *Chunks) Extends(base *Chunks) bool {
	m, b := c.Manifest, base.Manifest
	return m.ValidatorCount >= b.ValidatorCount && m.AccountCount >= b.AccountCount && len(m.ReferenceChunkRoots) >= len(b.ReferenceChunkRoots)
}

// FindBaseIndex returns the index that chunk index has in base, whose lists may have fewer chunks.
func (c *Chunks) FindBaseIndex(index int, base *Chunks) (baseIndex int, isFound bool) {
	chunk, m := &c.descriptors[index], base.Manifest
	counts := []int{len(m.ValidatorChunkRoots), len(m.AccountChunkRoots), len(m.ReferenceChunkRoots)}
	for _, count := range counts[:chunk.listNumber] {
		baseIndex += count
	}
	return baseIndex + chunk.listIndex, chunk.listIndex < counts[chunk.listNumber]
}

// AppendPatch appends what turns base's version of chunk index into this one. Both come from GetChunks.
func (c *Chunks) AppendPatch(patch Patch, index int, base *Chunks) Patch {
	chunk := &c.descriptors[index]
	if baseIndex, isFound := c.FindBaseIndex(index, base); isFound && base.descriptors[baseIndex].root == chunk.root {
		return patch
	}
	return chunk.list.appendPatch(patch, chunk.listIndex, base.base)
}

// CompactPatch returns an equivalent patch of chunk index that has each element once.
func (c *Chunks) CompactPatch(index int, patch Patch) (compacted Patch) {
	var isKept [pagedlist.ChunkLength]bool
	entryBytes := patchIndexBytes + c.getElementBytes(index)
	for end := len(patch); end > 0; end -= entryBytes {
		if elementIndex := binary.LittleEndian.Uint16(patch[end-entryBytes:]) % pagedlist.ChunkLength; !isKept[elementIndex] {
			isKept[elementIndex], compacted = true, append(compacted, patch[end-entryBytes:end]...)
		}
	}
	return compacted
}

// ApplyPatch returns the encoding of chunk index, from that of an earlier version, which it may overwrite.
func (c *Chunks) ApplyPatch(index int, earlier []byte, patch Patch) ([]byte, error) {
	size, elementBytes := c.GetChunkSize(index), c.getElementBytes(index)
	data := append(earlier, make([]byte, max(0, size-len(earlier)))...)
	for entry := range slices.Chunk(patch, patchIndexBytes+elementBytes) {
		if len(entry) < patchIndexBytes+elementBytes || (int(binary.LittleEndian.Uint16(entry))+1)*elementBytes > size {
			return nil, fmt.Errorf("a patch of %d bytes does not fit chunk %d, which has size=%d", len(patch), index, size)
		}
		copy(data[int(binary.LittleEndian.Uint16(entry))*elementBytes:], entry[patchIndexBytes:])
	}
	return data, nil
}
