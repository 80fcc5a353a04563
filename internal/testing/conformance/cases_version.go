package conformance

import (
	"fmt"
	"net/http"
	"regexp"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func getVersionCases() []testCase {
	return []testCase{
		{"version/upgrade_required", "FC-UPGRADE-1 STF-VERSION-2 API-READY-1 SERVE-1", checkUpgradeRequired},
		{"version/upgrade", "GOV-UPGRADE-2 STF-VERSION-1 SERVE-9 NODE-STORE-2 SYNC-BACKFILL-1", checkUpgrade},
		{"version/builder_waits", "FC-BUILD-4", checkBuilderWaits},
		{"version/highest_certificate", "FC-CERT-2 FC-CERT-3 FC-BUILD-1 SERVE-9 NODE-STORE-2 NET-STATUS-3 REQ-BLOCKS-3", checkHighestCertificate},
		{"version/certificate_from_a_peer", "NET-STATUS-3 SYNC-FETCH-4 NET-SCORE-1", checkCertificateFromPeer},
		{"version/restart_after_block_proof", "FC-CERT-1 FC-CERT-2 FC-FINAL-3 NODE-STORE-2", checkRestartAfterBlockProof},
		{"version/lagging_node", "SYNC-RETURN-1 SYNC-JUMP-1 PROOF-KIND-1", checkLaggingNode},
		{"version/block_limit", "GOV-LIMIT-1 STF-LIMIT-1 FORWARD-5", checkBlockLimit},
		{"version/weak_keys", "FC-POLICY-1 SUBMIT-4 FORWARD-4", checkWeakKeyPolicy},
	}
}

// expectProtocol checks the protocol endpoint and its metrics against the head state.
func (h *harness) expectProtocol(version, upgradeEpoch uint64) {
	core := &h.getState().Core
	upgradeVersion := max(core.UpgradeVersion, types.Version1)
	segmentIntervalMs := h.Config.SlotDurationMs
	if core.Shape == types.LedgerShape {
		segmentIntervalMs = core.SegmentIntervalMs
	}
	var actual map[string]string
	h.getData("/puddlewick/v1/protocol", &actual)
	expectEqual(h, "protocol", actual, map[string]string{
		"version": fmt.Sprint(version), "highest_version": fmt.Sprint(types.LatestVersion), "block_limit": fmt.Sprint(core.GetBlockLimit(h.Config)),
		"upgrade_version": fmt.Sprint(upgradeVersion), "upgrade_epoch": fmt.Sprint(upgradeEpoch), "segment_interval_ms": fmt.Sprint(segmentIntervalMs),
	})
	h.waitForMetric("puddlewick_protocol_version", float64(version))
	h.waitForMetric("puddlewick_upgrade_version", float64(upgradeVersion))
	h.waitForMetric("puddlewick_highest_version", types.LatestVersion)
}

func (h *harness) restartAfterCrash() {
	h.node.killProcess()
	h.node.startProcess()
	h.waitUntilSynced()
}

// checkUpgrade kills the node after each stage of an upgrade. A new node then joins and backfills across it.
func checkUpgrade(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 27, protocolVersion: types.Version1, slotsPerCheckpoint: slotsPerEpoch})
	transfers := h.buildTransfers(1, 1)
	h.extendWith(types.BlockBody{Transfers: transfers})
	h.joinNetwork("--assume-synced")
	h.waitUntilSynced()
	h.expectProtocol(types.Version1, 0)
	h.extendWithOperation(0, types.ScheduleUpgrade{Version: types.Version2, Epoch: 2})
	for _, headSlot := range []int{2, 15, 16} {
		signer := h.attachSigner(0)
		h.extendBy(headSlot - int(h.getHeadSlot()))
		h.expectJoined()
		expectEqual(h, "count of Certified for blocks of version 1", len(getMessages[*direct.Certified](signer)), 0)
		h.restartAfterCrash()
	}
	h.expectProtocol(types.Version2, 2)
	h.extendBy(11)
	h.expectJoined()
	h.waitForCertified("in version 2", h.attachSigner(0), h.chain.Blocks[26])
	h.node.stopProcess()

	h.joinNetwork("--assume-synced")
	h.expectJoined()
	h.expectBackfilled(transfers)
}

func checkUpgradeRequired(h *harness) {
	const nextVersion, upgradeEpoch = types.LatestVersion + 1, 2
	h.startReadyNode(7)
	h.extendWithOperation(0, types.ScheduleUpgrade{Version: nextVersion, Epoch: upgradeEpoch})
	h.extendBy(2)
	h.waitForState("the clock reaches the upgrade", "upgrade_required")
	h.expectTrue(h.getClockSlot() >= upgradeEpoch*slotsPerEpoch, "the node required an upgrade in slot=%d, expected %d",
		h.getClockSlot(), upgradeEpoch*slotsPerEpoch)
	h.expectTrue(regexp.MustCompile(`(?i)warn.*version`).Match(h.node.readLog()), "the log has no warning about the scheduled version")

	supported := h.chain
	h.publishValue(h.peer, "block", h.extendAt(h.getClockSlot()).Block)
	h.extendUntilFinalized()
	h.chain = supported
	for range 2 {
		h.waitForState("the chain has blocks of the next version", "upgrade_required")
		h.expectStatus(h.node.sendGet("/eth/v1/node/health"), http.StatusServiceUnavailable)
		h.expectHeadRefused("upgrade_required")
		h.expectSignerRefused(direct.StateUpgradeRequired)
		h.waitForDirectGoodbye("a link", h.offerLink(h.newMemberOptions(1), 1), types.ReasonNotReady)
		h.expectProtocol(nextVersion, upgradeEpoch)
		h.expectBlock(sdk.AtSlot(1), h.chain.Blocks[1], true)
		for name, expected := range map[string]float64{"puddlewick_upgrade_required": 1,
			"puddlewick_failed_blocks_total": 0, "beacon_head_slot": float64(h.getHeadSlot())} {
			h.waitForMetric(name, expected)
		}
		h.waitForMetric("libp2p_peers", 1)
		h.expectNotPenalized("a peer with blocks of the next version", h.peer)
		h.node.killProcess()
		h.node.startProcess()
	}
}

// expectProposalOn checks that the node reports the certificate of target to each signer before it is ready, and builds on it.
func (h *harness) expectProposalOn(target consensus.Snapshot) {
	signers := h.attachAllSigners()
	messages, _ := signers[0].getMessages()
	expectEqual[direct.Message](h, "SERVE-9: the first frame to a signer", messages[0],
		&direct.Certified{Position: target.Block.Header.Position, BlockRoot: target.Block.Root()})
	block := h.requestProposal(signers)
	expectEqual(h, "FC-BUILD-1: parent_root", block.Header.ParentRoot, target.Block.Root())
	expectEqual(h, "FC-BUILD-2: justified_slot", block.Header.JustifiedPosition, target.Block.Header.Position)
}

// checkHighestCertificate certifies a block that only the node has, and moves the head to its sibling.
func checkHighestCertificate(h *harness) {
	h.startReadyNode(2)
	certified := h.chain.ExtendCertified(4, types.BlockBody{})
	target, signer := certified.GetHead(), h.attachSigner(0)
	certificate := h.Certify(target, nil, []uint64{0, 1, 2, 3})
	h.publishValue(h.peer, "block", target.Block)
	h.sendCertificate(h.dialLink(1), certificate)
	h.waitForCertified("for a new highest certificate", signer, target)
	h.node.killProcess()
	h.extendAt(5)
	h.node.startProcess()
	h.waitUntilSynced()
	h.restartAfterCrash()

	h.waitForSlot(6)
	h.expectProposalOn(target)
	peer := h.connectPeer()
	h.waitUntil("NET-STATUS-3: an unincluded certificate follows the status", func() bool { return len(peer.Observe().Certificates) > 0 })
	expectSameRoot(h, "the announced certificate", &peer.Observe().Certificates[0], &certificate)
	request := newBlocksAfterRequest(64, h.chain.GetHead().Block.Root(), h.GenesisRoot)
	expected := requireValue(certified.BuildResponse(request))(h)
	request.Kind = testpeer.RequestCertifiedBlocksAfter
	h.requireNoError(h.checkResponse(peer, request, expected), "REQ-BLOCKS-3")
}

// checkBuilderWaits delivers a certified block a third of a slot after the request for its child.
func checkBuilderWaits(h *harness) {
	const slotDuration = 6 * time.Second
	h.startReadyNodeOn(networkOptions{clockSlot: 4, slotDuration: slotDuration})
	signers, source, observer := h.attachAllSigners(), h.dialLink(1), h.dialLink(2)
	target := h.chain.ExtendCertified(h.getClockSlot(), types.BlockBody{}).GetHead()
	h.sendFrame(observer, new(direct.CertificateRequest(target.GetVoteData())))
	h.sendCertificate(source, h.CertifyAll(target))
	waitForFrame(h, "the node verifies the certificate", observer, func(*direct.LinkCertificate) bool { return true })

	slot := h.getClockSlot() + 1
	h.waitForSlot(slot)
	proposer := signers[h.getProposer(slot)]
	h.sendFrame(proposer, &direct.BuildRequest{Slot: slot})
	h.requireNoError(sdk.Sleep(h.ctx, slotDuration/3), "delay the block")
	h.publishValue(h.peer, "block", target.Block)
	proposals := waitForFrame(h, "SERVE-5: every request gets an answer", proposer, func(*direct.BuildResponse) bool { return true }).Proposals
	h.requireTrue(len(proposals) == 1, "proposal count=%d, expected 1", len(proposals))
	expectEqual(h, "parent_root", proposals[0].Manifest.Block.Header.ParentRoot, target.Block.Root())
}

// checkCertificateFromPeer has a peer return with a certificate of 100 slots ago for a block beside its head.
func checkCertificateFromPeer(h *harness) {
	h.startReadyNode(100)
	certified := h.chain.ExtendCertified(4, types.BlockBody{})
	h.extendAt(5)
	h.waitUntilSynced()
	announce := func(certificate types.Certificate) *testpeer.Peer {
		chain := *h.chain
		chain.Unincluded = &testpeer.CertifiedChain{Certificate: certificate, Chain: certified}
		peer := h.startPeer(&chain, h.newMemberOptions(1))
		h.requireNoError(peer.Connect(h.node.peerAddress), "dial the peer port")
		return peer
	}
	forged := h.Certify(certified.GetHead(), nil, []uint64{0, 1, 2})
	forged.Plain.Bits[3] = true
	h.waitForGoodbye("a forged certificate", announce(forged), types.ReasonProtocolViolation)
	signer := h.attachSigner(0)
	announce(h.Certify(certified.GetHead(), nil, []uint64{0, 1, 2, 3}))
	h.waitForCertified("for a peer's certificate", signer, certified.GetHead())
	h.expectProposalOn(certified.GetHead())
}

// checkRestartAfterBlockProof leaves the certificate of the finalized block in no block, while all signers are locked on it.
func checkRestartAfterBlockProof(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotsPerCheckpoint: slotsPerEpoch})
	head, signer, link := h.chain.GetHead(), h.attachSigner(0), h.dialLink(1)
	h.sendCertificate(link, h.CertifyAll(head))
	h.waitForCertified("before the block proof", signer, head)
	h.sendCertificate(link, h.Finalize(head, []uint64{0, 1, 2, 3}))
	h.waitForFinalized("a block proof", head)
	h.restartAfterCrash()
	h.expectBlock(sdk.Finalized, head, true)
	h.expectBlock(sdk.Head, head, true)
	h.expectState(sdk.Head, head, true)
	h.expectProposalOn(head)
}

// checkLaggingNode moves the only peer 200 slots ahead of a ready node, without the blocks in between.
func checkLaggingNode(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 203, slotsPerCheckpoint: slotsPerEpoch})
	h.extendBy(3)
	firstSlot := newSlotLimit(0)
	h.joinThrough(withholdBlocks(firstSlot), "--assume-synced")
	h.waitUntilSynced()
	h.connectVoucher()
	firstSlot.Store(192)
	h.setChain(buildBlocks(h.chain, 199, (*testpeer.Chain).ExtendCertified).FinalizeHead().ExtendCertified(203, types.BlockBody{}))
	h.expectJoined()
	expectSameRoot(h, "finalized record", requireValue(h.node.GetLatestFinalityProof(h.ctx))(h), h.chain.Record)
}

func checkBlockLimit(h *harness) {
	h.startReadyNode(5)
	requireValue(h.node.SubmitTransfers(h.ctx, h.buildTransfers(1, 4*maxTransfersPerBlock)))(h)
	signers := h.attachAllSigners()
	for _, limit := range []uint64{3 * maxTransfersPerBlock, 2} {
		h.extendWithOperation(0, types.SetBlockLimit{BlockLimit: limit})
		h.waitUntilSynced()
		h.expectProtocol(types.LatestVersion, 0)
		expectEqual(h, "transfer count of a full block", uint64(len(h.requestProposal(signers).Body.Results)), limit)
	}
}

// checkWeakKeyPolicy gives an account of a version 1 chain the zero key, under which the zero signature verifies.
func checkWeakKeyPolicy(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 4, protocolVersion: types.Version1})
	weakening := h.BuildOperation(h.getState(), 1, types.RotateAccountKey{Account: 1})
	h.expectError(h.node.sendPost("/puddlewick/v1/operations", sszType, ssz.MarshalUnchecked(&weakening)), http.StatusBadRequest, sdk.Code(rule.WeakKey))
	h.extendWith(types.BlockBody{Operations: []types.SignedOperation{weakening}})
	h.waitUntilSynced()
	forged, signers := h.buildTransfers(1, 2), h.attachAllSigners()
	h.expectSubmission("under a weak key", forged[:1], string(sdk.ErrBadSignature))
	h.waitUntil("the node proposes a forwarded transfer", func() bool {
		slot := h.getClockSlot() + 1
		h.sendFrame(h.connectDirect(1, types.RoleNode), &direct.TransferBatch{Slot: slot, Transfers: append(forged, h.buildTransfers(2, 1)...)})
		h.waitForSlot(slot)
		count := len(h.requestProposal(signers).Body.Results)
		h.requireTrue(count <= 1, "the block has %d transfers, expected only the one under a strong key", count)
		return count == 1
	})
	h.extendWith(types.BlockBody{Transfers: forged})
	h.waitUntilSynced()
}
