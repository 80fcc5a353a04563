package wire

import (
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Frame kinds of a session, a part stream and the direct port.
const (
	KindHello           = 0
	KindStatus          = 1
	KindGoodbye         = 2
	KindHave            = 3
	KindPartRequest     = 4
	KindBlockPart       = 5
	KindTransferBatch   = 16
	KindAttach          = 32
	KindNodeStatus      = 33
	KindOffer           = 34
	KindVote            = 35
	KindRoute           = 36
	KindBuildRequest    = 37
	KindBuildResponse   = 38
	KindConfirmRequest  = 39
	KindConfirmResponse = 40
	KindPublishHeader   = 41
	KindSeenVote        = 42
	KindPublishBlock    = 43
)

// Frame kinds of a request.
const (
	RequestPeers = 1 + iota
	RequestBlocksAfter
	RequestAncestors
	RequestRecord
	RequestHandoffs
	RequestAnchor
	RequestChunks
	RequestRoutes
)

// Frame kinds of a response.
const (
	ResponseData = iota
	ResponseInvalidRequest
	ResponseUnavailable
	ResponseServerError
)

// Reasons of a Goodbye.
const (
	ReasonShutdown = 1 + iota
	ReasonWrongNetwork
	ReasonBadCredential
	ReasonTooManyPeers
	ReasonProtocolViolation
)

// Verdicts of a ConfirmResponse.
const (
	VerdictConfirmed = iota
	VerdictMismatch
	VerdictCannotTell
)

// Limits of requests (REQ-LIMIT-1).
const (
	MaxRequestBlocks = 64
	MaxRequestChunks = 16
	MaxPeerRecords   = 128
)

// Hello opens a session or a direct connection.
type Hello struct {
	GenesisRoot   types.Root
	Config        types.Config
	Credential    SignedCredential
	Client        []byte `max:"64"`
	PeerAddress   []byte `max:"128"`
	DirectAddress []byte `max:"128"`
}

// Status announces a node's clock and chain.
type Status struct {
	ClockMs           uint64
	Head              types.BlockHeader
	FinalizedBoundary uint64
	EarliestSlot      uint64
	IsReady           bool
}

// Goodbye ends a session or a direct connection.
type Goodbye struct {
	Reason  uint8
	Message []byte `max:"256"`
}

// NewGoodbye returns a Goodbye with message cut to its limit.
func NewGoodbye(reason uint8, message string) *Goodbye {
	return &Goodbye{reason, TruncateText(message)}
}

// TruncateText cuts an ASCII text to the 256 bytes that a Goodbye or an error response allows.
func TruncateText(text string) []byte { return []byte(text[:min(len(text), 256)]) }

// PartSet announces or requests parts of a block, with one bit for each part.
type PartSet struct {
	BlockRoot types.Root
	Parts     ssz.Bitlist `max:"512"`
}

// BlockPart carries the transfers of one part (PART-ROOT-1).
type BlockPart struct {
	BlockRoot types.Root
	Index     uint64
	Transfers types.Transfers `max:"1024"`
}

// PeerRecord is an entry of the address book.
type PeerRecord struct {
	PublicKey   types.EdKey
	Member      uint64
	PeerAddress []byte `max:"128"`
}

// PeerRecords is the response of REQ-PEERS-1.
type PeerRecords struct {
	Records []PeerRecord `max:"128"`
}

// BlocksAfterRequest is the request of REQ-BLOCKS-1.
type BlocksAfterRequest struct {
	Count   uint64
	Locator []types.Root `max:"64"`
}

// AncestorsRequest is the request of REQ-BLOCKS-2.
type AncestorsRequest struct {
	Root  types.Root
	Count uint64
}

// HandoffsRequest is the request of REQ-HANDOFFS-1.
type HandoffsRequest struct{ FirstSetNumber uint64 }

// ChunksRequest is the request of REQ-CHUNKS-1.
type ChunksRequest struct {
	StateRoot types.Root
	Indices   []uint64 `max:"16"`
}

// SubnetAggregate is a message of the aggregate topic.
type SubnetAggregate struct {
	Subnet      uint64
	Certificate types.Certificate
}

// RouteNode is a node through which a group proposes.
type RouteNode struct {
	PublicKey     types.EdKey
	DirectAddress []byte `max:"128"`
}

// Route maps a group to its nodes for one slot.
type Route struct {
	GroupID  uint64
	Slot     uint64
	Sequence uint64
	Nodes    []RouteNode `max:"3"`
}

// SignedRoute is a route with its group's signature.
type SignedRoute struct {
	Route     Route
	Signature types.BLSSignature
}

// TransferBatch carries transfers to a node of the proposer of Slot.
type TransferBatch struct {
	Slot      uint64
	Transfers types.Transfers `max:"524288"`
}

// Attach names a signer's group.
type Attach struct{ GroupID uint64 }

// NodeStatus tells a signer whether the node is usable.
type NodeStatus struct {
	State         uint8
	PeerClockMs   uint64
	Head          types.BlockHeader
	ProposalSlots []uint64 `max:"8"`
}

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
	Slot   uint64
	Blocks []types.SignedBlock `max:"1"`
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
	Headers []types.SignedBlockHeader `max:"1024"`
}
