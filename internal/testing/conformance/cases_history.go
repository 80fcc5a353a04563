package conformance

import (
	"context"
	"fmt"
	"regexp"
	"sync/atomic"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxRecordDistanceSlots is how far a record's source may be after a block that it covers (SYNC-BACKFILL-2).
const maxRecordDistanceSlots = 64

func (h *harness) waitForPinStatus(description string, isUnavailable bool) {
	h.waitUntilNoError("SYNC-PIN-2: "+description, func() error {
		var status map[string]any
		h.getData("/eth/v1/node/syncing", &status)
		return compareValues[any]("is_pin_unavailable", status["is_pin_unavailable"], isUnavailable)
	})
}

// checkPrunedPin has the only peer lack first the pinned header, and then only the blocks that lead to it.
func checkPrunedPin(h *harness) {
	const earliestSlot = 2 * slotsPerEpoch
	h.createHistory()
	pin, withhold := h.chain.GetCheckpoint(1).Block.Root(), withholdBlocks(newSlotLimit(earliestSlot))
	for _, hasPinnedHeader := range []bool{false, true} {
		options := h.newPeerOptions()
		options.EditStatus = func(status *types.Status) { status.EarliestSlot = earliestSlot }
		options.Intercept = func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
			var ancestors types.AncestorsRequest
			if hasPinnedHeader && request.Kind == testpeer.RequestAncestors && ssz.Unmarshal(request.Payload, &ancestors) == nil && ancestors.Root == pin {
				return response[:1]
			}
			return withhold(ctx, request, response)
		}
		h.isPlaying = true
		h.peer = h.startServer(options)
		h.node = h.newNode(h.peer)
		h.node.startProcess(formatPin(pin, 1)...)
		description := fmt.Sprintf("a pruned peer with has_pinned_header=%t", hasPinnedHeader)
		h.waitForPinStatus(description, true)
		h.node.waitForLogText(description, "no peer has the pinned block")
		line := regexp.MustCompile(".*no peer has the pinned block.*").Find(h.node.readLog())
		h.expectTrue(regexp.MustCompile(pin.String()).Match(line), "%s: log line=%q, expected it to name pin=%s", description, line, pin)
		h.expectOnlyGenesisFinalized(description, sdk.ErrSyncing)
		h.expectNotPenalized(description, h.peer)

		h.connectExistingPeer(h.startServer(h.newPeerOptions()))
		h.expectJoined()
		h.waitForPinStatus("with a peer that has all history", false)
		h.node.stopProcess()
	}
}

func newRecordAtRequest(position types.Position) testpeer.Frame {
	return testpeer.NewFrame(testpeer.RequestRecordAt, &types.RecordAtRequest{Position: position})
}

// checkBackfilledRecords joins through a peer that lacks record_at, adds one that forges its answers,
// and restarts the node once the first has been upgraded.
func checkBackfilledRecords(h *harness) {
	const headSlot = 2*maxRecordDistanceSlots + 20
	h.createNetwork(networkOptions{clockSlot: headSlot})
	h.extendBy(headSlot)
	h.isPlaying = true
	var isUpgraded atomic.Bool
	h.joinThrough(func(_ context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind == testpeer.RequestRecordAt && !isUpgraded.Load() {
			return []testpeer.Frame{{Kind: testpeer.ResponseInvalidRequest}}
		}
		return response
	})
	h.waitUntil("SYNC-BACKFILL-2: the node sends record_at", func() bool { return countRequests(h.peer, testpeer.RequestRecordAt) > 0 })

	options, signature := h.newMemberOptions(1), h.chain.Record.Proof.Commit.Signature // It is valid for another vote.
	options.Intercept = alterResponses(h, testpeer.RequestRecordAt, func(r *types.FinalizedRecord) { r.Proof.Commit.Signature = signature })
	forger := h.startServer(options)
	h.requireNoError(forger.Connect(h.node.peerAddress), "dial the peer port")
	h.waitUntil("SYNC-BACKFILL-2: the node waits for a peer that has record_at", func() bool { return countRequests(forger, testpeer.RequestRecordAt) > 0 })
	h.waitSlots(3)
	sourceSlot := requireValue(h.node.GetFinalityProof(h.ctx, types.NewPlainPosition(1)))(h).SourceHeader.Position.GetSlot()
	h.expectTrue(sourceSlot > 2*maxRecordDistanceSlots, "after forged records the first has source_slot=%d, expected that of the checkpoint sync", sourceSlot)
	expectEqual(h, "count of record_at to a peer that answers invalid_request", countRequests(h.peer, testpeer.RequestRecordAt), 1)
	h.expectNotPenalized("a peer that answers invalid_request", h.peer)

	forger.Close()
	h.node.stopProcess()
	isUpgraded.Store(true)
	h.node.startProcess()
	h.expectJoined()
	for slot := uint64(1); slot <= 2*maxRecordDistanceSlots; slot++ {
		record := h.waitForCoveringRecord(slot)
		expected := requireValue(h.chain.BuildResponse(newRecordAtRequest(record.SourceHeader.Position)))(h)
		expectEqual(h, fmt.Sprint("finality_proofs/", slot),
			describeFrames([]testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, record)}), describeFrames(expected))
		if slot%slotsPerEpoch == 1 {
			h.requireNoError(h.checkResponse(h.peer, newRecordAtRequest(types.NewPlainPosition(slot)), expected), "REQ-RECORD-2")
		}
	}
	h.expectCorrectResponses(h.peer, newRecordAtRequest(h.chain.GetHead().Block.Header.Position), newRecordAtRequest(types.DecodePosition(1<<63)))
}

func (h *harness) waitForCoveringRecord(slot uint64) (record *types.FinalizedRecord) {
	h.waitUntilNoError("SYNC-BACKFILL-2", func() error {
		record = requireValue(h.node.GetFinalityProof(h.ctx, types.NewPlainPosition(slot)))(h)
		if sourceSlot := record.SourceHeader.Position.GetSlot(); sourceSlot < slot || sourceSlot > slot+maxRecordDistanceSlots {
			return fmt.Errorf("the record for slot=%d has source_slot=%d, expected at most %d slots later", slot, sourceSlot, maxRecordDistanceSlots)
		}
		return nil
	})
	return record
}

// checkRepeatedRecordBackfill has the node pass its history beside one peer that lacks record_at and one that has no records.
func checkRepeatedRecordBackfill(h *harness) {
	const headSlot = 2*maxRecordDistanceSlots + 20
	h.createNetwork(networkOptions{clockSlot: headSlot})
	h.extendBy(headSlot)
	h.isPlaying = true
	refuseRecords := func(kind uint8) testpeer.Interceptor {
		return func(_ context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
			if request.Kind == testpeer.RequestRecordAt {
				return []testpeer.Frame{{Kind: kind}}
			}
			return response
		}
	}
	h.joinThrough(refuseRecords(testpeer.ResponseInvalidRequest))
	h.waitUntil("the node sends record_at", func() bool { return countRequests(h.peer, testpeer.RequestRecordAt) > 0 })
	options := h.newMemberOptions(1)
	options.Intercept = refuseRecords(testpeer.ResponseUnavailable)
	empty := h.connectExistingPeer(h.startServer(options))
	h.waitUntil("the node asks the peer without records", func() bool { return countRequests(empty, testpeer.RequestRecordAt) > 0 })
	h.waitSlots(4) // The node passes the rest of its history.
	h.connectExistingPeer(h.startServer(h.newMemberOptions(2)))
	for slot := uint64(1); slot <= 2*maxRecordDistanceSlots; slot++ {
		h.waitForCoveringRecord(slot)
	}
}
