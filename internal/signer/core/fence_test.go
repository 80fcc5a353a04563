package core

import (
	"testing"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// The second defence of SIGNER-FENCE-1: the nodes confirm their slow clocks, as they do when over a third of the stake is as slow.
func TestMissingRecordIsCoveredDespiteWronglyConfirmedClocks(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.advanceTime(6 * testSlotMs)
	h.importBlock(h.head.Extend(20, 12, 0), 0, 1, 2) // One slot early, the highest that can be signed.
	h.requireVoteSlots(13, 20)

	h.disk, h.skewMs = protection.Record{}, -4*testSlotMs
	for _, node := range h.nodes {
		node.clockOffsetMs, node.head = h.skewMs, h.head
	}
	h.restartSigner()
	h.advanceTime(5 * testSlotMs)
	h.importBlock(h.head.Extend(20, 12, 1), 0, 1, 2)
	h.advanceTime(2 * testSlotMs)
	h.importBlock(h.head.Extend(22, 12, 1), 0, 1, 2)
	h.requireVoteSlots(13, 20, 22)
}

// A node of an earlier release counts after four slots, and never replaces the frame of a current one.
func TestFenceCountsEarlierReleasesAfterFourSlots(t *testing.T) {
	for earlierCount, isFenceExpected := range map[int]bool{1: false, 2: true} {
		h := newHarness(t, 3, 3, func(h *harness) {
			for _, node := range h.nodes {
				node.isRoundTripPending = true
			}
		})
		for index := range earlierCount {
			h.core.findConnection(index).highestVersion = types.Version2
		}
		h.advanceTime(3 * testSlotMs)
		if h.core.isFenced {
			t.Fatalf("earlierCount=%d: isFenced=true after 3 slots, expected false", earlierCount)
		}
		h.advanceTime(testSlotMs)
		if h.core.isFenced != isFenceExpected {
			t.Fatalf("earlierCount=%d: isFenced=%t after 4 slots, expected %t", earlierCount, h.core.isFenced, isFenceExpected)
		}
	}
}
