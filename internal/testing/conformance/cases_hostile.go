package conformance

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	maxBodyBytes          = 8 << 20 // a larger request gets 413 (API-LIMIT-1)
	maxBatchTransfers     = 4096
	maxGossipBytes        = 2 << 20 // for one message (GOSSIP-2)
	maxProposalFrameBytes = 3 << 20
	// largeMessageCount blocks of 1.2 MB are about twice maxMemoryGrowthBytes.
	largeMessageCount = 400
)

func getHostileCases() []testCase {
	const memoryRule = " NODE-MEMORY-1"
	return []testCase{
		{"hostile/session_status_flood", "NET-SCORE-1" + memoryRule, checkStatusFlood},
		{"hostile/request_slow_readers", "REQ-LIMIT-2" + memoryRule, checkSlowRequestReaders},
		{"hostile/api_slow_headers", "API-LIMIT-1" + memoryRule, checkSlowHeaders},
		{"hostile/api_slow_bodies", "API-LIMIT-1" + memoryRule, checkSlowBodies},
		{"hostile/api_slow_readers", "SYNC-JUMP-2" + memoryRule, checkSlowStateReaders},
		{"hostile/api_feed_readers", "API-LIMIT-2" + memoryRule, checkFeedReaders},
		{"hostile/api_idle_connections", "API-LIMIT-2" + memoryRule, checkIdleConnections},
		{"hostile/api_event_streams", "API-LIMIT-2" + memoryRule, checkEventStreamLimit},
		{"hostile/idle_sockets", "NET-TRANSPORT-1" + memoryRule, checkIdleSockets},
		{"hostile/sockets_of_one_source", "NET-TRANSPORT-2", checkSocketsOfOneSource},
		{"hostile/requests_of_one_source", "API-LIMIT-2", checkRequestsOfOneSource},
		{"hostile/false_address", "NET-PEERS-1", checkFalseAddress},
		{"hostile/api_bodies", "API-LIMIT-1 API-ERROR-1" + memoryRule, checkHostileBodies},
		{"hostile/api_flood", "SUBMIT-4 SUBMIT-5" + memoryRule, checkAPIFlood},
		{"hostile/gossip_future_blocks", "GOSSIP-BLOCK-1 NET-SCORE-1" + memoryRule, checkFutureBlocks},
		{"hostile/gossip_orphan_blocks", "GOSSIP-BLOCK-4 SYNC-HOLD-1 REQ-LIMIT-2" + memoryRule, checkOrphanBlocks},
		{"hostile/gossip_replay", "GOSSIP-BLOCK-2 GOSSIP-BLOCK-3 SERVE-3" + memoryRule, checkReplayedGossip},
		{"hostile/gossip_malformed", "GOSSIP-2 GOSSIP-4 NET-SCORE-1" + memoryRule, checkMalformedGossip},
		{"hostile/session_frames", "NET-SCORE-1 REQ-LIMIT-1" + memoryRule, checkMalformedFrames},
		{"hostile/request_flood", "REQ-LIMIT-2 NET-SCORE-1" + memoryRule, checkRequestFlood},
		{"hostile/direct_frames", "DIRECT-1 DIRECT-2" + memoryRule, checkHostileDirectFrames},
		{"hostile/direct_flood", "FORWARD-4 SERVE-5 SERVE-8" + memoryRule, checkDirectFlood},
	}
}

// generateNoise returns the same random bytes for the same arguments.
func generateNoise(seed byte, length int) []byte {
	noise := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(noise) // It never fails.
	return noise
}

// floodLargeBlocks publishes different blocks of 1.2 MB with unknown parents, which a node must ignore.
func (h *harness) floodLargeBlocks(sender *testpeer.Peer, getSlot func() uint64) {
	operation := types.SignedOperation{Operation: types.Operation{Payload: make([]byte, types.MaxOperationBytes)}}
	body := types.BlockBody{Operations: slices.Repeat([]types.SignedOperation{operation}, types.MaxOperations),
		Transfers: make([]types.SignedTransfer, types.TransfersPerPart)}
	template := ssz.MarshalUnchecked(&types.SignedBlock{Body: body})
	h.watchMemory().runFlood(1, largeMessageCount, func(index int) {
		const slotOffset, parentOffset = 0, 16
		binary.LittleEndian.PutUint64(template[slotOffset:], getSlot())
		binary.LittleEndian.PutUint64(template[parentOffset:], uint64(index))
		err := sender.Publish("block", template)
		h.expectTrue(err == nil, "publish a block that must be ignored: %v", err)
	})
	h.expectNotPenalized("ignored blocks", sender)
}

func checkFutureBlocks(h *harness) {
	h.startReadyNode(0)
	h.floodLargeBlocks(h.connectPeer(), func() uint64 {
		return []uint64{h.getClockSlot() + 1000, types.MaxSlot, math.MaxUint64}[h.getClockSlot()%3]
	})
}

// checkOrphanBlocks also counts the requests that the unknown parents cause.
func checkOrphanBlocks(h *harness) {
	h.startReadyNode(0)
	var openCount atomic.Int64
	options := h.newPeerOptions()
	options.Intercept = func(ctx context.Context, _ testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		defer openCount.Add(-1)
		h.expectTrue(openCount.Add(1) <= 4, "REQ-LIMIT-2: the node has more than 4 requests open to one peer")
		_ = sdk.Sleep(ctx, slotDuration/10)
		return response
	}
	h.floodLargeBlocks(h.connectExistingPeer(h.startPeer(h.newEmptyChain(), options)), h.getClockSlot)
}

// checkReplayedGossip floods with copies and with old blocks, while a signer's vote must get through.
func checkReplayedGossip(h *harness) {
	h.startReadyNode(40)
	oldBlock := *h.chain.GetHead().Block
	sender, observer, signer, link := h.connectPeer(), h.connectPeer("block"), h.attachSigner(0), h.dialLink(0)
	head := h.gossipBlock(sender)
	h.waitUntilSynced()
	vote := h.buildVote(0, head.GetVoteData())
	const count = 10_000
	h.watchMemory().runFlood(1, count, func(index int) {
		binary.LittleEndian.PutUint64(oldBlock.Header.StateRoot[:], uint64(index))
		err := errors.Join(sender.Publish("block", ssz.MarshalUnchecked(head.Block)), sender.Publish("block", ssz.MarshalUnchecked(&oldBlock)))
		if index == count/2 {
			err = errors.Join(err, signer.Send(&direct.SubmitVote{Vote: types.PointVote(*vote), IsCarrier: true}))
		}
		h.expectTrue(err == nil, "send during the flood: %v", err)
	})
	waitForEqualFrame(h, "the node sends its signer's vote during a flood", link, vote)
	for _, message := range observer.Observe().Messages {
		h.expectTrue(types.DecodePosition(binary.LittleEndian.Uint64(message.Data)).IsAfter(oldBlock.Header.Position), "the node forwarded an old block")
	}
	expectEqual(h, "copies of a replayed block that the node forwarded", countMessages(observer, "block", head.Block), 1)
	h.expectNotPenalized("replayed and old messages", sender)
}

func checkMalformedGossip(h *harness) {
	h.startReadyNode(0)
	watch, observer := h.watchMemory(), h.connectPeer(allTopics...)
	for _, topic := range allTopics {
		sender := h.connectPeer()
		for index := range 40 {
			_ = sender.Publish(topic, generateNoise(byte(index), 1+index*index*37)) // A ban closes the stream.
		}
		h.waitForGoodbye("GOSSIP-4: random bytes on "+topic, sender, types.ReasonProtocolViolation)
	}
	// The node may end these streams at any byte.
	_ = h.connectPeer().Publish("block", make([]byte, 2*maxGossipBytes))
	_ = h.connectPeer().WriteGossip(binary.AppendUvarint(nil, 1<<40))
	_ = h.connectPeer().WriteGossip(append(binary.AppendUvarint(nil, 1000), generateNoise(0, 1000)...))
	_ = h.connectPeer().Publish("no_such_topic", generateNoise(0, 1000))
	h.waitSlots(1)
	expectEqual(h, "count of forwarded malformed messages", h.countMessagesExceptHead(observer), 0)
	watch.expectKeepsFinalizing()
}

func checkMalformedFrames(h *harness) {
	h.startReadyNode(0)
	watch := h.watchMemory()
	for description, data := range map[string][]byte{
		"a session frame that declares 4 GiB":     testpeer.EncodePrefix(testpeer.KindStatus, math.MaxUint32),
		"a session frame one byte past its limit": testpeer.EncodePrefix(200, direct.DefaultFrameLimit+1),
		"a session frame of length 0":             testpeer.EncodePrefix(testpeer.KindStatus, 0),
		"a truncated status":                      testpeer.Frame{Kind: testpeer.KindStatus, Payload: []byte{1}}.Encode(),
	} {
		peer := h.connectPeer()
		h.requireNoError(peer.WriteSession(data), "send "+description)
		h.expectBanned(description, peer)
	}
	stream := requireValue(h.connectPeer().OpenRequest(testpeer.EncodePrefix(testpeer.RequestChunks, math.MaxUint32)))(h)
	expectClosed(h, "a request that declares 4 GiB", 0, stream)
	expectClosed(h, "random bytes on the peer port", 0, h.openSockets(h.node.peerAddress.Address, 50, generateNoise(0, 100_000))...)

	// A peer announces a head from the far future, and serves a block there.
	future := h.startPeer(h.chain.Extend(1<<30, types.BlockBody{}), h.newPeerOptions())
	h.connectExistingPeer(future)
	watch.expectKeepsFinalizing()
	h.expectNotPenalized("a head in the future", future)
}

// checkStatusFlood takes about 11 slots, because the penalty rises by at most 9 in each.
func checkStatusFlood(h *harness) {
	h.startReadyNode(0)
	peer, watch := h.connectPeer(), h.watchMemory()
	burst := bytes.Repeat(testpeer.NewFrame(testpeer.KindStatus, peer.GetStatus()).Encode(), 100)
	h.isPlaying = true
	start := time.Now()
	isBanned := func() bool { return peer.WriteSession(burst) != nil || len(peer.Observe().Goodbyes) > 0 }
	for time.Since(start) < 11*slotDuration && !isBanned() {
		h.waitOneInterval()
	}
	h.waitUntil("the node bans a peer that floods it with statuses", isBanned)
	h.expectTrue(time.Since(start) >= 8*slotDuration, "the node ended the session after %s, expected at most 10 penalty points in each slot", time.Since(start))
	h.waitForGoodbye("a flood of statuses", peer, types.ReasonProtocolViolation)
	watch.expectKeepsFinalizing()
}

// newLargeRequest asks for 4 MiB, far more than a stream buffers.
func (h *harness) newLargeRequest() testpeer.Frame {
	return h.newChunksRequest(h.chain.GetFinalizedEpoch(), slices.Repeat([]uint64{1}, 16)...)
}

// checkSlowRequestReaders occupies all of one member's workers. Another member is served beside
// them, and another peer of the same member only if the node gives up on them.
func checkSlowRequestReaders(h *harness) {
	h.startCheckpointServer()
	watch, slow := h.watchMemory(), h.connectMember(unstakedMember)
	for range 4 {
		h.requireNoError(requireValue(slow.OpenRequest(h.newLargeRequest().Encode()))(h).CloseWrite(), "end a request")
	}
	watch.expectKeepsFinalizing()
	for _, member := range []uint64{1, unstakedMember} {
		h.expectCorrectResponses(h.connectMember(member), newAncestorsRequest(1, h.chain.Blocks[slotsPerEpoch].Block.Root()))
	}
}

func checkRequestFlood(h *harness) {
	h.startCheckpointServer()
	flooder, other := h.connectPeer(), h.connectPeer()
	requests := []testpeer.Frame{h.newChunksRequest(1, 0, 1, 2), newBlocksAfterRequest(64, h.GenesisRoot),
		{Kind: testpeer.RequestAnchor}, {Kind: testpeer.RequestPeers}}
	otherRequest := newAncestorsRequest(1, h.chain.GetHead().Block.Root())
	expected := requireValue(h.chain.BuildResponse(otherRequest))(h)
	const count = 3000
	h.watchMemory().runFlood(100, count, func(index int) {
		if index == count/2 {
			err := h.checkResponse(other, otherRequest, expected)
			h.expectTrue(err == nil, "another peer during the flood: %v", err)
		}
		_, _ = flooder.Request(h.ctx, requests[index%len(requests)]) // The node resets streams past 16.
	})
	expectEqual(h, "NET-SCORE-1: count of goodbyes after a flood of requests", len(flooder.Observe().Goodbyes), 0)
}

func checkHostileDirectFrames(h *harness) {
	h.startReadyNode(0)
	watch, idle := h.watchMemory(), h.openSockets(h.node.directAddress, 200, nil)
	expectClosed(h, "random bytes on the direct port", 0, h.openSockets(h.node.directAddress, 20, generateNoise(0, 100_000))...)
	for description, data := range map[string][]byte{
		"a frame that declares 4 GiB":     testpeer.EncodePrefix(uint8(direct.KindPublishBlock), math.MaxUint32),
		"a block one byte past its limit": testpeer.EncodePrefix(uint8(direct.KindPublishBlock), maxProposalFrameBytes+1),
		"an unknown kind past 64 KiB":     testpeer.EncodePrefix(200, direct.DefaultFrameLimit+1),
		"a frame of length 0":             testpeer.EncodePrefix(uint8(direct.KindSubmitVote), 0),
		"a truncated vote":                testpeer.Frame{Kind: uint8(direct.KindSubmitVote), Payload: []byte{1}}.Encode(),
		"random bytes as a block":         testpeer.Frame{Kind: uint8(direct.KindConfirmRequest), Payload: generateNoise(0, 10_000)}.Encode(),
	} {
		signer := h.attachSigner(0)
		h.requireNoError(signer.SendFrame(data), "send "+description)
		h.waitForClose(description, signer)
	}
	// Values at the end of their range must neither wrap nor crash.
	for _, message := range []direct.Message{
		&direct.BuildRequest{Slot: math.MaxUint64}, &direct.SubmitVote{Vote: types.PointVote{GroupID: math.MaxUint64}}, &direct.PublishHeader{},
		&direct.SubmitRoute{Route: types.Route{GroupID: math.MaxUint64, Slot: math.MaxUint64}},
		new(direct.PublishBlock(types.NewProposal(&types.SignedBlock{Header: types.BlockHeader{Position: types.DecodePosition(math.MaxUint64),
			Proposer: math.MaxUint64}}))),
		&direct.ConfirmRequest{Proposal: types.NewProposal(&types.SignedBlock{Header: types.BlockHeader{Position: types.DecodePosition(math.MaxUint64),
			ParentRoot: h.chain.GetHead().Block.Root()}})},
	} {
		h.sendFrame(h.attachSigner(0), message)
	}
	h.sendFrame(h.connectDirect(0, types.RoleSigner), &direct.Attach{GroupID: math.MaxUint64})
	h.sendFrame(h.connectDirect(0, types.RoleSigner), &direct.BuildRequest{Slot: h.getClockSlot()})
	watch.expectKeepsFinalizing()
	expectClosed(h, "DIRECT-1: a socket without a handshake", direct.HandshakeTimeout, idle...)
}

// checkDirectFlood sends large batches for the next slot and the far future, and requests whose answers nobody reads.
func checkDirectFlood(h *harness) {
	h.startReadyNode(0)
	forwarder, key := h.connectDirect(0, types.RoleNode), h.newKey()
	slowSigner := requireValue(h.dialDirect(key, h.newHello(newCredential(types.RoleSigner, key))))(h)
	h.sendFrame(slowSigner, &direct.Attach{})
	requests := bytes.Repeat(requireValue(direct.EncodeFrame(&direct.BuildRequest{}))(h), 5000)
	batch := requireValue(direct.EncodeFrame(&direct.TransferBatch{Transfers: slices.Repeat(h.buildTransfers(1, 50), maxBatchTransfers/50)}))(h)
	h.watchMemory().runFlood(1, 2*largeMessageCount, func(index int) {
		const slotOffset = 5
		binary.LittleEndian.PutUint64(batch[slotOffset:], []uint64{h.getClockSlot() + 1, math.MaxUint64}[index%2])
		err := forwarder.SendFrame(batch)
		h.expectTrue(err == nil, "FORWARD-4: send a batch that the node must drop: %v", err)
		_ = slowSigner.SendFrame(requests) // The node closes this connection.
	})
	h.waitForMetric("puddlewick_signers", 0)
	h.attachSigner(0)
}

// formatPost returns the start of a submission. lengthHeader says how its body ends.
func (h *harness) formatPost(lengthHeader string) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\n%s\r\n\r\n", transfersPath, h.node.httpAddress, jsonType, lengthHeader)
}

func checkHostileBodies(h *harness) {
	h.startReadyNode(0)
	watch, spaces := h.watchMemory(), bytes.Repeat([]byte{' '}, maxBodyBytes+1024)
	var member bytes.Buffer
	writer := gzip.NewWriter(&member)
	requireValue(writer.Write(spaces))(h)
	h.requireNoError(writer.Close(), "compress")
	bomb := bytes.Repeat(member.Bytes(), 512) // 4 GiB of white space in 4 MiB.
	for _, path := range []string{transfersPath, transfersPath + "/status"} {
		status := h.node.sendPost(path, jsonType, bomb, "Content-Encoding", "gzip").status
		h.expectTrue(slices.Contains([]int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType}, status),
			"a gzip body on %s: status=%d, expected 400, 413 or 415", path, status)
		watch.takeSample()
		h.expectError(h.node.sendPost(path, jsonType, bytes.Repeat([]byte{'['}, maxBodyBytes)), http.StatusBadRequest, sdk.ErrMalformedRequest)
		watch.takeSample()
		h.expectError(h.node.sendPost(path, jsonType, fmt.Appendf(nil, "[%s{}]", bytes.Repeat([]byte("{},"), maxBodyBytes/3-2))),
			http.StatusRequestEntityTooLarge, sdk.ErrBatchTooLarge)
		watch.takeSample()
	}
	h.expectError(h.node.sendPost("/puddlewick/v1/operations", sszType, generateNoise(0, 100_000)), http.StatusBadRequest, sdk.ErrMalformedRequest)
	h.expectEarlyStatus("a body that declares 1 TiB", slices.Concat(h.formatPost("Content-Length: 1099511627776"), spaces), http.StatusRequestEntityTooLarge)
	h.expectEarlyStatus("a chunked body past 8 MiB", slices.Concat(h.formatPost("Transfer-Encoding: chunked"), []byte("40000000\r\n"), spaces),
		http.StatusRequestEntityTooLarge)
	expectClosed(h, "random bytes on the HTTP port", 0, h.openSockets(h.node.httpAddress, 20, generateNoise(0, 100_000))...)
	expectClosed(h, "an 8 MiB header", 0,
		h.openSockets(h.node.httpAddress, 4, slices.Concat([]byte("GET /metrics HTTP/1.1\r\nX: "), bytes.Repeat([]byte{'x'}, maxBodyBytes)))...)
	watch.expectKeepsFinalizing()
}

func checkSlowHeaders(h *harness) {
	h.startReadyNode(0)
	watch := h.watchMemory()
	sockets := h.openSockets(h.node.httpAddress, 200, []byte("GET /metrics HTTP/1.1\r\n"))
	h.openSockets(h.node.httpAddress, 100, fmt.Appendf(nil, "GET %s?topics=block,head HTTP/1.1\r\nHost: localhost\r\n\r\n", eventsPath))
	watch.expectKeepsFinalizing()
	h.expectSubmission("beside slow clients", h.buildTransfers(1, 1), "pending")
	expectClosed(h, "a request whose headers never end", 10*time.Second, sockets...)
}

// checkSlowBodies leaves 64 requests one byte short of 8 MiB each.
func checkSlowBodies(h *harness) {
	h.startReadyNode(0)
	watch := h.watchMemory()
	sockets := h.openSockets(h.node.httpAddress, 64,
		slices.Concat(h.formatPost(fmt.Sprint("Content-Length: ", maxBodyBytes)), bytes.Repeat([]byte{' '}, maxBodyBytes-1)))
	watch.expectKeepsFinalizing()
	for _, socket := range sockets {
		h.requireNoError(socket.Close(), "close a socket")
	}
	transfers := h.buildTransfers(1, 1)
	h.waitUntilNoError("the node takes a submission afterwards", func() error {
		_, err := h.node.SubmitTransfers(h.ctx, transfers)
		return err
	})
}

// checkSlowStateReaders joins from a state of production size, and then has 80 clients request its 6.4 MB and read nothing.
func checkSlowStateReaders(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 10, accountCount: 100_000})
	h.extendAt(slotsPerEpoch)
	h.extendBy(2)
	h.joinThrough(withholdBlocks(newSlotLimit(slotsPerEpoch)), "--assume-synced")
	h.expectJoined()
	watch := h.watchMemory()
	h.openSockets(h.node.httpAddress, 80, []byte("GET /puddlewick/v1/states/head HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	for range 3 { // The executable spec is too slow to build a block of this state in every slot.
		h.extendBy(1)
		h.waitUntilSynced()
		watch.takeSample()
	}
}

// checkAPIFlood mixes queries with batches of resubmitted and forged transfers.
func checkAPIFlood(h *harness) {
	h.startReadyNode(0)
	valid, forged := h.buildTransfers(1, 50), h.buildTransfers(2, 50)
	for index := range forged {
		forged[index].Signature[0] ^= 1
	}
	batch, expected := slices.Concat(valid, forged),
		slices.Concat(slices.Repeat([]string{"pending"}, 50), slices.Repeat([]string{string(sdk.ErrBadSignature)}, 50))
	// This client skips the schema check, which would slow the flood down.
	client := requireValue(sdk.NewClient(h.node.URL(), sdk.Options{Timeout: h.options.Timeout}))(h)
	defer client.Close()
	h.watchMemory().runFlood(32, 2000, func(index int) {
		_, err := client.GetAccount(h.ctx, uint64(index%signingAccountCount))
		if err == nil && index%10 == 0 {
			var statuses []sdk.TransferStatus
			statuses, err = client.SubmitTransfers(h.ctx, batch)
			if err == nil {
				err = compareValues("statuses", describeStatuses(statuses), expected)
			}
		}
		h.expectTrue(err == nil || errors.Is(err, sdk.ErrRateLimited), "during a flood: %v", err)
	})
	h.waitForMetric("puddlewick_pending_transfers", float64(len(valid)))
}
