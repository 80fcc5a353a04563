package state

import (
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/pagedlist"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	validatorBytes = 72
	accountBytes   = 64
	// MaxChunkBytes is the size of a full chunk of validators.
	MaxChunkBytes = validatorBytes * pagedlist.ChunkLength
)

// GetManifest returns the manifest of a committed state.
func (s *State) GetManifest() *types.StateManifest {
	return &types.StateManifest{
		Core: s.Core, ValidatorCount: uint64(s.Validators.Len()), AccountCount: uint64(s.Accounts.Len()),
		ValidatorChunkRoots: s.Validators.GetChunkRoots(), AccountChunkRoots: s.Accounts.GetChunkRoots(),
	}
}

// Chunks is a state as chunks (CHECKPOINT-CHUNK-1), some of which may still be missing. It is
// safe for concurrent use.
type Chunks struct {
	Manifest   *types.StateManifest
	mutex      sync.Mutex
	validators []pagedlist.Chunk[types.Validator, types.ValidatorTail]
	accounts   []pagedlist.Chunk[types.Account, types.AccountTail]
	isPresent  []bool
	// base is the state with which added chunks share their unchanged pages.
	base *State
}

// NewChunks checks a manifest against stateRoot (CHECKPOINT-2) and returns its empty chunk set.
func NewChunks(manifest *types.StateManifest, stateRoot types.Root) (*Chunks, error) {
	if manifest.ValidatorCount > types.MaxValidators || manifest.AccountCount > types.MaxAccounts ||
		len(manifest.ValidatorChunkRoots) != pagedlist.CountChunks(int(manifest.ValidatorCount)) ||
		len(manifest.AccountChunkRoots) != pagedlist.CountChunks(int(manifest.AccountCount)) {
		return nil, rule.NewError("CHECKPOINT-2", rule.CodeWrongManifest, "validator_count=%d with %d roots, account_count=%d with %d roots, expected one root for each chunk",
			manifest.ValidatorCount, len(manifest.ValidatorChunkRoots), manifest.AccountCount, len(manifest.AccountChunkRoots))
	}
	root := combineRoots(ssz.Root(&manifest.Core),
		pagedlist.ComputeRoot(manifest.ValidatorChunkRoots, types.ValidatorsDepth, int(manifest.ValidatorCount)),
		pagedlist.ComputeRoot(manifest.AccountChunkRoots, types.AccountsDepth, int(manifest.AccountCount)))
	if root != stateRoot {
		return nil, rule.NewError("CHECKPOINT-2", rule.CodeWrongManifest, "state root=%s, expected %s", root, stateRoot)
	}
	return allocateChunks(manifest), nil
}

func allocateChunks(manifest *types.StateManifest) *Chunks {
	return &Chunks{
		Manifest:   manifest,
		base:       new(State),
		validators: make([]pagedlist.Chunk[types.Validator, types.ValidatorTail], len(manifest.ValidatorChunkRoots)),
		accounts:   make([]pagedlist.Chunk[types.Account, types.AccountTail], len(manifest.AccountChunkRoots)),
		isPresent:  make([]bool, CountChunks(manifest)),
	}
}

// GetChunks returns the complete chunk set of a committed state, sharing its pages.
func (s *State) GetChunks() *Chunks {
	chunks := allocateChunks(s.GetManifest())
	chunks.Reuse(s)
	return chunks
}

// Reuse takes the chunks and pages that other has in common with the manifest. Call it before Add.
func (c *Chunks) Reuse(other *State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.base = other
	reuseChunks(c.validators, c.isPresent, c.Manifest.ValidatorChunkRoots, &other.Validators)
	reuseChunks(c.accounts, c.isPresent[len(c.validators):], c.Manifest.AccountChunkRoots, &other.Accounts)
}

func reuseChunks[T, Tail any](chunks []pagedlist.Chunk[T, Tail], isPresent []bool, roots []ssz.Hash, list *pagedlist.List[T, Tail]) {
	for index := range min(len(chunks), pagedlist.CountChunks(list.Len())) {
		if chunk := list.GetChunk(index); chunk.Root() == roots[index] {
			chunks[index], isPresent[index] = chunk, true
		}
	}
}

// Count returns the number of chunks, missing ones included.
func (c *Chunks) Count() int { return len(c.isPresent) }

// ListMissing returns the indices of the missing chunks.
func (c *Chunks) ListMissing() (indices []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, isPresent := range c.isPresent {
		if !isPresent {
			indices = append(indices, index)
		}
	}
	return indices
}

// Has reports whether chunk index exists and is present.
func (c *Chunks) Has(index uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return index < uint64(len(c.isPresent)) && c.isPresent[index]
}

func getChunkLength(listLength uint64, index int) int {
	return min(pagedlist.ChunkLength, int(listLength)-index*pagedlist.ChunkLength)
}

// GetChunkSize returns the encoded size of chunk index < Count().
func (c *Chunks) GetChunkSize(index int) int {
	if index < len(c.validators) {
		return validatorBytes * getChunkLength(c.Manifest.ValidatorCount, index)
	}
	return accountBytes * getChunkLength(c.Manifest.AccountCount, index-len(c.validators))
}

// AppendChunk appends the encoding of a present chunk to output.
func (c *Chunks) AppendChunk(output []byte, index int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index < len(c.validators) {
		return c.validators[index].AppendEncoding(output, c.GetChunkSize(index)/validatorBytes)
	}
	return c.accounts[index-len(c.validators)].AppendEncoding(output, c.GetChunkSize(index)/accountBytes)
}

// Add verifies (CHECKPOINT-3) and copies chunk index < Count().
func (c *Chunks) Add(index int, data []byte) error {
	if len(data) != c.GetChunkSize(index) {
		return rule.NewError("CHECKPOINT-3", rule.CodeWrongChunk, "chunk %d has size=%d, expected %d", index, len(data), c.GetChunkSize(index))
	}
	if index < len(c.validators) {
		return addChunk(c, index, &c.validators[index], pagedlist.DeriveChunk(&c.base.Validators, index, ssz.FromBytes[types.Validator](data)))
	}
	accountIndex := index - len(c.validators)
	return addChunk(c, index, &c.accounts[accountIndex], pagedlist.DeriveChunk(&c.base.Accounts, accountIndex, ssz.FromBytes[types.Account](data)))
}

func addChunk[T, Tail any](c *Chunks, index int, target *pagedlist.Chunk[T, Tail], chunk pagedlist.Chunk[T, Tail]) error {
	if root, expectedRoot := types.Root(chunk.Root()), c.GetChunkRoot(index); root != expectedRoot {
		return rule.NewError("CHECKPOINT-3", rule.CodeWrongChunk, "chunk %d has root=%s, expected %s", index, root, expectedRoot)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isPresent[index] {
		*target, c.isPresent[index] = chunk, true
	}
	return nil
}

// BuildState returns the state once no chunk is missing.
func (c *Chunks) BuildState() *State {
	return New(&c.Manifest.Core,
		pagedlist.FromChunks(types.ValidatorsDepth, c.validators, int(c.Manifest.ValidatorCount)),
		pagedlist.FromChunks(types.AccountsDepth, c.accounts, int(c.Manifest.AccountCount)))
}

// GetChunkOffset returns the total size of the chunks before index.
func (c *Chunks) GetChunkOffset(index int) int {
	if index < len(c.validators) {
		return index * MaxChunkBytes
	}
	return int(c.Manifest.ValidatorCount)*validatorBytes + (index-len(c.validators))*accountBytes*pagedlist.ChunkLength
}

// GetChunkRoot returns the manifest's root for chunk index < Count().
func (c *Chunks) GetChunkRoot(index int) types.Root {
	if index < len(c.validators) {
		return c.Manifest.ValidatorChunkRoots[index]
	}
	return c.Manifest.AccountChunkRoots[index-len(c.validators)]
}
