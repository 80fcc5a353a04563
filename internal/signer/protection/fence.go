package protection

const (
	// MaxClockDifferenceSlots is the largest distance between peer_slot and clock_slot at which a node is usable.
	MaxClockDifferenceSlots = 4
	fenceMarginSlots        = 2
)

// IsClockPlausible reports whether a node's peer_slot confirms the signer's clock (SIGNER-NODES-1).
func IsClockPlausible(clockSlot, peerSlot int64) bool {
	return clockSlot-MaxClockDifferenceSlots <= peerSlot && peerSlot <= clockSlot+MaxClockDifferenceSlots
}

// IsSlotSignable reports whether the clock allows a block or vote for slot (SIGNER-CLOCK-1).
func IsSlotSignable(slot uint64, clockSlot int64) bool {
	return clockSlot >= -1 && slot <= uint64(clockSlot+1)
}

// ComputeFence returns the record that a starting signer merges into its own (SIGNER-FENCE-1).
// peerSlot is the highest of the usable nodes, and certifiedSlot is that of the highest agreed certificate.
func ComputeFence(clockSlot, peerSlot int64, certifiedSlot uint64) Record {
	fenceSlot := uint64(max(0, max(clockSlot, peerSlot)+fenceMarginSlots))
	if certifiedSlot > 0 {
		fenceSlot = max(fenceSlot, certifiedSlot+fenceMarginSlots)
	}
	return Record{LastBlockSlot: fenceSlot, LastVoteSlot: fenceSlot, LockSlot: certifiedSlot}
}
