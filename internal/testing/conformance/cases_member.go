package conformance

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// In these cases one member, with any number of node keys, acts against the node.
func getMemberCases() []testCase {
	return []testCase{
		{"member/silent_heads", "SYNC-FETCH-3 SYNC-ROUND-1 SYNC-READY-2 SYNC-ROUND-3", checkFalseHeads},
		{"member/slow_frames", "SYNC-FETCH-3", checkSlowFrames},
		{"member/overwritten_address", "NET-PEERS-1", checkOverwrittenAddress},
		{"member/siblings", "SYNC-FETCH-6", checkSiblings},
		{"member/retired_set", "PROOF-8 FC-FINAL-5 SYNC-RETURN-1", checkRetiredSet},
		{"member/retired_set_with_pin", "SYNC-PIN-1 PROOF-8", func(h *harness) { checkPinnedJoin(h, false) }},
		{"member/own_handoffs_with_pin", "SYNC-PIN-1 PROOF-HANDOFF-2", func(h *harness) { checkPinnedJoin(h, true) }},
		{"member/false_horizon", "SYNC-READY-2", checkFalseHorizon},
		{"member/repeated_blocks", "SYNC-FETCH-2 SYNC-ROUND-1", checkRepeatedBlocks},
		{"member/first_peer", "SYNC-READY-2", checkFirstPeer},
		{"member/quarter_of_the_stake", "SYNC-READY-2 NET-PEERS-6", checkQuarterOfStake},
		{"member/false_clocks", "NET-STATUS-2 NET-MEMBER-1", checkFalseClocks},
		{"member/operation_flood", "GOSSIP-OPERATION-4", checkOperationFlood},
		{"member/padding", "GOSSIP-5", checkPadding},
		{"member/direct_slots", "DIRECT-2", checkDirectSlots},
		{"member/foreign_signers", "SERVE-10", checkForeignSigners},
		{"member/stalled_uploads", "API-LIMIT-2", checkStalledUploads},
		{"member/denied", "CRED-3", checkDeniedMember},
	}
}

// checkFalseClocks has eight peers with a third of the stake report a wrong clock, against two correct ones.
func checkFalseClocks(h *harness) {
	h.startReadyNode(0)
	h.connectMember(2)
	for _, member := range slices.Repeat([]uint64{1, unstakedMember}, 4) {
		options := h.newMemberOptions(member)
		options.ClockOffset = time.Hour
		h.connectExistingPeer(h.startServer(options))
	}
	h.waitSlots(1)
	reportedMs := getMessages[*direct.NodeStatus](h.attachSigner(0))[0].PeerClockMs
	for name, clockMs := range map[string]int64{"NodeStatus": int64(reportedMs), "the API": requireValue(h.node.GetSyncStatus(h.ctx))(h).PeerClockMs} {
		expectEqual(h, "peer clock offset in "+name, time.Until(time.UnixMilli(clockMs)).Round(10*time.Minute), 0)
	}
}

// checkFalseHeads has 4 peers announce heads in the future, and 20 announce better heads and never answer.
// Timeouts for one after the other would take 100 s.
func checkFalseHeads(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 3})
	h.extendBy(3)
	h.peer = h.startServer(h.newMemberOptions(1))
	h.peer.Mute()
	h.node = h.newNode(h.peer)
	h.node.startProcess()
	for index := range uint64(24) {
		options, header := h.newMemberOptions(unstakedMember),
			types.BlockHeader{Position: types.NewPlainPosition(3), JustifiedPosition: types.DecodePosition(1<<20 + index)}
		if index < 4 {
			header.Position = types.NewPlainPosition(1 << 30)
		}
		options.Intercept = func(ctx context.Context, _ testpeer.Frame, _ []testpeer.Frame) []testpeer.Frame {
			<-ctx.Done()
			return nil
		}
		h.connectExistingPeer(h.startPeer(h.newEmptyChain().Append(consensus.Snapshot{Block: &types.SignedBlock{Header: header}}), options))
	}
	h.peer.Unmute()
	h.isPlaying = true
	h.expectJoined()
}

// checkSlowFrames has the first peer to announce 60 blocks send each just within REQ-LIMIT-3's timeout.
func checkSlowFrames(h *harness) {
	const blockCount = 60
	h.startReadyNode(blockCount)
	chain, options := buildBlocks(h.chain, blockCount, (*testpeer.Chain).Extend), h.newMemberOptions(unstakedMember)
	options.FrameDelay = 4 * time.Second
	slow, start := h.connectExistingPeer(h.startPeer(chain, options)), time.Now()
	h.waitUntil("the node requests blocks", func() bool {
		return countRequests(slow, testpeer.RequestBlocksAfter)+countRequests(slow, testpeer.RequestAncestors) > 0
	})
	h.setChain(chain)
	h.waitUntilSynced()
	limit := blockCount * options.FrameDelay / 2
	h.expectTrue(time.Since(start) < limit, "the node synced after %s, expected less than %s", time.Since(start), limit)
}

// checkOverwrittenAddress has a link list another member's node key among its own member's nodes.
func checkOverwrittenAddress(h *harness) {
	h.startReadyNode(0)
	correct, options := h.connectExistingPeer(h.startServer(h.newMemberOptions(1))), h.newMemberOptions(unstakedMember)
	link := h.openLink(options, 1)
	state := newLinkState(options.Hello, 1)
	state.Nodes = append(state.Nodes, state.Nodes[0])
	state.Nodes[1].PublicKey = correct.Address.PublicKey
	h.waitSlots(1)
	h.sendFrame(link, state)
	h.waitSlots(1)
	h.node.stopProcess()
	helloCount := len(correct.Observe().Hellos)
	h.node.startProcess()
	h.waitUntil("after a restart the node dials the key's own address", func() bool { return len(correct.Observe().Hellos) > helloCount })
}

// checkFirstPeer has the first peer serve a block of the current slot on the genesis block.
func checkFirstPeer(h *harness) {
	h.createHistory()
	h.peer = h.startPeer(h.newEmptyChain(), h.newMemberOptions(unstakedMember))
	h.node = h.newNode(h.peer)
	h.node.startProcess()
	for range 5 {
		h.peer.SetChain(h.newEmptyChain().Extend(h.getClockSlot(), types.BlockBody{}))
		h.waitSlots(1)
		h.expectOnlyGenesisFinalized("with a recent block that no certificate vouches for")
	}
	h.expectTrue(!slices.ContainsFunc(h.peer.Observe().Statuses, func(s types.Status) bool { return s.IsReady }), "the node announced is_ready")
	h.connectExistingPeer(h.startServer(h.newMemberOptions(1)))
	h.expectJoined()
}

// checkQuarterOfStake restarts a node whose only peer is as far behind as itself. Neither has stake.
func checkQuarterOfStake(h *harness) {
	h.controlsVouchers = true
	h.nodeMember = unstakedMember
	h.createNetwork(networkOptions{clockSlot: 143})
	h.extendBy(3)
	var entries []types.PeerEntry
	for _, member := range []uint64{1, 2} {
		staked := h.startServer(h.newMemberOptions(member)).Address
		entries = append(entries, newPeerEntry(member, staked.PublicKey, staked.Address))
	}
	var isStakedKnown atomic.Bool
	options := h.newMemberOptions(unstakedMember)
	options.Intercept = func(_ context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind != testpeer.RequestPeers || !isStakedKnown.Load() {
			return response
		}
		return []testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, &types.PeerEntries{Entries: entries})}
	}
	h.peer = h.startServer(options)
	h.node = h.newNode(h.peer)
	h.node.startProcess("--assume-synced")
	formerPeer := h.connectMember(0)
	h.waitUntilSynced()
	h.node.stopProcess()
	formerPeer.Close()
	h.node.startProcess("--target-peers", "1")
	h.expectStaysSyncing("a synced store whose peers have no stake")
	isStakedKnown.Store(true)
	h.waitUntilSynced()
}

// buildRetiredChain returns a chain up to headSlot that the genesis set signs, with money that the correct chain lacks.
// With hasOwnHandoff, that set also hands over to a set of its choice.
func (h *harness) buildRetiredChain(headSlot int, hasOwnHandoff bool) *testpeer.Chain {
	chain := h.newEmptyChain()
	payloads := []types.Payload{types.Issue{Account: 1, Amount: 777_000_000}}
	if hasOwnHandoff {
		payloads = append(payloads, types.ChangeSet{Removed: []uint64{0}})
	}
	for index, payload := range payloads {
		chain = chain.ExtendCertified(uint64(index+1), types.BlockBody{Operations: []types.SignedOperation{h.BuildOperation(chain.GetHead().State, 0, payload)}})
	}
	return buildBlocks(chain, headSlot-len(payloads), (*testpeer.Chain).ExtendCertified)
}

func checkRetiredSet(h *harness) {
	h.startReadyNode(100)
	h.changeValidatorSet()
	h.finalizeHead()
	forgers := []*testpeer.Peer{
		h.startPeer(h.buildRetiredChain(100, false), h.newMemberOptions(unstakedMember)),
		h.startPeer(h.buildRetiredChain(100, true), h.newMemberOptions(unstakedMember)),
	}
	for _, forger := range forgers {
		h.requireNoError(forger.Connect(h.node.peerAddress), "dial the peer port")
		h.waitUntil("SYNC-FETCH-1: the node requests the record", func() bool { return countRequests(forger, testpeer.RequestRecord) > 0 })
	}
	for range 6 {
		h.waitSlots(1)
		h.expectBlock(sdk.Head, h.chain.GetHead(), false)
	}
	h.expectNotPenalized("retired_set", forgers[0])

	// After a restart the node is syncing, and the forger's checkpoint is more than 64 slots ahead.
	h.peer.Mute()
	h.node.stopProcess()
	h.node.startProcess()
	h.connectExistingPeer(h.startPeer(h.buildRetiredChain(100, false), h.newMemberOptions(unstakedMember)))
	h.waitSlots(4)
	h.expectState(sdk.Finalized, h.chain.GetFinalized(), true)
	h.peer.Unmute()
	h.isPlaying = true
	h.expectJoined()
}

// checkPinnedJoin has the only peer serve a retired set's checkpoint, and the pinned block on request.
func checkPinnedJoin(h *harness, hasOwnHandoff bool) {
	h.createHistory()
	correct, pin := h.chain, h.chain.GetCheckpoint(2).Block.Root()
	retired := h.buildRetiredChain(28, hasOwnHandoff)
	checkpointSlot := retired.GetCheckpoint(retired.GetFinalizedEpoch()).Block.Header.Position.GetSlot()
	options, withhold := h.newMemberOptions(unstakedMember), withholdBlocks(newSlotLimit(checkpointSlot))
	options.Intercept = func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind == testpeer.RequestAncestors && bytes.HasPrefix(request.Payload, pin[:]) {
			response, _ = correct.BuildResponse(request) // The peer has recorded an invalid request already.
			return response
		}
		return withhold(ctx, request, response)
	}
	h.peer = h.startPeer(retired, options)
	h.node = h.newNode(h.peer)
	h.node.startProcess(formatPin(pin, 2)...)
	h.waitUntil("the node requests the pinned block", func() bool { return countRequests(h.peer, testpeer.RequestAncestors) > 0 })
	h.expectStaysSyncing("with a checkpoint that the pin excludes")
	h.expectOnlyGenesisFinalized("with a checkpoint that the pin excludes", sdk.ErrSyncing)
	h.connectExistingPeer(h.startServer(h.newMemberOptions(1)))
	h.expectJoined()
	expectSameRoot(h, "stored handoffs", &types.Handoffs{Records: requireValue(h.node.GetHandoffs(h.ctx, 0))(h)}, &h.chain.Handoffs)
}

// checkSiblings has a peer announce six blocks of slot 10 in turn, each on a longer chain than the last.
func checkSiblings(h *harness) {
	const slot = 10
	h.startReadyNode(10)
	observer, peer := h.connectPeer("block_evidence"), h.connectMember(unstakedMember)
	var siblings []*types.SignedBlock
	for index := range 6 {
		chain := buildBlocks(h.chain, index, (*testpeer.Chain).Extend).Extend(slot, types.BlockBody{})
		siblings = append(siblings, chain.GetHead().Block)
		isHead := func() bool { return requireValue(h.node.GetHeader(h.ctx, sdk.Head))(h).Root == siblings[index].Root() }
		peer.SetChain(chain)
		if index < 3 {
			h.waitUntil(fmt.Sprintf("the node imports block %d of one slot", index+1), isHead)
			h.waitSlots(1) // The fetch ends.
			continue
		}
		h.waitSlots(2)
		h.expectTrue(!isHead(), "the node imported block %d of one slot from one member, expected at most 3", index+1)
		if index == 5 {
			h.setChain(chain)
			h.waitUntil("the node imports that block from another member", isHead)
		}
	}
	h.waitForMessage("fetched headers are evidence", observer, "block_evidence",
		&types.BlockEvidence{First: siblings[0].SignedHeader(), Second: siblings[1].SignedHeader()})
}

func checkOperationFlood(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: longSlotDuration})
	flooder, observer := h.connectMember(unstakedMember), h.connectPeer("operation")
	build := func(member, serial uint64) *types.SignedOperation {
		return new(h.BuildOperation(h.getState(), member, types.RevokeCredential{Serial: serial}))
	}
	for serial := range uint64(2) {
		h.expectRelayed(flooder, observer, "operation", build(unstakedMember, serial))
	}
	for serial := range uint64(50) {
		h.publishValue(flooder, "operation", build(unstakedMember, 2+serial))
	}
	refusal := h.node.sendPost("/puddlewick/v1/operations", sszType, ssz.MarshalUnchecked(build(unstakedMember, 100)))
	if h.getClockSlot() == 3 {
		h.expectError(refusal, http.StatusTooManyRequests, sdk.ErrRateLimited)
	}
	h.waitSlots(1)
	count, limit := len(observer.Observe().Messages), 2*int(h.getClockSlot()-2)
	h.expectTrue(count <= limit, "the node forwarded %d operations of one member, expected at most %d", count, limit)
	h.expectRelayed(flooder, observer, "operation", build(1, 0))
}

func checkPadding(h *harness) {
	h.startReadyNode(1)
	padder, observer := h.connectMember(unstakedMember), h.connectPeer("block")
	block := h.chain.ExtendCertified(4, types.BlockBody{}).GetHead().Block
	for _, paddingBytes := range []int{1, 500_000} {
		_ = padder.PublishPadded("block", ssz.MarshalUnchecked(block), paddingBytes) // The node may end the stream.
	}
	h.waitSlots(1)
	expectEqual(h, "count of forwarded padded messages", h.countMessagesExceptHead(observer), 0)
	h.expectRelayed(h.peer, observer, "block", block)
}

// checkDirectSlots has four members open more connections than the node keeps for all foreign members.
func checkDirectSlots(h *harness) {
	const memberLimit, foreignLimit = 256, 1024
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: longSlotDuration, isProduction: true, extraMemberCount: 2})
	var clients []*directClient
	for _, member := range []uint64{2, 3, 4, 5} {
		for range memberLimit + 4 {
			clients = append(clients, h.connectDirect(member, types.RoleNode))
		}
		h.waitUntilNoError("the limit for one member", func() error {
			return compareValues("open connections", countOpen(clients[len(clients)-memberLimit-4:]), memberLimit)
		})
	}
	correct := h.connectDirect(1, types.RoleNode)
	h.waitUntilNoError("another member's connection replaces one", func() error { return compareValues("open connections", countOpen(clients), foreignLimit-1) })
	expectEqual(h, "open connections of a signer, a link and a forwarder", countOpen([]*directClient{h.attachSigner(0), h.dialLink(1), correct}), 3)
}

func checkForeignSigners(h *harness) {
	data := h.startGridNode().GetVoteData()
	for member, description := range []string{"an own signer for another member's group", "another member's signer"} {
		signer := h.connectDirect(uint64(member), types.RoleSigner)
		_ = signer.Send(&direct.Attach{GroupID: 1}) // The node may have refused the credential already.
		h.waitForDirectGoodbye(description, signer, types.ReasonBadCredential)
		expectEqual(h, description+": count of offers", len(getMessages[*direct.Offer](signer)), 0)
	}
	for _, message := range []direct.Message{&direct.SubmitVote{Vote: types.PointVote(*h.buildVote(3, data))},
		&direct.SubmitRoute{Route: types.Route{GroupID: 3}}} {
		signer := h.attachSigner(0)
		h.sendFrame(signer, message)
		h.waitForDirectGoodbye(fmt.Sprintf("a frame of kind=%d by another group", message.FrameKind()), signer, types.ReasonProtocolViolation)
	}
}

// checkStalledUploads leaves 32 of member 1's requests one byte short of 8 MiB. The node may refuse
// them all, so further ones of decreasing sizes follow one at a time, and fill what is left of its bound.
func checkStalledUploads(h *harness) {
	h.startTLSNode()
	token, config := h.newIssuer(1).IssueToken(2), &tls.Config{RootCAs: h.node.transport.base.TLSClientConfig.RootCAs, ServerName: "127.0.0.1"}
	startUploads := func(count, bodyBytes int) {
		headers := fmt.Sprintf("Authorization: Bearer %s\r\nContent-Length: %d", token, bodyBytes)
		request := slices.Concat(h.formatPost(headers), bytes.Repeat([]byte{' '}, bodyBytes-1))
		for _, socket := range h.openSockets(h.node.httpAddress, count, nil) {
			go func() { _, _ = tls.Client(socket, config).Write(request) }() // The node may close the socket first.
		}
	}
	transfers, start := h.buildTransfers(0, 1000), time.Now()
	startUploads(32, maxBodyBytes)
	h.waitSlots(1)
	for bodyBytes := maxBodyBytes; bodyBytes >= 32<<10; bodyBytes /= 2 {
		for range 4 {
			startUploads(1, bodyBytes)
			h.waitOneInterval()
		}
	}
	h.waitSlots(2)
	h.expectSubmission("of another member", transfers, slices.Repeat([]string{"pending"}, len(transfers))...)
	h.expectTrue(time.Since(start) < bodyTimeout, "the submission ended after %s, expected it before the stalled uploads time out", time.Since(start))
}

func checkDeniedMember(h *harness) {
	h.startReadyNode(0, "--deny-members", "1,3")
	denied := h.startPeer(h.chain, h.newMemberOptions(1))
	h.requireNoError(denied.Connect(h.node.peerAddress), "dial the peer port")
	h.waitForGoodbye("a denied member's peer", denied, types.ReasonBadCredential, string(rule.UnknownMember))
	h.waitForDirectGoodbye("a denied member's direct connection", h.connectDirect(3, types.RoleNode), types.ReasonBadCredential, string(rule.UnknownMember))
	h.connectMember(2)
}

// checkFalseHorizon restarts a node after an outage of the whole network, so its correct peers are syncing.
// The only ready member has a quarter of the stake, and announces a horizon that it cannot prove.
func checkFalseHorizon(h *harness) {
	h.controlsVouchers = true
	h.startReadyNodeOn(networkOptions{clockSlot: 23, extraGroupCount: 2})
	h.node.stopProcess()
	h.peer.Mute()
	h.node.startProcess()
	faulty := h.newMemberOptions(2)
	faulty.EditStatus = func(status *types.Status) { status.FinalizedHorizon = types.NewPlainPosition(20) }
	h.connectExistingPeer(h.startPeer(h.chain, faulty))
	for member := range uint64(2) {
		options := h.newMemberOptions(member)
		options.EditStatus = func(status *types.Status) { status.IsReady = false }
		h.sendSynced(h.connectExistingPeer(h.startPeer(h.chain, options)))
	}
	h.waitUntilSynced()
}

// checkRepeatedBlocks has a peer announce a better head, and answer each request at once with a known block.
func checkRepeatedBlocks(h *harness) {
	h.controlsVouchers = true
	h.startReadyNodeOn(networkOptions{clockSlot: 23})
	h.node.stopProcess()
	h.peer.Mute()
	h.node.startProcess()
	options, known := h.newMemberOptions(unstakedMember), h.chain.GetHead().Block
	options.Intercept = func(_ context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind != testpeer.RequestBlocksAfter {
			return response
		}
		return []testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, known)}
	}
	options.EditStatus = func(status *types.Status) {
		status.Head = types.BlockHeader{Position: types.NewPlainPosition(22), JustifiedPosition: types.NewPlainPosition(21)}
	}
	peer := h.connectExistingPeer(h.startPeer(h.chain, options))
	h.waitUntil("the node requests blocks", func() bool { return countRequests(peer, testpeer.RequestBlocksAfter) > 0 })
	h.peer.Unmute()
	h.connectMember(1)
	h.waitUntilSynced()
}
