package wire

import (
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// BLSPoint is an uncompressed signature (CRYPTO-BLS-3).
type BLSPoint = [192]byte

// PointVote is types.SignedVote with an uncompressed signature.
type PointVote struct {
	Vote      types.Vote
	GroupID   uint64
	Signature BLSPoint
}

// PointAggregate is types.Aggregate with an uncompressed signature.
type PointAggregate struct {
	Bits      ssz.Bitlist `max:"32768"`
	Signature BLSPoint
}

// PointCertificate is types.Certificate with uncompressed signatures.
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

// LinkState opens a link and announces the sender's collector period and its member's nodes.
type LinkState struct {
	CollectorPeriod uint64
	Nodes           []PeerEntry `max:"256"`
}

// MaxAttendanceGroups is the limit of Attendance.GroupIDs.
const MaxAttendanceGroups = 4096

// Attendance lists attached groups on an own link, and detached ones on a foreign link (GRID-ABSENT-2).
type Attendance struct {
	GroupIDs []uint64 `max:"4096"`
}

// MaxCollectorPeriod is the largest period of GRID-LINK-3.
const MaxCollectorPeriod = 16

// DecodeLinkState decodes a LinkState and checks its period.
func DecodeLinkState(payload []byte) (*LinkState, error) {
	decoded, err := types.Decode[LinkState](payload)
	if err == nil && (decoded.CollectorPeriod == 0 || MaxCollectorPeriod%decoded.CollectorPeriod != 0) {
		return nil, types.Reject("GRID-LINK-3", types.CodeMalformed, "collector_period=%d, expected 1, 2, 4, 8 or 16", decoded.CollectorPeriod)
	}
	return decoded, err
}

// MaxGroupClocks is the limit of GroupClocks.
const MaxGroupClocks = 2048

// GroupClock is the clock slot that a group's signer has reported (GRID-CLOCK-1).
type GroupClock struct{ GroupID, Slot uint64 }

// GroupClocks is ascending by group.
type GroupClocks struct {
	Clocks []GroupClock `max:"2048"`
}
