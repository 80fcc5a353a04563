package conformance

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

// threeChunkAccountCount gives a state one chunk of validators and two of accounts.
const threeChunkAccountCount = types.ChunkElements + 4

func getJoinCases() []testCase {
	const retryRules = "SYNC-JUMP-2 SYNC-ROUND-3 NET-SCORE-1 "
	return []testCase{
		{"join/stalling_server", "SYNC-JUMP-2 SYNC-ROUND-3 REQ-LIMIT-3", checkStallingServer},
		{"join/checkpoint", "SYNC-STATE-1 SYNC-JUMP-1 SYNC-JUMP-2 SYNC-JUMP-3 GOSSIP-3 SERVE-1 API-READY-1", checkCheckpointSync},
		{"join/backfill", "SYNC-BACKFILL-1 STATUS-1 SUBMIT-3 API-ID-1 API-FEED-1", checkBackfill},
		{"join/backfilled_records", "SYNC-BACKFILL-2 REQ-RECORD-2", checkBackfilledRecords},
		{"join/repeated_record_backfill", "SYNC-BACKFILL-2", checkRepeatedRecordBackfill},
		{"join/forged_backfill", "SYNC-BACKFILL-1 NET-SCORE-1", checkForgedBackfill},
		{"join/forged_proof", retryRules + "PROOF-7", checkForgedProof},
		{"join/forged_handoff", retryRules + "PROOF-HANDOFF-1", checkForgedHandoff},
		{"join/foreign_checkpoint", retryRules + "PROOF-7", checkForeignCheckpoint},
		{"join/wrong_manifest", retryRules + "CHECKPOINT-2", checkWrongManifest},
		{"join/wrong_chunk", retryRules + "CHECKPOINT-3", checkWrongChunk},
		{"join/wrong_anchor_block", retryRules + "CHECKPOINT-4", checkWrongAnchorBlock},
		{"join/conflicting_anchor", "SYNC-JUMP-4", checkConflictingAnchor},
		{"join/interrupted", "SYNC-JUMP-3", checkInterruptedJoin},
		{"join/serves_chunks", "REQ-CHUNKS-2", checkJoinerServesChunks},
		{"join/held_transfers", "SYNC-JUMP-1 SYNC-JUMP-3 HOLD-2", checkCheckpointSyncKeepsHeldTransfers},
		{"join/right_pin", "SYNC-PIN-1", checkRightPin},
		{"join/wrong_pin", "SYNC-PIN-1", checkWrongPin},
		{"join/unfinalized_pin", "SYNC-PIN-1 SYNC-STATE-1", checkUnfinalizedPin},
		{"join/pruned_pin", "SYNC-PIN-2", checkPrunedPin},
		{"join/bundle", "SYNC-BUNDLE-1", checkBundle},
		{"join/empty_epoch", "SYNC-JUMP-2 FC-FINAL-4 CHECKPOINT-1", checkEmptyEpoch},
	}
}

// createHistory builds a playing chain whose finalized epoch is 3, with a set change, and returns the transfer in slot 1.
func (h *harness) createHistory() []types.SignedTransfer {
	const headSlot = 28
	h.createNetwork(networkOptions{clockSlot: headSlot, accountCount: threeChunkAccountCount})
	// With the set change, this makes every chunk differ from the genesis state's.
	transfers := h.ChainTransfers(h.getState(), builder.NewTransfer(1, threeChunkAccountCount-1, 5))
	h.extendWith(types.BlockBody{Transfers: transfers})
	h.changeValidatorSet()
	h.extendBy(headSlot - int(h.getHeadSlot()))
	h.isPlaying = true
	return transfers
}

// expectJoined waits until the node has caught up, stops the chain, and compares the whole state.
func (h *harness) expectJoined() {
	h.waitUntilSynced()
	h.isPlaying = false
	h.waitUntilSynced()
	h.expectState(sdk.Head, h.chain.GetHead(), false)
	h.expectCheckpoints(h.chain.GetFinalizedEpoch())
}

// expectOnlyGenesisFinalized checks that a syncing node answers with the genesis block (SYNC-STATE-1) or one of allowedErrors.
func (h *harness) expectOnlyGenesisFinalized(description string, allowedErrors ...error) {
	status := must(h.node.GetSyncStatus(h.ctx))(h)
	expectEqual(h, description+": state, finalized_slot and finalized_epoch",
		[]any{status.State, status.FinalizedSlot, status.FinalizedEpoch}, []any{sdk.NodeSyncing, uint64(0), uint64(0)})
	expectGenesis := func(name string, slot uint64, err error) {
		isAllowed := slices.ContainsFunc(allowedErrors, func(allowed error) bool { return errors.Is(err, allowed) })
		h.expect((err == nil && slot == 0) || isAllowed, "%s: %s has slot=%d error=%v, expected the genesis or allowed_errors=%v",
			description, name, slot, err, allowedErrors)
	}
	header, err := h.node.GetHeader(h.ctx, sdk.Finalized)
	expectGenesis("the finalized block", header.Header.Position.GetSlot(), err)
	checkpoint, err := h.node.GetFinalizedCheckpoint(h.ctx)
	expectGenesis("the finalized checkpoint", checkpoint.Slot, err)
	account, err := h.node.GetAccount(h.ctx, 1)
	expectGenesis("a finalized account", account.Slot, err)
}

// withholdBlocks returns a server that lacks the blocks below *firstSlot, as one that joined from a checkpoint does.
func withholdBlocks(firstSlot *atomic.Uint64) testpeer.Interceptor {
	return func(_ context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind != testpeer.RequestBlocksAfter && request.Kind != testpeer.RequestAncestors {
			return response
		}
		switch index := slices.IndexFunc(response, func(frame testpeer.Frame) bool { return getBlockSlot(frame) < firstSlot.Load() }); index {
		case -1:
			return response
		case 0:
			return testpeer.Unavailable()
		default:
			return response[:index]
		}
	}
}

// getBlockSlot returns the slot of a block frame's first field, and 0 for an error.
func getBlockSlot(frame testpeer.Frame) uint64 {
	if frame.Kind != testpeer.ResponseData {
		return 0
	}
	return types.DecodePosition(binary.LittleEndian.Uint64(frame.Payload)).GetSlot()
}

func newSlotLimit(slot uint64) *atomic.Uint64 {
	limit := new(atomic.Uint64)
	limit.Store(slot)
	return limit
}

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
		h.expect(ssz.Unmarshal(payload, &value) == nil, "the test peer's response to kind=%d does not decode", kind)
		edit(&value)
		return ssz.MarshalUnchecked(&value)
	})
}

func countRequests(peer *testpeer.Peer, kind uint8) (count int) {
	for _, request := range peer.Observe().Requests {
		if request.Kind == kind {
			count++
		}
	}
	return count
}

func checkCheckpointSync(h *harness) {
	h.createHistory()
	released, release := context.WithCancel(h.ctx)
	defer release()
	h.joinThrough(replaceResponses(testpeer.RequestChunks, func(_ context.Context, payload []byte) []byte {
		<-released.Done()
		return payload
	}))
	h.waitUntil("the node requests chunks", func() bool { return countRequests(h.peer, testpeer.RequestChunks) > 0 })
	h.expectOnlyGenesisFinalized("before the state has arrived")
	h.expectHeadRefused(sdk.ErrSyncing)
	h.expectSignerRefused(direct.StateSyncing)
	h.waitForMetric("puddlewick_gossip_subscriptions", 0)
	h.waitForMetric("puddlewick_syncing", 1)
	observed := h.peer.Observe()
	expectEqual(h, "SYNC-STATE-1: topics that a syncing node subscribed to", observed.Subscriptions, map[string]bool{})
	h.expect(!slices.ContainsFunc(observed.Statuses, func(s types.Status) bool { return s.IsReady }), "a syncing node announced is_ready")
	release()
	h.expectJoined()
	h.waitForSubscriptions(h.peer)
	h.expectNotPenalized("a correct server", h.peer)
	h.waitForAnchor()
	h.expectCorrectResponses(h.peer, h.newChunksRequest(h.chain.GetFinalizedEpoch(), 0, 1, 2),
		testpeer.NewFrame(testpeer.RequestHandoffs, &types.HandoffsRequest{}))
}

// expectHistoryUnavailable checks the answers of a node that lacks block 1, which has transfers.
func (h *harness) expectHistoryUnavailable(transfers []types.SignedTransfer) {
	for _, path := range []string{"/eth/v1/beacon/headers/1", "/puddlewick/v1/blocks/1",
		"/puddlewick/v1/members/1/transfers", transfersPath + "/" + transfers[0].Transfer.ID().String()} {
		h.expectError(h.node.get(path), http.StatusGone, sdk.ErrHistoryUnavailable)
	}
	h.expectError(h.node.get("/puddlewick/v1/headers?from_slot=0"), http.StatusGone, sdk.ErrHistoryUnavailable)
	h.expectStatus(h.node.get("/puddlewick/v1/headers?from_slot=0&count=1"), http.StatusOK)
	h.expectGenesisStateRoot()
	h.expectStatuses("without the history", transfers, string(sdk.ErrHistoryUnavailable))
	h.expectSubmission("without the history", transfers, string(sdk.ErrHistoryUnavailable))
	for _, request := range []testpeer.Frame{newBlocksAfterRequest(1, h.GenesisRoot), newAncestorsRequest(1, h.chain.Blocks[1].Block.Root())} {
		err := h.checkResponse(h.peer, request, testpeer.Unavailable())
		h.expect(err == nil, "without the history: %v", err)
	}
	earliestSlot := must(h.node.GetSyncStatus(h.ctx))(h).EarliestSlot
	h.expect(earliestSlot > 1, "earliest_slot=%d without block 1, expected above 1", earliestSlot)
}

func (h *harness) expectBackfilled(transfers []types.SignedTransfer) {
	h.waitUntilNoError("SYNC-BACKFILL-1", func() error {
		return compare("status", describeStatuses(h.getStatuses(transfers)), []string{"settled"})
	})
	h.expectBlock(sdk.AtSlot(1), h.chain.Blocks[1], true)
	h.expectCheckpoints(0)
	expectEqual(h, "count of feed items", len(must(h.node.GetFeedPage(h.ctx, 1, sdk.Cursor{}, 10))(h).Items), 1)
	h.expectCorrectResponses(h.connectPeer(), newBlocksAfterRequest(20, h.GenesisRoot))
}

func checkBackfill(h *harness) {
	transfers, firstSlot := h.createHistory(), newSlotLimit(slotsPerEpoch+1)
	h.joinThrough(withholdBlocks(firstSlot))
	h.expectJoined()
	h.expectHistoryUnavailable(transfers)
	h.expectError(h.node.get("/puddlewick/v1/checkpoints/1"), http.StatusGone, sdk.ErrHistoryUnavailable)
	h.node.kill() // The gap must survive a restart.
	firstSlot.Store(0)
	h.node.start()
	h.waitUntilSynced()
	h.expectBackfilled(transfers)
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
	h.connect(h.startServer(h.newPeerOptions()))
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
	h.connect(h.startServer(h.newPeerOptions()))
	h.expectJoined()
}

const badProofPattern = "bad_certificate_signature|PROOF-7"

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
		h.node.start("--assume-synced")
		h.waitUntilSynced()
		h.node.stop()
		h.node.start()
		conflicting := buildBlocks(branch, blockCount, (*testpeer.Chain).ExtendCertified)
		peer := h.connect(h.startPeer(conflicting, h.newMemberOptions(1)))
		description := fmt.Sprintf("a conflicting anchor of epoch=%d", conflicting.GetFinalizedEpoch())
		h.node.waitForLogLine(description, peer, "conflicts with the finalized block")
		h.waitSlots(4)
		expectEqual(h, description+": finalized root", must(h.node.GetHeader(h.ctx, sdk.Finalized))(h).Root, finalized.Block.Root())
		h.expectState(sdk.Finalized, finalized, true)
		h.node.stop()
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

// checkInterruptedJoin serves two of three chunks, and kills the node.
func checkInterruptedJoin(h *harness) {
	h.createHistory()
	var mutex sync.Mutex
	served, refusalCount, isRestarted := map[uint64]bool{}, 0, false
	withhold := withholdBlocks(newSlotLimit(slotsPerEpoch))
	h.joinThrough(func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		var chunks types.ChunksRequest
		if request.Kind != testpeer.RequestChunks || ssz.Unmarshal(request.Payload, &chunks) != nil {
			return withhold(ctx, request, response)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for position, index := range chunks.Indices {
			switch {
			case isRestarted:
				h.expect(!served[index], "after a restart the node requested chunk %d again, expected it to reuse the verified one", index)
			case len(served) == 2 && !served[index]:
				refusalCount++
				return append(response[:position], testpeer.Unavailable()...)
			default:
				served[index] = true
			}
		}
		return response
	})
	h.waitUntil("the node asks for the last chunk again", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return refusalCount >= 3
	})
	h.expectOnlyGenesisFinalized("with a chunk missing")
	h.node.kill()
	h.waitSlots(1) // The killed process's last request is served by then.
	mutex.Lock()
	isRestarted = true
	mutex.Unlock()
	h.node.start()
	h.expectJoined()
}

func formatPin(root types.Root, epoch uint64) []string {
	return []string{"--wss-checkpoint", fmt.Sprintf("%s:%d", root, epoch)}
}

// checkRightPin pins an epoch below the anchor and below the retention limit, so the node has to backfill to it.
func checkRightPin(h *harness) {
	h.createHistory()
	firstSlot := newSlotLimit(2 * slotsPerEpoch)
	h.joinThrough(withholdBlocks(firstSlot), append(formatPin(h.chain.GetCheckpoint(1).Block.Root(), 1), "--retain-epochs", "2")...)
	h.waitUntil("the node backfills while syncing", func() bool { return countRequests(h.peer, testpeer.RequestAncestors) >= 2 })
	h.waitSlots(2)
	h.expectOnlyGenesisFinalized("before the pin is established", sdk.ErrSyncing)
	firstSlot.Store(0)
	h.expectJoined()
}

// checkUnfinalizedPin pins the checkpoint of an epoch that its peer has yet to finalize.
func checkUnfinalizedPin(h *harness) {
	h.createNetwork(networkOptions{clockSlot: slotsPerEpoch + 4})
	h.extendBy(slotsPerEpoch)
	pin := h.chain.GetCheckpoint(1).Block.Root()
	h.joinNetwork(append(formatPin(pin, 1), "--assume-synced")...)
	h.node.waitForLogText("a pin that is not finalized", pin.String())
	h.expectStaysSyncing("a node whose pin is not finalized")
	h.extendBy(4)
	h.expectJoined()
}

func checkWrongPin(h *harness) {
	h.createHistory()
	h.peer = h.startServer(h.newPeerOptions())
	wrongRoot := h.chain.Blocks[slotsPerEpoch+1].Block.Root()
	for _, epoch := range []uint64{1, 3} {
		h.node = h.newNode(h.peer)
		h.node.expectFatalError(fmt.Sprintf("a wrong pin of epoch %d", epoch), formatPin(wrongRoot, epoch), wrongRoot.String())
	}
	h.expect(!slices.ContainsFunc(h.peer.Observe().Statuses, func(s types.Status) bool { return s.IsReady }), "a node with a wrong pin announced is_ready")
	h.node = h.newNode(h.peer)
	h.node.start()
	h.expectJoined()
	h.node.stop()
	h.node.expectFatalError("a pin that conflicts with the store", formatPin(wrongRoot, 3), wrongRoot.String())
}

func checkBundle(h *harness) {
	h.createHistory()
	writeBundle := func(name string, bundle *types.CheckpointBundle) []string {
		path := filepath.Join(h.directory, name)
		h.requireNoError(os.WriteFile(path, ssz.MarshalUnchecked(bundle), 0o600), "write a bundle")
		return []string{"--checkpoint-bundle", path}
	}
	damaged := h.chain.BuildBundle()
	damaged.Chunks[1][0] ^= 1
	fileFlags := writeBundle("valid", h.chain.BuildBundle())
	h.node = h.newNode()
	h.node.expectFatalError("a bundle with a wrong chunk", writeBundle("damaged", damaged), "CHECKPOINT-3")
	h.node.expectFatalError("another chain's bundle", writeBundle("foreign", h.buildForeignBundle()), "PROOF-7")

	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, fileFlags[1]) }))
	defer server.Close()
	const secret = "presigned-secret"
	withhold := withholdBlocks(newSlotLimit(3 * slotsPerEpoch))
	for _, flags := range [][]string{fileFlags, {"--checkpoint-bundle", server.URL + "/bundle.ssz?signature=" + secret}} {
		h.isPlaying = true
		h.joinThrough(func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
			if request.Kind == testpeer.RequestAnchor || request.Kind == testpeer.RequestChunks {
				return testpeer.Unavailable()
			}
			return withhold(ctx, request, response)
		}, flags...)
		h.expectJoined()
		h.node.stop()
		h.node.start(flags...) // The bundle is now behind the head, and changes nothing.
		h.expectJoined()
		h.node.stop()
	}
	unreadable := []string{"--checkpoint-bundle", "http://user:" + secret + "@" + h.openRefusingPort() + "/bundle.ssz?signature=" + secret}
	h.node.start(unreadable...)
	h.expectJoined()
	empty := h.newNode()
	empty.expectFatalError("an unreadable bundle with an empty store", unreadable, "bundle")
	h.expect(!bytes.Contains(slices.Concat(h.node.readLog(), empty.readLog()), []byte(secret)), "the log has the secret of a bundle URL")
}

// checkEmptyEpoch joins a chain with epoch checkpoints on which epoch 2 and the first slot of epoch 3 are empty.
// The anchor is then a block of epoch 1, whose justified block is older still.
func checkEmptyEpoch(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 28, slotsPerCheckpoint: slotsPerEpoch})
	h.extendBy(13)
	h.extendAt(25)
	h.extendBy(3)
	h.joinThrough(withholdBlocks(newSlotLimit(13)), "--assume-synced")
	h.expectJoined()
	h.expectCheckpoints(2)
	h.extendBy(2)
	h.waitUntilSynced()
}

// checkJoinerServesChunks gives the node one chunk and withholds the others, so that it cannot finish its checkpoint sync.
func checkJoinerServesChunks(h *harness) {
	h.createHistory()
	h.isPlaying = false
	var servedIndex atomic.Pointer[uint64]
	withhold := withholdBlocks(newSlotLimit(slotsPerEpoch))
	h.joinThrough(func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		var chunks types.ChunksRequest
		if request.Kind != testpeer.RequestChunks || ssz.Unmarshal(request.Payload, &chunks) != nil || len(chunks.Indices) == 0 {
			return withhold(ctx, request, response)
		}
		if !servedIndex.CompareAndSwap(nil, &chunks.Indices[0]) {
			<-ctx.Done()
			return nil
		}
		if len(response) > 1 {
			return append(response[:1], testpeer.Unavailable()...)
		}
		return response
	})
	h.waitUntil("the node requests chunks", func() bool { return servedIndex.Load() != nil })
	request := h.newChunksRequest(h.chain.GetFinalizedEpoch(), *servedIndex.Load())
	expected := must(h.chain.BuildResponse(request))(h)
	h.waitUntilNoError("a joining node serves its verified chunk", func() error { return h.checkResponse(h.peer, request, expected) })
	h.expectOnlyGenesisFinalized("with chunks missing")
}

// checkCheckpointSyncKeepsHeldTransfers restarts a node 90 slots behind a server that lacks the blocks in between.
func checkCheckpointSyncKeepsHeldTransfers(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 93})
	h.extendBy(3)
	firstSlot, options := newSlotLimit(0), h.newPeerOptions()
	options.Intercept = withholdBlocks(firstSlot)
	// A server that lacked the node's finalized block without having pruned it would be on a conflicting chain (SYNC-JUMP-4).
	options.EditStatus = func(status *types.Status) { status.EarliestSlot = firstSlot.Load() }
	h.peer = h.startServer(options)
	h.node = h.newNode(h.peer)
	h.node.start("--assume-synced")
	h.waitUntilSynced()
	transfers := h.buildTransfers(1, 3)
	h.expectSubmission("before the checkpoint sync", transfers, "pending", "pending", "pending")
	h.node.kill()
	h.extendWith(types.BlockBody{Transfers: transfers[:1]})
	h.extendBy(89)
	firstSlot.Store(2 * slotsPerEpoch)
	h.node.start()
	h.expectJoined()
	h.expectStatuses("after the checkpoint sync", transfers[1:], "pending", "pending")
	firstSlot.Store(0)
	h.waitUntilNoError("the skipped block is backfilled", func() error {
		return compare("statuses", describeStatuses(h.getStatuses(transfers)), []string{"settled", "pending", "pending"})
	})
}
