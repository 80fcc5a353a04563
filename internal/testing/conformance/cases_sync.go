package conformance

import (
	"context"
	"errors"
	"math"
	"net/http"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

func getSyncCases() []testCase {
	return []testCase{
		{"sync/slow_record", "SYNC-ROUND-1 SYNC-READY-2", checkSlowRecord},
		{"sync/pause", "SYNC-RETURN-1", checkPause},
		{"sync/pause_while_syncing", "SYNC-ROUND-4 SYNC-READY-2", checkPauseWhileSyncing},
		{"sync/stale_head", "SYNC-ROUND-1 SYNC-READY-2", checkStaleHead},
		{"sync/behind", "SYNC-READY-2 SYNC-FETCH-2", checkBehind},
		{"sync/stall", "SYNC-FETCH-2 SYNC-READY-2 FC-FINAL-1 NODE-STORE-4", checkJoinInStall},
		{"sync/stall_ends_during_restart", "SYNC-JUMP-1 SYNC-BACKFILL-1 FC-FINAL-4", checkStallEndsDuringRestart},
		{"sync/stall_disk", "NODE-STORE-4", checkDiskGrowth},
		{"sync/deep_reorg", "FC-HEAD-1 NODE-STORE-4 HOLD-2", checkDeepReorg},
		{"sync/conflicting_branch", "FC-FINAL-1 FC-FINAL-2 SYNC-FETCH-2", checkConflictingBranch},
		{"sync/record", "SYNC-FETCH-1", checkRecordFetch},
		{"sync/retention", "NODE-STORE-5", checkRetention},
	}
}

func (h *harness) expectStaysSyncing(description string) {
	for range 4 {
		h.waitSlots(1)
		expectEqual(h, description+": state", requireValue(h.node.GetSyncStatus(h.ctx))(h).State, sdk.NodeSyncing)
	}
}

// checkSlowRecord has one peer serve the current head, and a staked one delay the block proof that it announces.
func checkSlowRecord(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 5, slotDuration: 6 * time.Second})
	h.extendBy(5)
	blockServer := h.startPeer(h.chain, h.newMemberOptions(unstakedMember))
	h.chain = h.chain.FinalizeHead()
	released := make(chan struct{})
	h.joinThrough(func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind == testpeer.RequestRecord {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		return response
	})
	h.waitUntil("the node requests the record", func() bool { return countRequests(h.peer, testpeer.RequestRecord) > 0 })
	h.connectExistingPeer(blockServer)
	h.expectStaysSyncing("with a lower horizon than its staked peer")
	close(released)
	h.isPlaying = true
	h.waitUntilSynced()
}

// checkPause stops the process for six slots. The first head query afterwards must not get the old head.
func checkPause(h *harness) {
	h.createNetwork(networkOptions{})
	firstSlot := newSlotLimit(0)
	h.joinThrough(withholdBlocks(firstSlot), "--assume-synced")
	h.isPlaying = true
	h.waitUntilSynced()
	h.node.sendSignal(syscall.SIGSTOP)
	firstSlot.Store(math.MaxUint64)
	h.waitSlots(6)
	h.node.sendSignal(syscall.SIGCONT)
	h.expectHeadRefused(sdk.ErrSyncing)
	firstSlot.Store(0)
	h.expectJoined()
}

// checkPauseWhileSyncing stops a restarted node for six slots during the wait of SYNC-READY-2's is_settled.
// Its socket then holds only statuses with the old head, and the new head is announced after the node resumes.
// If SIGSTOP is late and the node is already ready, SYNC-RETURN-1 requires the same responses.
func checkPauseWhileSyncing(h *harness) {
	h.nodeMember = 1 // With its peer's member, two thirds of the stake then vouch.
	h.startReadyNode(20)
	h.node.stopProcess()
	statusCount := len(h.peer.Observe().Statuses)
	h.node.startProcess()
	h.waitUntil("NET-STATUS-1: the restarted node sends a status", func() bool { return len(h.peer.Observe().Statuses) > statusCount })
	h.requireNoError(sdk.Sleep(h.ctx, slotDuration/4), "wait for the node's first pass")
	h.node.sendSignal(syscall.SIGSTOP)
	h.waitSlots(1)
	h.peer.Mute()
	h.extendBy(5)
	h.waitSlots(5)

	// The new period's wait of a slot starts after SIGCONT, so it ends after deadline on a machine of any speed.
	deadline := time.Now().Add(slotDuration * 3 / 4)
	h.node.sendSignal(syscall.SIGCONT)
	h.expectSyncingUntil("less than a slot after the pause", deadline)
	h.peer.Unmute()
	h.expectJoined()
}

// expectSyncingUntil polls the node's state and head, and ignores responses that arrive after deadline.
func (h *harness) expectSyncingUntil(description string, deadline time.Time) {
	for {
		head, state := h.node.sendGet("/eth/v1/beacon/headers/head"), requireValue(h.node.GetSyncStatus(h.ctx))(h).State
		if time.Now().After(deadline) {
			return
		}
		expectEqual(h, description+": state", state, sdk.NodeSyncing)
		h.expectError(head, http.StatusServiceUnavailable, sdk.ErrSyncing)
		h.waitOneInterval()
	}
}

// checkStaleHead has no block for 20 slots. Only a node that has been synced before may resume such a network.
func checkStaleHead(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 23})
	h.extendBy(3)
	h.joinNetwork()
	h.waitForMetric("beacon_head_slot", 3)
	h.expectStaysSyncing("a new node whose peers have an old head")
	for _, flags := range [][]string{{"--assume-synced"}, nil} {
		h.node.stopProcess()
		h.node.startProcess(flags...)
		h.waitUntilSynced()
	}
}

// checkBehind differs from checkStaleHead only in the peer's evidence of a later head.
func checkBehind(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 23})
	h.extendBy(3)
	firstSlot := newSlotLimit(0)
	h.joinThrough(withholdBlocks(firstSlot), "--assume-synced")
	h.waitUntilSynced()
	h.node.stopProcess()
	firstSlot.Store(math.MaxUint64)
	h.setChain(buildBlocks(h.chain, 20, (*testpeer.Chain).Extend))
	h.node.startProcess()
	h.expectStaysSyncing("a node that cannot fetch its peer's better head")
	firstSlot.Store(0)
	h.waitUntilSynced()
}

// joinInStall starts a node 25 epochs after the last finalized block.
func (h *harness) joinInStall() {
	const stallSlots = 200
	h.createNetwork(networkOptions{clockSlot: 20 + stallSlots})
	h.extendBy(20)
	h.setChain(buildBlocks(h.chain, stallSlots, (*testpeer.Chain).Extend))
	h.joinNetwork("--assume-synced")
}

// checkStallEndsDuringRestart finalizes the stall's blocks while the node is down. SIGKILL may lose
// some of them (NODE-STORE-2), so the node may replay, or sync a checkpoint and backfill.
func checkStallEndsDuringRestart(h *harness) {
	h.joinInStall()
	h.expectJoined()
	h.node.killProcess()
	h.extendBy(2)
	h.node.startProcess()
	h.expectJoined()
	h.waitUntilNoError("the node has every finalized block", func() error {
		var errs []error
		for slot := range h.chain.GetFinalized().Block.Header.Position.GetSlot() {
			_, err := h.node.GetHeader(h.ctx, sdk.AtSlot(slot))
			errs = append(errs, err)
		}
		return errors.Join(errs...)
	})
	h.expectCheckpoints(2)
}

// checkJoinInStall joins in a stall, restarts, and sees finality resume.
func checkJoinInStall(h *harness) {
	h.joinInStall()
	for range 2 {
		h.expectJoined()
		h.expectBlock(sdk.Finalized, h.chain.GetFinalized(), true)
		h.expectBlock(sdk.AtSlot(19), h.chain.Blocks[19], false)
		h.node.killProcess()
		h.node.startProcess()
	}
	for _, status := range h.peer.Observe().Statuses {
		h.expectTrue(!status.FinalizedHorizon.IsAfter(h.chain.GetFinalizedHorizon()), "the node announced finalized_horizon=%d, expected at most %d",
			status.FinalizedHorizon, h.chain.GetFinalizedHorizon())
	}
	h.expectJoined() // SIGKILL may lose unfinalized blocks, and a node that still lacks them would sync a checkpoint past them.
	h.finalizeHead()
	h.expectCheckpoints(2)
}

// checkDiskGrowth adds 40 unfinalized epochs, and expects less than half a state on disk for each.
func checkDiskGrowth(h *harness) {
	const epochCount = 40
	h.createNetwork(networkOptions{clockSlot: epochCount * slotsPerEpoch, accountCount: 2 * types.ChunkElements})
	h.joinNetwork("--assume-synced")
	measureAfterRestart := func() (size int64) { // A restart lets the store truncate its log.
		for range 2 {
			h.waitUntilSynced()
			h.node.stopProcess()
			size = h.node.measureDataBytes()
			h.node.startProcess()
		}
		return size
	}
	before := measureAfterRestart()
	chain := h.chain
	for epoch := range uint64(epochCount) {
		chain = chain.Extend((epoch+1)*slotsPerEpoch, types.BlockBody{Transfers: h.ChainTransfers(chain.GetHead().State, builder.NewTransfer(1, 2, 1))})
	}
	h.setChain(chain)
	growth, limit := measureAfterRestart()-before, int64(epochCount*len(ssz.MarshalUnchecked(h.getState()))/2)
	h.expectTrue(growth < limit, "the store grew by %d bytes in %d unfinalized epochs, expected below %d", growth, epochCount, limit)
}

// checkDeepReorg replaces 200 blocks, more than any replay or cache has to cover, and then goes back.
func checkDeepReorg(h *harness) {
	const depth = 200
	h.startReadyNode(depth + 10)
	buildBranch := func(sender uint64, length int) *testpeer.Chain {
		chain := h.chain
		for range length {
			head := chain.GetHead()
			chain = chain.Extend(head.Block.Header.Position.GetSlot()+1, types.BlockBody{Transfers: h.ChainTransfers(head.State, builder.NewTransfer(sender, 3, 1))})
		}
		return chain
	}
	first, second := buildBranch(1, depth), buildBranch(2, depth+1)
	transfers := first.Blocks[4].Block.Body.Transfers
	h.expectSubmission("before the reorg", transfers, "pending")
	for _, step := range []struct {
		chain  *testpeer.Chain
		status string
	}{{first, "included"}, {second, "pending"}, {buildBlocks(first, 2, (*testpeer.Chain).ExtendCertified), "settled"}} {
		h.setChain(step.chain)
		h.expectJoined()
		h.expectStatuses("after a reorg", transfers, step.status)
	}
}

// checkConflictingBranch offers a better-ranked branch that leaves the chain below the finalized block.
func checkConflictingBranch(h *harness) {
	h.startReadyNode(30)
	branch := h.chain.Extend(4, types.BlockBody{})
	h.extendBy(8)
	h.waitUntilSynced()
	for slot := uint64(5); slot < 25; slot++ { // Plain votes raise the rank and finalize nothing.
		certificate := h.Certify(branch.GetHead(), nil, builder.GetGroupIDs(h.getState().Core.Sets))
		branch = branch.Extend(slot, types.BlockBody{Certificates: []types.Certificate{certificate}})
	}
	peer := h.connectExistingPeer(h.startPeer(branch, h.newPeerOptions()))
	for _, snapshot := range branch.Blocks[4:] {
		h.publishValue(peer, "block", snapshot.Block)
	}
	h.waitSlots(3)
	h.expectBlock(sdk.Head, h.chain.GetHead(), false)
	h.expectBlock(sdk.Finalized, h.chain.GetFinalized(), true)
	h.expectNotPenalized("a conflicting branch", peer)
	h.finalizeHead()
}

// checkRecordFetch has a peer hold a finality proof that is in no block.
func checkRecordFetch(h *harness) {
	h.startReadyNode(0)
	chain := *h.chain
	chain.Record = new(h.BuildRecord(chain.GetHead(), []uint64{0, 1, 2, 3}))
	h.setChain(&chain)
	h.waitUntilSynced()
	expectSameRoot(h, "finalized record", requireValue(h.node.GetLatestFinalityProof(h.ctx))(h), chain.Record)
}

func checkRetention(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 62})
	h.joinNetwork("--assume-synced", "--retain-epochs", "2")
	h.waitUntilSynced()
	transfers := h.buildTransfers(1, 1)
	h.extendWith(types.BlockBody{Transfers: transfers})
	h.extendBy(61)
	h.isPlaying = true
	h.waitUntilSynced()
	h.waitUntil("the node deletes old blocks", func() bool { return h.node.sendGet("/puddlewick/v1/blocks/1").status == http.StatusGone })
	for range 2 {
		h.expectJoined()
		h.expectHistoryUnavailable(transfers)
		retained := h.chain.GetCheckpoint(h.chain.GetFinalizedEpoch() - 1)
		h.expectBlock(sdk.AtSlot(retained.Block.Header.Position.GetSlot()), retained, true)
		h.node.stopProcess()
		h.node.startProcess("--retain-epochs", "2")
	}
}
