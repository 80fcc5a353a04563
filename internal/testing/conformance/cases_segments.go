package conformance

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
)

// shortSegmentIntervalMs gives a slot of the default duration ten segments.
const shortSegmentIntervalMs = 100

// streamingBlockLimit makes a segment's share of it, and not its other transfers, bound a file (SEGMENT-SHARE-1).
const streamingBlockLimit = 12_800

// streamingInterval divides a long slot into 16 segments, as the defaults do.
const streamingInterval = longSlotDuration / 16

func getSegmentCases() []testCase {
	return []testCase{
		{"segments/history", "API-ID-1 API-ID-2 API-FEED-1 STATUS-1 NODE-STORE-2", checkSegmentHistory},
		{"segments/open_slot", "API-ID-2 PROOF-CLOSED-1 API-FEED-1", checkOpenSlot},
		{"segments/join", "SYNC-JUMP-1 SYNC-BACKFILL-1 FC-FINAL-4", checkJoinWithSegments},
		{"segments/request", "SEGMENT-BUILD-1 SEGMENT-STATUS-1", checkSegmentRequest},
		{"segments/view_change", "SEGMENT-BUILD-1", checkViewChangeSize},
		{"segments/silent_preview", "SEGMENT-STATUS-1", checkSilentPreview},
		{"segments/push", "SEGMENT-PUSH-1", checkPushedSegment},
		{"segments/large_push", "SEGMENT-PUSH-1", checkLargePushedSegment},
		{"segments/share", "SEGMENT-SHARE-1", checkFileShare},
		{"segments/publish", "SEGMENT-PUSH-1", func(h *harness) { checkPublishedSegment(h, false) }},
		{"segments/late_gossip", "SEGMENT-PUSH-1", func(h *harness) { checkPublishedSegment(h, true) }},
		{"segments/ping", "SEGMENT-PING-1", checkPings},
		{"segments/unverified_sums", "SEGMENT-SUM-2", checkUnverifiedSums},
		{"segments/invalid_unverified_sum", "SEGMENT-SUM-2 GRID-BAN-1", checkInvalidUnverifiedSum},
		{"segments/early_flush", "GRID-FLUSH-2 SEGMENT-SUM-1", checkEarlyFlush},
		{"segments/refused_sender", "SEGMENT-SUM-1", checkRefusedSender},
		{"segments/invalid_own_vote", "SEGMENT-SUM-1 GRID-VERIFY-1", checkInvalidOwnVote},
	}
}

// extendWithSegments adds three segments of slot's proposer and two of a backup, each with one transfer of account 1.
func (h *harness) extendWithSegments(slot uint64) (segments []consensus.Snapshot) {
	for _, index := range [][2]uint64{{0, 1}, {0, 2}, {0, 3}, {2, 1}, {2, 2}} {
		body := types.BlockBody{Transfers: h.buildTransfers(1, 1)}
		h.chain = h.chain.ExtendAt(types.NewSegmentPosition(slot, index[0], index[1]), body)
		segments = append(segments, h.chain.GetHead())
	}
	h.setChain(h.chain)
	return segments
}

func (h *harness) expectSlotSegments(segments []consensus.Snapshot, isClosed bool) {
	slot, last := segments[0].Block.Header.Position.GetSlot(), segments[len(segments)-1]
	var expected types.Segments
	for _, segment := range segments {
		expected.Blocks = append(expected.Blocks, *segment.Block)
	}
	path := fmt.Sprint("/puddlewick/v1/blocks/", slot)
	h.expectBytes(path+"/segments", ssz.MarshalUnchecked(&expected), isClosed)
	for _, suffix := range []string{"", "/manifest", "/parts/0"} {
		h.expectError(h.node.sendGet(path+suffix), http.StatusConflict, "multiple_segments")
	}
	header := requireValue(h.node.GetHeader(h.ctx, sdk.AtSlot(slot)))(h)
	expectEqual(h, "root and finalized of a slot's header", []any{header.Root, header.Finalized}, []any{last.Block.Root(), isClosed})
}

// expectFinalizedSegments reads the feed one item at a time. segments are all the blocks with transfers.
func (h *harness) expectFinalizedSegments(segments []consensus.Snapshot) {
	var expected, actual []sdk.FeedItem
	for _, segment := range segments {
		block := segment.Block
		h.expectBlock(sdk.AtPosition(block.Header.Position), segment, true)
		item := sdk.NewFeedItem(block.Body.Transfers[0].Transfer, block.Header, 0, block.Body.Results[0])
		item.ChainID = sdk.NewChainID(h.GenesisRoot)
		expected = append(expected, item)
		expectEqual(h, "status of a segment's transfer", h.getStatuses(block.Body.Transfers)[0], item.TransferStatus)
	}
	for page := (sdk.FeedPage{}); !page.IsComplete && len(actual) <= len(expected); {
		page = requireValue(h.node.GetFeedPage(h.ctx, 1, page.NextCursor, 1))(h)
		actual = append(actual, page.Items...)
	}
	expectEqual(h, "the feed", actual, expected)
}

func checkSegmentHistory(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 20, segmentIntervalMs: shortSegmentIntervalMs})
	first, second := h.extendWithSegments(4), h.extendWithSegments(5)
	h.finalizeHead()
	for range 2 {
		h.expectSlotSegments(first, true)
		h.expectSlotSegments(second, true)
		h.expectFinalizedSegments(slices.Concat(first, second))
		h.expectError(h.node.sendGet(fmt.Sprint("/puddlewick/v1/blocks/", types.NewSegmentPosition(4, 1, 1))), http.StatusNotFound, sdk.ErrNotFound)
		h.expectCorrectResponses(h.connectPeer(), newBlocksAfterRequest(64, first[1].Block.Root()), newAncestorsRequest(7, second[3].Block.Root()))
		h.restartAfterCrash()
	}
}

// checkOpenSlot finalizes a slot's last segment by its own block proof, which does not exclude a further one.
func checkOpenSlot(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 20, segmentIntervalMs: shortSegmentIntervalMs})
	segments := h.extendWithSegments(4)
	h.setChain(h.chain.FinalizeHead())
	h.waitUntilSynced()
	h.expectSlotSegments(segments, false)
	h.expectFinalizedSegments(segments)
	cursor := requireValue(h.node.GetFeedPage(h.ctx, 1, sdk.Cursor{}, 100))(h).NextCursor

	body := types.BlockBody{Transfers: h.buildTransfers(1, 1)}
	h.setChain(h.chain.ExtendAt(types.NewSegmentPosition(4, 3, 1), body).FinalizeHead())
	h.waitUntilSynced()
	expectEqual(h, "count of items after the open slot's cursor", len(requireValue(h.node.GetFeedPage(h.ctx, 1, cursor, 100))(h).Items), 1)
}

// checkJoinWithSegments has segments in the slots on both sides of each epoch's start.
func checkJoinWithSegments(h *harness) {
	const headSlot = 28
	h.createNetwork(networkOptions{clockSlot: headSlot, segmentIntervalMs: shortSegmentIntervalMs})
	var segments []consensus.Snapshot
	for slot := uint64(1); slot < headSlot-2; slot++ {
		segments = append(segments, h.extendWithSegments(slot)...)
	}
	h.extendUntilFinalized()
	h.isPlaying = true
	firstSlot := newSlotLimit(2 * slotsPerEpoch)
	h.joinThrough(withholdBlocks(firstSlot))
	h.expectJoined()
	h.requireTrue(countRequests(h.peer, testpeer.RequestAnchor) > 0, "SYNC-JUMP-1: the node requested no anchor")
	firstSlot.Store(0)
	h.restartAfterCrash()
	h.waitUntil("the node backfills every segment", func() bool { return requireValue(h.node.GetSyncStatus(h.ctx))(h).EarliestSlot <= 1 })
	h.expectFinalizedSegments(segments)
	h.expectCheckpoints(0)
}

// startStreamingNode starts a node in slot 4, which lasts for the whole case, with that slot's initial segment as its head.
func (h *harness) startStreamingNode() (initial consensus.Snapshot) {
	return h.startStreamingNodeWithLimit(streamingBlockLimit)
}

func (h *harness) startStreamingNodeWithLimit(blockLimit uint64) (initial consensus.Snapshot) {
	h.startReadyNodeOn(networkOptions{
		clockSlot: 4, slotDuration: longSlotDuration, maxTransfersPerBlock: blockLimit, segmentIntervalMs: uint64(streamingInterval.Milliseconds()),
	})
	initial = h.extendAt(4)
	h.waitUntilSynced()
	return initial
}

func checkSegmentRequest(h *harness) {
	initial := h.startStreamingNode()
	signer, position := h.attachSigner(initial.Block.Header.Proposer), initial.Block.Header.Position.GetSuccessor()
	waitForFrame(h, "SegmentStatus has the limit", signer, func(s *direct.SegmentStatus) bool { return s.SegmentLimit == uint64(h.getSegmentLimit()) })
	h.sendCertificate(h.dialLink(1), h.CertifyAll(initial))
	h.waitForCertified("for the initial segment", signer, initial)

	request := direct.SegmentRequest{Position: position, ParentRoot: initial.Block.Root(), TimeoutMs: uint64(longSlotDuration.Milliseconds())}
	expectEmptyAnswer := func(description string, requester *directClient, edit func(*direct.SegmentRequest)) {
		edited := request
		edit(&edited)
		response := exchangeFrames[*direct.BuildResponse](h, requester, &edited)
		expectEqual(h, "slot and proposal count "+description, []uint64{response.Slot, uint64(len(response.Proposals))}, []uint64{edited.Position.Encode(), 0})
	}
	expectEmptyAnswer("after the timeout without a transfer", signer, func(r *direct.SegmentRequest) { r.TimeoutMs = 200 })
	expectEmptyAnswer("on an unknown parent", signer, func(r *direct.SegmentRequest) { r.ParentRoot[0] ^= 1 })
	expectEmptyAnswer("for a number that skips one", signer, func(r *direct.SegmentRequest) { r.Position = position.GetSuccessor() })
	expectEmptyAnswer("for another group", h.attachSigner(initial.Block.Header.Proposer^1), func(*direct.SegmentRequest) {})

	const wait = 500 * time.Millisecond
	request.WaitMs = uint64(wait.Milliseconds())
	h.sendFrame(signer, &request)
	h.waitSlots(1)
	transfers, submissionTime := h.buildTransfers(1, 2), time.Now()
	h.expectSubmission("during the request", transfers, "pending", "pending")
	proposal := waitForFrame(h, "the node builds once it has a transfer", signer, func(r *direct.BuildResponse) bool { return len(r.Proposals) > 0 }).Proposals[0]
	h.expectTrue(time.Since(submissionTime) >= wait, "the node built %s after the submission, expected at least wait_ms=%d",
		time.Since(submissionTime), request.WaitMs)
	block := proposal.Manifest.JoinParts(proposal.Parts)
	expectEqual(h, "position and transfers of the segment", []any{block.Header.Position, block.Body.Transfers}, []any{position, transfers})
	block.Signature = h.SignHeader(initial.State, block.Header).Signature
	_, err := transition.ApplyBlock(h.Chain, initial, block)
	h.requireNoError(err, "the executable spec applies the built segment")
}

// checkViewChangeSize has a block limit at which SEGMENT-SHARE-1 leaves room for all waiting transfers.
func checkViewChangeSize(h *harness) {
	const senderTransferCount = maxPushedTransferCount/2 + 100
	initial := h.startStreamingNodeWithLimit(32 * maxPushedTransferCount)
	for sender := range uint64(2) {
		h.expectSubmission("before the request", h.buildTransfers(sender, senderTransferCount), slices.Repeat([]string{"pending"}, senderTransferCount)...)
	}
	signer := h.attachSigner(h.GetViewProposer(&initial.State.Core, 4, 1))
	proposal := h.requestSegment(signer, h.dialLink(1), initial, types.NewSegmentPosition(4, 1, 1))
	expectEqual(h, "transfer count of a view change", proposal.Manifest.TransferCount, maxPushedTransferCount)
}

// checkSilentPreview has a preview that no block follows. It must leave the backups most of their slot.
func checkSilentPreview(h *harness) {
	const duration = 12 * time.Second
	h.startReadyNodeOn(networkOptions{
		clockSlot: 4, slotDuration: duration, maxTransfersPerBlock: streamingBlockLimit, segmentIntervalMs: uint64(duration.Milliseconds() / 16),
	})
	source, observer, signer := h.connectPeer(), h.connectPeer("route", "preview"), h.attachSigner(0)
	slot, builderKey := h.getClockSlot()+1, h.Keys.NewEdKey()
	if time.Until(time.UnixMilli(h.Config.SlotStartMs(slot))) < duration/3 {
		h.waitForSlot(slot)
		slot++
	}
	h.extendAt(slot - 1)
	h.waitUntilSynced()
	h.expectRelayed(source, observer, "route", h.buildRoute(slot, builderKey, h.openRefusingPort()))
	h.expectRelayed(source, observer, "preview", new(h.SignPreview(builderKey, types.Preview{Slot: slot, PartRoots: []types.Root{{1}}})))
	waitForFrame(h, "the previewed block counts as importing", signer, func(s *direct.SegmentStatus) bool {
		return s.ImportingPosition == types.NewSegmentPosition(slot, 0, 1)
	})
	h.waitUntil("the previewed block no longer counts as importing", func() bool {
		statuses := getMessages[*direct.SegmentStatus](signer)
		return statuses[len(statuses)-1].ImportingPosition == types.Position{}
	})
	elapsed := time.Since(time.UnixMilli(h.Config.SlotStartMs(slot)))
	h.expectTrue(duration/3 <= elapsed && elapsed < duration*5/6, "importing_position ended %s into the slot, expected at %s", elapsed, duration/3)
}

// requestNextSegment certifies parent, and returns the unsigned segment that the node builds on it.
func (h *harness) requestNextSegment(signer, link *directClient, parent consensus.Snapshot) *types.SignedBlock {
	proposal := h.requestSegment(signer, link, parent, parent.Block.Header.Position.GetSuccessor())
	return proposal.Manifest.JoinParts(proposal.Parts)
}

// requestSegment certifies parent, and returns the node's proposal for position on it.
func (h *harness) requestSegment(signer, link *directClient, parent consensus.Snapshot, position types.Position) types.Proposal {
	h.sendCertificate(link, h.CertifyAll(parent))
	h.waitForCertified("for the parent", signer, parent)
	request := &direct.SegmentRequest{Position: position, ParentRoot: parent.Block.Root(), TimeoutMs: uint64(longSlotDuration.Milliseconds())}
	proposals := exchangeFrames[*direct.BuildResponse](h, signer, request).Proposals
	h.requireTrue(len(proposals) == 1, "SEGMENT-BUILD-1: proposal count=%d, expected 1", len(proposals))
	return proposals[0]
}

// checkFileShare has a file wait beside two transfers of another account.
func checkFileShare(h *harness) {
	const unlimitedRowCount, fileRowCount, otherCount = 256, 3000, 2
	initial := h.startStreamingNode()
	signer, link := h.attachSigner(initial.Block.Header.Proposer), h.dialLink(1)
	transfers := slices.Concat(h.buildTransfers(1, fileRowCount), h.buildTransfers(5, otherCount))
	h.expectSubmission("of the file", transfers, slices.Repeat([]string{"pending"}, len(transfers))...)
	startTime, rowCounts := time.Now(), map[uint64]int{}
	for _, signed := range h.requestNextSegment(signer, link, initial).Body.Transfers {
		rowCounts[signed.Transfer.Sender]++
	}
	minExcessCount := streamingBlockLimit / h.getSegmentLimit()
	maxExcessCount := max(minExcessCount, int(streamingBlockLimit*time.Since(startTime)/longSlotDuration)+1)
	excessCount := rowCounts[1] - unlimitedRowCount
	h.expectTrue(minExcessCount <= excessCount && excessCount <= maxExcessCount, "excess transfer count=%d, expected %d to %d",
		excessCount, minExcessCount, maxExcessCount)
	expectEqual(h, "count of the other account's transfers", rowCounts[5], otherCount)
}
