package core

import (
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	testSilenceMs   = 3 * testIntervalMs / 2
	testQuorumStake = 2 * testTotalStake / 3
)

func getBlockID(block *signertest.Block) types.BlockID {
	return types.BlockID{Position: block.Header.Position, Root: block.Root}
}

// requirePollCount returns the latest of the signer's polls and selections, or nil.
func (h *streamingHarness) requirePollCount(expected int) *direct.Poll {
	h.t.Helper()
	requireCounts[*direct.Poll](h.harness, expected, expected, expected)
	if expected == 0 {
		return nil
	}
	return listReceived[*direct.Poll](h.nodes[0])[expected-1]
}

// answerPoll reports the signer's latest poll back to it, and then one answer with activeStake.
func (h *streamingHarness) answerPoll(answer types.Answer, activeStake uint64) {
	polls := listReceived[*direct.Poll](h.nodes[0])
	poll := polls[len(polls)-1]
	h.sendToAll(poll)
	h.sendToAll(&direct.Tally{Attempt: poll.Attempt, ActiveTotal: testTotalStake, Answers: []types.WeightedAnswer{{Answer: answer, ActiveStake: activeStake}}})
}

func (h *streamingHarness) newUnboundAnswer() types.Answer {
	return types.Answer{GroupID: 1, Vote: getBlockID(h.head), LockPosition: h.head.Header.Position}
}

func (h *streamingHarness) newAttempt(round, view uint64) types.Attempt {
	return types.Attempt{Slot: streamingSlot, Round: round, View: view, GroupID: view, Parent: getBlockID(h.head)}
}

// newPollingHarness returns a first backup that has just polled for its view change.
func newPollingHarness(t *testing.T) (*streamingHarness, *signertest.Block) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot+1)
	viewChange := h.extendHeadAt(1, 1)
	h.advanceTime(testSilenceMs)
	h.answerRequest(0, viewChange)
	h.requirePollCount(1)
	return h, viewChange
}

func TestBackupPollsAndThenContinuesASilentProposersBlock(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot+2)
	viewChange, waitMs := h.extendHeadAt(2, 1), int64(2*testIntervalMs)
	h.requireLastRequest(0, direct.SegmentRequest{
		Position: viewChange.Header.Position, ParentRoot: h.head.Root, WaitMs: uint64(waitMs), TimeoutMs: testSlotMs - requestMarginMs,
	})
	h.advanceTime(waitMs + testIntervalMs)
	h.requirePollCount(0) // No transfer is waiting.
	h.answerRequest(0, viewChange)
	h.requirePollCount(1)
	h.answerPoll(h.newUnboundAnswer(), testQuorumStake-1)
	h.requireSigned(viewChange, false)
	h.answerPoll(h.newUnboundAnswer(), 1) // That group has been counted.
	h.requireSigned(viewChange, false)
	h.answerPoll(types.Answer{GroupID: 2}, 1)
	h.requireSigned(viewChange, true)
	selection := h.requirePollCount(2)
	if selection.Selection != getBlockID(viewChange) {
		t.Fatalf("selection=%+v, expected the view change", selection.Selection)
	}
	h.sendToAll(selection)
	h.finalizeBlock(viewChange)
	h.advanceTime(testIntervalMs)
	h.answerRequest(0, h.extendHeadAt(2, 2))
	h.requireSigned(h.extendHeadAt(2, 2), true)
}

func TestViewChangeNeedsAQuorumOfThePendingSetToo(t *testing.T) {
	for pendingStake, expected := range map[uint64]bool{testQuorumStake - 1: false, testQuorumStake: true} {
		h, viewChange := newPollingHarness(t)
		poll := h.requirePollCount(1)
		h.sendToAll(poll)
		h.sendToAll(&direct.Tally{Attempt: poll.Attempt, ActiveTotal: testTotalStake, PendingTotal: testTotalStake,
			Answers: []types.WeightedAnswer{{Answer: h.newUnboundAnswer(), ActiveStake: testTotalStake, PendingStake: pendingStake}}})
		h.requireSigned(viewChange, expected)
	}
}

func TestAnswerWithALaterLockAllowsNoViewChange(t *testing.T) {
	h, viewChange := newPollingHarness(t)
	last := h.extendHead(h.head.Header.Position.GetSuccessor())
	h.answerPoll(types.Answer{GroupID: 1, Vote: getBlockID(last), LockPosition: last.Header.Position}, testTotalStake)
	h.advanceTime(2 * testIntervalMs)
	h.requireSigned(viewChange, false)

	// The same answers allow a view change on that segment, which the node builds without a wait.
	h.finalizeBlock(last)
	h.requireLastRequest(0, direct.SegmentRequest{Position: viewChange.Header.Position, ParentRoot: last.Root,
		TimeoutMs: testSlotMs - requestMarginMs - testSilenceMs - 2*testIntervalMs - testRoundMs})
	h.answerRequest(0, h.extendHeadAt(1, 1))
	h.requireSigned(h.extendHeadAt(1, 1), true)
}

// Bug 1680: the builder gave up waiting for its parent's certificate, on which the others had locked.
func TestSegmentWithoutItsParentsCertificateIsNotSelected(t *testing.T) {
	h, viewChange := newPollingHarness(t)
	h.answerPoll(h.newUnboundAnswer(), testQuorumStake-1)
	h.importBlock(h.head.ExtendAt(getPosition(0, 1), h.head.Header.JustifiedPosition, 0), 0, 1, 2)
	locked := h.newUnboundAnswer()
	locked.GroupID++
	h.answerPoll(locked, 1)
	h.requireSigned(viewChange, true)
}

// Bug 1681: a vote for the last of these segments would raise the lock above the parent of the view change.
func TestPromiseHoldsBackLateSegmentsOfThePreviousSlot(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	h.advanceTime(testSilenceMs)
	h.sendToAll(&direct.Poll{Attempt: h.newAttempt(1, 1)})
	late := h.head
	for range 2 {
		late = late.ExtendAt(late.Header.Position.GetSuccessor(), late.Header.Position, 0)
		h.importBlock(late, 0, 1, 2)
	}
	h.sendToAll(&direct.Poll{Attempt: h.newAttempt(1, 1), Selection: getBlockID(h.extendHeadAt(1, 1))})
	h.importBlock(h.extendHeadAt(1, 1), 0, 1, 2)
	h.requireVoted(h.extendHeadAt(1, 1), true)
}

func TestBackupWaitsForANamedSegment(t *testing.T) {
	for _, hasArrived := range []bool{false, true} {
		h, viewChange := newPollingHarness(t)
		named, answer := h.extendHeadAt(0, 1), h.newUnboundAnswer()
		answer.SignedPosition = named.Header.Position
		h.answerPoll(answer, testQuorumStake)
		h.advanceTime(2*testIntervalMs - 1)
		h.requirePollCount(1)
		expected := viewChange
		if hasArrived {
			expected = named
			h.importBlock(named, 0, 1, 2)
		}
		h.advanceTime(1)
		h.requireSigned(viewChange, !hasArrived)
		if selection := h.requirePollCount(2).Selection; selection != getBlockID(expected) {
			t.Errorf("has_arrived=%t selection=%+v, expected position=%v", hasArrived, selection, expected.Header.Position)
		}
	}
}

func TestHigherAttemptEndsABackupsOwn(t *testing.T) {
	h, viewChange := newPollingHarness(t)
	h.sendToAll(&direct.Poll{Attempt: h.newAttempt(1, 2)})
	h.answerPoll(h.newUnboundAnswer(), testTotalStake)
	h.requireSigned(viewChange, false)
}

func TestUnansweredRoundsGrowLonger(t *testing.T) {
	h, _ := newPollingHarness(t)
	for round := range 2 {
		h.advanceTime(testIntervalMs/2 + (2*testIntervalMs+2*testRoundMs)<<round - 1)
		h.requirePollCount(round + 1)
		h.advanceTime(1)
		if poll := h.requirePollCount(round + 2); poll.Attempt.Round != uint64(round+2) {
			t.Fatalf("round=%d, expected %d", poll.Attempt.Round, round+2)
		}
	}
}

// An import that ends without a block must not release the waiting backups together.
func TestImportingBlockDelaysAPoll(t *testing.T) {
	for step := int64(1); step < types.ViewCount; step++ {
		for _, isWithdrawn := range []bool{false, true} {
			h := newStreamingHarness(t, testRoundMs, streamingSlot+uint64(step))
			h.advanceTime(testSlotMs / 3)
			h.status.ImportingPosition = h.extendHeadAt(0, 1).Header.Position
			h.sendMessage(2, &h.status)
			h.answerRequest(0, h.extendHeadAt(uint64(step), 1))
			if isWithdrawn {
				h.status.ImportingPosition = types.Position{}
				h.sendMessage(2, &h.status)
			} else {
				h.advanceTime(importingLifetimeMs)
			}
			h.advanceTime(step*testIntervalMs/2 - 1)
			h.requirePollCount(0)
			h.advanceTime(1)
			h.requirePollCount(1)
		}
	}
}

func TestBackupWaitsLongerThanAPacedProposer(t *testing.T) {
	for finalizeRoundMs := int64(testRoundMs); finalizeRoundMs <= 1500; finalizeRoundMs += 145 {
		h := newStreamingHarness(t, finalizeRoundMs, streamingSlot+1)
		h.finalizeBlock(h.extendHeadAt(0, 1))
		requests := listReceived[*direct.SegmentRequest](h.nodes[0])
		if waitMs, cycleMs := int64(requests[len(requests)-1].WaitMs), h.core.getBlockRoundMs()+h.core.getPacingDelayMs(); waitMs < 3*cycleMs/2 {
			t.Errorf("finalize_round_ms=%d wait_ms=%d, expected at least 1.5 times cycle_ms=%d", finalizeRoundMs, waitMs, cycleMs)
		}
	}
}

func TestEarlyPollGetsNoPromise(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	h.sendToAll(&direct.Poll{Attempt: h.newAttempt(1, 1), Selection: getBlockID(h.extendHeadAt(1, 1))})
	h.importBlock(h.extendHeadAt(1, 1), 0, 1, 2)
	h.advanceTime(testSilenceMs - 1)
	requireCounts[*direct.Answers](h.harness, 0, 0, 0)
	h.importBlock(h.extendHeadAt(0, 1), 0, 1, 2)
	h.requireVoted(h.extendHeadAt(0, 1), true)
	requireCounts[*direct.Answers](h.harness, 1, 1, 1)
	if vote := listReceived[*direct.Answers](h.nodes[0])[0].Answers[0].Vote; vote != getBlockID(h.extendHeadAt(0, 1)) {
		t.Fatalf("vote=%+v, expected the proposer's segment", vote)
	}
}

func TestPromiseHoldsAVoteBack(t *testing.T) {
	for name, release := range map[string]func(*streamingHarness, *signertest.Block){
		"selection": func(h *streamingHarness, held *signertest.Block) {
			h.sendToAll(&direct.Poll{Attempt: h.newAttempt(2, 1), Selection: getBlockID(held)})
		},
		"later selection": func(h *streamingHarness, held *signertest.Block) {
			h.sendToAll(&direct.Poll{Attempt: h.newAttempt(2, 3), Selection: getBlockID(held)})
		},
		"certificate": func(h *streamingHarness, held *signertest.Block) { h.sendToAll(held.NewCertified()) },
		"child": func(h *streamingHarness, held *signertest.Block) {
			h.importBlock(held.ExtendAt(getPosition(0, 2), held.Header.Position, 0), 0)
		},
		"the slot's end": func(h *streamingHarness, _ *signertest.Block) { h.advanceTo(streamingSlot+1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newStreamingHarness(t, testRoundMs)
			held := h.extendHeadAt(0, 1)
			h.advanceTime(testSilenceMs)
			h.sendToAll(&direct.Poll{Attempt: h.newAttempt(2, 1)})
			h.importBlock(held, 0, 1, 2)
			h.sendToAll(&direct.Poll{Attempt: h.newAttempt(1, 3), Selection: getBlockID(held)})
			h.requireVoted(held, false)
			release(h, held)
			h.requireVoted(held, true)
		})
	}
}

func TestViewChangeWithoutASelectionGetsNoVote(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	h.importBlock(h.extendHeadAt(1, 1), 0, 1, 2)
	h.advanceTime(2 * testSlotMs)
	h.requireVoted(h.extendHeadAt(1, 1), false)
}

// The certificate ends the promise, but a vote for the segment that it bypassed would cost every later one of the slot.
func TestLateSignerFollowsTheCertifiedViewChange(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	bypassed, viewChange := h.extendHeadAt(0, 1), h.extendHeadAt(1, 1)
	h.sendToAll(viewChange.NewCertified())
	h.importBlock(bypassed, 0, 1, 2)
	h.importBlock(viewChange, 0, 1, 2)
	h.requireVoted(bypassed, false)
	h.requireVoted(viewChange, true)
}

func TestPollForAnUnknownParentGetsNoPromise(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	h.advanceTime(testSilenceMs)
	attempt := h.newAttempt(1, 1)
	attempt.Parent.Position = getPosition(0, testSegmentLimit)
	h.sendToAll(&direct.Poll{Attempt: attempt})
	h.importBlock(h.extendHeadAt(0, 1), 0, 1, 2)
	h.requireVoted(h.extendHeadAt(0, 1), true)
	requireCounts[*direct.Answers](h.harness, 0, 0, 0)
}

func TestFencedSignerDoesNotAnswer(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	h.restartSigner()
	h.advanceTime(2 * testSilenceMs)
	h.requireCurrentNodes(0, 1, 2)
	h.sendToAll(&direct.Poll{Attempt: h.newAttempt(1, 1)})
	requireCounts[*direct.Answers](h.harness, 0, 0, 0)
}

// Bug 1682: a faulty backup of the next slot displaced this slot's attempts.
func TestKeptAttemptsAreBoundedForEachSlot(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	for groupID := range uint64(2 * maxAttemptCount) {
		attempt := h.newAttempt(1, 1)
		attempt.Slot, attempt.GroupID = streamingSlot+1, groupID
		h.sendMessage(0, &direct.Poll{Attempt: attempt})
	}
	if count := len(h.core.attempts); count != maxAttemptCount {
		t.Fatalf("attempt count=%d, expected %d", count, maxAttemptCount)
	}
	h.advanceTime(testSilenceMs)
	h.sendToAll(&direct.Poll{Attempt: h.newAttempt(1, 1)})
	requireCounts[*direct.Answers](h.harness, 1, 1, 1)
}

// Bug 1683: an answer to the request on the earlier parent is in flight when the backup replaces that request.
func TestAnswerToAReplacedRequestCostsNoBuilder(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		h := newStreamingHarness(t, testRoundMs, streamingSlot+1)
		stale := newSegmentResponse(h.extendHeadAt(1, 1))
		if isEmpty {
			stale.Proposals = nil
		}
		h.finalizeBlock(h.extendHeadAt(0, 1))
		h.sendMessage(0, stale)
		h.advanceTime(testSilenceMs)
		h.answerRequest(0, h.extendHeadAt(1, 1))
		h.requirePollCount(1)
	}
}
