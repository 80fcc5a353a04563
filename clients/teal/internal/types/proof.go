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

// GetSource returns the finalized position and root.
func (r *FinalizedRecord) GetSource() Justified { return r.Proof.Data.Source }

// GetHorizon returns the position up to which the record fixes the chain (PROOF-KIND-1).
func (r *FinalizedRecord) GetHorizon(config *Config) Position {
	if r.Proof.Data.IsFinalize() {
		return r.GetSource().Position
	}
	return config.GetBoundary(r.GetSource().Position)
}

// Handoffs lists the records that finalize consecutive set changes.
type Handoffs struct {
	Records []FinalizedRecord `max:"65536"`
}

// CheckpointAnchor links a finalized record to the manifest of its epoch's checkpoint state.
type CheckpointAnchor struct {
	Record   FinalizedRecord
	Headers  []BlockHeader `max:"1024"`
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
	Chunks   [][]byte `max:"66048,294912"`
}
