package core

import "slices"

const (
	minLateSlots   = 2
	lateBlockCount = 3
	// slowProposalInterval covers twice the age up to which a node offers a block, because gossip can
	// take a further hop to the next proposer.
	slowProposalInterval = 8
	// maxSlowVoteAgeSlots is that interval plus that age. After it, the interval's proposer has missed its slot.
	maxSlowVoteAgeSlots = 12
)

// getProposalInterval returns the distance between the slots in which the signer proposes (SIGNER-BLOCK-4).
func (c *Core) getProposalInterval() uint64 {
	if c.countLateBlocks() < lateBlockCount || c.areCertificatesTimely() || c.clockSlot > int64(c.protection.LastVoteSlot)+maxSlowVoteAgeSlots {
		return 1
	}
	return slowProposalInterval
}

// countLateBlocks counts the other proposers' blocks that the signer has voted for since the last prompt one.
func (c *Core) countLateBlocks() (count int) {
	for _, signed := range slices.Backward(c.blockVotes) {
		if signed.proposer == c.config.GroupID {
			continue
		}
		if signed.delaySlots < minLateSlots {
			break
		}
		count++
	}
	return count
}

// areCertificatesTimely reports whether the latest certificate formed within its block's slot.
func (c *Core) areCertificatesTimely() bool {
	return c.protection.LockPosition.GetSlot() == c.protection.LastVoteSlot && !c.isLockLate ||
		c.agreedHead != nil && c.agreedHead.JustifiedPosition.GetSlot()+1 >= c.agreedHead.Position.GetSlot()
}
