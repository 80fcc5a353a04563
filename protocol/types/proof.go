package types

// FinalityProof is a quorum of commit votes. It finalizes Data.Source.Root.
type FinalityProof struct {
	Data   VoteData  `json:"data"`
	Commit Aggregate `json:"commit"`
}

// ProofKind tells the two kinds of FinalityProof apart (PROOF-KIND-1).
type ProofKind string

const (
	// EpochProof is a quorum of block votes with the commit bit. It finalizes a checkpoint.
	EpochProof ProofKind = "epoch"
	// BlockProof is a quorum of finalize votes. It finalizes the block that they name.
	BlockProof ProofKind = "block"
)

// GetKind returns the kind of the proof.
func (p FinalityProof) GetKind() ProofKind {
	if p.Data.IsFinalize() {
		return BlockProof
	}
	return EpochProof
}

// GetHorizon returns the position up to which the proof fixes the chain, empty slots included. Proofs are ordered by it.
func (p FinalityProof) GetHorizon(config Config) Position {
	if p.GetKind() == BlockProof {
		return p.Data.Source.Position
	}
	return p.Data.Source.Position.GetBoundary(config)
}

// GetLastClosedSlot returns the highest slot in which no further block can become final (PROOF-CLOSED-1).
func (p FinalityProof) GetLastClosedSlot(config Config) uint64 {
	slot := p.GetHorizon(config).GetSlot()
	if p.Data.Source.Position.IsSegment() {
		return max(slot, 1) - 1
	}
	return slot
}

// GetFinalityProof returns the commit votes of c. They are a proof only if consensus.ContainsFinalityProof holds.
func (c Certificate) GetFinalityProof() FinalityProof {
	return FinalityProof{Data: c.Data, Commit: c.Commit}
}

// SetDelta describes a pending set by its difference from the active set.
type SetDelta struct {
	Removed []uint64   `json:"removed" limit:"32768"`
	Added   []SetEntry `json:"added" limit:"1024"`
}

// FinalizedRecord is a finality proof with what a verifier needs besides the active set.
type FinalizedRecord struct {
	Proof        FinalityProof `json:"proof"`
	SourceHeader BlockHeader   `json:"source_header"`
	SetNumber    uint64        `json:"set_number"`
	Delta        SetDelta      `json:"delta"`
}

// Handoffs lists the records that finalize each set change, from set 0.
type Handoffs struct {
	Records []FinalizedRecord `json:"records" limit:"65536"`
}

// StateManifest is a state whose long lists are replaced by the roots of their chunks.
type StateManifest struct {
	Core                StateCore `json:"core"`
	ValidatorCount      uint64    `json:"validator_count"`
	AccountCount        uint64    `json:"account_count"`
	ValidatorChunkRoots []Root    `json:"validator_chunk_roots" limit:"256"`
	AccountChunkRoots   []Root    `json:"account_chunk_roots" limit:"65536"`
	// ReferenceChunkRoots has the root of each member's window.
	ReferenceChunkRoots []Root `json:"reference_chunk_roots" limit:"256" shape:"2"`
}

// GetChunkCount returns the number of the state's chunks: those of the validators, then the accounts, then the references.
func (m *StateManifest) GetChunkCount() int {
	return len(m.ValidatorChunkRoots) + len(m.AccountChunkRoots) + len(m.ReferenceChunkRoots)
}

// CheckpointAnchor proves that a manifest describes the state of a finalized checkpoint.
type CheckpointAnchor struct {
	Record   FinalizedRecord `json:"record"`
	Headers  []BlockHeader   `json:"headers" limit:"1024"`
	Manifest StateManifest   `json:"manifest"`
}

// CheckpointBundle is everything that a new node needs to start from a finalized checkpoint.
type CheckpointBundle struct {
	Version  uint64           `json:"version"`
	Handoffs Handoffs         `json:"handoffs"`
	Anchor   CheckpointAnchor `json:"anchor"`
	Block    SignedBlock      `json:"block"`
	Chunks   [][]byte         `json:"chunks" limit:"66048,294912"`
}

// ParentLinkIndex is the Index of an AncestorLink to a block's parent. Its Branch is zero.
const ParentLinkIndex = RecentRootCount

// AncestorLink proves that Header is in the recent roots of a later block, or is its parent.
type AncestorLink struct {
	Header BlockHeader `json:"header"`
	Index  uint64      `json:"index"`
	Branch [6]Root     `json:"branch"`
}

// Receipt proves the finalized result of one transfer to anyone who knows the genesis.
type Receipt struct {
	Version        uint64          `json:"version"`
	GenesisRoot    Root            `json:"genesis_root"`
	Handoffs       Handoffs        `json:"handoffs"`
	Record         FinalizedRecord `json:"record"`
	Links          []AncestorLink  `json:"links" limit:"65536"`
	Transfer       SignedTransfer  `json:"transfer"`
	TransferIndex  uint64          `json:"transfer_index"`
	TransferBranch [23]Root        `json:"transfer_branch"`
	ResultsChunk   [32]byte        `json:"results_chunk"`
	ResultsBranch  [18]Root        `json:"results_branch"`
}
