package core

import (
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestOneShortFinalizeRoundEndsALongPacingDelay(t *testing.T) {
	h := newStreamingHarness(t, 1000)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	cycleBoundMs := h.core.getCycleBoundMs()
	h.finalizeRoundMs = testRoundMs
	h.finalizeBlock(h.extendHeadAt(0, 2))
	if delayMs, boundMs := h.core.getPacingDelayMs(), h.core.getCycleBoundMs(); delayMs != 0 || boundMs != cycleBoundMs {
		t.Errorf("pacing_delay_ms=%d cycle_bound_ms=%d, expected 0 and %d", delayMs, boundMs, cycleBoundMs)
	}
}

func TestRoundOfHalfASlotIsFollowedByASegment(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	h.advanceTo(streamingSlot, testSlotMs/2-testRoundMs)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	h.requireLastRequest(0, direct.SegmentRequest{
		Position: h.extendHeadAt(0, 2).Header.Position, ParentRoot: h.head.Root, TimeoutMs: lateBuildMs,
	})
}

func TestLockOnAnInitialSegmentEndsBeforeItsSlot(t *testing.T) {
	for offsetMs, expected := range map[int64]bool{-initialLockMarginMs - 1: true, -initialLockMarginMs: false} {
		h := newStreamingHarness(t, testRoundMs)
		segment, sampleCount := h.extendHeadAt(0, 1), len(h.core.pacing.finalizeRoundsMs)
		h.advanceTo(streamingSlot+1, offsetMs-testRoundMs)
		h.finalizeBlock(segment)
		isLocked, isSampled := h.core.protection.LockPosition == segment.Header.Position, len(h.core.pacing.finalizeRoundsMs) > sampleCount
		if isLocked != expected || isSampled != expected {
			t.Errorf("offset_ms=%d is_locked=%t is_sampled=%t, expected %t", offsetMs, isLocked, isSampled, expected)
		}
	}
}

func TestOnlyAFullViewChangeIsFollowedAtOnce(t *testing.T) {
	for transferCount, expected := range map[int]int{maxViewChangeTransferCount - 1: 1, maxViewChangeTransferCount: 2} {
		h := newStreamingHarness(t, testRoundMs, streamingSlot+1)
		viewChange := h.extendHeadAt(1, 1).WithTransfers(transferCount)
		h.advanceTo(streamingSlot, 4*testIntervalMs)
		h.answerRequest(0, viewChange)
		h.answerPoll(h.newUnboundAnswer(), testTotalStake)
		h.sendToAll(h.requirePollCount(2))
		h.finalizeBlock(viewChange)
		requireCounts[*direct.SegmentRequest](h.harness, expected, 0, 0)
	}
}

// newLateBlockHarness returns at the start of the signer's proposal slot, just after its vote for the block of the slot before.
func newLateBlockHarness(t *testing.T, blockRoundMs int64) (*streamingHarness, *signertest.Block) {
	h := newStreamingHarness(t, testRoundMs)
	for number := range uint64(3) {
		h.head = h.extendHeadAt(0, number+1)
		h.importBlock(h.head, 0, 1, 2)
		h.advanceTime(blockRoundMs)
		h.sendToAll(h.head.NewCertified())
	}
	for _, node := range h.nodes {
		node.proposalSlots = []uint64{streamingSlot + 2}
	}
	h.advanceTo(streamingSlot+2, -1)
	h.head = h.extendHead(types.NewSegmentPosition(streamingSlot+1, 0, 1))
	h.importBlock(h.head, 0, 1, 2)
	h.advanceTime(1)
	requireCounts[*direct.BuildRequest](h.harness, 0, 0, 0)
	return h, h.head
}

func TestInitialSegmentWaitsForTheEarlierCertificate(t *testing.T) {
	h, late := newLateBlockHarness(t, testSlotMs/4)
	h.advanceTime(testSlotMs/3 - 1)
	h.sendToAll(late.NewCertified())
	requireCounts[*direct.BuildRequest](h.harness, 1, 0, 0)
}

func TestSlotIsSkippedIfTheEarlierCertificateIsTooLate(t *testing.T) {
	h, late := newLateBlockHarness(t, testSlotMs/4)
	h.advanceTime(testSlotMs / 3)
	h.sendToAll(late.NewCertified())
	requireCounts[*direct.BuildRequest](h.harness, 0, 0, 0)
}

func TestMissingCertificateDelaysAFastNetworkByThreeRounds(t *testing.T) {
	h, _ := newLateBlockHarness(t, testRoundMs)
	h.advanceTime(blockRoundTimeoutFactor*testRoundMs - 2)
	requireCounts[*direct.BuildRequest](h.harness, 0, 0, 0)
	h.advanceTime(1)
	requireCounts[*direct.BuildRequest](h.harness, 1, 0, 0)
}

func TestOnlyASlowNetworkWaitsForARecentImport(t *testing.T) {
	for _, test := range []struct {
		finalizeRoundMs int64
		ageSlots        uint64
		requestCount    int
	}{{500, 1, 0}, {500, maxOfferAgeSlots, 0}, {500, maxOfferAgeSlots + 1, 1}, {testRoundMs, 1, 1}} {
		h := newStreamingHarness(t, test.finalizeRoundMs, streamingSlot+test.ageSlots)
		h.advanceTo(streamingSlot+test.ageSlots, -1)
		h.status.ImportingPosition = h.extendHeadAt(0, 1).Header.Position
		h.sendMessage(2, &h.status)
		h.advanceTime(importingLifetimeMs - 1)
		requireCounts[*direct.BuildRequest](h.harness, test.requestCount, 0, 0)
		h.advanceTime(1)
		requireCounts[*direct.BuildRequest](h.harness, 1, 0, 0)
	}
}

// disconnectNodes leaves the signer without any node for durationMs, and returns once it has them all again.
func (h *streamingHarness) disconnectNodes(durationMs int64) {
	for index := range h.nodes {
		h.killNode(index)
	}
	h.advanceTime(durationMs)
	for _, node := range h.nodes {
		node.isDown = false
	}
	h.advanceTime(testSlotMs)
	h.requireCurrentNodes(0, 1, 2)
	h.sendToAll(&h.status)
}

func TestOutageIsNoSampleOfARound(t *testing.T) {
	for name, interrupt := range map[string]func(*streamingHarness){
		"short outage after the certificate": func(h *streamingHarness) {
			h.finalizeBlock(h.extendHead(types.NewSegmentPosition(h.getSlot(), 0, 1)))
			h.disconnectNodes(testSlotMs)
		},
		"long outage before the certificate": func(h *streamingHarness) {
			h.head = h.extendHead(types.NewSegmentPosition(h.getSlot(), 0, 1))
			h.importBlock(h.head, 0, 1, 2)
			h.disconnectNodes(15 * testSlotMs)
		},
		"long outage before the finality proof": func(h *streamingHarness) {
			h.finalizeRoundMs = 15 * testSlotMs
			h.finalizeBlock(h.extendHead(types.NewSegmentPosition(h.getSlot(), 0, 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newStreamingHarness(t, testRoundMs)
			expectedMs := h.core.getCycleBoundMs()
			for range 3 {
				interrupt(h)
				h.sendToAll(h.head.NewCertified())
			}
			if boundMs := h.core.getCycleBoundMs(); boundMs != expectedMs {
				t.Errorf("cycle_bound_ms=%d, expected %d", boundMs, expectedMs)
			}
		})
	}
}

func TestMissingCertificateDelaysASlowNetworkByFourSlots(t *testing.T) {
	const roundSlots = 3
	h := newStreamingHarness(t, testRoundMs)
	for range blockRoundSampleCount + 1 {
		h.sendToAll(h.head.NewCertified())
		h.head = h.extendHead(types.NewSegmentPosition(h.getSlot(), 0, 1))
		h.importBlock(h.head, 0, 1, 2)
		h.advanceTime(roundSlots * testSlotMs)
	}
	for _, node := range h.nodes {
		node.proposalSlots = []uint64{h.getSlot(), h.getSlot() + 1}
	}
	h.sendStatuses()
	h.advanceTime(testSlotMs - 1)
	requireCounts[*direct.BuildRequest](h.harness, 0, 0, 0)
	h.advanceTime(1)
	requireCounts[*direct.BuildRequest](h.harness, 1, 0, 0)
}
