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
