package conformance

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func getReadinessCases() []testCase {
	return []testCase{
		{"sync/third_of_stake", "SYNC-READY-2", checkThirdOfStake},
		{"sync/restarted_site", "SYNC-READY-2", checkRestartedSite},
		{"sync/endless_response", "SYNC-READY-2 SYNC-FETCH-3", checkEndlessResponse},
		{"sync/own_backing", "SYNC-BACKING-1 SYNC-READY-1", checkOwnBacking},
		{"sync/peer_backing", "SYNC-BACKING-1 SYNC-READY-1", checkPeerBacking},
		{"sync/delayed_statuses", "SYNC-ROUND-1 NET-STATUS-5", checkDelayedStatuses},
		{"sync/joining_peers", "SYNC-ROUND-1 NET-STATUS-4", checkJoiningPeers},
		{"sync/lagging_peers", "SYNC-READY-1 SYNC-READY-2", checkLaggingPeers},
		{"sync/no_current_peer", "SYNC-RETURN-1 NET-STATUS-5", checkNoCurrentPeer},
		{"sync/members_ahead", "SYNC-RETURN-1 NET-STATUS-5", checkMembersAhead},
		{"sync/one_client_ahead", "SYNC-READY-1 SYNC-READY-2 SYNC-READY-3", checkOneClientAhead},
		{"sync/start_before_genesis", "SYNC-READY-2 NET-STATUS-4", checkStartBeforeGenesis},
		{"sync/reached_stake", "API-SYNC-1 NET-STATUS-5 SERVE-1", checkReachedStake},
		{"sync/pruned_peer", "SYNC-FETCH-2", checkPrunedPeer},
	}
}

// restartWithOldHead restarts a node that was ready, in a network without recent blocks. Its only
// peer is of its own member, which has exactly a third of the stake.
func (h *harness) restartWithOldHead() {
	h.controlsVouchers = true
	h.startReadyNode(20)
	h.node.stopProcess()
	h.node.startProcess()
}

// connectVoucher connects a peer of member 1, with which more than a third of the stake vouches (SYNC-READY-2).
func (h *harness) connectVoucher() { h.connectMember(1) }

func checkThirdOfStake(h *harness) {
	h.restartWithOldHead()
	h.expectStaysSyncing("a node for which a third of the stake vouches")
	h.connectVoucher()
	h.waitUntilSynced()
}

// checkRestartedSite gives a node recent certificates and older finality, all from its own member.
func checkRestartedSite(h *harness) {
	h.controlsVouchers = true
	h.startReadyNode(0)
	h.node.stopProcess()
	h.isPlaying = true
	h.node.startProcess()
	h.expectStaysSyncing("a node that has only its own member's word for its finalized block")
	h.isPlaying = false
	h.waitUntil("a node with a recent finality proof needs no voucher", func() bool {
		h.setChain(h.chain.ExtendCertified(h.waitForNewSlot(), types.BlockBody{}).FinalizeHead())
		return requireValue(h.node.GetSyncStatus(h.ctx))(h).State == sdk.NodeReady
	})
}

// newEndlessOptions returns the options of a member without stake whose answer to a request of kind takes minutes, and never times out.
func (h *harness) newEndlessOptions(kind uint8) testpeer.Options {
	options := h.newMemberOptions(unstakedMember)
	options.PieceDelay = 2 * slotDuration
	withhold := withholdBlocks(newSlotLimit(slotsPerEpoch))
	options.Intercept = func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind != kind {
			return withhold(ctx, request, response)
		}
		return []testpeer.Frame{{Kind: testpeer.ResponseData, Payload: make([]byte, 8<<20)}}
	}
	return options
}

func checkEndlessResponse(h *harness) {
	h.restartWithOldHead()
	slow := h.connectExistingPeer(h.startPeer(buildBlocks(h.chain, 1, (*testpeer.Chain).Extend), h.newEndlessOptions(testpeer.RequestBlocksAfter)))
	h.waitUntil("the node requests the announced block", func() bool { return countRequests(slow, testpeer.RequestBlocksAfter) > 0 })
	h.connectVoucher()
	h.waitUntilSynced()
}

// checkOwnBacking needs the own member's stake, through a node whose signer is first missing and then locked on a later block.
func checkOwnBacking(h *harness) {
	h.controlsVouchers = true
	h.startReadyNode(20)
	h.node.stopProcess()
	h.peer.Mute()
	h.node.startProcess()
	voucher := h.connectMember(1)
	expectBacking := func(description string, expected bool) {
		h.waitUntil("the node's last Backing "+description, func() bool {
			backings := voucher.Observe().Backings
			return len(backings) > 0 && backings[len(backings)-1].IsBacked == expected
		})
	}
	h.expectStaysSyncing("a node without a signer")
	expectBacking("without a signer", false)

	head := h.chain.GetHead().Block.Header
	signer := h.connectDirect(0, types.RoleSigner)
	locked := &direct.SignerStatus{LockPosition: types.NewSegmentPosition(20, 0, 1), HeadPosition: head.Position}
	voucher.Mute() // A signer backs its node until its first status, so nobody else may vouch then.
	h.waitSlots(6)
	h.sendFrame(signer, &direct.Attach{})
	h.sendFrame(signer, locked)
	h.waitSlots(1)
	voucher.Unmute()
	for range 4 {
		h.sendFrame(signer, locked)
		h.waitSlots(1)
		expectEqual(h, "state of a node whose signer has a later lock", requireValue(h.node.GetSyncStatus(h.ctx))(h).State, sdk.NodeSyncing)
	}
	h.waitUntil("a node whose signer agrees becomes ready", func() bool {
		h.sendFrame(signer, &direct.SignerStatus{LockPosition: head.JustifiedPosition, HeadPosition: head.Position})
		return requireValue(h.node.GetSyncStatus(h.ctx))(h).State == sdk.NodeReady
	})
	expectBacking("with a signer that agrees", true)
}

func checkPeerBacking(h *harness) {
	h.restartWithOldHead()
	voucher := h.startPeer(h.newEmptyChain(), h.newMemberOptions(1))
	voucher.Mute()
	h.connectExistingPeer(voucher)
	setBacking := func(isBacked bool) {
		h.requireNoError(voucher.WriteSession(testpeer.NewFrame(testpeer.KindBacking, &types.Backing{IsBacked: isBacked}).Encode()), "send Backing")
		voucher.Unmute()
	}
	setBacking(false)
	h.expectStaysSyncing("a node whose foreign peer is not backed")
	setBacking(true)
	h.waitUntilSynced()
}

func checkDelayedStatuses(h *harness) {
	h.restartWithOldHead()
	options := h.newMemberOptions(1)
	options.ClockOffset = -3 * slotDuration
	h.connectExistingPeer(h.startServer(options))
	h.expectStaysSyncing("a node whose foreign peer's statuses are 3 slots old")
	h.connectVoucher()
	h.waitUntilSynced()
}

func (h *harness) connectJoiningPeer(member uint64) *testpeer.Peer {
	options := h.newMemberOptions(member)
	options.EditStatus = func(status *types.Status) { status.IsReady = false }
	return h.connectExistingPeer(h.startPeer(h.newEmptyChain(), options))
}

func (h *harness) sendSynced(peer *testpeer.Peer) {
	h.requireNoError(peer.WriteSession(testpeer.Frame{Kind: testpeer.KindSynced}.Encode()), "send Synced")
}

func checkJoiningPeers(h *harness) {
	h.restartWithOldHead()
	joiner := h.connectJoiningPeer(1)
	h.expectTrue(joiner.Observe().SyncedCount > 0, "NET-STATUS-4: no Synced before the first status of a node that was ready before")
	h.expectStaysSyncing("a node whose foreign peer is joining")
	h.sendSynced(joiner)
	h.waitUntilSynced()

	h.node.stopProcess()
	h.node = h.newNode(h.peer)
	h.node.startProcess()
	expectEqual(h, "NET-STATUS-4: count of Synced frames from a new node", h.connectPeer().Observe().SyncedCount, 0)
}

// checkLaggingPeers has a syncing member vouch for the old head, while the ready member's statuses date from that
// head's slot. Afterwards that member merely has a clock that is 10 slots behind.
func checkLaggingPeers(h *harness) {
	h.controlsVouchers = true
	h.startReadyNode(20)
	h.node.stopProcess()
	h.peer.Mute()
	h.node.startProcess()
	options := h.newMemberOptions(2)
	options.ClockOffset = -10 * slotDuration
	var hasCaughtUp atomic.Bool
	options.EditStatus = func(status *types.Status) {
		if !hasCaughtUp.Load() {
			status.ClockMs = uint64(h.Config.SlotStartMs(status.Head.Position.GetSlot()))
		}
	}
	h.connectExistingPeer(h.startPeer(h.chain, options))
	h.attachSigner(0) // The own member vouches only through a backed node.
	h.sendSynced(h.connectJoiningPeer(1))
	h.expectStaysSyncing("a node whose only ready peer's statuses are delayed")
	hasCaughtUp.Store(true)
	h.waitUntilSynced()
}

func checkNoCurrentPeer(h *harness) {
	h.startReadyNode(0)
	options := h.newMemberOptions(1)
	options.ClockOffset = -6 * slotDuration
	h.connectExistingPeer(h.startServer(options))
	h.peer.Mute()
	h.waitForState("a node whose only live peer's statuses are 6 slots old", sdk.NodeSyncing)
	h.expectHeadRefused(sdk.ErrSyncing)
	h.attachSigner(0)
	h.connectVoucher()
	h.waitUntilSynced()
}

// checkMembersAhead has members announce ten uncertified blocks that the node cannot fetch.
func checkMembersAhead(h *harness) {
	h.startReadyNode(20)
	ahead, firstSlot := buildBlocks(h.chain, 10, (*testpeer.Chain).Extend), newSlotLimit(math.MaxUint64)
	connectAhead := func(member uint64) {
		options := h.newMemberOptions(member)
		options.Intercept = withholdBlocks(firstSlot)
		h.connectExistingPeer(h.startPeer(ahead, options))
	}
	connectAhead(1)
	h.waitSlots(4)
	expectEqual(h, "state while a third of the stake is ahead", requireValue(h.node.GetSyncStatus(h.ctx))(h).State, sdk.NodeReady)
	connectAhead(2)
	h.waitForState("two thirds of the stake are ahead", sdk.NodeSyncing)
	h.expectStaysSyncing("a node that cannot fetch their head")
	firstSlot.Store(0)
	h.setChain(ahead)
	h.waitUntilSynced()
}

// checkOneClientAhead has one client's nodes at every member announce blocks that they do not serve.
func checkOneClientAhead(h *harness) {
	h.startReadyNode(20)
	ahead := buildBlocks(h.chain, 10, (*testpeer.Chain).ExtendCertified)
	connectFaultyClient := func() {
		for member := range uint64(3) {
			options := h.newMemberOptions(member)
			options.Hello.Client = []byte("faulty/1")
			options.Intercept = func(context.Context, testpeer.Frame, []testpeer.Frame) []testpeer.Frame {
				return testpeer.NewUnavailableResponse()
			}
			h.connectExistingPeer(h.startPeer(ahead, options))
		}
	}
	connectFaultyClient()
	h.waitSlots(4)
	expectEqual(h, "state while one client is ahead", requireValue(h.node.GetSyncStatus(h.ctx))(h).State, sdk.NodeReady)
	h.node.stopProcess()
	h.node.startProcess()
	connectFaultyClient()
	h.waitUntilSynced()
}

// checkStartBeforeGenesis stops the node before genesis, as when its clock was unset. Its store is then as good as new.
func checkStartBeforeGenesis(h *harness) {
	h.createNetwork(networkOptions{clockSlot: -15})
	h.joinNetwork()
	h.node.stopProcess()
	h.waitForSlot(5)
	h.node.startProcess()
	h.connectVoucher()
	h.expectStaysSyncing("a store that was opened only before genesis")
}

func checkReachedStake(h *harness) {
	h.startReadyNode(20)
	memberStake, signer := 2*h.getState().Core.Sets.Active[0].Stake, h.attachSigner(0)
	expectMemberCounts := func(description string, reachedCount, clockCount uint64) {
		startMs := uint64(time.Now().UnixMilli())
		waitForFrame(h, "SERVE-1: NodeClock "+description, signer, func(clock *direct.NodeClock) bool {
			return clock.ClockMs >= startMs && clock.ClockStake == clockCount*memberStake && clock.TotalStake == 3*memberStake
		})
		h.waitUntilNoError("API-SYNC-1: "+description, func() error {
			var status struct {
				ReachedStake uint64 `json:"reached_stake,string"`
				TotalStake   uint64 `json:"total_stake,string"`
			}
			h.getData("/eth/v1/node/syncing", &status)
			return compareValues("reached_stake and total_stake", []uint64{status.ReachedStake, status.TotalStake},
				[]uint64{reachedCount * memberStake, 3 * memberStake})
		})
	}
	expectMemberCounts("with only the own member", 1, 1)
	h.connectJoiningPeer(2)
	established := h.connectMember(1)
	expectMemberCounts("with an established and a joining member", 2, 3)
	established.Mute()
	expectMemberCounts("after the established member falls silent", 1, 2)
	for _, member := range []uint64{0, 0, 2} {
		options := h.newMemberOptions(member)
		options.ClockOffset = -time.Hour
		h.connectExistingPeer(h.startServer(options))
	}
	expectMemberCounts("when half of each member's nodes have another clock", 1, 1)
}

// checkPrunedPeer puts the node on a long branch. Its peer has pruned the older common blocks, so
// that a locator of doubling distances (slots 44 and 12) misses those that remain (14 to 20).
func checkPrunedPeer(h *harness) {
	const earliestSlot, forkSlot, branchLength = 14, 20, 56
	h.startReadyNode(100)
	common := buildBlocks(h.chain, forkSlot-3, (*testpeer.Chain).Extend)
	h.setChain(buildBlocks(common, branchLength, (*testpeer.Chain).Extend))
	h.waitUntilSynced()

	majority := buildBlocks(common, 3, (*testpeer.Chain).ExtendCertified)
	options := h.newMemberOptions(1)
	options.EditStatus = func(status *types.Status) { status.EarliestSlot = earliestSlot }
	withholdPruned := withholdBlocks(newSlotLimit(earliestSlot))
	options.Intercept = func(ctx context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		var decoded types.BlocksAfterRequest
		if request.Kind == testpeer.RequestBlocksAfter && ssz.Unmarshal(request.Payload, &decoded) == nil &&
			!slices.ContainsFunc(decoded.Locator, func(root types.Root) bool { return majority.FindBlock(root) >= earliestSlot }) {
			return testpeer.NewUnavailableResponse()
		}
		return withholdPruned(ctx, request, response)
	}
	h.chain = majority
	h.connectExistingPeer(h.startPeer(majority, options))
	h.waitUntilSynced()
}
