package core

import (
	"testing"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// A minority's clocks drift ahead, and its own blocks confirm each step (SIGNER-CLOCK-2).
func TestDriftingMinorityMovesNoWatermarkFarAhead(t *testing.T) {
	const maxLeadSlots = 26 // spec/proofs.md, "Lost records"
	h := newVotingHarness(t, 3, 3)
	for driftSlots := range uint64(70) {
		h.setAllClocks(int64(driftSlots)*testSlotMs, testTotalStake*3/8)
		h.advanceTime(testSlotMs)
		h.head = h.head.Extend(h.getSlot()+driftSlots, 12, 0)
		h.importBlock(h.head, 0, 1, 2)
	}
	knownbugs.ExpectFailure(t, h.disk.LastVoteSlot > h.getSlot()+maxLeadSlots, "last_vote_slot=%d in slot %d", h.disk.LastVoteSlot, h.getSlot())
}

// Three of four members return, and two of their nine nodes have a wrong clock.
func TestQuorumWithTwoWrongNodeClocksProposesAfterLongOutage(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.timeMs += 600 * testSlotMs
	h.setAllClocks(0, testTotalStake*7/12)
	h.restartSigner()
	h.scheduleProposal(616)
	h.advanceTime(3 * testSlotMs)
	knownbugs.ExpectFailure(t, h.core.GetStatus().Blocks.Count == 0, "problem=%q", h.core.GetStatus().Problem)
}

// The peers' clocks are right, but a link delays them by four slots. The other clocks are slow, and the head is old.
func TestFenceOfAnOldRecordCoversTheCurrentSlot(t *testing.T) {
	const slot = 100
	fence := protection.ComputeFence(protection.FenceInput{
		Stored: protection.Record{LastBlockSlot: 10, LastVoteSlot: 10}, ClockSlot: slot - 8, PeerSlot: slot - 4, HeadSlot: slot - 10, CertifiedSlot: slot - 11,
	})
	knownbugs.ExpectFailure(t, fence.LastVoteSlot < slot, "last_vote_slot=%d, expected at least %d", fence.LastVoteSlot, slot)
}

func TestQuarterOfTheStakeProposesAfterLongOutage(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.timeMs += 600 * testSlotMs
	h.setAllClocks(0, testTotalStake/4)
	h.restartSigner()
	h.scheduleProposal(616)
	h.advanceTime(3 * testSlotMs)
	knownbugs.ExpectFailure(t, h.core.GetStatus().Blocks.Count == 0, "problem=%q", h.core.GetStatus().Problem)
}
