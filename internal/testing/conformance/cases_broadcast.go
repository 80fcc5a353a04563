package conformance

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	maxOutstandingParts = 8       // for each peer and assembly (PART-REQUEST-1)
	maxPartFrameBytes   = 131_200 // without the length prefix (PART-STREAM-1)
	maxPartSetsPerSlot  = 2048    // from one peer, without a penalty (PART-VERIFY-1)
	receivedBytesMetric = "puddlewick_received_block_bytes_total"
)

func getBroadcastCases() []testCase {
	return []testCase{
		{"broadcast/flood", "PART-VERIFY-1 NODE-MEMORY-1", checkPartFlood},
		{"broadcast/sync_fallback", "PART-SYNC-1 PART-REQUEST-1", checkSyncFallback},
		{"broadcast/withheld_parts", "PART-REQUEST-1 PART-REQUEST-2", checkWithheldParts},
		{"broadcast/pull", "GOSSIP-MANIFEST-2 PART-ROOT-1 PART-ASSEMBLE-1 PART-STREAM-1 PART-HAVE-1 PART-REQUEST-1 PART-SERVE-1", checkPull},
		{"broadcast/publish", "PART-ROOT-1 PART-PUBLISH-1 PART-STREAM-1 PART-HAVE-1 PART-SERVE-1 NET-SESSION-3", checkPublish},
		{"broadcast/wrong_parts", "PART-VERIFY-1 PART-STREAM-1 NET-SCORE-1", checkWrongParts},
		{"broadcast/part_set_limit", "PART-VERIFY-1 NET-SCORE-1", checkPartSetLimit},
		{"broadcast/preview", "GOSSIP-PREVIEW-3 PART-PREVIEW-3 PART-PREVIEW-4", checkPreview},
		{"broadcast/evidence", "GOSSIP-MANIFEST-2", checkManifestEvidence},
	}
}

func checkPull(h *harness) {
	h.startBroadcastNode(longSlotDuration)
	block := h.buildSplitBlock(maxPartsPerBlock)
	source, observer := h.connectPartPeer(block), h.connectPartPeer(block, "block", "manifest")
	expectedBytes := h.node.readMetrics().sumValues(receivedBytesMetric) + float64(len(ssz.MarshalUnchecked(block.manifest)))
	source.announceParts(block.indices...)
	h.expectNotPenalized("a have before its manifest", source.Peer)
	h.expectRelayed(source.Peer, observer.Peer, "manifest", block.manifest)
	first := source.waitForRequests(maxOutstandingParts)[0]
	h.waitSlots(1)
	expectEqual(h, "PART-REQUEST-1: count of parts outstanding at one peer", len(source.getRequestedIndices()), maxOutstandingParts)

	source.serveRequests(0, 1)
	observer.waitForHave(first)
	observer.requestParts(block.indices...)
	observer.waitForParts(first)
	source.serveRequests(0, len(block.parts)) // The first is a duplicate.
	h.waitForImport(block)
	observer.waitForHave(block.indices...)
	for _, part := range append(block.parts, block.parts[first]) {
		expectedBytes += float64(len(ssz.MarshalUnchecked(&part)))
	}
	h.waitForMetric(receivedBytesMetric, expectedBytes)
	observer.waitForParts(first)
	expectEqual(h, "PART-REQUEST-1: requested indices", slices.Sorted(slices.Values(source.getRequestedIndices())), block.indices)
	expectEqual(h, "PART-REQUEST-1: count of requests to a peer that announced nothing", len(observer.Observe().PartRequests), 0)
	expectEqual(h, "PART-HAVE-1: count of haves to a peer that announced every part", len(source.Observe().Haves), 0)
	expectEqual(h, "PART-ASSEMBLE-1: copies of the assembled block on topic block", countMessages(observer.Peer, "block", block.chain.GetHead().Block), 0)
}

func checkPublish(h *harness) {
	h.startBroadcastNode(longSlotDuration)
	publishHead := func(chain *testpeer.Chain) {
		block := chain.GetHead().Block
		h.sendFrame(h.attachSigner(block.Header.Proposer), new(direct.PublishBlock(types.NewProposal(block))))
	}
	h.chain = h.chain.ExtendCertified(h.getHeadSlot()+1, types.BlockBody{Transfers: h.buildTransfers(2, types.TransfersPerPart)})
	block := h.buildSplitBlock(3)
	peer := h.connectPartPeer(block, "block", "manifest")
	publishHead(h.chain)
	h.waitForMessage("PART-PUBLISH-1: the node publishes a block of 1,024 transfers", peer.Peer, "block", h.chain.GetHead().Block)
	h.waitUntilSynced()

	withoutHello := h.startPeer(h.chain, testpeer.Options{Key: h.newKey(), Topics: allTopics})
	h.requireNoError(withoutHello.Connect(h.node.peerAddress), "dial the peer port")
	publishHead(block.chain)
	h.waitForMessage("PART-PUBLISH-1: the node publishes a larger block", peer.Peer, "manifest", block.manifest)
	peer.waitForHave(block.indices...)
	h.waitForImport(block)

	options := h.newPeerOptions(allTopics...)
	options.Hello.Credential.Signature[0] ^= 1
	forged := h.startPeer(h.chain, options)
	h.requireNoError(forged.Connect(h.node.peerAddress), "dial the peer port")
	h.waitUntil("request parts or be disconnected", func() bool {
		return forged.WriteSession(testpeer.NewFrame(testpeer.KindPartRequest, block.buildPartSet(block.indices...)).Encode()) == nil || !forged.IsConnected()
	})

	tooLong, unknownRoot := block.buildPartSet(1), block.buildPartSet(1)
	tooLong.Parts, unknownRoot.BlockRoot = append(tooLong.Parts, true), types.Root{1}
	peer.sendPartSet(testpeer.KindPartRequest, tooLong)
	peer.sendPartSet(testpeer.KindPartRequest, unknownRoot)
	peer.requestParts(0)
	peer.waitForParts(0)
	for range 100 {
		peer.requestParts(0, 2)
	}
	h.waitSlots(1)
	peer.waitForParts(0, 2)
	h.expectNotPenalized("repeated and mismatched requests for parts", peer.Peer)
	h.expectNothingReceived("no Hello", withoutHello)
	h.expectNothingReceived("a forged credential", forged)
	expectEqual(h, "PART-PUBLISH-1: copies of the larger block on topic block", countMessages(peer.Peer, "block", block.chain.GetHead().Block), 0)
}

func checkWithheldParts(h *harness) {
	h.startBroadcastNode(mediumSlotDuration)
	block := h.buildSplitBlock(3)
	withholder, source := h.wrapPartPeer(block, h.connectMember(unstakedMember)), h.connectPartPeer(block)
	start := time.Now()
	h.publishValue(withholder.Peer, "manifest", block.manifest)
	withholder.announceParts(block.indices...)
	withholder.waitForRequests(3)
	source.announceParts(0, 1)
	source.serveRequests(0, 2)
	h.expectTrue(time.Since(start) >= mediumSlotDuration/6, "PART-REQUEST-2: the node requested outstanding parts again after %s, expected at least %s",
		time.Since(start), mediumSlotDuration/6)
	withholder.sendPart(block.parts[2]) // It is overdue, and no other peer has it.
	h.waitForImport(block)
	h.expectNotPenalized("withheld parts", withholder.Peer)
}

func checkSyncFallback(h *harness) {
	h.startBroadcastNode(mediumSlotDuration)
	block := h.buildSplitBlock(2)
	withholder, start := h.connectPartPeer(block), time.Now()
	h.publishValue(withholder.Peer, "manifest", block.manifest)
	withholder.announceParts(block.indices...)
	withholder.waitForRequests(2)
	h.setChain(block.chain)
	h.waitUntilSynced()
	h.expectTrue(time.Since(start) >= mediumSlotDuration/3, "PART-SYNC-1: the node fetched a block %s after its manifest, expected at least %s",
		time.Since(start), mediumSlotDuration/3)
	expectEqual(h, "PART-REQUEST-1: count of parts requested from the only source", len(withholder.getRequestedIndices()), 2)
}

func checkWrongParts(h *harness) {
	h.startBroadcastNode(longSlotDuration)
	block := h.buildSplitBlock(3)
	source, observer := h.connectPartPeer(block), h.connectPartPeer(block)
	h.publishValue(source.Peer, "manifest", block.manifest)
	altered, shortened := *ssz.Clone(&block.parts[2]), block.parts[2]
	altered.Transfers[1].Signature[0] ^= 1
	shortened.Transfers = shortened.Transfers[:1]
	payload := ssz.MarshalUnchecked(&block.parts[2])
	for description, data := range map[string][]byte{
		"a part with a wrong root":             encodePart(altered),
		"a part that lacks a transfer":         encodePart(shortened),
		"a part with a partial transfer":       testpeer.Frame{Kind: testpeer.KindPart, Payload: payload[:len(payload)-1]}.Encode(),
		"a part frame one byte past its limit": testpeer.EncodePrefix(testpeer.KindPart, maxPartFrameBytes+1),
	} {
		faulty := h.connectPartPeer(block)
		faulty.announceParts(2)
		faulty.waitForRequests(1)
		requireValue(faulty.stream.Write(data))(h)
		h.expectBanned(description, faulty.Peer)
	}

	// These precede the requested parts on one stream, so the have shows that the node has dropped them.
	source.sendPart(altered)
	source.sendPart(block.parts[2])
	source.sendPart(types.BlockPart{BlockRoot: altered.BlockRoot, Index: 1 << 63})
	source.sendPart(types.BlockPart{})
	source.announceParts(0, 1)
	source.serveRequests(0, 2)
	observer.waitForHave(0, 1)
	source.announceParts(block.indices...)
	source.serveRequests(2, 3)
	h.waitForImport(block)
	h.expectNotPenalized("parts that were not requested", source.Peer)
}

// checkPartSetLimit first raises the penalty to 90, so that one excess causes the ban.
func checkPartSetLimit(h *harness) {
	h.startBroadcastNode(mediumSlotDuration)
	peer := h.connectPeer()
	for index := range byte(9) {
		h.requireNoError(peer.Publish("manifest", []byte{index}), "publish a malformed manifest")
	}
	h.waitForMetric(gossipMetric, 9, "manifest", "reject")
	h.requireNoError(peer.WriteSession(encodePartSets(0, maxPartSetsPerSlot)), "send PartSet frames up to the limit")
	h.waitSlots(1)
	h.expectNotPenalized("PartSet frames up to the limit", peer)
	h.waitUntil("the node bans a peer that exceeds the limit of PartSet frames", func() bool {
		return len(peer.Observe().Goodbyes) > 0 || peer.WriteSession(encodePartSets(0, 100)) != nil
	})
	h.expectBanned("PartSet frames past the limit", peer)
}

// encodePartSets returns count frames, alternately have and request, for different unknown blocks.
func encodePartSets(firstIndex, count int) []byte {
	var frames bytes.Buffer
	set := types.PartSet{Parts: []ssz.Bit{true, true}}
	for index := firstIndex; index < firstIndex+count; index++ {
		binary.LittleEndian.PutUint64(set.BlockRoot[:], uint64(index))
		frames.Write(testpeer.NewFrame([]uint8{testpeer.KindHave, testpeer.KindPartRequest}[index%2], &set).Encode())
	}
	return frames.Bytes()
}

// checkPartFlood sends 390 MB of parts for different unknown blocks, while a second peer sends PartSet frames.
func checkPartFlood(h *harness) {
	h.startBroadcastNode(slotDuration)
	partSender, setSender := h.connectPeer(), h.connectPeer()
	stream := requireValue(partSender.OpenParts())(h)
	frame := encodePart(types.BlockPart{Transfers: make([]types.SignedTransfer, types.TransfersPerPart)})
	h.watchMemory().runFlood(1, 3000, func(index int) {
		const rootOffset, setsPerPart = 5, 20
		binary.LittleEndian.PutUint64(frame[rootOffset:], uint64(index))
		_, err := stream.Write(frame)
		h.expectTrue(err == nil, "send a part that must be dropped: %v", err)
		_ = setSender.WriteSession(encodePartSets(index*setsPerPart, setsPerPart)) // A ban closes the stream.
	})
	h.expectNotPenalized("parts of unknown blocks", partSender)
}

func checkManifestEvidence(h *harness) {
	h.startBroadcastNode(mediumSlotDuration)
	sender, observer := h.connectPeer(), h.connectPeer("block", "manifest", "block_evidence")
	first, second := h.buildSplitBlock(2).manifest, h.chain.Extend(h.getHeadSlot()+1, types.BlockBody{}).GetHead().Block
	h.expectRelayed(sender, observer, "manifest", first)
	h.expectRelayed(sender, observer, "block", second)
	h.waitForMessage("the node publishes evidence", observer, "block_evidence",
		&types.BlockEvidence{First: first.Block.SignedHeader(), Second: second.SignedHeader()})
}

// checkPreview sends four of a block's five parts ahead of its manifest.
func checkPreview(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 4, slotDuration: longSlotDuration, maxTransfersPerBlock: maxPartsPerBlock * types.TransfersPerPart})
	block, builderKey := h.buildSplitBlock(5), h.Keys.NewEdKey()
	source, observer := h.connectPartPeer(block), h.connectPeer("route", "preview")
	preview := types.Preview{Slot: block.manifest.Block.Header.Position.GetSlot(), PartRoots: block.manifest.PartRoots[:4]}
	h.expectRelayed(source.Peer, observer, "route", h.buildRoute(preview.Slot, builderKey, h.openRefusingPort()))
	h.expectRelayed(source.Peer, observer, "preview", new(h.SignPreview(builderKey, preview)))

	source.block = splitBlock{root: ssz.HashTreeRoot(&preview), parts: slices.Clone(block.parts[:4])}
	for index := range source.block.parts {
		source.block.parts[index].BlockRoot = source.block.root
	}
	source.announceParts(0, 1, 2, 3)
	source.serveRequests(0, 4)
	neighbour := h.wrapPartPeer(source.block, observer)
	neighbour.waitForHave(0, 1, 2, 3)
	neighbour.requestParts(2)
	neighbour.waitForParts(2)

	source.block = block
	h.publishValue(source.Peer, "manifest", block.manifest)
	source.announceParts(block.indices...)
	source.serveRequests(0, 1)
	h.waitForImport(block)
	expectEqual(h, "PART-PREVIEW-4: parts requested for the manifest", source.getRequestedIndices(), []int{4})
}
