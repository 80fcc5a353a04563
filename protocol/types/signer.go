package types

// Attach names the group of the signer on a direct connection.
type Attach struct {
	GroupID uint64 `json:"group_id"`
}

// NodeStatus is a node's report to a signer.
type NodeStatus struct {
	State         uint8       `json:"state"`
	PeerClockMs   uint64      `json:"peer_clock_ms"`
	Head          BlockHeader `json:"head"`
	ProposalSlots []uint64    `json:"proposal_slots" limit:"8"`
}

// Offer asks a signer to vote for a block.
type Offer struct {
	Header      BlockHeader `json:"header"`
	Data        VoteData    `json:"data"`
	RecentRoots [64]Root    `json:"recent_roots"`
}

// BuildRequest asks a node for an unsigned block.
type BuildRequest struct {
	Slot uint64 `json:"slot"`
}

// BuildResponse holds the unsigned block, or none.
type BuildResponse struct {
	Slot      uint64     `json:"slot"`
	Proposals []Proposal `json:"proposals" limit:"1"`
}

// ConfirmRequest asks a node to check another client's unsigned block.
type ConfirmRequest struct {
	Proposal Proposal  `json:"proposal"`
	Builder  RouteNode `json:"builder"`
}

// ConfirmResponse is the verdict on an unsigned block.
type ConfirmResponse struct {
	BlockRoot Root  `json:"block_root"`
	Verdict   uint8 `json:"verdict"`
}

// MaxProposalParts is the most parts of a block that travels whole between a node and a signer.
const MaxProposalParts = 4

// Proposal is a block's manifest, with all its parts if there are at most MaxProposalParts and otherwise with none.
type Proposal struct {
	Manifest BlockManifest `json:"manifest"`
	Parts    []BlockPart   `json:"parts" limit:"4"`
}

// NewProposal returns the proposal of block. It shares memory with block.
func NewProposal(block *SignedBlock) Proposal {
	manifest, parts := SplitBlock(block)
	if len(parts) > MaxProposalParts {
		parts = nil
	}
	return Proposal{Manifest: *manifest, Parts: parts}
}

// SubmittedVote is a signer's block vote or finalize vote. The carrier sends it on without delay (GRID-VOTE-1).
type SubmittedVote struct {
	Vote      PointVote `json:"vote"`
	IsCarrier bool      `json:"is_carrier"`
}

// Certified tells a signer that the node has this block's certificate on stable storage (SERVE-9).
type Certified struct {
	Position  Position `json:"slot"`
	BlockRoot Root     `json:"block_root"`
}

// NodeClock is a node's own clock, with the stake of the members whose clocks agree with it (SERVE-1).
type NodeClock struct {
	ClockMs    uint64 `json:"clock_ms"`
	ClockStake uint64 `json:"clock_stake"`
	TotalStake uint64 `json:"total_stake"`
}

// SignerStatus is a signer's report to a node.
type SignerStatus struct {
	LockPosition Position `json:"lock_slot"`
	HeadPosition Position `json:"head_slot"`
}

// SignerClock is a signer's clock slot (GRID-CLOCK-1).
type SignerClock struct {
	Slot uint64 `json:"slot"`
}

// ClockSurvey has the stakes of the current and the late groups (SERVE-13).
type ClockSurvey struct {
	CurrentStake uint64 `json:"current_stake"`
	LateStake    uint64 `json:"late_stake"`
	TotalStake   uint64 `json:"total_stake"`
}

// Reachability reports whether other members can dial a node (SERVE-14).
type Reachability struct {
	IsDialable bool `json:"is_dialable"`
}

// SegmentRequest asks a node for a segment that is not initial (SEGMENT-BUILD-1).
type SegmentRequest struct {
	Position   Position `json:"position"`
	ParentRoot Root     `json:"parent_root"`
	WaitMs     uint64   `json:"wait_ms"`
	TimeoutMs  uint64   `json:"timeout_ms"`
}

// SegmentStatus is what a signer needs from a node to time segments (SEGMENT-STATUS-1).
type SegmentStatus struct {
	SegmentLimit      uint64   `json:"segment_limit"`
	RoundTripMs       uint64   `json:"round_trip_ms"`
	FinalizedPosition Position `json:"finalized_position"`
	ImportingPosition Position `json:"importing_position"`
}
