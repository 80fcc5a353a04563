package types

import (
	"encoding/binary"
	"errors"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// PointVote is a SignedVote with an uncompressed signature.
type PointVote struct {
	Vote      Vote     `json:"vote"`
	GroupID   uint64   `json:"group_id"`
	Signature BLSPoint `json:"signature"`
}

// PointAggregate is an Aggregate with an uncompressed signature.
type PointAggregate struct {
	Bits      []ssz.Bit `json:"bits" limit:"32768"`
	Signature BLSPoint  `json:"signature"`
}

// PointCertificate is a Certificate with uncompressed signatures.
type PointCertificate struct {
	Data   VoteData       `json:"data"`
	Commit PointAggregate `json:"commit"`
	Plain  PointAggregate `json:"plain"`
}

// MemberSum is the sum of some votes of one member's groups.
type MemberSum struct {
	Member uint64           `json:"member"`
	Votes  PointCertificate `json:"votes"`
}

// Attendance lists, ascending, the attached groups on an own link and the detached ones on a foreign link (GRID-ABSENT-2).
type Attendance struct {
	GroupIDs []uint64 `json:"group_ids" limit:"4096"`
}

// GroupClock is the latest SignerClock of one group.
type GroupClock struct {
	GroupID uint64 `json:"group_id"`
	Slot    uint64 `json:"slot"`
}

// GroupClocks relays signers' clocks in a stall (GRID-CLOCK-1).
type GroupClocks struct {
	Clocks []GroupClock `json:"clocks" limit:"2048"`
}

// LinkState opens a link of the grid, and lists the sender and the own nodes to which it has links.
type LinkState struct {
	CollectorPeriod uint64      `json:"collector_period"`
	Nodes           []PeerEntry `json:"nodes" limit:"256"`
}

// Decompress returns the form in which the grid carries v. It fails if the signature is no curve point.
func (v SignedVote) Decompress() (PointVote, error) {
	point, err := v.Signature.Decompress()
	return PointVote{Vote: v.Vote, GroupID: v.GroupID, Signature: point}, err
}

// Compress is the inverse of SignedVote.Decompress.
func (v PointVote) Compress() (SignedVote, error) {
	signature, err := v.Signature.Compress()
	return SignedVote{Vote: v.Vote, GroupID: v.GroupID, Signature: signature}, err
}

// Decompress returns the form in which the grid carries c. It fails if a signature is no curve point.
func (c Certificate) Decompress() (PointCertificate, error) {
	commit, commitErr := c.Commit.Signature.Decompress()
	plain, plainErr := c.Plain.Signature.Decompress()
	return PointCertificate{c.Data, PointAggregate{c.Commit.Bits, commit}, PointAggregate{c.Plain.Bits, plain}}, errors.Join(commitErr, plainErr)
}

// Compress is the inverse of Certificate.Decompress. After an error, the invalid signature is zero, which never verifies.
func (c PointCertificate) Compress() (Certificate, error) {
	commit, commitErr := c.Commit.Signature.Compress()
	plain, plainErr := c.Plain.Signature.Compress()
	return Certificate{c.Data, Aggregate{c.Commit.Bits, commit}, Aggregate{c.Plain.Bits, plain}}, errors.Join(commitErr, plainErr)
}

// MaxCollectorPeriod is the longest period of a collector, in slots.
const MaxCollectorPeriod = 16

// ComputeCollectorPeriod returns the period that leaves at least about 24 collectors in a slot (GRID-LINK-3).
// ownNodeCount includes the node itself, and memberCount its own member.
func ComputeCollectorPeriod(ownNodeCount, memberCount uint64) uint64 {
	period := uint64(MaxCollectorPeriod)
	for period > max(ownNodeCount*memberCount/24, 1) {
		period /= 2
	}
	return period
}

// IsCollector reports whether a node that announced period collects the sums of blockSlot (GRID-COLLECTOR-1).
func IsCollector(nodeKey EdKey, period, blockSlot uint64) bool {
	digest := ssz.HashBytes(binary.LittleEndian.AppendUint64(nodeKey[:], blockSlot))
	return binary.LittleEndian.Uint64(digest[:])%period == 0
}
