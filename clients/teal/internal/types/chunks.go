package types

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
)

// StateList identifies one of the state's large lists, in the order of their chunks (CHECKPOINT-CHUNK-1).
type StateList int

// The lists. Only the ledger shape has ListReferences.
const (
	ListValidators StateList = iota
	ListAccounts
	ListReferences
	StateListCount
)

// ListFormat describes the elements and the limit of a StateList.
type ListFormat struct {
	RecordSize int
	Limit      uint64
	Hash       RecordHasher
}

// GetFormat returns the list's format.
func (l StateList) GetFormat() ListFormat {
	return [...]ListFormat{
		ListValidators: {ValidatorSize, MaxValidators, HashValidators},
		ListAccounts:   {AccountSize, MaxAccounts, HashAccounts},
		ListReferences: {ReferenceEntrySize, MaxReferences, HashReferences},
	}[l]
}

// ChunkRoots is the part of a StateManifest that describes the large lists.
type ChunkRoots struct {
	ValidatorCount uint64
	AccountCount   uint64
	Validators     []Root `max:"256"`
	Accounts       []Root `max:"65536"`

	HasLedgers ssz.Extension
	References []Root `max:"256"`
}

// StateManifest commits to a state chunk by chunk.
type StateManifest struct {
	Core                StateCore
	ValidatorCount      uint64
	AccountCount        uint64
	ValidatorChunkRoots []Root `max:"256"`
	AccountChunkRoots   []Root `max:"65536"`

	HasLedgers          ssz.Extension
	ReferenceChunkRoots []Root `max:"256"`
}

// NewStateManifest combines the two parts of a manifest.
func NewStateManifest(core *StateCore, roots *ChunkRoots) *StateManifest {
	return &StateManifest{*core, roots.ValidatorCount, roots.AccountCount, roots.Validators, roots.Accounts, roots.HasLedgers, roots.References}
}

// CheckShape implements ssz.ShapeChecker.
func (m *StateManifest) CheckShape() error { return checkLedgerShape(m.HasLedgers, &m.Core) }

func checkLedgerShape(hasLedgers ssz.Extension, core *StateCore) error {
	if hasLedgers != core.HasLedgers {
		return fmt.Errorf("the ledger shape is %t for the container and %t for its core, expected both or neither", hasLedgers, core.HasLedgers)
	}
	return nil
}

// ChunkedList is one list of a StateManifest.
type ChunkedList struct {
	ListFormat
	Count      uint64
	ChunkRoots []Root
}

// GetDataSize returns the size of the list's encoding.
func (l *ChunkedList) GetDataSize() int { return int(l.Count) * l.RecordSize }

// GetLists returns the lists of the manifest's shape, indexed by StateList.
func (m *StateManifest) GetLists() []ChunkedList {
	lists := []ChunkedList{
		{ListValidators.GetFormat(), m.ValidatorCount, m.ValidatorChunkRoots},
		{ListAccounts.GetFormat(), m.AccountCount, m.AccountChunkRoots},
	}
	if m.HasLedgers {
		lists = append(lists, ChunkedList{ListReferences.GetFormat(), WindowEntries * uint64(len(m.Core.Members)), m.ReferenceChunkRoots})
	}
	return lists
}

// GetChunkCount returns the number of chunks of all lists.
func (m *StateManifest) GetChunkCount() int {
	return len(m.ValidatorChunkRoots) + len(m.AccountChunkRoots) + len(m.ReferenceChunkRoots)
}

// GetDataSize returns the size of all chunks together.
func (m *StateManifest) GetDataSize() (size int) {
	for _, list := range m.GetLists() {
		size += list.GetDataSize()
	}
	return size
}

// Chunk describes one chunk of a StateManifest.
type Chunk struct {
	ListFormat
	Root Root
	// Offset locates it in the concatenation of all chunks.
	Offset, Size int
	List         StateList
	IndexInList  int
}

// GetChunk returns the chunk at an index below GetChunkCount.
func (m *StateManifest) GetChunk(index int) Chunk {
	lists, listOffset, listIndex := m.GetLists(), 0, StateList(0)
	for index >= len(lists[0].ChunkRoots) {
		index -= len(lists[0].ChunkRoots)
		listOffset += lists[0].GetDataSize()
		lists = lists[1:]
		listIndex++
	}
	list := &lists[0]
	fullSize := ChunkElements * list.RecordSize
	return Chunk{list.ListFormat, list.ChunkRoots[index], listOffset + index*fullSize, min(fullSize, list.GetDataSize()-index*fullSize), listIndex, index}
}

// FindChunk returns the index among all chunks of the one at indexInList of list, and whether it exists.
func (m *StateManifest) FindChunk(list StateList, indexInList int) (index int, found bool) {
	counts := [StateListCount]int{len(m.ValidatorChunkRoots), len(m.AccountChunkRoots), len(m.ReferenceChunkRoots)}
	for _, count := range counts[:list] {
		index += count
	}
	return index + indexInList, indexInList < counts[list]
}
