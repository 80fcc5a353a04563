package conformance

import (
	"context"
	"fmt"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// replaceResponses returns a server that offers only the checkpoint, and passes its data frames for one kind of request through replace.
func replaceResponses(kind uint8, replace func(ctx context.Context, payload []byte) []byte) testpeer.Interceptor {
	withhold := withholdBlocks(newSlotLimit(slotsPerEpoch))
	return func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		response = withhold(ctx, request, response)
		for index, frame := range response {
			if request.Kind == kind && frame.Kind == testpeer.ResponseData {
				response[index].Payload = replace(ctx, frame.Payload)
			}
		}
		return response
	}
}

// alterResponses is replaceResponses that edits the decoded value.
func alterResponses[T any](h *harness, kind uint8, edit func(*T)) testpeer.Interceptor {
	return replaceResponses(kind, func(_ context.Context, payload []byte) []byte {
		var value T
		h.expectTrue(ssz.Unmarshal(payload, &value) == nil, "the test peer's response to kind=%d does not decode", kind)
		edit(&value)
		return ssz.MarshalUnchecked(&value)
	})
}

// checkForgedBackfill has a server change an old block's result, under the block's own header.
func checkForgedBackfill(h *harness) {
	transfers := h.createHistory()
	forged := ssz.Clone(h.chain.Blocks[1].Block)
	forged.Body.Results[0] = types.ResultInsufficientFunds
	h.joinThrough(func(_ context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if last := len(response) - 1; request.Kind == testpeer.RequestAncestors && getBlockSlot(response[last]) == 1 {
			response[last] = testpeer.NewFrame(testpeer.ResponseData, forged)
		}
		return response
	})
	h.waitForGoodbye("a backfilled block with another body", h.peer, types.ReasonProtocolViolation)
	h.expectStatuses("after a forged block", transfers, string(sdk.ErrHistoryUnavailable))
	h.connectExistingPeer(h.startServer(h.newPeerOptions()))
	h.expectJoined()
	h.expectBackfilled(transfers)
}

// expectRetryElsewhere joins through a server that sends invalid data, and then through a correct one.
func (h *harness) expectRetryElsewhere(intercept testpeer.Interceptor, causePattern string) {
	h.joinThrough(intercept)
	h.waitForGoodbye("NET-SCORE-1: invalid data", h.peer, types.ReasonProtocolViolation)
	h.finishJoinElsewhere(causePattern)
}

func (h *harness) finishJoinElsewhere(causePattern string) {
	h.node.waitForLogLine("SYNC-ROUND-3", h.peer, causePattern)
	h.expectOnlyGenesisFinalized("after a bad server")
	h.connectExistingPeer(h.startServer(h.newPeerOptions()))
	h.expectJoined()
}

func checkForgedProof(h *harness) {
	h.createHistory()
	signature := h.chain.Handoffs.Records[0].Proof.Commit.Signature // It is valid for another vote.
	forgeRecord := alterResponses(h, testpeer.RequestRecord, func(r *types.FinalizedRecord) { r.Proof.Commit.Signature = signature })
	forgeAnchor := alterResponses(h, testpeer.RequestAnchor, func(a *types.CheckpointAnchor) { a.Record.Proof.Commit.Signature = signature })
	h.expectRetryElsewhere(func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		return forgeRecord(ctx, request, forgeAnchor(ctx, request, response))
	}, badProofPattern)
}

func checkForgedHandoff(h *harness) {
	h.createHistory()
	key := h.Keys.NewBLSKey()
	h.expectRetryElsewhere(alterResponses(h, testpeer.RequestHandoffs, func(handoffs *types.Handoffs) {
		for index := range handoffs.Records {
			handoffs.Records[index].Delta.Added[0].PublicKey = key
		}
	}), "wrong_sets_root|PROOF-3")
}

// buildForeignBundle returns a valid checkpoint of another chain that has the same validators.
func (h *harness) buildForeignBundle() *types.CheckpointBundle {
	return buildBlocks(testpeer.NewChain(h.buildForeignChain()), int(h.getHeadSlot()), (*testpeer.Chain).ExtendCertified).BuildBundle()
}

func checkForeignCheckpoint(h *harness) {
	h.createHistory()
	foreign := h.buildForeignBundle().Anchor
	h.expectRetryElsewhere(alterResponses(h, testpeer.RequestAnchor, func(a *types.CheckpointAnchor) { *a = foreign }), badProofPattern)
}

func checkWrongManifest(h *harness) {
	h.createHistory()
	h.expectRetryElsewhere(alterResponses(h, testpeer.RequestAnchor, func(a *types.CheckpointAnchor) { a.Manifest.Core.TotalSupply++ }),
		"wrong_manifest|CHECKPOINT-2")
}

func checkWrongChunk(h *harness) {
	h.createHistory()
	h.expectRetryElsewhere(replaceResponses(testpeer.RequestChunks, func(_ context.Context, payload []byte) []byte {
		const accountBytes, balanceOffset = 64, 32
		if len(payload) == types.ChunkElements*accountBytes {
			payload[balanceOffset]++
		}
		return payload
	}), "wrong_chunk|CHECKPOINT-3")
}

func checkWrongAnchorBlock(h *harness) {
	h.createHistory()
	h.expectRetryElsewhere(alterResponses(h, testpeer.RequestAncestors, func(b *types.SignedBlock) { b.Body.Certificates = nil }),
		"wrong_anchor_block|CHECKPOINT-4|body_root")
}

// checkConflictingAnchor restarts a node beside a server whose finalized chain leaves the node's below its
// finalized block. The server's anchor is first within recent_roots of that block, and then beyond them.
func checkConflictingAnchor(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 100})
	h.extendBy(3)
	branch := h.chain.ExtendCertified(8, types.BlockBody{})
	h.extendBy(4)
	server, finalized := h.startServer(h.newPeerOptions()), h.chain.GetFinalized()
	for _, blockCount := range []int{30, 90} {
		h.node = h.newNode(server)
		h.node.startProcess("--assume-synced")
		h.waitUntilSynced()
		h.node.stopProcess()
		h.node.startProcess()
		conflicting := buildBlocks(branch, blockCount, (*testpeer.Chain).ExtendCertified)
		peer := h.connectExistingPeer(h.startPeer(conflicting, h.newMemberOptions(1)))
		description := fmt.Sprintf("a conflicting anchor of epoch=%d", conflicting.GetFinalizedEpoch())
		h.node.waitForLogLine(description, peer, "conflicts with the finalized block")
		h.waitSlots(4)
		expectEqual(h, description+": finalized root", requireValue(h.node.GetHeader(h.ctx, sdk.Finalized))(h).Root, finalized.Block.Root())
		h.expectState(sdk.Finalized, finalized, true)
		h.node.stopProcess()
	}
}

func checkStallingServer(h *harness) {
	h.createHistory()
	h.joinThrough(replaceResponses(testpeer.RequestChunks, func(ctx context.Context, _ []byte) []byte {
		<-ctx.Done()
		return nil
	}))
	h.finishJoinElsewhere("time.?out|timed out|deadline|REQ-LIMIT-3")
	h.expectNotPenalized("a timeout", h.peer)
}

// checkEndlessServer has the only boot node answer one kind of request at the minimum rate.
func checkEndlessServer(h *harness, kind uint8) {
	h.createHistory()
	h.peer = h.startServer(h.newEndlessOptions(kind))
	h.node = h.newNode(h.peer)
	h.node.startProcess()
	h.waitUntil("the node sends the request", func() bool { return countRequests(h.peer, kind) > 0 })
	h.connectExistingPeer(h.startServer(h.newPeerOptions()))
	h.expectJoined()
}
