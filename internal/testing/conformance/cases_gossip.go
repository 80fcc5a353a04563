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

var allTopics = []string{"block", "manifest", "preview", "route", "operation", "block_evidence", "vote_evidence"}

func getGossipCases() []testCase {
	return []testCase{
		{"gossip/subscriptions", "GOSSIP-1 GOSSIP-3", checkSubscriptions},
		{"gossip/relay", "GOSSIP-1 GOSSIP-2 REQ-ROUTES-1 FORWARD-1", checkRelay},
		{"gossip/message_id", "GOSSIP-1", checkMessageID},
		{"gossip/evidence", "GOSSIP-BLOCK-3", checkEvidence},
		{"gossip/scoring", "NET-SCORE-1 GOSSIP-4", checkScoring},
		{"gossip/divergence", "FC-DIVERGE-1 FC-DIVERGE-2 FC-DIVERGE-3 API-READY-1", checkDivergence},
	}
}

func (h *harness) publishValue(sender *testpeer.Peer, topic string, value any) {
	h.requireNoError(sender.Publish(topic, ssz.MarshalUnchecked(value)), "publish on "+topic)
}

// gossipBlock adds a block of the current slot that only gossip delivers.
func (h *harness) gossipBlock(sender *testpeer.Peer) consensus.Snapshot {
	h.chain = h.chain.ExtendCertified(h.waitForNewSlot(), types.BlockBody{})
	h.publishValue(sender, "block", h.chain.GetHead().Block)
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

// countMessagesExceptHead leaves out the valid head, which the node gossips if it has fetched it and lacks its certificate (POLL-ECHO-1).
func (h *harness) countMessagesExceptHead(observer *testpeer.Peer) int {
	head := ssz.MarshalUnchecked(h.chain.GetHead().Block)
	return len(slices.DeleteFunc(slices.Clone(observer.Observe().Messages), func(message testpeer.Message) bool {
		return message.Topic == "block" && bytes.Equal(message.Data, head)
	}))
}

func (h *harness) waitForMessage(description string, observer *testpeer.Peer, topic string, value any) {
	h.waitUntil(description+" on topic "+topic, func() bool { return countMessages(observer, topic, value) > 0 })
}

func (h *harness) expectRelayed(sender, observer *testpeer.Peer, topic string, value any) {
	h.publishValue(sender, topic, value)
	h.waitForMessage("the node forwards a valid message", observer, topic, value)
}

func (h *harness) signVote(groupID uint64, data types.VoteData) *types.SignedVote {
	return new(h.SignVote(h.getState(), groupID, types.Vote{Data: data, Commit: true}))
}

func (h *harness) getProposer(slot uint64) uint64 {
	return h.GetProposer(&h.getState().Core, slot)
}

func (h *harness) buildRoute(slot uint64, key types.EdKey, address string) *types.SignedRoute {
	route := types.Route{GroupID: h.getProposer(slot), Slot: slot, Sequence: 1, Nodes: []types.RouteNode{{PublicKey: key, DirectAddress: []byte(address)}}}
	return new(h.SignRoute(h.getState(), route))
}

func (h *harness) waitForSubscriptions(peer *testpeer.Peer) {
	h.waitUntilNoError("GOSSIP-3", func() error {
		subscriptions := peer.Observe().Subscriptions
		maps.DeleteFunc(subscriptions, func(_ string, isSubscribed bool) bool { return !isSubscribed })
		return compareValues("subscriptions", slices.Sorted(maps.Keys(subscriptions)), slices.Sorted(slices.Values(allTopics)))
	})
}

func checkSubscriptions(h *harness) {
	h.startReadyNode(0)
	h.waitForSubscriptions(h.peer)
}

func checkRelay(h *harness) {
	h.startReadyNode(0)
	sender, observer := h.connectPeer(), h.connectPeer(allTopics...)
	head := h.gossipBlock(sender)
	h.waitForMessage("the node forwards a valid block", observer, "block", head.Block)
	h.waitUntilSynced()
	h.expectRelayed(sender, observer, "operation", new(h.BuildOperation(head.State, 0, types.Issue{Account: 1, Amount: 1})))
	h.expectRelayed(sender, observer, "block_evidence", new(h.BuildBlockEvidence(head.State, 2, 1)))
	h.expectRelayed(sender, observer, "vote_evidence", new(h.BuildVoteEvidence(head.State, 3, 1)))
	route := h.buildRoute(h.getClockSlot()+8, h.node.peerAddress.PublicKey, h.node.directAddress)
	h.expectRelayed(sender, observer, "route", route)
	err := h.checkResponse(observer, testpeer.Frame{Kind: testpeer.RequestRoutes}, []testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, route)})
	h.expectTrue(err == nil, "REQ-ROUTES-1: %v", err)
	operation := h.BuildOperation(head.State, 1, types.RevokeCredential{Serial: 1})
	requireValue(h.node.SubmitOperation(h.ctx, operation))(h)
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

func checkEvidence(h *harness) {
	h.startReadyNode(0)
	sender, observer := h.connectPeer(), h.connectPeer("block", "block_evidence")
	slot := h.waitForNewSlot()
	first, second := h.chain.Extend(slot, types.BlockBody{}).GetHead(), h.chain.ExtendCertified(slot, types.BlockBody{}).GetHead()
	h.expectRelayed(sender, observer, "block", first.Block)
	h.expectRelayed(sender, observer, "block", second.Block)
	h.waitForMessage("the node publishes evidence", observer, "block_evidence",
		&types.BlockEvidence{First: first.Block.SignedHeader(), Second: second.Block.SignedHeader()})
}

// expectBanned waits for Goodbye with reason 5, and checks that the node then refuses the key.
func (h *harness) expectBanned(description string, peer *testpeer.Peer) {
	h.waitForGoodbye("NET-SCORE-1: "+description, peer, types.ReasonProtocolViolation)
	h.waitUntil(description+": the node disconnects", func() bool { return !peer.IsConnected() })
	_ = peer.Connect(h.node.peerAddress) // The node may refuse the handshake, or the session after it.
	response, _ := peer.Request(h.newTimeoutContext(), testpeer.Frame{Kind: testpeer.RequestPeers})
	expectEqual(h, "NET-SCORE-1: "+description+": response frame count after reconnecting", len(response), 0)
}

func checkScoring(h *harness) {
	h.startReadyNode(1)
	observer, valid := h.connectPeer("block"), h.chain.Extend(4, types.BlockBody{}).GetHead().Block
	sendBlocks := func(peer *testpeer.Peer, count int, edit func(*types.BlockHeader)) {
		for range count {
			forged := *valid
			forged.Header.StateRoot = types.Root(h.Keys.NewEdKey())
			edit(&forged.Header)
			_ = peer.Publish("block", ssz.MarshalUnchecked(&forged)) // A ban closes the stream.
			h.waitOneInterval()
		}
	}
	tolerated := h.connectPeer()
	sendBlocks(tolerated, 20, func(header *types.BlockHeader) { header.Position = types.NewPlainPosition(1 << 30) })
	sendBlocks(tolerated, 20, func(header *types.BlockHeader) { header.Position = types.NewPlainPosition(0) })
	sendBlocks(tolerated, 9, func(*types.BlockHeader) {})
	h.waitForMetric(gossipMetric, 40, "block", "ignore")
	h.waitForMetric(gossipMetric, 9, "block", "reject")
	h.expectNotPenalized("40 ignored and 9 rejected messages", tolerated)

	banned := h.connectPeer()
	sendBlocks(banned, 40, func(*types.BlockHeader) {})
	h.expectBanned("40 blocks with bad signatures", banned)
	h.node.waitForLogLine("NET-SCORE-1", banned, "bad_block_signature|GOSSIP-BLOCK-5|STF-HEADER-4|reject")
	h.waitForMetric("puddlewick_banned_peers_total", 1)
	expectEqual(h, "count of forwarded invalid blocks", h.countMessagesExceptHead(observer), 0)
	// The forged blocks must not have used up the proposer's slot.
	h.expectRelayed(tolerated, observer, "block", valid)
}

func checkDivergence(h *harness) {
	h.startReadyNode(15)
	sender, parent := h.connectPeer(), h.chain.GetHead()
	var failed consensus.Snapshot
	const failedCount = 12 // As rejections, these would ban the sender.
	for slot := uint64(4); slot < 4+failedCount; slot++ {
		valid := h.chain.Extend(slot, types.BlockBody{}).GetHead()
		failed = h.Remember(h.Alter(valid.Block, func(b *types.SignedBlock) { b.Header.StateRoot[0] ^= 1 }), valid.State)
		h.publishValue(sender, "block", failed.Block)
	}
	h.waitUntil("puddlewick_failed_blocks_total counts each failed block", func() bool {
		return h.node.readMetrics().sumValues("puddlewick_failed_blocks_total") >= failedCount
	})
	h.expectNotPenalized("failed blocks", sender)
	h.waitUntilSynced()

	// Plain votes certify the block and finalize nothing.
	link := h.dialLink(1)
	h.sendCertificate(link, h.Certify(failed, nil, []uint64{0, 2, 3, 5}))
	h.waitForState("a certificate for a failed block", sdk.NodeDiverged)
	h.waitForDirectGoodbye("a diverged node leaves the grid", link, types.ReasonNotReady)
	h.expectStatus(h.node.sendGet("/eth/v1/node/health"), http.StatusServiceUnavailable)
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
	h.connectVoucher()
	h.extendBy(1)
	h.finalizeHead() // The failed block can no longer descend from the finalized block.
}
