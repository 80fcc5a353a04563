package wire

import (
	"bytes"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Frame kinds of a session, a part stream and the direct port.
const (
	KindHello               = 0
	KindStatus              = 1
	KindGoodbye             = 2
	KindHave                = 3
	KindPartRequest         = 4
	KindBlockPart           = 5
	KindHighestCertificate  = 6
	KindSynced              = 7
	KindBacking             = 8
	KindReplacedEntry       = 9
	KindTransferBatch       = 16
	KindLinkState           = 17
	KindPointVote           = 18
	KindMemberSum           = 19
	KindCertificate         = 20
	KindCertificateRequest  = 21
	KindSumRequest          = 22
	KindAttendance          = 23
	KindProposalPartRequest = 24
	KindProposalPart        = 25
	KindPushedSegment       = 26
	KindPing                = 27
	KindPingAnswer          = 28
	KindUnverifiedSum       = 29
	KindSumRefusal          = 30
	KindGroupClocks         = 31
	KindAttach              = 32
	KindNodeStatus          = 33
	KindOffer               = 34
	KindVote                = 35
	KindRoute               = 36
	KindBuildRequest        = 37
	KindBuildResponse       = 38
	KindConfirmRequest      = 39
	KindConfirmResponse     = 40
	KindPublishHeader       = 41
	KindSeenVote            = 42
	KindPublishBlock        = 43
	KindCertified           = 44
	KindNodeClock           = 45
	KindPeersAnswered       = 46
	KindSegmentRequest      = 47
	KindSegmentStatus       = 48
	KindSignerStatus        = 49
	KindSignerClock         = 50
	KindClockSurvey         = 51
	KindReachability        = 52
	KindPoll                = 53
	KindAnswers             = 54
	KindTally               = 55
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
	RequestCertifiedBlocksAfter
	RequestRecordAt
	RequestTime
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
	ReasonNotReady
	ReasonNotNeeded
)

// Verdicts of a ConfirmResponse.
const (
	VerdictConfirmed = iota
	VerdictMismatch
	VerdictCannotTell
)

// These limits bound the work that one request can cause (REQ-LIMIT-1).
const (
	MaxRequestBlocks = 64
	MaxPeerEntries   = 256
)

// Hello opens a session or a direct connection.
type Hello struct {
	GenesisRoot    types.Root
	Config         types.Config
	Credential     SignedCredential
	Client         []byte `max:"64"`
	PeerAddress    []byte `max:"128"`
	DirectAddress  []byte `max:"128"`
	HighestVersion types.Version
}

// GetMember returns the member that the credential names.
func (h *Hello) GetMember() uint64 { return h.Credential.Credential.Member }

// ToPeerEntry returns the address book entry of the node with key that sent the Hello.
func (h *Hello) ToPeerEntry(key types.EdKey) PeerEntry {
	name, _, _ := bytes.Cut(h.Client, []byte("/"))
	return PeerEntry{key, h.GetMember(), name, h.PeerAddress, h.DirectAddress}
}

// Status announces a node's clock and chain.
type Status struct {
	ClockMs          uint64
	Head             types.BlockHeader
	FinalizedHorizon types.Position
	EarliestSlot     uint64
	IsReady          bool
}

// Goodbye ends a session or a direct connection.
type Goodbye struct {
	Reason  uint8
	Message []byte `max:"256"`
}

// Error lets a handler end its connection by returning the Goodbye to send.
func (g *Goodbye) Error() string {
	return fmt.Sprintf("goodbye with reason=%d: %q", g.Reason, g.Message)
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

// PeerEntry is an entry of the address book.
type PeerEntry struct {
	PublicKey     types.EdKey
	Member        uint64
	Client        []byte `max:"64"`
	PeerAddress   []byte `max:"128"`
	DirectAddress []byte `max:"128"`
}

// PeerID names an entry. It includes the member, so that one member cannot speak for another's key.
type PeerID struct {
	Member uint64
	Key    types.EdKey
}

// GetID returns the entry's index in the address book.
func (e *PeerEntry) GetID() PeerID { return PeerID{e.Member, e.PublicKey} }

// PeerEntries is a response with entries of the server's address book (REQ-PEERS-1).
type PeerEntries struct {
	Entries []PeerEntry `max:"256"`
}

// BlocksAfterRequest asks for the blocks that follow one the requester has (REQ-BLOCKS-1).
type BlocksAfterRequest struct {
	Count   uint64
	Locator []types.Root `max:"64"`
}

// AncestorsRequest asks for a block and its ancestors by root (REQ-BLOCKS-2).
type AncestorsRequest struct {
	Root  types.Root
	Count uint64
}

// RecordAtRequest asks for the first record whose source block is at or after Position (REQ-RECORD-2).
type RecordAtRequest struct{ Position types.Position }

// HandoffsRequest asks for the handoffs from FirstSetNumber on (REQ-HANDOFFS-1).
type HandoffsRequest struct{ FirstSetNumber uint64 }

// ChunksRequest asks for chunks of a state during a checkpoint sync (REQ-CHUNKS-1).
type ChunksRequest struct {
	StateRoot types.Root
	Indices   []uint64 `max:"16"`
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
	Transfers types.Transfers `max:"4096"`
}

// Headers is the response of the API's headers endpoint.
type Headers struct {
	Headers []types.SignedBlockHeader `max:"1024"`
}

// Preview announces full parts with which the block of Slot will begin (PART-PREVIEW-1).
type Preview struct {
	Slot      uint64
	Sequence  uint64
	PartRoots []types.Root `max:"512"`
}

// SignedPreview is a preview with its building node's signature.
type SignedPreview struct {
	Preview   Preview
	PublicKey types.EdKey
	Signature types.EdSignature
}

// HasNode reports whether the route names the node with key.
func (r Route) HasNode(key types.EdKey) bool {
	return slices.ContainsFunc(r.Nodes, func(node RouteNode) bool { return node.PublicKey == key })
}

// Backing tells a peer whether an attached signer agrees with the sender's chain (SYNC-BACKING-1).
type Backing struct{ IsBacked bool }

// Time is a time before which no block of the server's tree lies (REQ-TIME-1).
type Time struct{ TimeMs uint64 }

// Segments is the response of the API's segments endpoint.
type Segments struct {
	Blocks []types.SignedBlock `max:"31"`
}

// Ping measures a link's round trip. Its answer has the same value (SEGMENT-PING-1).
type Ping struct{ Sequence uint64 }
