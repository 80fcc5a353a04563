// Package wire declares the messages and frames of the peer port and the direct port.
package wire

import (
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Frame kinds of a session.
const (
	KindHello byte = iota
	KindStatus
	KindGoodbye
	KindHave
	KindPartRequest
)

// KindPart is the only frame kind of a parts stream.
const KindPart byte = 5

// LivenessSlots is how long a status makes its sender live (NET-STATUS-1).
const LivenessSlots = 4

// Frame kinds of requests.
const (
	RequestPeers byte = iota + 1
	RequestBlocksAfter
	RequestAncestors
	RequestRecord
	RequestHandoffs
	RequestAnchor
	RequestChunks
	RequestRoutes
)

// Frame kinds of responses.
const (
	ResponseData byte = iota
	ResponseInvalidRequest
	ResponseUnavailable
	ResponseServerError
)

// KindTransferBatch is the only frame kind of a forwarding connection.
const KindTransferBatch byte = 16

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
)

// Reasons of a Goodbye.
const (
	ReasonShutdown uint8 = iota + 1
	ReasonWrongNetwork
	ReasonBadCredential
	ReasonTooManyPeers
	ReasonViolation
)

// Verdicts of a ConfirmResponse.
const (
	VerdictConfirmed uint8 = iota
	VerdictMismatch
	VerdictCannotTell
)

// Limits of requests (REQ-LIMIT-1).
const (
	MaxBlocksPerRequest = 64
	MaxChunksPerRequest = 16
	MaxPeerRecords      = 128
	MaxRoutesPerRequest = 32
)

// Hello opens a session or a direct connection.
type Hello struct {
	GenesisRoot   types.Root
	Config        types.Config
	Credential    SignedCredential
	Client        []byte `limit:"64"`
	PeerAddress   []byte `limit:"128"`
	DirectAddress []byte `limit:"128"`
}

// Status announces a node's clock and chain.
type Status struct {
	ClockMs           uint64
	Head              types.BlockHeader
	FinalizedHorizon uint64
	EarliestSlot      uint64
	IsReady           bool
}

// Goodbye ends a session.
type Goodbye struct {
	Reason  uint8
	Message []byte `limit:"256"`
}

// PartSet announces or requests parts of a block.
type PartSet struct {
	BlockRoot types.Root
	Parts     ssz.Bitlist `limit:"512"`
}

// BlockPart is one part of a block's transfers.
type BlockPart struct {
	BlockRoot types.Root
	Index     uint64
	Transfers []types.SignedTransfer `limit:"1024" alias:"true"`
}

// PeerRecord is a hint at where a node listens.
type PeerRecord struct {
	PublicKey   types.EdKey
	Member      uint64
	PeerAddress []byte `limit:"128"`
}

// PeerRecords answers RequestPeers.
type PeerRecords struct {
	Records []PeerRecord `limit:"128"`
}

// BlocksAfterRequest is the payload of RequestBlocksAfter.
type BlocksAfterRequest struct {
	Count   uint64
	Locator []types.Root `limit:"64"`
}

// AncestorsRequest is the payload of RequestAncestors.
type AncestorsRequest struct {
	Root  types.Root
	Count uint64
}

// HandoffsRequest is the payload of RequestHandoffs.
type HandoffsRequest struct{ FirstSetNumber uint64 }

// ChunksRequest is the payload of RequestChunks.
type ChunksRequest struct {
	StateRoot types.Root
	Indices   []uint64 `limit:"16"`
}

// SubnetAggregate is the message of the aggregate topic.
type SubnetAggregate struct {
	Subnet      uint64
	Certificate types.Certificate
}

// RouteNode is a node through which a group proposes.
type RouteNode struct {
	PublicKey     types.EdKey
	DirectAddress []byte `limit:"128"`
}

// Route maps a group to its nodes for one slot.
type Route struct {
	GroupID  uint64
	Slot     uint64
	Sequence uint64
	Nodes    []RouteNode `limit:"3"`
}

// SignedRoute is the message of the route topic.
type SignedRoute struct {
	Route     Route
	Signature types.BLSSignature
}

// TransferBatch carries transfers to the proposer of Slot.
type TransferBatch struct {
	Slot      uint64
	Transfers []types.SignedTransfer `limit:"524288" alias:"true"`
}

// Attach names a signer's group.
type Attach struct{ GroupID uint64 }

// NodeStatus tells a signer whether and where it can sign.
type NodeStatus struct {
	State         uint8
	PeerClockMs   uint64
	Head          types.BlockHeader
	ProposalSlots []uint64 `limit:"8"`
}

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
	Slot   uint64
	Blocks []types.SignedBlock `limit:"1"`
}

// ConfirmRequest asks whether an unsigned block is valid.
type ConfirmRequest struct{ Block types.SignedBlock }

// ConfirmResponse answers a ConfirmRequest.
type ConfirmResponse struct {
	BlockRoot types.Root
	Verdict   uint8
}

// Headers is the response of the API's headers endpoint.
type Headers struct {
	Headers []types.SignedBlockHeader `limit:"1024"`
}
