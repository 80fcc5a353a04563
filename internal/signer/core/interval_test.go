package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
)

func TestProposalIntervalFollowsBlockDelay(t *testing.T) {
	everySlot := []uint64{40, 41, 42, 43, 44}
	tests := []struct {
		name        string
		delaySlots  []int64
		lastSlot    uint64
		isCertified bool
		expected    []uint64
	}{
		{"prompt blocks in a stall", []int64{0, 0, 0}, 36, false, everySlot},
		{"a delay of one slot", []int64{1, 1, 1}, 36, false, everySlot},
		{"two late blocks", []int64{0, 3, 3}, 36, false, everySlot},
		{"a prompt block between late ones", []int64{2, 0, 2}, 36, false, everySlot},
		{"three late blocks", []int64{2, 3, 2}, 36, false, []uint64{40}},
		{"the delay has ended", []int64{3, 3, 3, 0}, 36, false, everySlot},
		{"an interval had no block", []int64{2, 2, 2}, 30, false, []uint64{40, 43, 44}},
		{"only this signer is late", []int64{3, 3, 3}, 36, true, everySlot},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			// The blocks of the harness have proposer 0.
			h := newHarness(t, 1, 1, func(h *harness) { h.config.GroupID, h.nodes[0].build = 1, neverBuild })
			h.produceBlocks(3)
			for index, delay := range test.delaySlots {
				slot := test.lastSlot - 4*uint64(len(test.delaySlots)-1-index)
				h.head = h.head.Extend(slot, 12, 0)
				h.advanceTime((int64(slot-h.getSlot()) + delay) * testSlotMs)
				h.importBlock(h.head, 0)
			}
			if test.isCertified {
				h.importBlock(h.head.ExtendCertified(h.head.Header.Position.GetSlot()+1, 0), 0)
			}
			h.advanceTime(int64(39-h.getSlot()) * testSlotMs)
			for slot := uint64(40); slot <= 44; slot++ {
				h.scheduleProposal(slot)
				h.advanceTime(testSlotMs)
			}
			var slots []uint64
			for _, request := range listReceived[*direct.BuildRequest](h.nodes[0]) {
				slots = append(slots, request.Slot)
			}
			if !slices.Equal(slots, test.expected) {
				t.Errorf("build requests for slots %v, expected %v", slots, test.expected)
			}
		})
	}
}

// Bug 309: without this lock, a block that is certified in 5 slots is final only after the next, 8 slots later.
func TestLateCertificateIsLockedOnWhileBlocksAreSpacedOut(t *testing.T) {
	for lateCount, isExpected := range map[int]bool{lateBlockCount - 1: false, lateBlockCount: true} {
		h := newHarness(t, 1, 1, func(h *harness) { h.config.GroupID = 1 })
		h.produceBlocks(3)
		for range lateCount {
			h.head = h.head.Extend(h.getSlot()+1, 12, 0)
			h.advanceTime((1 + minLateSlots) * testSlotMs)
			h.importBlock(h.head, 0)
		}
		h.advanceTime(2 * testSlotMs)
		h.sendMessage(0, h.head.NewCertified())
		isLocked, isSpaced := h.disk.LockPosition == h.head.Header.Position, h.core.getProposalInterval() == slowProposalInterval
		if isLocked != isExpected || isSpaced != isExpected {
			t.Errorf("late_count=%d is_locked=%t is_spaced=%t, expected %t for both", lateCount, isLocked, isSpaced, isExpected)
		}
	}
}
