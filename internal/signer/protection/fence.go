package protection

import "puddlewick.example/puddlewick/protocol/types"

const (
	// MaxClockDifferenceSlots is the largest distance between peer_slot and clock_slot at which a node is usable.
	MaxClockDifferenceSlots = 4
	// FenceMarginSlots is how far the fence is above the clocks.
	FenceMarginSlots = 2
	// maxHeadAgeSlots bounds how far a wrong clock that a minority shares can move a record.
	maxHeadAgeSlots = 16
	// maxCertificateLeadSlots bounds how far a wrong report of a certificate can move a record.
	maxCertificateLeadSlots = 32
)

// IsClockPlausible reports whether a node's peer_slot confirms the signer's clock (SIGNER-NODES-1).
func IsClockPlausible(clockSlot, peerSlot int64) bool {
	return clockSlot-MaxClockDifferenceSlots <= peerSlot && peerSlot <= clockSlot+MaxClockDifferenceSlots
}

// IsSlotSignable reports whether the clock allows a block or vote for slot (SIGNER-CLOCK-1).
func IsSlotSignable(slot uint64, clockSlot int64) bool {
	return clockSlot >= -1 && slot <= uint64(clockSlot+1)
}

// IsNodeClockPlausible reports whether a node's own clock agrees with the signer's and its peers' (SIGNER-NODES-1).
func IsNodeClockPlausible(nodeSlot, clockSlot, peerSlot int64) bool {
	return IsClockPlausible(nodeSlot, clockSlot) && IsClockPlausible(nodeSlot, peerSlot)
}

// IsHeadRecent reports whether the agreed head confirms the clock (SIGNER-CLOCK-2).
func IsHeadRecent(headSlot uint64, clockSlot int64) bool {
	return clockSlot <= int64(headSlot)+maxHeadAgeSlots
}

// IsCertificatePlausible reports whether a certificate's slot may enter the record (SIGNER-FENCE-1).
func IsCertificatePlausible(certifiedSlot uint64, clockSlot int64) bool {
	return int64(certifiedSlot) <= max(clockSlot, 0)+maxCertificateLeadSlots
}

// IsClockQuorum reports whether clockStake, which is at most totalStake, is three fifths of it (SIGNER-CLOCK-2).
// That is less than a quorum, some of whose nodes may have a wrong clock.
func IsClockQuorum(clockStake, totalStake uint64) bool {
	return totalStake > 0 && totalStake-clockStake <= 2*clockStake/3
}

// FenceInput is what a starting signer knows about the slots that it may have signed.
type FenceInput struct {
	// Stored is the record that it read, which is zero if none was stored.
	Stored Record
	// ClockSlot is the highest of its own and the usable nodes' clocks, and PeerSlot the highest peer_slot.
	ClockSlot, PeerSlot int64
	// HeadSlot is the agreed head's.
	HeadSlot uint64
	// CertifiedPosition is that of the highest agreed certificate.
	CertifiedPosition types.Position
}

// ComputeFence returns the record that a starting signer merges into its own (SIGNER-FENCE-1).
func ComputeFence(input FenceInput) Record {
	// A second defence beside SERVE-12: a link's delay puts peer_slot behind, by as much as a signer with a right clock tolerates.
	latestSlot := input.PeerSlot + MaxClockDifferenceSlots
	isRecordLost := input.Stored == Record{} && input.HeadSlot > 0
	presentSlot := max(input.ClockSlot, input.PeerSlot)
	if isRecordLost {
		presentSlot = max(presentSlot, latestSlot)
	} else if input.HeadSlot > 0 {
		presentSlot = max(presentSlot, min(int64(input.HeadSlot), latestSlot))
	}
	fenceSlot := uint64(max(0, presentSlot+FenceMarginSlots))
	if certifiedSlot := input.CertifiedPosition.GetSlot(); certifiedSlot > 0 {
		fenceSlot = max(fenceSlot, certifiedSlot+FenceMarginSlots)
	}
	return Record{LastBlockSlot: fenceSlot, LastVoteSlot: fenceSlot, LockPosition: input.CertifiedPosition}
}
