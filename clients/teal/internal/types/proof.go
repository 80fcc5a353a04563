package types

// FinalityProof is a quorum of commit votes; it finalizes Data.Source.Root.
type FinalityProof struct {
	Data   VoteData
	Commit Aggregate
}

// SetDelta describes a pending set relative to the active one.
type SetDelta struct {
	Removed []uint64   `max:"32768"`
	Added   []SetEntry `max:"1024"`
}

// IsEmpty reports whether the delta stands for no pending set.
func (d *SetDelta) IsEmpty() bool { return len(d.Removed) == 0 && len(d.Added) == 0 }

// FinalizedRecord is a finality proof with what a verifier needs to check it.
type FinalizedRecord struct {
	Proof        FinalityProof
	SourceHeader BlockHeader
	SetNumber    uint64
	Delta        SetDelta
}

// GetSource returns the finalized slot and root.
func (r *FinalizedRecord) GetSource() Justified { return r.Proof.Data.Source }

// GetHorizon returns the slot up to which the record fixes the chain (PROOF-KIND-1).
func (r *FinalizedRecord) GetHorizon(config *Config) uint64 {
	if r.Proof.Data.IsFinalize() {
		return r.GetSource().Slot
	}
	return config.GetBoundary(r.GetSource().Slot)
}

// Handoffs lists the records that finalize consecutive set changes.
type Handoffs struct {
	Records []FinalizedRecord `max:"65536"`
}

// ChunkRoots is the part of a StateManifest that describes the two large lists.
type ChunkRoots struct {
	ValidatorCount uint64
	AccountCount   uint64
	Validators     []Root `max:"256"`
	Accounts       []Root `max:"65536"`
}

// StateManifest commits to a state chunk by chunk.
type StateManifest struct {
	Core                StateCore
	ValidatorCount      uint64
	AccountCount        uint64
	ValidatorChunkRoots []Root `max:"256"`
	AccountChunkRoots   []Root `max:"65536"`
}

// NewStateManifest combines the two parts of a manifest.
func NewStateManifest(core *StateCore, roots *ChunkRoots) *StateManifest {
	return &StateManifest{*core, roots.ValidatorCount, roots.AccountCount, roots.Validators, roots.Accounts}
}

// GetChunkCount returns the number of chunks of both lists.
func (m *StateManifest) GetChunkCount() int {
	return len(m.ValidatorChunkRoots) + len(m.AccountChunkRoots)
}

// GetDataSize returns the size of all chunks together.
func (m *StateManifest) GetDataSize() int {
	return int(m.ValidatorCount*ValidatorSize + m.AccountCount*AccountSize)
}

// GetChunkRange returns the position of a chunk in the concatenation of all chunks
// (CHECKPOINT-CHUNK-1). index must be below GetChunkCount.
func (m *StateManifest) GetChunkRange(index int) (start, end int) {
	validatorBytes := int(m.ValidatorCount * ValidatorSize)
	if index < len(m.ValidatorChunkRoots) {
		start = index * ChunkElements * ValidatorSize
		return start, min(start+ChunkElements*ValidatorSize, validatorBytes)
	}
	start = validatorBytes + (index-len(m.ValidatorChunkRoots))*ChunkElements*AccountSize
	return start, min(start+ChunkElements*AccountSize, m.GetDataSize())
}

// CheckpointAnchor links a finalized record to the manifest of its epoch's checkpoint state.
type CheckpointAnchor struct {
	Record   FinalizedRecord
	Headers  []BlockHeader `max:"32"`
	Manifest StateManifest
}

// GetAnchorHeader returns the header of the block whose state the manifest describes.
func (a *CheckpointAnchor) GetAnchorHeader() *BlockHeader {
	if len(a.Headers) == 0 {
		return &a.Record.SourceHeader
	}
	return &a.Headers[len(a.Headers)-1]
}

// CheckpointBundle is a whole checkpoint in one file.
type CheckpointBundle struct {
	Version  uint64
	Handoffs Handoffs
	Anchor   CheckpointAnchor
	Block    SignedBlock
	Chunks   [][]byte `max:"65792,294912"`
}

// GetChunkRoot returns the root of the chunk at an index below GetChunkCount.
func (m *StateManifest) GetChunkRoot(index int) Root {
	if accountIndex := index - len(m.ValidatorChunkRoots); accountIndex >= 0 {
		return m.AccountChunkRoots[accountIndex]
	}
	return m.ValidatorChunkRoots[index]
}
