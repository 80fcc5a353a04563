package types

// FinalityProof is a quorum of commit votes, which finalizes Data.Source.Root.
type FinalityProof struct {
	Data   VoteData
	Commit Aggregate
}

// SetDelta describes a pending set relative to the active one.
type SetDelta struct {
	Removed []uint64   `limit:"32768"`
	Added   []SetEntry `limit:"1024"`
}

// IsEmpty reports whether there is no pending set.
func (d *SetDelta) IsEmpty() bool { return len(d.Removed) == 0 && len(d.Added) == 0 }

// FinalizedRecord is a finality proof with what a verifier needs besides the active set.
type FinalizedRecord struct {
	Proof        FinalityProof
	SourceHeader BlockHeader
	SetNumber    uint64
	Delta        SetDelta
}

// Handoffs lists the records that finalize set changes, from set 0.
type Handoffs struct {
	Records []FinalizedRecord `limit:"65536"`
}

// StateManifest is a state with chunk roots instead of its large lists.
type StateManifest struct {
	Core                StateCore
	ValidatorCount      uint64
	AccountCount        uint64
	ValidatorChunkRoots [][32]byte `limit:"256"`
	AccountChunkRoots   [][32]byte `limit:"65536"`

	ReferenceChunkRoots [][32]byte `limit:"256"`
	HasReferences       bool       `extends:"ReferenceChunkRoots"`
}

// CheckShape implements ssz.ShapeChecker.
func (m *StateManifest) CheckShape() bool { return m.HasReferences == (m.Core.Shape == ShapeLedger) }

// CheckpointAnchor links a finalized record to the manifest of its epoch's checkpoint.
type CheckpointAnchor struct {
	Record   FinalizedRecord
	Headers  []BlockHeader `limit:"1024"`
	Manifest StateManifest
}

// CheckpointBundle is a complete checkpoint in one file.
type CheckpointBundle struct {
	Version  uint64
	Handoffs Handoffs
	Anchor   CheckpointAnchor
	Block    SignedBlock
	Chunks   [][]byte `limit:"66048,294912"`
}
