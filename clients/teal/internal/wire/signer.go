package wire

import (
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Attach names a signer's group.
type Attach struct{ GroupID uint64 }

// NodeStatus tells a signer whether the node is usable.
type NodeStatus struct {
	State         uint8
	PeerClockMs   uint64
	Head          types.BlockHeader
	ProposalSlots []uint64 `max:"8"`
}

// NodeClock precedes each NodeStatus, and tells how much stake agrees with the node's clock (SERVE-1).
type NodeClock struct{ ClockMs, ClockStake, TotalStake uint64 }

// Offer asks a signer to vote for a block.
type Offer struct {
	Header      types.BlockHeader
	Data        types.VoteData
	RecentRoots types.RecentRoots
}

// BuildRequest asks for an unsigned block.
type BuildRequest struct{ Slot uint64 }

// BuildResponse has the unsigned block, if there is one.
type BuildResponse struct {
	Slot      uint64
	Proposals []Proposal `max:"1"`
}

// ConfirmRequest asks whether an unsigned block is valid.
type ConfirmRequest struct {
	Proposal Proposal
	Builder  RouteNode
}

// ConfirmResponse answers a ConfirmRequest.
type ConfirmResponse struct {
	BlockRoot types.Root
	Verdict   uint8
}

// SubmittedVote is a signer's vote. Only the carrier relays it at once (GRID-VOTE-1).
type SubmittedVote struct {
	Vote      PointVote
	IsCarrier bool
}

// Certified reports the node's highest certificate, which is durable by then (SERVE-9).
type Certified struct {
	Position  types.Position
	BlockRoot types.Root
}

const maxProposalParts = 4

// Proposal is a block as a signer sees it.
type Proposal struct {
	Manifest types.BlockManifest
	Parts    []BlockPart `max:"4"`
}

// NewProposal returns the proposal of block, with all its parts if they fit and otherwise with none.
func NewProposal(block *types.SignedBlock) Proposal {
	proposal := Proposal{Manifest: *types.NewBlockManifest(block)}
	if count := len(proposal.Manifest.PartRoots); count <= maxProposalParts {
		for index := range count {
			proposal.Parts = append(proposal.Parts, BlockPart{block.Header.ComputeRoot(), uint64(index), block.Body.Transfers.GetPart(index)})
		}
	}
	return proposal
}

// SignerStatus has a signer's lock and agreed head (SIGNER-STATUS-1).
type SignerStatus struct{ LockPosition, HeadPosition types.Position }

// SegmentRequest asks for an unsigned segment that is not initial (SEGMENT-BUILD-1).
type SegmentRequest struct {
	Position          types.Position
	ParentRoot        types.Root
	WaitMs, TimeoutMs uint64
}

// SegmentStatus has what paces a signer's segments and view changes (SEGMENT-STATUS-1).
type SegmentStatus struct {
	SegmentLimit, RoundTripMs            uint64
	FinalizedPosition, ImportingPosition types.Position
}

// SignerClock has a signer's clock slot (GRID-CLOCK-1).
type SignerClock struct{ Slot uint64 }

// ClockSurvey has the stakes of the groups whose clocks agree with the node's, and of those that are behind it (SERVE-13).
type ClockSurvey struct{ CurrentStake, LateStake, TotalStake uint64 }

// Reachability tells a signer whether foreign nodes can dial this one (SERVE-14).
type Reachability struct{ IsDialable bool }
