package core

import "slices"

const delaySampleCount = 3

// getProposalInterval returns the distance between the slots in which the signer proposes (SIGNER-BLOCK-4).
// It covers twice the measured delay, because gossip can take a further hop to the next proposer. It is a
// power of two, so that signers that measure different delays still share slots.
func (c *Core) getProposalInterval() uint64 {
	var delays []int64
	for _, signed := range slices.Backward(c.blockVotes) {
		if signed.proposer != c.config.GroupID && len(delays) < delaySampleCount {
			delays = append(delays, signed.delaySlots)
		}
	}
	slices.Sort(delays)
	switch {
	case len(delays) < delaySampleCount || delays[delaySampleCount/2] <= 0 || c.areCertificatesTimely():
		return 1
	case delays[delaySampleCount/2] == 1:
		return 4
	default:
		return 8
	}
}

// areCertificatesTimely reports whether the latest certificate formed within its block's slot.
func (c *Core) areCertificatesTimely() bool {
	return c.protection.LockSlot == c.protection.LastVoteSlot || c.agreedHead != nil && c.agreedHead.JustifiedSlot+1 >= c.agreedHead.Slot
}
