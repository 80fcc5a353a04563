package state

import (
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/pagedlist"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// MaxChunkBytes is the size of a full chunk of validators, which have the largest elements.
const MaxChunkBytes = 72 * pagedlist.ChunkLength

// GetManifest returns the manifest of a committed state.
func (s *State) GetManifest() *types.StateManifest {
	return &types.StateManifest{
		Core: s.Core, ValidatorCount: uint64(s.Validators.Len()), AccountCount: uint64(s.Accounts.Len()),
		ValidatorChunkRoots: s.Validators.GetChunkRoots(), AccountChunkRoots: s.Accounts.GetChunkRoots(),
		ReferenceChunkRoots: s.getWindowRoots(), HasReferences: s.HasLedgers(),
	}
}

// Chunks is a state as chunks (CHECKPOINT-CHUNK-1), some of which may still be missing. It is
// safe for concurrent use.
type Chunks struct {
	Manifest *types.StateManifest
	proposer uint64
	lists    []chunkList
	// descriptors has an element for each chunk. mutex guards their isPresent, and the content of lists.
	descriptors []chunkDescriptor
	mutex       sync.Mutex
	// base is the state with which added chunks share their unchanged pages.
	base *State
}

type chunkDescriptor struct {
	list chunkList
	// The chunk is number listIndex of Chunks.lists[listNumber].
	listNumber, listIndex int
	root                  types.Root
	// offset is the total size of the preceding chunks.
	offset, size int
	isPresent    bool
}

// NewChunks checks a manifest against its block's header (CHECKPOINT-2) and returns its empty chunk set.
func NewChunks(manifest *types.StateManifest, header *types.BlockHeader) (*Chunks, error) {
	if manifest.ValidatorCount > types.MaxValidators || manifest.AccountCount > types.MaxAccounts ||
		len(manifest.ValidatorChunkRoots) != pagedlist.CountChunks(int(manifest.ValidatorCount)) ||
		len(manifest.AccountChunkRoots) != pagedlist.CountChunks(int(manifest.AccountCount)) ||
		manifest.HasReferences && (len(manifest.ReferenceChunkRoots) != len(manifest.Core.Members) ||
			len(manifest.Core.Ledgers) != len(manifest.Core.Members)) {
		return nil, rule.NewError("CHECKPOINT-2", rule.CodeWrongManifest,
			"validator_count=%d with %d roots, account_count=%d with %d roots, %d members with %d roots, expected one root for each chunk",
			manifest.ValidatorCount, len(manifest.ValidatorChunkRoots), manifest.AccountCount, len(manifest.AccountChunkRoots),
			len(manifest.Core.Members), len(manifest.ReferenceChunkRoots))
	}
	var referencesRoot types.Root
	if manifest.HasReferences {
		referencesRoot = computeReferencesRoot(manifest.ReferenceChunkRoots)
	}
	root := combineRoots(ssz.Root(&manifest.Core),
		pagedlist.ComputeRoot(manifest.ValidatorChunkRoots, types.ValidatorsDepth, int(manifest.ValidatorCount)),
		pagedlist.ComputeRoot(manifest.AccountChunkRoots, types.AccountsDepth, int(manifest.AccountCount)), referencesRoot)
	if root != header.StateRoot {
		return nil, rule.NewError("CHECKPOINT-2", rule.CodeWrongManifest, "state root=%s, expected %s", root, header.StateRoot)
	}
	chunks := DescribeChunks(manifest)
	chunks.proposer = header.Proposer
	return chunks, nil
}

// DescribeChunks returns the empty chunk set of a manifest that is known to be valid.
func DescribeChunks(manifest *types.StateManifest) *Chunks {
	c := &Chunks{Manifest: manifest, base: new(State)}
	c.addList(manifest.ValidatorChunkRoots, newRecordChunks(manifest.ValidatorCount, types.ValidatorsDepth,
		func(s *State) *pagedlist.List[types.Validator, types.ValidatorTail] { return &s.Validators }))
	c.addList(manifest.AccountChunkRoots, newRecordChunks(manifest.AccountCount, types.AccountsDepth,
		func(s *State) *pagedlist.List[types.Account, types.AccountTail] { return &s.Accounts }))
	if manifest.HasReferences {
		c.addList(manifest.ReferenceChunkRoots, make(windowChunks, len(manifest.ReferenceChunkRoots)))
	}
	return c
}

func (c *Chunks) addList(roots []ssz.Hash, list chunkList) {
	listOffset := 0
	for _, earlier := range c.lists {
		earlierBytes, _ := earlier.getEncodedBytes()
		listOffset += earlierBytes
	}
	listBytes, chunkBytes := list.getEncodedBytes()
	for index, root := range roots {
		start := index * chunkBytes
		c.descriptors = append(c.descriptors, chunkDescriptor{list: list, listNumber: len(c.lists), listIndex: index, root: root, offset: listOffset + start,
			size: min(chunkBytes, listBytes-start)})
	}
	c.lists = append(c.lists, list)
}

// GetChunks returns the complete chunk set of a committed state, sharing its pages.
func (s *State) GetChunks() *Chunks {
	chunks := DescribeChunks(s.GetManifest())
	chunks.proposer = s.Proposer
	chunks.Reuse(s)
	return chunks
}

// Reuse takes the chunks and pages that other has in common with the manifest. Call it before Add.
func (c *Chunks) Reuse(other *State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.base = other
	for index := range c.descriptors {
		chunk := &c.descriptors[index]
		chunk.isPresent = chunk.list.reuseChunk(chunk.listIndex, chunk.root, other)
	}
}

// Count returns the number of chunks, missing ones included.
func (c *Chunks) Count() int { return len(c.descriptors) }

// ListMissing returns the indices of the missing chunks.
func (c *Chunks) ListMissing() (indices []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.descriptors {
		if !c.descriptors[index].isPresent {
			indices = append(indices, index)
		}
	}
	return indices
}

// Has reports whether chunk index exists and is present.
func (c *Chunks) Has(index uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return index < uint64(len(c.descriptors)) && c.descriptors[index].isPresent
}

// GetChunkSize returns the encoded size of chunk index < Count().
func (c *Chunks) GetChunkSize(index int) int { return c.descriptors[index].size }

// GetChunkOffset returns the total size of the chunks before index < Count().
func (c *Chunks) GetChunkOffset(index int) int { return c.descriptors[index].offset }

// GetTotalSize returns the encoded size of all chunks.
func (c *Chunks) GetTotalSize() (size int) {
	for _, list := range c.lists {
		listBytes, _ := list.getEncodedBytes()
		size += listBytes
	}
	return size
}

// GetChunkRoot returns the manifest's root for chunk index < Count().
func (c *Chunks) GetChunkRoot(index int) types.Root { return c.descriptors[index].root }

// AppendChunk appends the encoding of a present chunk to output.
func (c *Chunks) AppendChunk(output []byte, index int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.descriptors[index].list.appendEncoding(output, c.descriptors[index].listIndex)
}

// Add verifies (CHECKPOINT-3) and copies chunk index < Count().
func (c *Chunks) Add(index int, data []byte) error {
	chunk := &c.descriptors[index]
	if len(data) != chunk.size {
		return rule.NewError("CHECKPOINT-3", rule.CodeWrongChunk, "chunk %d has size=%d, expected %d", index, len(data), chunk.size)
	}
	root, keep := chunk.list.decodeChunk(chunk.listIndex, data, c.base)
	if root != chunk.root {
		return rule.NewError("CHECKPOINT-3", rule.CodeWrongChunk, "chunk %d has root=%s, expected %s", index, types.Root(root), chunk.root)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !chunk.isPresent {
		keep()
		chunk.isPresent = true
	}
	return nil
}

// BuildState returns the committed state once no chunk is missing.
func (c *Chunks) BuildState() *State {
	s := &State{Core: c.Manifest.Core, Proposer: c.proposer, Committee: NewCommittee(c.Manifest.Core.Sets)}
	for _, list := range c.lists {
		list.moveTo(s)
	}
	s.Commit()
	return s
}
