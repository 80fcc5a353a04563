package conformance

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
)

// maxPushedTransferCount is the limit of SEGMENT-PUSH-1.
const maxPushedTransferCount = 12_288

// buildNextSegment adds the head's successor, with one transfer, to the chain. No server announces it.
func (h *harness) buildNextSegment() consensus.Snapshot {
	h.chain = h.chain.ExtendAt(h.chain.GetHead().Block.Header.Position.GetSuccessor(), types.BlockBody{Transfers: h.buildTransfers(1, 1)})
	return h.chain.GetHead()
}

// importNextSegment returns the head's successor once the node has fetched it.
func (h *harness) importNextSegment() consensus.Snapshot {
	h.buildNextSegment()
	segment := h.setChain(h.chain)
	h.waitUntilSynced()
	return segment
}

func (h *harness) buildUnverifiedSum(data types.VoteData, groupIDs ...uint64) *direct.UnverifiedSum {
	return (*direct.UnverifiedSum)(h.buildSum(data, groupIDs...))
}

// waitForPong returns once the node has read the frames that were sent on link before.
func (h *harness) waitForPong(link *directClient) {
	sequence := uint64(len(getMessages[*direct.Pong](link))) + 1000
	h.sendFrame(link, &direct.Ping{Sequence: sequence})
	waitForEqualFrame(h, "SEGMENT-PING-1: the node answers a ping", link, &direct.Pong{Sequence: sequence})
}

func (h *harness) expectNoCertificate(description string, observer *directClient, data types.VoteData) {
	h.waitSlots(1)
	hasData := func(certificate *direct.LinkCertificate) bool { return certificate.Data == data }
	h.expectTrue(!slices.ContainsFunc(getMessages[*direct.LinkCertificate](observer), hasData), "the node collected a certificate %s", description)
}

func checkPushedSegment(h *harness) {
	initial := h.startStreamingNode()
	sibling, ownSender, foreignSender := h.dialLink(0), h.dialLink(0), h.dialLink(1)
	second := (*direct.PushedBlock)(h.buildNextSegment().Block)
	forged, forger := *second, h.dialLink(2)
	forged.Signature = initial.Block.Signature
	h.sendFrame(forger, &forged)
	h.waitForDirectGoodbye("a pushed segment with another's signature", forger, types.ReasonProtocolViolation)
	h.sendFrame(foreignSender, second)
	h.waitUntilSynced()
	waitForFrame(h, "the node passes a foreign link's segment to its own links", sibling, func(block *direct.PushedBlock) bool {
		return block.Header == second.Header
	})

	h.sendFrame(foreignSender, second)
	h.sendFrame(ownSender, (*direct.PushedBlock)(h.buildNextSegment().Block))
	h.waitUntilSynced()
	h.waitSlots(1)
	expectEqual(h, "counts of segments to an own and to a foreign link after a forgery, a copy and an own link's segment",
		[]int{len(getMessages[*direct.PushedBlock](sibling)), len(getMessages[*direct.PushedBlock](foreignSender))}, []int{1, 0})
}

func checkLargePushedSegment(h *harness) {
	position := h.startStreamingNodeWithLimit(3 * maxPushedTransferCount).Block.Header.Position.GetSuccessor()
	h.chain = h.chain.ExtendAt(position, types.BlockBody{Transfers: h.buildTransfers(1, maxPushedTransferCount)})
	link := h.dialLink(1)
	h.sendFrame(link, (*direct.PushedBlock)(h.chain.GetHead().Block))
	h.waitUntilSynced()
	tooLarge := h.chain.ExtendAt(position.GetSuccessor(), types.BlockBody{Transfers: h.buildTransfers(1, maxPushedTransferCount+1)})
	h.sendFrame(link, (*direct.PushedBlock)(tooLarge.GetHead().Block))
	h.waitForDirectGoodbye("a pushed segment with too many transfers", link, types.ReasonProtocolViolation)
}

// checkPublishedSegment has the node build a segment that gets no certificate. If it has a link to every member, its gossip must wait.
func checkPublishedSegment(h *harness, isEveryMemberLinked bool) {
	initial := h.startStreamingNode()
	signer, observer := h.attachSigner(initial.Block.Header.Proposer), h.connectPeer("block")
	links := []*directClient{h.dialLink(0), h.dialLink(1), h.dialLink(1), h.dialLink(2)}
	if isEveryMemberLinked {
		links = append(links, h.dialLink(unstakedMember))
	}
	h.expectSubmission("before the request", h.buildTransfers(1, 1), "pending")
	block := h.requestNextSegment(signer, links[1], initial)
	signed := h.SignHeader(initial.State, block.Header)
	block.Signature = signed.Signature
	publicationTime := time.Now()
	h.sendFrame(signer, new(direct.PublishHeader(signed)))
	for _, link := range links {
		waitForFrame(h, "the builder pushes its segment", link, func(pushed *direct.PushedBlock) bool {
			return pushed.Header == block.Header && pushed.Signature == block.Signature
		})
	}
	h.waitForMessage("a segment without a certificate", observer, "block", block)
	delay := time.Since(publicationTime)
	h.expectTrue(!isEveryMemberLinked || delay >= streamingInterval, "the node gossiped a pushed segment after %s, expected at least interval=%s",
		delay, streamingInterval)
}

func checkPings(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, segmentIntervalMs: shortSegmentIntervalMs})
	h.isPlaying = true
	link := h.dialLink(1)
	h.waitForPong(link)
	waitForFrame(h, "the node pings a staked foreign member", link, func(*direct.Ping) bool { return true })
}

func checkUnverifiedSums(h *harness) {
	initial := h.startStreamingNode()
	sibling, first, second := h.dialLink(0), h.dialLink(1), h.dialLink(2)
	h.sendFrame(first, h.buildUnverifiedSum(initial.GetVoteData(), 1, 4))
	h.sendFrame(second, h.buildSum(initial.GetVoteData(), 2, 5))
	h.expectNoCertificate("from an unverified sum for an initial segment", sibling, initial.GetVoteData())

	segment := h.importNextSegment()
	for _, data := range []types.VoteData{segment.GetVoteData(), getFinalizeData(segment)} {
		h.sendFrame(first, h.buildUnverifiedSum(data, 1, 4))
		h.sendFrame(h.dialLink(0), h.buildUnverifiedSum(data, 0, 3))
		h.expectNoCertificate("from an own link's unverified sum", sibling, data)
		h.sendFrame(second, h.buildUnverifiedSum(data, 2, 5))
		waitForEqualFrame(h, "the node collects unverified sums", sibling, h.buildCertificate(data, 1, 2, 4, 5))
	}
	h.waitForFinalized("the finalize round's proof finalizes the segment", segment)
}

func checkInvalidUnverifiedSum(h *harness) {
	h.startStreamingNode()
	segment := h.importNextSegment()
	sibling, sender, sendersSibling, other := h.dialLink(0), h.dialLink(1), h.dialLink(1), h.dialLink(2)
	data := segment.GetVoteData()
	forged := h.buildUnverifiedSum(data, 1)
	forged.Votes.Commit.Bits[4] = true
	h.sendFrame(sender, forged)
	h.sendFrame(other, h.buildUnverifiedSum(data, 2, 5))
	for _, link := range []*directClient{sender, sendersSibling} {
		waitForEqualFrame(h, "each link of the member gets a refusal", link, &direct.SumRefusal{})
	}
	for range 4 {
		h.sendFrame(sendersSibling, h.buildUnverifiedSum(data, 1, 4))
	}
	h.waitForPong(sendersSibling)
	h.expectNoCertificate("from an invalid sum, or from a refused member's unverified one", sibling, data)
	refusalCount := len(getMessages[*direct.SumRefusal](sendersSibling))
	h.expectTrue(refusalCount <= 2, "refusal count=%d on one link in one slot, expected the first and at most one answer", refusalCount)
	expectEqual(h, "count of refusals to another member", len(getMessages[*direct.SumRefusal](other)), 0)
	h.sendFrame(sender, h.buildSum(data, 1, 4))
	waitForEqualFrame(h, "the sender is not banned, and its verified sum counts", sibling, h.buildCertificate(data, 1, 2, 4, 5))

	forged = h.buildUnverifiedSum(getFinalizeData(segment), 1)
	forged.Votes.Commit.Bits[4] = true
	h.sendFrame(sender, (*direct.MemberSum)(forged))
	h.sendFrame(other, h.buildUnverifiedSum(getFinalizeData(segment), 2, 5))
	h.waitForDirectGoodbye("an invalid sum in frame 19", sender, types.ReasonProtocolViolation)
}

// checkEarlyFlush has three of the member's four groups vote half a tick before the last. A node that waits for a tick
// flushes only the full sum. So may one that gets no CPU time, and each segment is another attempt.
func checkEarlyFlush(h *harness) {
	const attemptCount, halfTick = 5, longSlotDuration / 240
	h.startReadyNodeOn(networkOptions{
		clockSlot: 4, slotDuration: longSlotDuration, segmentIntervalMs: uint64(streamingInterval.Milliseconds()), extraGroupCount: 6,
	})
	h.extendAt(4)
	h.waitUntilSynced()
	relay, collector := h.dialLink(0), h.dialLink(1)
	for range attemptCount {
		data := h.pushSegment(relay, 1).GetVoteData()
		lastVote := h.buildVote(9, data)
		h.sendInOrder(relay, h.buildVote(0, data), h.buildVote(3, data), h.buildVote(6, data))
		h.requireNoError(sdk.Sleep(h.ctx, halfTick), "wait")
		h.sendFrame(relay, lastVote)
		waitForEqualFrame(h, "the node flushes the full sum", collector, h.buildUnverifiedSum(data, 0, 3, 6, 9))
		if countFrames(collector, h.buildUnverifiedSum(data, 0, 3, 6)) > 0 {
			return
		}
	}
	h.addFailure("in %d rounds the node did not flush three quarters of its member's weight within %s, expected at once", attemptCount, halfTick)
}

func checkRefusedSender(h *harness) {
	initial := h.startStreamingNode()
	signers, collector := map[uint64]*directClient{0: h.attachSigner(0), 3: h.attachSigner(3)}, h.dialLink(1)
	submitVotes := func(data types.VoteData) {
		for groupID, signer := range signers {
			h.submitVote(signer, h.buildVote(groupID, data), true)
		}
	}
	submitVotes(initial.GetVoteData())
	waitForEqualFrame(h, "an initial segment's sum is verified", collector, h.buildSum(initial.GetVoteData(), 0, 3))
	segment := h.importNextSegment()
	submitVotes(segment.GetVoteData())
	waitForEqualFrame(h, "a later segment's sum is unverified", collector, h.buildUnverifiedSum(segment.GetVoteData(), 0, 3))
	unverifiedCount := len(getMessages[*direct.UnverifiedSum](collector))
	h.sendFrame(collector, &direct.SumRefusal{})
	waitForEqualFrame(h, "after a refusal the node flushes that round again, verified", collector, h.buildSum(segment.GetVoteData(), 0, 3))
	submitVotes(getFinalizeData(segment))
	waitForEqualFrame(h, "a cautious node verifies the next round's sum", collector, h.buildSum(getFinalizeData(segment), 0, 3))
	expectEqual(h, "count of unverified sums after the refusal", len(getMessages[*direct.UnverifiedSum](collector)), unverifiedCount)
}

// checkInvalidOwnVote completes a quorum with an own claim that has an invalid vote.
func checkInvalidOwnVote(h *harness) {
	h.startStreamingNode()
	data := h.importNextSegment().GetVoteData()
	relay, collector, other := h.dialLink(0), h.dialLink(1), h.dialLink(2)
	forged := h.buildVote(3, data)
	forged.Signature = h.buildVote(1, data).Signature
	h.sendFrame(relay, forged)
	h.waitForPong(relay)
	h.submitVote(h.attachSigner(0), h.buildVote(0, data), true)
	waitForFrame(h, "the node sends its sum unverified", collector, func(*direct.UnverifiedSum) bool { return true })
	h.sendFrame(collector, h.buildSum(data, 1, 4))
	waitForEqualFrame(h, "the node finds the invalid vote, and flushes the other", collector, h.buildSum(data, 0))
	h.expectNoCertificate("with an invalid vote", relay, data)
	h.sendFrame(other, h.buildSum(data, 2))
	waitForEqualFrame(h, "the valid vote counts", relay, h.buildCertificate(data, 0, 1, 2, 4))
	for _, sum := range getMessages[*direct.MemberSum](collector) {
		err := transition.CheckCertificateSignatures(h.Chain, h.getState().Core.Sets, requireValue(sum.Votes.Compress())(h))
		h.expectTrue(err == nil, "the node sent an invalid sum in frame 19: %v", err)
	}
}
