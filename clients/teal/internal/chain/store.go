package chain

import (
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// ErrNotFound is returned for data that a store does not have.
var ErrNotFound = errors.New("not in the store")

// Effects is what the node keeps beside an unfinalized block, so that it can revert the block and
// describe its post-state without holding that state.
type Effects struct {
	Undo       state.Undo
	Justified  types.Justified
	ChunkRoots types.ChunkRoots

	// With IsDifferential, ChunkRoots lacks the roots of the account chunks, which are the parent's apart from ChangedChunks.
	IsDifferential ssz.Extension
	ChangedChunks  []ChangedChunk `max:"65536"`
}

// ChangedChunk is the new root of one account chunk.
type ChangedChunk struct {
	Index uint32
	Root  types.Root
}

// setChunkRoots stores only what differs from the parent's account chunks, which may be nil, if that is at most half of them.
func (e *Effects) setChunkRoots(roots types.ChunkRoots, parentAccounts []types.Root) {
	e.ChunkRoots = roots
	if len(parentAccounts) != len(roots.Accounts) {
		return
	}
	var changed []ChangedChunk
	for index, root := range roots.Accounts {
		if root != parentAccounts[index] {
			changed = append(changed, ChangedChunk{uint32(index), root})
		}
	}
	if len(changed) <= len(roots.Accounts)/2 {
		e.IsDifferential, e.ChangedChunks, e.ChunkRoots.Accounts = true, changed, nil
	}
}

// getChunkRoots is the inverse of setChunkRoots.
func (e *Effects) getChunkRoots(parentAccounts []types.Root) types.ChunkRoots {
	roots := e.ChunkRoots
	if e.IsDifferential {
		roots.Accounts = slices.Clone(parentAccounts)
		for _, changed := range e.ChangedChunks {
			roots.Accounts[changed.Index] = changed.Root
		}
	}
	return roots
}

// Finality is the persistent part of FC-FINAL-1.
type Finality struct {
	Root    types.Root
	Horizon types.Position
	// Record is empty at genesis, and after a checkpoint sync until a record is adopted.
	Record []types.FinalizedRecord `max:"1"`
	// AnchorRecord is the record of SYNC-JUMP-3 while its source is missing.
	AnchorRecord []types.FinalizedRecord `max:"1"`
}

// Snapshot is the post-state of one block. Its state is valid only during the call that takes it.
type Snapshot struct {
	Header     types.BlockHeader
	State      *state.State
	ChunkRoots types.ChunkRoots
	// Changes, unless nil, tells how State differs from the checkpoint state with PreviousStateRoot.
	Changes           *state.Changes
	PreviousStateRoot types.Root
	// Access, unless nil, must surround each use of State. It calls use with exclusive access to the chain, or returns
	// false if the snapshot has become obsolete.
	Access func(use func()) bool
}

// Store is the storage behind a Chain. Any error from it is fatal for the node.
type Store interface {
	// PutBlock adds an unfinalized block. It need not be durable yet.
	PutBlock(root types.Root, block *types.SignedBlock, effects *Effects) error
	GetBlock(root types.Root) (*types.SignedBlock, error)
	GetEffects(root types.Root) (*Effects, error)
	DeleteBlocks(roots []types.Root) error
	PutHandoff(record *types.FinalizedRecord) error
	// PutHighestCertificate replaces the certificate of FC-CERT-2. It need not be durable yet.
	PutHighestCertificate(certificate *types.Certificate) error
	// PutCheckpointState adds the state of an epoch checkpoint. Finalize keeps the two latest.
	PutCheckpointState(snapshot *Snapshot) error
	// DeferCheckpointState lists a checkpoint and its manifest until the next PutCheckpointState. It writes nothing.
	DeferCheckpointState(snapshot *Snapshot)
	// PutHeadState adds the state of an unfinalized block, and may delete older ones.
	PutHeadState(snapshot *Snapshot) error
	// Finalize marks roots as finalized and sets finality, atomically and durably.
	Finalize(roots []types.Root, finality *Finality) error
	// Reset makes block the finalized block and deletes all unfinalized ones, atomically and durably.
	Reset(block *types.SignedBlock, snapshot *Snapshot, finality *Finality) error
}

// MemoryStore is a Store without persistence, for vectors and simulations.
type MemoryStore struct {
	blocks  map[types.Root]*types.SignedBlock
	effects map[types.Root]*Effects
}

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore {
	return &MemoryStore{map[types.Root]*types.SignedBlock{}, map[types.Root]*Effects{}}
}

func getFromMap[T any](values map[types.Root]*T, root types.Root) (*T, error) {
	if value := values[root]; value != nil {
		return value, nil
	}
	return nil, ErrNotFound
}

// PutBlock implements Store.
func (m *MemoryStore) PutBlock(root types.Root, block *types.SignedBlock, effects *Effects) error {
	m.blocks[root], m.effects[root] = block, effects
	return nil
}

// GetBlock implements Store.
func (m *MemoryStore) GetBlock(root types.Root) (*types.SignedBlock, error) {
	return getFromMap(m.blocks, root)
}

// GetEffects implements Store.
func (m *MemoryStore) GetEffects(root types.Root) (*Effects, error) {
	return getFromMap(m.effects, root)
}

// DeleteBlocks implements Store.
func (m *MemoryStore) DeleteBlocks(roots []types.Root) error {
	for _, root := range roots {
		delete(m.blocks, root)
		delete(m.effects, root)
	}
	return nil
}

// PutHandoff implements Store. Only a restart reads handoffs back.
func (m *MemoryStore) PutHandoff(*types.FinalizedRecord) error { return nil }

// PutCheckpointState implements Store. Only a restart reads snapshots back.
func (m *MemoryStore) PutCheckpointState(*Snapshot) error { return nil }

// DeferCheckpointState implements Store.
func (m *MemoryStore) DeferCheckpointState(*Snapshot) {}

// PutHeadState implements Store.
func (m *MemoryStore) PutHeadState(*Snapshot) error { return nil }

// Finalize implements Store.
func (m *MemoryStore) Finalize(roots []types.Root, _ *Finality) error { return m.DeleteBlocks(roots) }

// Reset implements Store.
func (m *MemoryStore) Reset(*types.SignedBlock, *Snapshot, *Finality) error {
	*m = *NewMemoryStore()
	return nil
}

// PutHighestCertificate implements Store. Only a restart reads it back.
func (m *MemoryStore) PutHighestCertificate(*types.Certificate) error { return nil }
