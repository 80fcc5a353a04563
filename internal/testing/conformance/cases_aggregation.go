package conformance

import (
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/consensus"
)

// These cases assert only lower bounds on time, and counts for the elapsed time, so load cannot fail them.

const (
	// aggregationStep is the step of AGG-1.
	aggregationStep = slotDuration / 24
	// aggregationTolerance allows for a node that rounds steps and readings of its clock to milliseconds.
	aggregationTolerance = aggregationStep / 2
)

// getAggregationDelay returns the shortest time for which the timer of AGG-2 may run.
func getAggregationDelay(turn int) time.Duration {
	return time.Duration(4+2*turn)*aggregationStep - aggregationTolerance
}

// getVotersByPrecedence returns the groups of the node's subnet by ascending precedence for target's votes (AGG-1).
func getVotersByPrecedence(target consensus.Snapshot) []uint64 {
	groupIDs := []uint64{0, 2, 3, 5}
	firstIndex := target.Block.Header.Slot % uint64(len(groupIDs))
	return append(groupIDs[firstIndex:], groupIDs[:firstIndex]...)
}

// checkAggregationTimer checks the delay of turn 4, and then of turn 2 with two gossiped votes before the node's own.
func checkAggregationTimer(h *harness) {
	h.startReadyNode(0)
	observer, sender := h.connectPeer("aggregate", "vote_0"), h.connectPeer()
	expectDelay := func(turn int, start time.Time, target consensus.Snapshot, groupIDs ...uint64) {
		h.waitForMessage("AGG-2: the node publishes its candidate", observer, "aggregate", h.buildAggregate(0, target, groupIDs...))
		elapsed := time.Since(start)
		h.expect(elapsed >= getAggregationDelay(turn), "AGG-2: with turn=%d the node published after %s, expected at least %s", turn, elapsed, getAggregationDelay(turn))
	}
	head := h.chain.GetHead()
	vote := h.signVote(0, head.GetVoteData())
	start := time.Now()
	h.publish(sender, "vote_0", vote)
	expectDelay(4, start, head, 0)

	head = h.extendAt(h.waitForNewSlot())
	h.waitUntilSynced()
	voters := getVotersByPrecedence(head)[:3]
	signer := h.attachSigner(voters[2])
	first, second, own := h.signVote(voters[0], head.GetVoteData()), h.signVote(voters[1], head.GetVoteData()), h.signVote(voters[2], head.GetVoteData())
	start = time.Now()
	h.publish(sender, "vote_0", first)
	h.publish(sender, "vote_0", second)
	h.waitForMessage("the node forwards a vote", observer, "vote_0", first)
	h.waitForMessage("the node forwards a vote", observer, "vote_0", second)
	h.sendFrame(signer, newSubmitVote(own))
	expectDelay(2, start, head, voters...)
}

// checkOwnVoteAggregation has all four groups of a subnet vote through the node, which publishes one
// aggregate, and another only for each expiry of the timer before the last vote.
func checkOwnVoteAggregation(h *harness) {
	h.startReadyNode(0)
	observer, head := h.connectPeer("aggregate"), h.chain.GetHead()
	voters := getVotersByPrecedence(head)
	var signers []*directClient
	var votes []*direct.SubmitVote
	for _, groupID := range voters {
		signers, votes = append(signers, h.attachSigner(groupID)), append(votes, newSubmitVote(h.signVote(groupID, head.GetVoteData())))
	}
	complete := h.buildAggregate(0, head, voters...)
	start := time.Now()
	for index, signer := range signers {
		h.sendFrame(signer, votes[index])
	}
	h.waitForMessage("AGG-3: the node publishes the complete aggregate", observer, "aggregate", complete)
	elapsed := time.Since(start)
	h.waitSlots(1)
	count, maxCount := len(observer.Observe().Messages), 1+int(elapsed/getAggregationDelay(0))
	h.expect(count <= maxCount, "AGG-2: the node published %d aggregates in %s, expected at most %d", count, elapsed, maxCount)
}

// checkAggregationWithoutImprovement has another node aggregate first. The node publishes only once it has more votes.
func checkAggregationWithoutImprovement(h *harness) {
	h.startReadyNode(0)
	observer, sender, head := h.connectPeer("aggregate"), h.connectPeer(), h.chain.GetHead()
	h.expectRelayed(sender, observer, "aggregate", h.buildAggregate(0, head, 3, 5))
	for _, groupID := range []uint64{0, 2} {
		h.publish(sender, "vote_0", h.signVote(groupID, head.GetVoteData()))
	}
	h.waitSlots(1)
	expectEqual(h, "AGG-2: count of aggregates while the candidate does not improve", len(observer.Observe().Messages), 1)
	h.publish(sender, "vote_0", h.signVote(3, head.GetVoteData()))
	h.waitForMessage("AGG-2: the node publishes a candidate that improves", observer, "aggregate", h.buildAggregate(0, head, 0, 2, 3))
}
