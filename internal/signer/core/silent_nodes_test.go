package core

import (
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

// newMemberHarness is a streaming signer with five nodes of each client. Node i runs client i mod 3.
func newMemberHarness(t *testing.T, proposalSlots ...uint64) *streamingHarness {
	return startStreaming(newVotingHarness(t, 15, 3), testRoundMs, proposalSlots...)
}

func TestSilentNodesAreLeftWithinResponseTimeouts(t *testing.T) {
	h := newMemberHarness(t)
	for index, node := range h.nodes {
		node.isPaused = index != 0 && index < 12
	}
	h.head = h.extendHeadAt(0, 1)
	h.importBlock(h.head, 0, 13, 14)
	// One timeout for the current node, and one for each of three silent entries.
	h.advanceTime(4*minTimeoutMs - 1)
	h.requireVoted(h.head, false)
	h.advanceTime(1)
	h.requireVoted(h.head, true)
}

func TestSignerSearchesWhenAllItsNodesFallSilent(t *testing.T) {
	h := newMemberHarness(t)
	for _, node := range h.nodes[:3] {
		node.isPaused = true
	}
	h.head = h.extendHeadAt(0, 1)
	h.importBlock(h.head, 3, 4, 5)
	h.advanceTime(testSlotMs + minTimeoutMs - 1)
	requireCounts[*direct.Attach](h.harness, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)
	h.advanceTime(1)
	h.requireVoted(h.head, true)
}

func TestIdleNodesAreNotSilent(t *testing.T) {
	h := newMemberHarness(t)
	h.advanceTime(10*testSlotMs - 1)
	h.importBlock(h.extendHead(types.NewSegmentPosition(h.getSlot(), 0, 1)), 0)
	requireCounts[*direct.Attach](h.harness, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)
}

// A signer once moved its builds to a restarted node that its route did not name, and which therefore had no transfers.
func TestBuilderStaysInTheRoute(t *testing.T) {
	h := newMemberHarness(t)
	h.killNode(0)
	for _, node := range h.nodes {
		node.proposalSlots = []uint64{streamingSlot + 2}
	}
	h.finalizeBlock(h.extendHeadAt(0, 1))
	h.sendStatuses()
	h.nodes[0].isDown = false
	for slot := uint64(streamingSlot + 1); slot <= streamingSlot+2; slot++ {
		h.advanceTo(slot, 0)
		h.finalizeBlock(h.extendHead(types.NewSegmentPosition(slot, 0, 1)))
	}
	h.advanceTime(testIntervalMs)
	requireCounts[*direct.BuildRequest](h.harness, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)
	if requests := listReceived[*direct.SegmentRequest](h.nodes[0]); len(requests) > 0 {
		t.Fatalf("node 0 has requests=%+v, expected none", requests)
	}
	h.requireCurrentNodes(3, 1, 2)
	h.advanceTo(streamingSlot+3, 0)
	h.requireCurrentNodes(0, 1, 2)
}

func TestRouteIsReplacedWithinItsSlot(t *testing.T) {
	h := newMemberHarness(t, streamingSlot+1)
	for _, index := range []int{0, 1} {
		h.killNode(index)
		h.advanceTime(testIntervalMs)
		routes := listReceived[*direct.SubmitRoute](h.nodes[2])
		if builder, expected := routes[len(routes)-1].Route.Nodes[0].PublicKey, h.config.Nodes[index+1].PublicKey; builder != expected {
			t.Fatalf("builder=%s after node %d was killed, expected %s", builder, index, expected)
		}
	}
}

func TestSecondBuilderIsAskedBeforeABackupsTurn(t *testing.T) {
	h := newMemberHarness(t, streamingSlot+1)
	h.nodes[0].build = neverBuild
	h.advanceTo(streamingSlot+1, testIntervalMs)
	requireCounts[*direct.BuildRequest](h.harness, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)
}

func TestSegmentPastTheVoteDeadlineIsNotSigned(t *testing.T) {
	for offsetMs, expected := range map[int64]bool{testSlotMs - signatureMarginMs - 1: true, testSlotMs - signatureMarginMs: false} {
		h := newMemberHarness(t, streamingSlot+1)
		h.advanceTo(streamingSlot, offsetMs)
		h.answerRequest(0, h.extendHeadAt(1, 1))
		h.answerPoll(h.newUnboundAnswer(), testTotalStake)
		h.requireSigned(h.extendHeadAt(1, 1), expected)
	}
}
