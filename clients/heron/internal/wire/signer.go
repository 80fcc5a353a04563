package wire

import "puddlewick.example/puddlewick/clients/heron/internal/types"

// Attach names a signer's group.
type Attach struct{ GroupID uint64 }

// NodeStatus tells a signer whether and where it can sign.
type NodeStatus struct {
	State         uint8
	PeerClockMs   uint64
	Head          types.BlockHeader
	ProposalSlots []uint64 `limit:"8"`
}

// NodeClock precedes each NodeStatus. ClockStake is the stake whose clocks agree with ClockMs (NET-STATUS-5).
type NodeClock struct{ ClockMs, ClockStake, TotalStake uint64 }

// Offer asks a signer to vote for a block.
type Offer struct {
	Header      types.BlockHeader
	Data        types.VoteData
	RecentRoots [types.RecentRootCount]types.Root
}

// BuildRequest asks for an unsigned block.
type BuildRequest struct{ Slot uint64 }

// BuildResponse answers a BuildRequest.
type BuildResponse struct {
	Slot      uint64
	Proposals []Proposal `limit:"1"`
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

// Frame kinds of a signer's connection.
const (
	KindAttach byte = iota + 32
	KindNodeStatus
	KindOffer
	KindSubmitVote
	KindSubmitRoute
	KindBuildRequest
	KindBuildResponse
	KindConfirmRequest
	KindConfirmResponse
	KindPublishHeader
	KindObservedVote
	KindPublishBlock
	KindCertified
	KindNodeClock
	// KindPeersAnswered has no payload (SERVE-12).
	KindPeersAnswered
	// KindSignerStatus follows two reserved kinds.
	KindSignerStatus byte = 49
	KindSignerClock  byte = 50
	KindClockSurvey  byte = 51
	KindReachability byte = 52
)

// SignerStatus tells a node what its signer has seen (SIGNER-STATUS-1).
type SignerStatus struct{ LockPosition, HeadPosition types.Position }

// SignerClock has a signer's clock slot (SIGNER-STATUS-1).
type SignerClock struct{ Slot uint64 }

// ClockSurvey has the stakes of the groups whose clocks agree with the node's, and of those that are far behind (SERVE-13).
type ClockSurvey struct{ CurrentStake, LateStake, TotalStake uint64 }

// Reachability says whether foreign nodes can dial the node (SERVE-14).
type Reachability struct{ IsDialable bool }

// Verdicts of a ConfirmResponse.
const (
	VerdictConfirmed uint8 = iota
	VerdictMismatch
	VerdictCannotTell
)

// SubmittedVote is a signer's block vote or finalize vote. The carrier sends it on without delay.
type SubmittedVote struct {
	Vote      PointVote
	IsCarrier bool
}

// Certified tells a signer that the highest certificate and its chain are on this node's disk.
type Certified struct {
	Position  types.Position
	BlockRoot types.Root
}

const maxProposalParts = 4

// Proposal is a block as a signer sees it: with its parts only if they are few.
type Proposal struct {
	Manifest types.BlockManifest
	Parts    []BlockPart `limit:"4"`
}

// NewProposal shares the block's memory.
func NewProposal(block *types.Block) Proposal {
	proposal := Proposal{Manifest: *block.BuildManifest()}
	if partCount := len(proposal.Manifest.PartRoots); partCount <= maxProposalParts {
		for index := range partCount {
			proposal.Parts = append(proposal.Parts, *NewBlockPart(block, index))
		}
	}
	return proposal
}

// NewBlockPart shares the block's memory.
func NewBlockPart(block *types.Block, index int) *BlockPart {
	return &BlockPart{BlockRoot: block.Root, Index: uint64(index), Transfers: types.GetPart(block.Body.Transfers, index)}
}
