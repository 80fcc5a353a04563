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
	Slot   uint64        `json:"slot"`
	Blocks []SignedBlock `json:"blocks" limit:"1"`
}

// ConfirmRequest asks a node to check another client's unsigned block.
type ConfirmRequest struct {
	Block SignedBlock `json:"block"`
}

// ConfirmResponse is the verdict on an unsigned block.
type ConfirmResponse struct {
	BlockRoot Root  `json:"block_root"`
	Verdict   uint8 `json:"verdict"`
}
