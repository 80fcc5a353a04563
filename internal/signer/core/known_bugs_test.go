package core

import (
	"testing"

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

// The peers' clocks are right, but a link delays them by eight slots. The other clocks are as slow.
func TestFenceCoversALinkDelayOfEightSlots(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	oldRecord := h.disk
	h.advanceTime(7 * testSlotMs)
	h.importBlock(h.head.Extend(20, 12, 0), 0, 1, 2)
	h.requireVoteSlots(13, 20)

	h.disk, h.skewMs = oldRecord, -8*testSlotMs
	for _, node := range h.nodes {
		node.clockOffsetMs, node.isRoundTripPending, node.head = h.skewMs, true, h.head
	}
	h.restartSigner()
	h.advanceTime(5 * testSlotMs)
	if h.disk == oldRecord {
		t.Fatalf("record=%+v, expected a fence", h.disk)
	}
	knownbugs.ExpectFailure(t, h.disk.LastVoteSlot < 20, "last_vote_slot=%d, expected at least 20", h.disk.LastVoteSlot)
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
