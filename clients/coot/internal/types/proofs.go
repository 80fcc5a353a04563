package types

// The containers of finality-proofs.md.
type (
	FinalityProof struct {
		Data   VoteData
		Commit Aggregate
	}
	SetDelta struct {
		Removed []uint64   `ssz-max:"32768"`
		Added   []SetEntry `ssz-max:"1024"`
	}
	FinalizedRecord struct {
		Proof        FinalityProof
		SourceHeader BlockHeader
		SetNumber    uint64
		Delta        SetDelta
	}
	Handoffs struct {
		Records []FinalizedRecord `ssz-max:"65536"`
	}
	StateManifest struct {
		Core                         StateCore
		ValidatorCount, AccountCount uint64
		ValidatorChunkRoots          [][32]byte `ssz-max:"256"`
		AccountChunkRoots            [][32]byte `ssz-max:"65536"`
		// ReferenceChunkRoots is encoded only if the core has ShapeLedger.
		ReferenceChunkRoots [][32]byte `ssz-max:"256"`
	}
	CheckpointAnchor struct {
		Record   FinalizedRecord
		Headers  []BlockHeader `ssz-max:"1024"`
		Manifest StateManifest
	}
	CheckpointBundle struct {
		Version  uint64
		Handoffs Handoffs
		Anchor   CheckpointAnchor
		Block    SignedBlock
		Chunks   [][]byte `ssz-max:"66048,294912"`
	}
)

// IsEmpty reports whether the delta describes no pending set.
func (d *SetDelta) IsEmpty() bool { return len(d.Removed) == 0 && len(d.Added) == 0 }

// IsHandoff reports whether the record finalizes a set change (PROOF-HANDOFF-1).
func (r *FinalizedRecord) IsHandoff() bool {
	return !r.Delta.IsEmpty() && r.SourceHeader.SetsRoot == r.Proof.Data.SetsRoot
}

// GetAnchorHeader returns the header of the anchor block.
func (a *CheckpointAnchor) GetAnchorHeader() *BlockHeader {
	if len(a.Headers) == 0 {
		return &a.Record.SourceHeader
	}
	return &a.Headers[len(a.Headers)-1]
}
