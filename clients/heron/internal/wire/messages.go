// Package wire declares the messages and frames of the peer port and the direct port.
package wire

import (
	"bytes"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Namespace starts every protocol id, topic and ALPN name. It has the wire version (NET-VERSION-1).
const Namespace = "puddlewick/2/"

// Frame kinds of a session.
const (
	KindHello byte = iota
	KindStatus
	KindGoodbye
	KindHave
	KindPartRequest
	// KindPart is the only frame kind of a parts stream.
	KindPart
	KindUnincludedCertificate
	// KindSynced has no payload (NET-STATUS-4).
	KindSynced
	KindBacking
	// KindReplacedEntry has a PeerEntry with the receiver's key (NET-KEY-1).
	KindReplacedEntry
)

// Frame kinds of a forwarding connection.
const (
	KindTransferBatch      byte = 16
	KindBuilderPartRequest byte = 24
	KindBuilderPart        byte = 25
)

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
	RequestCertifiedBlocksAfter
	RequestRecordAt
	RequestTime
)

// Frame kinds of responses.
const (
	ResponseData byte = iota
	ResponseInvalidRequest
	ResponseUnavailable
	ResponseServerError
)

// Reasons of a Goodbye.
const (
	ReasonShutdown uint8 = iota + 1
	ReasonWrongNetwork
	ReasonBadCredential
	ReasonTooManyPeers
	ReasonViolation
	ReasonNotReady
	ReasonNotNeeded
)

// Limits of requests (REQ-LIMIT-1).
const (
	MaxBlocksPerRequest = 64
	MaxChunksPerRequest = 16
	MaxPeerEntries      = 256
	MaxRoutesPerRequest = 32
)

// Hello opens a session or a direct connection.
type Hello struct {
	GenesisRoot    types.Root
	Config         types.Config
	Credential     SignedCredential
	Client         []byte `limit:"64"`
	PeerAddress    []byte `limit:"128"`
	DirectAddress  []byte `limit:"128"`
	HighestVersion uint64
}

// ToEntry returns the address book entry of the node with key that sent h.
func (h *Hello) ToEntry(key types.EdKey) PeerEntry {
	name, _, _ := bytes.Cut(h.Client, []byte("/"))
	return PeerEntry{key, h.Credential.Credential.Member, name, h.PeerAddress, h.DirectAddress}
}

// PeerEntry is a hint at where a node listens.
type PeerEntry struct {
	PublicKey     types.EdKey
	Member        uint64
	Client        []byte `limit:"64"`
	PeerAddress   []byte `limit:"128"`
	DirectAddress []byte `limit:"128"`
}

// PeerEntries answers RequestPeers.
type PeerEntries struct {
	Entries []PeerEntry `limit:"256"`
}

// Status announces a node's clock and chain.
type Status struct {
	ClockMs          uint64
	Head             types.BlockHeader
	FinalizedHorizon types.Position
	EarliestSlot     uint64
	IsReady          bool
}

// Backing says whether a node hears a signer, and so speaks for its member (SYNC-BACKING-1).
type Backing struct{ IsBacked bool }

// Time answers RequestTime.
type Time struct{ TimeMs uint64 }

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

// RecordAtRequest is the payload of RequestRecordAt.
type RecordAtRequest struct{ Position types.Position }

// ChunksRequest is the payload of RequestChunks.
type ChunksRequest struct {
	StateRoot types.Root
	Indices   []uint64 `limit:"16"`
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

// HasNode reports whether the route names the node with key.
func (r *Route) HasNode(key types.EdKey) bool {
	return slices.ContainsFunc(r.Nodes, func(node RouteNode) bool { return node.PublicKey == key })
}

// SignedRoute is the message of the route topic.
type SignedRoute struct {
	Route     Route
	Signature types.BLSSignature
}

// Preview announces parts with which the block of Slot is going to begin.
type Preview struct {
	Slot      uint64
	Sequence  uint64
	PartRoots []ssz.Hash `limit:"512"`
}

// SignedPreview is the message of the preview topic.
type SignedPreview struct {
	Preview   Preview
	PublicKey types.EdKey
	Signature types.EdSignature
}

// MaxBatchTransfers is the limit of TransferBatch.Transfers.
const MaxBatchTransfers = 4096

// TransferBatch carries transfers to the proposer of Slot.
type TransferBatch struct {
	Slot      uint64
	Transfers []types.SignedTransfer `limit:"4096" alias:"true"`
}

// Headers is the response of the API's headers endpoint.
type Headers struct {
	Headers []types.SignedBlockHeader `limit:"1024"`
}

// Segments is the response of the API's segments endpoint.
type Segments struct {
	Blocks []types.SignedBlock `limit:"31"`
}
