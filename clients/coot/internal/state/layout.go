package state

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// MaxChunkBytes is the size of a full validator chunk.
const MaxChunkBytes = types.ChunkElements * ValidatorBytes

// listKind names one of the lists beside the core. Their chunks are numbered in this order (CHECKPOINT-CHUNK-1).
type listKind int

const (
	validatorList listKind = iota
	accountList
	referenceList
	listCount
)

var elementBytesByList = [listCount]int{ValidatorBytes, AccountBytes, entryBytes}

// countLists returns the number of lists that a state of a shape encodes.
func countLists(shape types.Shape) listKind {
	if shape < types.ShapeLedger {
		return referenceList
	}
	return listCount
}

// listLayout is what a manifest says about one list.
type listLayout struct {
	name         string
	height       int
	elementCount uint64
	chunkRoots   [][32]byte
}

func describeLists(manifest *types.StateManifest) [listCount]listLayout {
	var referenceCount uint64
	if manifest.Core.Shape >= types.ShapeLedger {
		referenceCount = uint64(len(manifest.Core.Members)) * types.WindowEntries
	}
	return [listCount]listLayout{
		{"validator", validatorsHeight, manifest.ValidatorCount, manifest.ValidatorChunkRoots},
		{"account", accountsHeight, manifest.AccountCount, manifest.AccountChunkRoots},
		{"reference", referencesHeight, referenceCount, manifest.ReferenceChunkRoots},
	}
}

func countChunks(elementCount uint64) int {
	return int((elementCount + types.ChunkElements - 1) / types.ChunkElements)
}

// chunkRange is the elements that one chunk has.
type chunkRange struct {
	list       listKind
	start, end uint64
}

// locateChunk takes the length of each list, and an index below the number of their chunks.
func locateChunk(elementCounts [listCount]uint64, index int) chunkRange {
	list := validatorList
	for ; index >= countChunks(elementCounts[list]); list++ {
		index -= countChunks(elementCounts[list])
	}
	start := uint64(index) * types.ChunkElements
	return chunkRange{list, start, min(start+types.ChunkElements, elementCounts[list])}
}

func countManifestElements(manifest *types.StateManifest) (elementCounts [listCount]uint64) {
	for list, layout := range describeLists(manifest) {
		elementCounts[list] = layout.elementCount
	}
	return elementCounts
}

func locateManifestChunk(manifest *types.StateManifest, index int) chunkRange {
	return locateChunk(countManifestElements(manifest), index)
}

// CountManifestChunks returns the number of chunks of a verified manifest.
func CountManifestChunks(manifest *types.StateManifest) (chunkCount int) {
	for _, layout := range describeLists(manifest) {
		chunkCount += len(layout.chunkRoots)
	}
	return chunkCount
}

// GetChunkExtent returns a chunk's offset in the concatenation of all chunks, and its length.
func GetChunkExtent(manifest *types.StateManifest, index int) (offset int64, length int) {
	chunk, layouts := locateManifestChunk(manifest, index), describeLists(manifest)
	for list, earlier := range layouts[:chunk.list] {
		offset += int64(earlier.elementCount) * int64(elementBytesByList[list])
	}
	elementBytes := elementBytesByList[chunk.list]
	return offset + int64(chunk.start)*int64(elementBytes), int(chunk.end-chunk.start) * elementBytes
}

// GetChunkRoot returns the root that a verified manifest has for a chunk.
func GetChunkRoot(manifest *types.StateManifest, index int) types.Root {
	chunk := locateManifestChunk(manifest, index)
	return describeLists(manifest)[chunk.list].chunkRoots[chunk.start/types.ChunkElements]
}

// VerifyManifest checks a manifest against stateRoot, after which each chunk can be verified alone (CHECKPOINT-2).
func VerifyManifest(manifest *types.StateManifest, stateRoot types.Root) error {
	var listRoots [listCount]merkle.Chunk
	for list, layout := range describeLists(manifest) {
		if layout.elementCount > 1<<layout.height || len(layout.chunkRoots) != countChunks(layout.elementCount) {
			return types.Reject("CHECKPOINT-2", types.CodeWrongManifest, "%s_count=%d with %d chunk roots", layout.name, layout.elementCount, len(layout.chunkRoots))
		}
		listRoots[list] = merkle.MixLength(merkle.Merkleize(slices.Clone(layout.chunkRoots), chunkHeight, layout.height), layout.elementCount)
	}
	if actual := combineRoots(manifest.Core.Shape, types.ComputeRoot(&manifest.Core), listRoots); actual != stateRoot {
		return types.Reject("CHECKPOINT-2", types.CodeWrongManifest, "state_root=%s, expected %s", actual, stateRoot)
	}
	return nil
}
