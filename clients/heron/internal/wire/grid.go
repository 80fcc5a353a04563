package wire

import (
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Frame kinds of a link.
const (
	KindLinkState byte = iota + 17
	KindVote
	KindSum
	KindCertificate
	KindCertificateRequest
	KindSumRequest
	KindAttendance
	KindGroupClocks byte = 31
)

// PointVote is a SignedVote with an uncompressed signature.
type PointVote struct {
	Vote      types.Vote
	GroupID   uint64
	Signature types.BLSPoint
}

// PointAggregate is an Aggregate with an uncompressed signature.
type PointAggregate struct {
	Bits      ssz.Bitlist `limit:"32768"`
	Signature types.BLSPoint
}

// PointCertificate is a Certificate with uncompressed signatures.
type PointCertificate struct {
	Data   types.VoteData
	Commit PointAggregate
	Plain  PointAggregate
}

// MemberSum is the sum of some votes of one member's groups.
type MemberSum struct {
	Member uint64
	Votes  PointCertificate
}

// LinkState opens a link, and lists the sender's member's nodes.
type LinkState struct {
	CollectorPeriod uint64
	Nodes           []PeerEntry `limit:"256"`
}

// Attendance lists attached groups for an own link, and detached groups for a foreign one (GRID-ABSENT-2).
type Attendance struct {
	GroupIDs []uint64 `limit:"4096"`
}

// MaxGroupClocks is the limit of GroupClocks.Clocks.
const MaxGroupClocks = 2048

// GroupClock is the clock slot of a group's signer.
type GroupClock struct{ GroupID, Slot uint64 }

// GroupClocks relays signers' clocks in a stall, by ascending group (GRID-CLOCK-1).
type GroupClocks struct {
	Clocks []GroupClock `limit:"2048"`
}

// IsGridKind reports whether a link's frame of kind is for the vote pool.
func IsGridKind(kind byte) bool {
	return kind >= KindVote && kind <= KindAttendance || kind == KindUnverifiedSum || kind == KindSumRefusal
}
