package conformance

import (
	"bytes"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const gossipMetric = "puddlewick_gossip_messages_total"

var globalTopics = []string{"block", "manifest", "aggregate", "route", "operation", "block_evidence", "vote_evidence"}

func getGossipCases() []testCase {
	return []testCase{
		{"gossip/subscriptions", "GOSSIP-1 GOSSIP-3", checkSubscriptions},
		{"gossip/relay", "GOSSIP-1 GOSSIP-2 REQ-ROUTES-1 FORWARD-1", checkRelay},
		{"gossip/message_id", "GOSSIP-1", checkMessageID},
		{"gossip/aggregation", "AGG-2 AGG-4 FC-FINAL-2", checkAggregation},
		{"gossip/aggregation_timer", "AGG-1 AGG-2", checkAggregationTimer},
		{"gossip/aggregation_own_votes", "AGG-1 AGG-2 AGG-3", checkOwnVoteAggregation},
		{"gossip/aggregation_no_improvement", "AGG-2", checkAggregationWithoutImprovement},
		{"gossip/evidence", "GOSSIP-BLOCK-3 GOSSIP-VOTE-5", checkEvidence},
		{"gossip/scoring", "NET-SCORE-1 GOSSIP-4", checkScoring},
		{"gossip/divergence", "FC-DIVERGE-1 FC-DIVERGE-2 FC-DIVERGE-3 API-READY-1", checkDivergence},
	}
}

func (h *harness) publish(sender *testpeer.Peer, topic string, value any) {
	h.requireNoError(sender.Publish(topic, ssz.MarshalUnchecked(value)), "publish on "+topic)
}

// gossipBlock adds a block of the current slot that only gossip delivers.
func (h *harness) gossipBlock(sender *testpeer.Peer) consensus.Snapshot {
	h.chain = h.chain.ExtendCertified(h.waitForNewSlot(), types.BlockBody{})
	h.publish(sender, "block", h.chain.GetHead().Block)
	return h.chain.GetHead()
}

func countMessages(observer *testpeer.Peer, topic string, value any) (count int) {
	data := ssz.MarshalUnchecked(value)
	for _, message := range observer.Observe().Messages {
		if message.Topic == topic && bytes.Equal(message.Data, data) {
			count++
		}
	}
	return count
}

func (h *harness) waitForMessage(description string, observer *testpeer.Peer, topic string, value any) {
	h.waitUntil(description+" on topic "+topic, func() bool { return countMessages(observer, topic, value) > 0 })
}

func (h *harness) expectRelayed(sender, observer *testpeer.Peer, topic string, value any) {
	h.publish(sender, topic, value)
	h.waitForMessage("the node forwards a valid message", observer, topic, value)
}

func (h *harness) signVote(groupID uint64, data types.VoteData) *types.SignedVote {
	return new(h.SignVote(h.getState(), groupID, types.Vote{Data: data, Commit: true}))
}

func (h *harness) buildAggregate(subnet uint64, target consensus.Snapshot, groupIDs ...uint64) *subnetAggregate {
	return &subnetAggregate{Subnet: subnet, Certificate: h.Certify(target, groupIDs, nil)}
}

func (h *harness) getProposer(slot uint64) uint64 {
	return h.GetProposer(&h.getState().Core, slot)
}

func (h *harness) buildRoute(slot uint64, key types.EdKey, address string) *types.SignedRoute {
	route := types.Route{GroupID: h.getProposer(slot), Slot: slot, Sequence: 1, Nodes: []types.RouteNode{{PublicKey: key, DirectAddress: []byte(address)}}}
	return new(h.SignRoute(h.getState(), route))
}

func (h *harness) waitForSubscriptions(peer *testpeer.Peer, subnetTopics ...string) {
	h.waitUntilNoError("GOSSIP-3", func() error {
		subscriptions := peer.Observe().Subscriptions
		maps.DeleteFunc(subscriptions, func(_ string, isSubscribed bool) bool { return !isSubscribed })
		return compare("subscriptions", slices.Sorted(maps.Keys(subscriptions)), slices.Sorted(slices.Values(append(subnetTopics, globalTopics...))))
	})
}

func checkSubscriptions(h *harness) {
	h.startReadyNode(0)
	h.waitForSubscriptions(h.peer, "vote_0")
	signer := h.attachSigner(1)
	h.waitForSubscriptions(h.peer, "vote_0", "vote_1")
	signer.Close()
	h.waitForSubscriptions(h.peer, "vote_0")
}

func checkRelay(h *harness) {
	h.startReadyNode(0)
	sender, observer := h.connectPeer(), h.connectPeer(append([]string{"vote_0"}, globalTopics...)...)
	head := h.gossipBlock(sender)
	h.waitForMessage("the node forwards a valid block", observer, "block", head.Block)
	h.waitUntilSynced()
	h.expectRelayed(sender, observer, "vote_0", h.signVote(0, head.GetVoteData()))
	h.expectRelayed(sender, observer, "aggregate", h.buildAggregate(1, head, 1))
	h.expectRelayed(sender, observer, "operation", new(h.BuildOperation(head.State, 0, types.Issue{Account: 1, Amount: 1})))
	h.expectRelayed(sender, observer, "block_evidence", new(h.BuildBlockEvidence(head.State, 2, 1)))
	h.expectRelayed(sender, observer, "vote_evidence", new(h.BuildVoteEvidence(head.State, 3, 1)))
	route := h.buildRoute(h.getClockSlot()+8, h.node.peerAddress.PublicKey, h.node.directAddress)
	h.expectRelayed(sender, observer, "route", route)
	err := h.checkResponse(observer, testpeer.Frame{Kind: testpeer.RequestRoutes}, []testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, route)})
	h.expect(err == nil, "REQ-ROUTES-1: %v", err)
	operation := h.BuildOperation(head.State, 1, types.RevokeCredential{Serial: 1})
	must(h.node.SubmitOperation(h.ctx, operation))(h)
	h.waitForMessage("the node publishes an operation from the API", observer, "operation", &operation)
}

// checkMessageID requests a block by its message id. The requester has no subscription, so it receives
// only answers to IWANT. Each slot has a new block, because the message cache lasts only a few heartbeats.
func checkMessageID(h *harness) {
	h.startReadyNode(0)
	sender, requester := h.connectPeer("block"), h.connectPeer()
	blocks := []*types.SignedBlock{h.gossipBlock(sender).Block}
	h.waitUntil("GOSSIP-1: the node answers an IWANT for the first 20 bytes of sha256(topic ++ 0x00 ++ data)", func() bool {
		if h.getClockSlot() > h.getHeadSlot() {
			blocks = append(blocks, h.gossipBlock(sender).Block)
		}
		return slices.ContainsFunc(blocks, func(block *types.SignedBlock) bool {
			h.requireNoError(requester.RequestMessage("block", ssz.MarshalUnchecked(block)), "send an IWANT")
			return countMessages(requester, "block", block) > 0
		})
	})
}

// checkAggregation finalizes from votes alone, with no aggregator in the node's subnet but the node.
func checkAggregation(h *harness) {
	h.startReadyNode(0)
	observer := h.connectPeer("aggregate")
	sender, head, finalized := h.connectPeer(), h.chain.GetHead(), h.chain.GetFinalized()
	for _, groupID := range []uint64{0, 2, 3} {
		h.publish(sender, "vote_0", h.signVote(groupID, head.GetVoteData()))
	}
	h.waitForMessage("the node publishes the aggregate of its subnet's votes", observer, "aggregate", h.buildAggregate(0, head, 0, 2, 3))
	expectEqual(h, "finalized block with half of the stake's votes", must(h.node.GetHeader(h.ctx, sdk.Finalized))(h).Root, finalized.Block.Root())
	h.publish(sender, "aggregate", h.buildAggregate(1, head, 4))
	h.waitUntilNoError("two thirds of the stake finalize", func() error { return h.checkHasReached(sdk.Finalized, h.chain.Blocks[2]) })
	expectSameRoot(h, "finalized record", must(h.node.GetLatestFinalityProof(h.ctx))(h), new(h.BuildRecord(head, []uint64{0, 2, 3, 4})))
}

func checkEvidence(h *harness) {
	h.startReadyNode(0)
	sender, observer := h.connectPeer(), h.connectPeer("block", "vote_0", "block_evidence", "vote_evidence")
	slot := h.waitForNewSlot()
	first, second := h.chain.Extend(slot, types.BlockBody{}).GetHead(), h.chain.ExtendCertified(slot, types.BlockBody{}).GetHead()
	h.expectRelayed(sender, observer, "block", first.Block)
	h.expectRelayed(sender, observer, "block", second.Block)
	h.waitForMessage("the node publishes evidence", observer, "block_evidence", &types.BlockEvidence{First: first.Block.SignedHeader(), Second: second.Block.SignedHeader()})
	voter := uint64(0)
	if first.Block.Header.Proposer == voter { // Only one item is held against each group.
		voter = 2
	}
	evidence := types.VoteEvidence{First: *h.signVote(voter, first.GetVoteData()), Second: *h.signVote(voter, second.GetVoteData())}
	h.expectRelayed(sender, observer, "vote_0", &evidence.First)
	h.expectRelayed(sender, observer, "vote_0", &evidence.Second)
	h.waitForMessage("the node publishes evidence", observer, "vote_evidence", &evidence)
}

// expectBanned waits for Goodbye with reason 5, and checks that the node then refuses the key.
func (h *harness) expectBanned(description string, peer *testpeer.Peer) {
	h.waitForGoodbye("NET-SCORE-1: "+description, peer, direct.ReasonProtocolViolation)
	h.waitUntil(description+": the node disconnects", func() bool { return !peer.IsConnected() })
	_ = peer.Connect(h.node.peerAddress) // The node may refuse the handshake, or the session after it.
	response, _ := peer.Request(h.newTimeoutContext(), testpeer.Frame{Kind: testpeer.RequestPeers})
	expectEqual(h, "NET-SCORE-1: "+description+": response frame count after reconnecting", len(response), 0)
}

func checkScoring(h *harness) {
	h.startReadyNode(0)
	observer, data := h.connectPeer("vote_0"), h.chain.GetHead().GetVoteData()
	sendVotes := func(peer *testpeer.Peer, count int, edit func(*types.SignedVote)) {
		for range count {
			vote := h.signVote(0, data)
			vote.Vote.Data.BlockRoot = types.Root(h.Keys.NewEdKey())
			edit(vote)
			_ = peer.Publish("vote_0", ssz.MarshalUnchecked(vote)) // A ban closes the stream.
		}
	}
	tolerated := h.connectPeer()
	sendVotes(tolerated, 20, func(v *types.SignedVote) { v.Vote.Data.Slot = 1 << 30 })
	sendVotes(tolerated, 20, func(v *types.SignedVote) { v.Vote.Data.SetsRoot = types.Root{1} })
	sendVotes(tolerated, 9, func(*types.SignedVote) {})
	h.waitForMetric(gossipMetric, 40, "vote", "ignore")
	h.waitForMetric(gossipMetric, 9, "vote", "reject")
	h.expectNotPenalized("40 ignored and 9 rejected messages", tolerated)

	banned := h.connectPeer()
	sendVotes(banned, 40, func(*types.SignedVote) {})
	h.expectBanned("40 votes with bad signatures", banned)
	h.node.waitForLogLine("NET-SCORE-1", banned, "bad_vote_signature|GOSSIP-VOTE-6|reject")
	h.waitForMetric("puddlewick_banned_peers_total", 1)
	expectEqual(h, "count of forwarded invalid votes", len(observer.Observe().Messages), 0)
	// The forged votes must not have used up the group's slot.
	h.expectRelayed(tolerated, observer, "vote_0", h.signVote(0, data))
}

func checkDivergence(h *harness) {
	h.startReadyNode(15)
	sender, parent := h.connectPeer(), h.chain.GetHead()
	var failed consensus.Snapshot
	const failedCount = 12 // As rejections, these would ban the sender.
	for slot := uint64(4); slot < 4+failedCount; slot++ {
		valid := h.chain.Extend(slot, types.BlockBody{}).GetHead()
		failed = h.Remember(h.Alter(valid.Block, func(b *types.SignedBlock) { b.Header.StateRoot[0] ^= 1 }), valid.State)
		h.publish(sender, "block", failed.Block)
	}
	h.waitUntil("puddlewick_failed_blocks_total counts each failed block", func() bool { return h.node.readMetrics().sum("puddlewick_failed_blocks_total") >= failedCount })
	h.expectNotPenalized("failed blocks", sender)
	h.waitUntilSynced()

	// Plain votes certify the block and finalize nothing.
	h.publish(sender, "aggregate", &subnetAggregate{Certificate: h.Certify(failed, nil, []uint64{0, 2, 3, 5})})
	h.waitForState("a certificate for a failed block", sdk.NodeDiverged)
	h.expectStatus(h.node.get("/eth/v1/node/health"), http.StatusServiceUnavailable)
	h.expectHeadRefused(sdk.ErrDiverged)
	h.waitForMetric("puddlewick_diverged", 1)
	h.expectCorrectResponses(sender, newBlocksAfterRequest(64, h.GenesisRoot))
	h.expectSignerRefused(direct.StateDiverged)
	directory := filepath.Join(h.node.getDataDirectory(), "diverged", failed.Block.Root().String())
	for name, value := range map[string]any{"pre_state.ssz": parent.State, "block.ssz": failed.Block, "post_state.ssz": failed.State} {
		h.waitUntil("the node writes "+name, func() bool {
			content, err := os.ReadFile(filepath.Join(directory, name))
			return err == nil && bytes.Equal(content, ssz.MarshalUnchecked(value))
		})
	}
	h.extendBy(1)
	h.finalizeHead() // The failed block can no longer descend from the finalized block.
}

type subnetAggregate struct {
	Subnet      uint64
	Certificate types.Certificate
}
