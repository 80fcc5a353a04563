package core

import (
	"testing"

	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bug 549 remains before version 3, whose nodes relay no survey of the signers.
// A minority's clocks drift ahead, and its own blocks confirm each step (SIGNER-CLOCK-2).
func TestDriftingMinorityMovesNoWatermarkFarAheadWithoutASurvey(t *testing.T) {
	const maxLeadSlots = 26 // spec/proofs.md, "Lost records"
	h := newVotingHarness(t, 3, 3)
	for driftSlots := range uint64(70) {
		h.setAllClocks(int64(driftSlots)*testSlotMs, testTotalStake*3/8)
		h.advanceTime(testSlotMs)
		h.head = h.head.Extend(h.getSlot()+driftSlots, 12, 0)
		h.importBlock(h.head, 0, 1, 2)
	}
	knownbugs.ExpectFailure(t, h.disk.LastVoteSlot > h.getSlot()+maxLeadSlots, "last_vote_slot=%d in slot %d, expected a lead of at most %d",
		h.disk.LastVoteSlot, h.getSlot(), maxLeadSlots)
}

// Bug 536 remains before version 3. Three of four members return, and two of their nine nodes have a wrong clock.
func TestQuorumWithWrongClocksProposesAfterLongOutageWithoutASurvey(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.timeMs += 600 * testSlotMs
	h.setAllClocks(0, testTotalStake*7/12)
	h.restartSigner()
	h.scheduleProposal(616)
	h.advanceTime(3 * testSlotMs)
	knownbugs.ExpectFailure(t, h.core.GetStatus().Blocks.Count == 0, "problem=%q, expected a signed block", h.core.GetStatus().Problem)
}

// The rest of bug 1033: the initial segment leaves out a segment on which three signers have locked, and the others vote for it.
func TestInitialSegmentThatBypassesALockKeepsItsSlot(t *testing.T) {
	c := newCluster(t)
	parent := c.signers[0].certified
	last := c.buildBlock(parent, parent.Header.Position.GetSuccessor(), 0)
	c.getCertificateDelayMs = func(signer int, block *signertest.Block) int64 {
		if block == last && signer < 4 {
			return 2000
		}
		return 0
	}
	c.publishBlock(last)
	c.runUntil(c.getTimeMs(streamingSlot+1, -clusterStepMs))
	knownbugs.ExpectFailure(t, len(c.finalized) == 0, "no block is finalized in slot %d, expected one", streamingSlot)
	c.requireNextSlotIsFinal()
}
