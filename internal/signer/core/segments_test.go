package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	testSegmentLimit = 16
	testIntervalMs   = testSlotMs / testSegmentLimit
	// testRoundMs is the duration of each vote round, and testRoundTripMs explains all of it.
	testRoundMs, testRoundTripMs = 50, 25
	streamingSlot                = 19
)

// streamingHarness has three nodes of three clients that report a segment limit.
type streamingHarness struct {
	*harness
	status          direct.SegmentStatus
	finalizeRoundMs int64
}

// newStreamingHarness returns at the start of streamingSlot, with samples of both rounds. The signer's group proposes in proposalSlots.
func newStreamingHarness(t *testing.T, finalizeRoundMs int64, proposalSlots ...uint64) *streamingHarness {
	return startStreaming(newVotingHarness(t, 3, 3), finalizeRoundMs, proposalSlots...)
}

func startStreaming(voting *harness, finalizeRoundMs int64, proposalSlots ...uint64) *streamingHarness {
	h := prepareStreaming(voting, finalizeRoundMs, proposalSlots...)
	h.advanceTo(streamingSlot, -1)
	h.sendStatuses()
	h.advanceTime(1)
	return h
}

// prepareStreaming returns in the slot before streamingSlot, whose initial segment is final.
func prepareStreaming(voting *harness, finalizeRoundMs int64, proposalSlots ...uint64) *streamingHarness {
	h := &streamingHarness{harness: voting, finalizeRoundMs: finalizeRoundMs}
	h.produceBlocks(2) // An upgrade is at a checkpoint boundary, here slot 16.
	h.status = direct.SegmentStatus{SegmentLimit: testSegmentLimit, RoundTripMs: testRoundTripMs}
	h.sendToAll(&h.status)
	for slot := h.getSlot() + 1; slot < streamingSlot; slot++ {
		h.advanceTo(slot, 0)
		h.finalizeBlock(h.extendHead(types.NewSegmentPosition(slot, 0, 1)))
	}
	for _, node := range h.nodes {
		node.proposalSlots, node.segmentStatus = proposalSlots, &h.status
		node.build = func(slot uint64) *direct.BuildResponse {
			return h.extendHead(types.NewSegmentPosition(slot, 0, 1)).NewBuildResponse()
		}
	}
	return h
}

func (h *streamingHarness) advanceTo(slot uint64, offsetMs int64) {
	h.advanceTime(h.config.Chain.SlotStartMs(slot) + offsetMs - h.timeMs)
}

func (h *streamingHarness) sendToAll(message direct.Message) {
	for index := range h.nodes {
		h.sendMessage(index, message)
	}
}

func (h *streamingHarness) extendHead(position types.Position) *signertest.Block {
	return h.head.ExtendAt(position, h.head.Header.Position, 0)
}

func (h *streamingHarness) extendHeadAt(view, number uint64) *signertest.Block {
	return h.extendHead(types.NewSegmentPosition(streamingSlot, view, number))
}

// finalizeBlock imports block, and reports its certificate and its finality after one round each.
func (h *streamingHarness) finalizeBlock(block *signertest.Block) {
	h.head = block
	for index := range h.nodes {
		h.importBlock(block, index)
	}
	h.advanceTime(testRoundMs)
	h.sendToAll(block.NewCertified())
	h.advanceTime(h.finalizeRoundMs)
	h.status.FinalizedPosition = block.Header.Position
	h.sendToAll(&h.status)
}

func (h *streamingHarness) answerRequest(index int, block *signertest.Block) {
	h.sendMessage(index, &direct.BuildResponse{Slot: block.Header.Position.Encode(), Proposals: block.NewBuildResponse().Proposals})
}

func (h *streamingHarness) requireLastRequest(index int, expected direct.SegmentRequest) {
	h.t.Helper()
	requests := listReceived[*direct.SegmentRequest](h.nodes[index])
	if len(requests) == 0 {
		h.t.Fatalf("node %d has no request, expected %+v", index, expected)
	}
	if actual := *requests[len(requests)-1]; actual != expected {
		h.t.Fatalf("request=%+v, expected %+v", actual, expected)
	}
}

func (h *streamingHarness) requireSigned(block *signertest.Block, expected bool) {
	h.t.Helper()
	isSigned := slices.ContainsFunc(h.logged, func(entry LogSignature) bool { return entry.Header != nil && entry.Header.Header == block.Header })
	if isSigned != expected {
		h.t.Fatalf("position=%v is_signed=%t, expected %t", block.Header.Position, isSigned, expected)
	}
}

func (h *streamingHarness) requireVoted(block *signertest.Block, expected bool) {
	h.t.Helper()
	hasVoted := slices.ContainsFunc(h.listVotes(), func(signed *types.SignedVote) bool { return signed.Vote.Data.BlockRoot == block.Root })
	if hasVoted != expected {
		h.t.Fatalf("position=%v has_voted=%t, expected %t", block.Header.Position, hasVoted, expected)
	}
}

func TestProposerRequestsOneSegmentInEachInterval(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	h.requireSigned(h.extendHeadAt(0, 1), true)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	for index := range int64(testSegmentLimit - 1) {
		offsetMs := (index + 1) * testIntervalMs
		h.advanceTo(streamingSlot, offsetMs-1)
		requireCounts[*direct.SegmentRequest](h.harness, int(index), 0, 0)
		h.advanceTime(1)
		segment := h.extendHeadAt(0, uint64(index)+2)
		timeoutMs := testSlotMs - offsetMs - requestMarginMs
		h.requireLastRequest(0, direct.SegmentRequest{Position: segment.Header.Position, ParentRoot: h.head.Root, TimeoutMs: uint64(timeoutMs)})
		h.answerRequest(0, segment)
		h.requireSigned(segment, true)
		h.finalizeBlock(segment)
		h.requireVoted(segment, true)
	}
	h.advanceTo(streamingSlot, testSlotMs-1)
	requireCounts[*direct.SegmentRequest](h.harness, testSegmentLimit-1, 0, 0)
}

func TestClockJitterPutsNoSecondSegmentIntoAnInterval(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	h.advanceTo(streamingSlot, testIntervalMs)
	for _, node := range h.nodes {
		node.peerDelayMs = 2
	}
	h.sendStatuses()
	h.answerRequest(0, h.extendHeadAt(0, 2))
	h.finalizeBlock(h.extendHeadAt(0, 2))
	h.advanceTo(streamingSlot, 2*testIntervalMs)
	requireCounts[*direct.SegmentRequest](h.harness, 1, 0, 0)
	h.advanceTime(2)
	requireCounts[*direct.SegmentRequest](h.harness, 2, 0, 0)
}

func TestSlowFinalizeRoundSpreadsFewerSegmentsOverTheSlot(t *testing.T) {
	// The cycles are 1,006, 1,526, 3,126 and 5,926 ms.
	for finalizeRoundMs, segmentCount := range map[int64]int64{540: 6, 800: 4, 1600: 2, 3000: 1} {
		h := newStreamingHarness(t, finalizeRoundMs, streamingSlot)
		h.finalizeBlock(h.extendHeadAt(0, 1))
		for index := int64(1); index < segmentCount; index++ {
			h.advanceTo(streamingSlot, index*testSlotMs/segmentCount-1)
			requireCounts[*direct.SegmentRequest](h.harness, int(index-1), 0, 0)
			h.advanceTime(1)
			segment := h.extendHeadAt(0, uint64(index)+1)
			h.answerRequest(0, segment)
			h.requireSigned(segment, true)
			h.finalizeBlock(segment)
		}
		h.advanceTo(streamingSlot, testSlotMs-1)
		requireCounts[*direct.SegmentRequest](h.harness, int(segmentCount-1), 0, 0)
	}
}

func TestSegmentsAreRequestedUntilTheDeadlineWhateverTheRound(t *testing.T) {
	const roundMs = 700
	for certifiedMs, expected := range map[int64]int{testSlotMs - requestMarginMs - 1: 2, testSlotMs - requestMarginMs: 1} {
		h := newStreamingHarness(t, testRoundMs, streamingSlot)
		h.finalizeBlock(h.extendHeadAt(0, 1))
		h.advanceTo(streamingSlot, certifiedMs-roundMs)
		h.head = h.extendHeadAt(0, 2)
		h.answerRequest(0, h.head)
		h.importBlock(h.head, 0, 1, 2)
		h.advanceTime(roundMs)
		h.sendToAll(h.head.NewCertified())
		requireCounts[*direct.SegmentRequest](h.harness, expected, 0, 0)
	}
}

// Bug 1721: a single transfer in a segment without an early lock waited for the next live proposer.
func TestIdleRequestEndsARoundBeforeTheSlot(t *testing.T) {
	const roundMs = 700
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	h.advanceTime(roundMs - testRoundMs)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	h.advanceTo(streamingSlot, testSlotMs/2)
	h.requireLastRequest(0, direct.SegmentRequest{
		Position: h.extendHeadAt(0, 2).Header.Position, ParentRoot: h.head.Root, TimeoutMs: testSlotMs - 2*roundMs,
	})
}

func TestNodeWithoutSegmentsLimitsTheSignerToInitialBlocks(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	h.sendMessage(2, &direct.SegmentStatus{SegmentLimit: 1})
	h.advanceTo(streamingSlot, testSlotMs-1)
	requireCounts[*direct.SegmentRequest](h.harness, 0, 0, 0)
}

func TestSegmentIsRequestedFromOneOtherClient(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	h.advanceTo(streamingSlot, testIntervalMs)
	h.killNode(0)
	requireCounts[*direct.SegmentRequest](h.harness, 1, 1, 0)
	h.sendMessage(1, &direct.BuildResponse{Slot: h.extendHeadAt(0, 2).Header.Position.Encode()})
	requireCounts[*direct.SegmentRequest](h.harness, 1, 1, 0)
}

func TestConfirmersGetTheWholeSegmentIfItsBuilderIsGone(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	h.advanceTo(streamingSlot, testIntervalMs)
	h.nodes[1].confirm, h.nodes[2].confirm = neverConfirm, neverConfirm
	segment := h.extendHeadAt(0, 2)
	h.answerRequest(0, segment)
	h.killNode(0)
	h.sendMessage(1, &direct.ConfirmResponse{BlockRoot: segment.Root, Verdict: direct.VerdictConfirmed})
	requireCounts[*direct.PublishBlock](h.harness, 0, 1, 1)
}

func TestFurthestRouteFollowsTheInitialSegment(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot+maxBackupLeadSlots)
	h.advanceTo(streamingSlot, testSlotMs/4-1)
	requireCounts[*direct.SubmitRoute](h.harness, 0, 0, 0)
	h.advanceTime(1)
	requireCounts[*direct.SubmitRoute](h.harness, 1, 1, 1)
	h.advanceTo(streamingSlot, testSlotMs-1)
	requireCounts[*direct.SubmitRoute](h.harness, 1, 1, 1)
}

func TestLateRouteIsRepeatedOnce(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	for _, node := range h.nodes {
		node.proposalSlots = []uint64{streamingSlot + 2}
	}
	h.sendStatuses()
	h.advanceTime(routeRepeatIntervalCount*testIntervalMs - 1)
	requireCounts[*direct.SubmitRoute](h.harness, 1, 1, 1)
	h.advanceTime(1)
	requireCounts[*direct.SubmitRoute](h.harness, 2, 2, 2)
	h.advanceTo(streamingSlot+1, 0)
	requireCounts[*direct.SubmitRoute](h.harness, 2, 2, 2)
}

func TestSegmentOnAnotherParentIsNotSigned(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	sibling := h.head.ExtendAt(types.NewSegmentPosition(streamingSlot, 0, 1), h.head.Header.Position, 1)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	h.advanceTo(streamingSlot, testIntervalMs)
	segment := sibling.ExtendAt(types.NewSegmentPosition(streamingSlot, 0, 2), sibling.Header.Position, 0)
	h.answerRequest(0, segment)
	h.requireSigned(segment, false)
	h.answerRequest(1, h.extendHeadAt(0, 2))
	h.requireSigned(h.extendHeadAt(0, 2), true)
}

func TestSegmentIsNotSignedAtTheSlotsEnd(t *testing.T) {
	for offsetMs, expected := range map[int64]bool{testSlotMs - signatureMarginMs - 1: true, testSlotMs - signatureMarginMs: false} {
		h := newStreamingHarness(t, testRoundMs, streamingSlot)
		h.finalizeBlock(h.extendHeadAt(0, 1))
		h.advanceTo(streamingSlot, offsetMs)
		h.answerRequest(0, h.extendHeadAt(0, 2))
		h.requireSigned(h.extendHeadAt(0, 2), expected)
	}
}

func TestLateSegmentGetsAVoteButNoEarlyLock(t *testing.T) {
	for _, test := range []struct {
		voteMs, certifiedMs int64
		isLocked            bool
	}{
		{-signatureMarginMs - 1, lockGraceMs - 1, true}, {-signatureMarginMs, -1, false},
		{-signatureMarginMs - 1, lockGraceMs, false}, {testIntervalMs, testIntervalMs, false},
	} {
		h := newStreamingHarness(t, testRoundMs)
		h.finalizeBlock(h.extendHeadAt(0, 1))
		segment := h.extendHeadAt(0, 2)
		h.advanceTo(streamingSlot+1, test.voteMs)
		h.importBlock(segment, 0, 1, 2)
		h.requireVoted(segment, true)
		h.advanceTo(streamingSlot+1, test.certifiedMs)
		h.sendToAll(segment.NewCertified())
		if isLocked := h.core.protection.LockPosition == segment.Header.Position; isLocked != test.isLocked {
			t.Errorf("vote_ms=%d certified_ms=%d is_locked=%t, expected %t", test.voteMs, test.certifiedMs, isLocked, test.isLocked)
		}
	}
}

func TestBackupDiscardsItsViewChangeAfterAVote(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot+1)
	h.importBlock(h.extendHeadAt(0, 1), 0, 1, 2)
	h.advanceTime(testSilenceMs)
	requireCounts[*direct.SegmentRequest](h.harness, 1, 0, 0)
	h.answerRequest(0, h.extendHeadAt(1, 1))
	requireCounts[*direct.ConfirmRequest](h.harness, 0, 0, 0)
	h.answerPoll(h.newUnboundAnswer(), testTotalStake)
	h.requireSigned(h.extendHeadAt(1, 1), false)
}

func TestReportsOfFinalizedSegmentsAreDropped(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	for number := uint64(1); number <= 8; number++ {
		h.finalizeBlock(h.extendHeadAt(0, number))
	}
	for _, conn := range h.core.connections {
		var numbers []uint64
		for _, reported := range conn.reports {
			if position := reported.header.Position; position.GetSlot() == streamingSlot {
				numbers = append(numbers, position.GetNumber())
			}
		}
		if expected := []uint64{1, 8}; !slices.Equal(numbers, expected) {
			t.Errorf("node=%d numbers=%v, expected %v", conn.node, numbers, expected)
		}
	}
}

func TestSignerStopsWaitingForLateConfirmations(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	for _, node := range h.nodes {
		node.confirm = neverConfirm
	}
	for index, step := range []struct {
		isAwaited bool
		// verdict is the answer that follows the signature at once.
		verdict uint8
	}{
		{true, direct.VerdictCannotTell}, {false, direct.VerdictConfirmed}, {true, direct.VerdictCannotTell},
		{false, direct.VerdictMismatch}, {true, direct.VerdictCannotTell},
	} {
		h.advanceTo(streamingSlot, int64(index+1)*testIntervalMs)
		segment := h.extendHeadAt(0, uint64(index)+2)
		h.answerRequest(0, segment)
		h.requireSigned(segment, !step.isAwaited)
		if step.isAwaited {
			h.advanceTime(segmentConfirmationMs)
			h.requireSigned(segment, true)
		}
		h.sendMessage(1, answerWith(step.verdict)(segment.Root))
		h.finalizeBlock(segment)
	}
}
