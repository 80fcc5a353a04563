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
		{"join/endless_record", "SYNC-FETCH-3", func(h *harness) { checkEndlessServer(h, testpeer.RequestRecord) }},
		{"join/endless_anchor", "SYNC-FETCH-3", func(h *harness) { checkEndlessServer(h, testpeer.RequestAnchor) }},
		{"join/endless_handoffs", "SYNC-FETCH-3", func(h *harness) { checkEndlessServer(h, testpeer.RequestHandoffs) }},
		{"join/checkpoint", "SYNC-STATE-1 SYNC-JUMP-1 SYNC-JUMP-2 SYNC-JUMP-3 GOSSIP-3 SERVE-1 API-READY-1", checkCheckpointSync},
		{"join/state_before_anchor", "API-ID-1", checkStateBeforeAnchor},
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

// checkStateBeforeAnchor asks for the state of a finalized block, which exists although the node has never had it.
func checkStateBeforeAnchor(h *harness) {
	transfers := h.createHistory()
	firstSlot := newSlotLimit(2 * slotsPerEpoch)
	h.joinThrough(withholdBlocks(firstSlot))
	h.expectJoined()
	expectUnavailable := func() {
		for _, suffix := range []string{"", "/manifest", "/chunks/0"} {
			h.expectError(h.node.sendGet("/puddlewick/v1/states/1"+suffix), http.StatusGone, sdk.ErrHistoryUnavailable)
		}
	}
	expectUnavailable()
	firstSlot.Store(0)
	h.expectBackfilled(transfers)
	expectUnavailable()
}

// expectOnlyGenesisFinalized checks that a syncing node answers with the genesis block (SYNC-STATE-1) or one of allowedErrors.
func (h *harness) expectOnlyGenesisFinalized(description string, allowedErrors ...error) {
	status := requireValue(h.node.GetSyncStatus(h.ctx))(h)
	expectEqual(h, description+": state, finalized_slot and finalized_epoch",
		[]any{status.State, status.FinalizedSlot, status.FinalizedEpoch}, []any{sdk.NodeSyncing, uint64(0), uint64(0)})
	expectGenesis := func(name string, slot uint64, err error) {
		isAllowed := slices.ContainsFunc(allowedErrors, func(allowed error) bool { return errors.Is(err, allowed) })
		h.expectTrue((err == nil && slot == 0) || isAllowed, "%s: %s has slot=%d error=%v, expected the genesis or allowed_errors=%v",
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
			return testpeer.NewUnavailableResponse()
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
	h.expectTrue(!slices.ContainsFunc(observed.Statuses, func(s types.Status) bool { return s.IsReady }), "a syncing node announced is_ready")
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
		h.expectError(h.node.sendGet(path), http.StatusGone, sdk.ErrHistoryUnavailable)
	}
	h.expectError(h.node.sendGet("/puddlewick/v1/headers?from_slot=0"), http.StatusGone, sdk.ErrHistoryUnavailable)
	h.expectStatus(h.node.sendGet("/puddlewick/v1/headers?from_slot=0&count=1"), http.StatusOK)
	h.expectGenesisStateRoot()
	h.expectStatuses("without the history", transfers, string(sdk.ErrHistoryUnavailable))
	h.expectSubmission("without the history", transfers, string(sdk.ErrHistoryUnavailable))
	for _, request := range []testpeer.Frame{newBlocksAfterRequest(1, h.GenesisRoot), newAncestorsRequest(1, h.chain.Blocks[1].Block.Root())} {
		err := h.checkResponse(h.peer, request, testpeer.NewUnavailableResponse())
		h.expectTrue(err == nil, "without the history: %v", err)
	}
	earliestSlot := requireValue(h.node.GetSyncStatus(h.ctx))(h).EarliestSlot
	h.expectTrue(earliestSlot > 1, "earliest_slot=%d without block 1, expected above 1", earliestSlot)
}

func (h *harness) expectBackfilled(transfers []types.SignedTransfer) {
	h.waitUntilNoError("SYNC-BACKFILL-1", func() error {
		return compareValues("status", describeStatuses(h.getStatuses(transfers)), []string{"settled"})
	})
	h.expectBlock(sdk.AtSlot(1), h.chain.Blocks[1], true)
	h.expectCheckpoints(0)
	expectEqual(h, "count of feed items", len(requireValue(h.node.GetFeedPage(h.ctx, 1, sdk.Cursor{}, 10))(h).Items), 1)
	h.expectCorrectResponses(h.connectPeer(), newBlocksAfterRequest(20, h.GenesisRoot))
}

func checkBackfill(h *harness) {
	transfers, firstSlot := h.createHistory(), newSlotLimit(slotsPerEpoch+1)
	h.joinThrough(withholdBlocks(firstSlot))
	h.expectJoined()
	h.expectHistoryUnavailable(transfers)
	h.expectError(h.node.sendGet("/puddlewick/v1/checkpoints/1"), http.StatusGone, sdk.ErrHistoryUnavailable)
	h.node.killProcess() // The gap must survive a restart.
	firstSlot.Store(0)
	h.node.startProcess()
	h.waitUntilSynced()
	h.expectBackfilled(transfers)
}

const badProofPattern = "bad_certificate_signature|PROOF-7"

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
				h.expectTrue(!served[index], "after a restart the node requested chunk %d again, expected it to reuse the verified one", index)
			case len(served) == 2 && !served[index]:
				refusalCount++
				return append(response[:position], testpeer.NewUnavailableResponse()...)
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
	h.node.killProcess()
	h.waitSlots(1) // The killed process's last request is served by then.
	mutex.Lock()
	isRestarted = true
	mutex.Unlock()
	h.node.startProcess()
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
	h.expectTrue(!slices.ContainsFunc(h.peer.Observe().Statuses, func(s types.Status) bool { return s.IsReady }), "a node with a wrong pin announced is_ready")
	h.node = h.newNode(h.peer)
	h.node.startProcess()
	h.expectJoined()
	h.node.stopProcess()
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
				return testpeer.NewUnavailableResponse()
			}
			return withhold(ctx, request, response)
		}, flags...)
		h.expectJoined()
		h.node.stopProcess()
		h.node.startProcess(flags...) // The bundle is now behind the head, and changes nothing.
		h.expectJoined()
		h.node.stopProcess()
	}
	unreadable := []string{"--checkpoint-bundle", "http://user:" + secret + "@" + h.openRefusingPort() + "/bundle.ssz?signature=" + secret}
	h.node.startProcess(unreadable...)
	h.expectJoined()
	empty := h.newNode()
	empty.expectFatalError("an unreadable bundle with an empty store", unreadable, "bundle")
	h.expectTrue(!bytes.Contains(slices.Concat(h.node.readLog(), empty.readLog()), []byte(secret)), "the log has the secret of a bundle URL")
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
			return append(response[:1], testpeer.NewUnavailableResponse()...)
		}
		return response
	})
	h.waitUntil("the node requests chunks", func() bool { return servedIndex.Load() != nil })
	request := h.newChunksRequest(h.chain.GetFinalizedEpoch(), *servedIndex.Load())
	expected := requireValue(h.chain.BuildResponse(request))(h)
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
	h.node.startProcess("--assume-synced")
	h.waitUntilSynced()
	transfers := h.buildTransfers(1, 3)
	h.expectSubmission("before the checkpoint sync", transfers, "pending", "pending", "pending")
	h.node.killProcess()
	h.extendWith(types.BlockBody{Transfers: transfers[:1]})
	h.extendBy(89)
	firstSlot.Store(2 * slotsPerEpoch)
	h.node.startProcess()
	h.expectJoined()
	h.expectStatuses("after the checkpoint sync", transfers[1:], "pending", "pending")
	firstSlot.Store(0)
	h.waitUntilNoError("the skipped block is backfilled", func() error {
		return compareValues("statuses", describeStatuses(h.getStatuses(transfers)), []string{"settled", "pending", "pending"})
	})
}
