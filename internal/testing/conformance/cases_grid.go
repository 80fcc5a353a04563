package conformance

import (
	"bytes"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
)

func getGridCases() []testCase {
	return []testCase{
		{"grid/proposer", "GRID-PROPOSER-1 GRID-SUM-1 FC-BUILD-2", checkProposerCollects},
		{"grid/absent_groups", "GRID-ABSENT-1", checkAbsentGroups},
		{"grid/absent_pending_group", "GRID-ABSENT-1", checkAbsentPendingGroup},
		{"grid/attendance", "GRID-ABSENT-2", checkAttendance},
		{"grid/poll", "GRID-ABSENT-1 NODE-WARN-1", checkPoll},
		{"grid/selection", "GRID-LINK-1 GRID-LINK-2 GRID-LINK-3", checkLinkSelection},
		{"grid/route_links", "GRID-LINK-1", checkRouteLinks},
		{"grid/false_keys", "GRID-LINK-1", checkFalseKeys},
		{"grid/link_limits", "GRID-LINK-1 GRID-LINK-3 GRID-BAN-1", checkLinkLimits},
		{"grid/aggregation", "GRID-VOTE-1 GRID-FLUSH-1 GRID-COLLECTOR-1 GRID-COLLECT-1 GRID-CERT-1 SERVE-3 SERVE-9 FC-FINAL-2", checkAggregation},
		{"grid/certificates", "GRID-CERT-1 GRID-CERT-2", checkCertificates},
		{"grid/early_frames", "GRID-ROUND-1 FC-SETS-1 PROOF-HANDOFF-2", checkEarlyFrames},
		{"grid/late_link", "GRID-LINK-4 GRID-REPAIR-1", checkLateLinkAndRepair},
		{"grid/forged_sums", "GRID-VERIFY-1 GRID-BAN-1", checkForgedSums},
		{"grid/forged_signer_vote", "GRID-VOTE-1 GRID-VERIFY-1 GRID-BAN-1 SERVE-3", checkForgedSignerVote},
		{"grid/double_votes", "GRID-VOTE-2 SERVE-7", checkDoubleVotes},
		{"grid/development", "GRID-DEVELOPMENT-1", checkForeignSignerVotes},
	}
}

// startGridNode starts a ready node of a real network, and returns its head, which has no certificate.
func (h *harness) startGridNode() consensus.Snapshot {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 6 * time.Second, isProduction: true})
	return h.chain.GetHead()
}

func checkLinkSelection(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, isProduction: true})
	servers := map[uint64][]*directServer{}
	for _, member := range []uint64{0, 1, unstakedMember} {
		for _, client := range []string{"first/1", "first/2", "first/1", "second/1"} {
			options := h.newMemberOptions(member)
			options.Hello.Client = []byte(client)
			servers[member] = append(servers[member], h.startDirectServer(options))
			h.connectExistingPeer(h.startServer(options))
		}
	}
	getLinks := func(selected ...*directServer) (links []*directClient) {
		for _, server := range selected {
			links = append(links, server.getClients()...)
		}
		return slices.DeleteFunc(links, func(link *directClient) bool { return link.isClosed() || !link.isLinked() })
	}
	waitForSelection := func(description string) {
		h.waitUntilNoError(description, func() error {
			counts := []int{len(getLinks(servers[0]...)), len(getLinks(servers[1][:3]...)), len(getLinks(servers[1][3])), len(getLinks(servers[unstakedMember]...))}
			return compareValues("links to own nodes, to a staked member's two clients and to a member without stake", counts, []int{4, 1, 1, 0})
		})
	}
	waitForSelection("the node dials the selected nodes")
	h.waitForMetric("puddlewick_grid_links", 6)
	state := waitForFrame(h, "LinkState lists the node and its own links", getLinks(servers[1][3])[0], func(s *direct.LinkState) bool { return len(s.Nodes) == 5 })
	expectEqual(h, "collector_period", state.CollectorPeriod, 1)

	closed := getLinks(servers[0][0])[0]
	closed.Close()
	h.waitForClose("a closed link", closed)
	waitForSelection("the node dials a closed link again")
	links := getLinks(servers[0]...)
	for _, server := range h.servers {
		server.Mute()
	}
	for _, link := range links {
		h.waitForDirectGoodbye("a node that returns to syncing closes its links", link, types.ReasonNotReady)
	}
	h.waitForDirectGoodbye("a syncing node refuses a link", h.offerLink(h.newMemberOptions(2), 1), types.ReasonNotReady)
}

func checkLinkLimits(h *harness) {
	const maxForeignLinks, maxFramesPerSegment = 16, 1024
	data := h.startGridNode().GetVoteData()
	for range maxForeignLinks {
		h.dialLink(0)
		h.dialLink(1)
	}
	h.waitForDirectGoodbye("a foreign member's 17th link", h.offerLink(h.newMemberOptions(1), 1), types.ReasonTooManyPeers)
	options := h.newPeerOptions()
	older := h.openLink(options, 1)
	h.openLink(options, 1)
	h.waitForClose("a new connection replaces an older one", older)
	h.waitForDirectGoodbye("collector_period=3", h.offerLink(h.newMemberOptions(2), 3), types.ReasonProtocolViolation)

	const maxNewLinks = 32
	admittedCount := 0
	for range 3 * maxNewLinks {
		link := h.offerLink(h.newMemberOptions(unstakedMember), 1)
		if h.waitForLinkAnswer(link) {
			admittedCount++
		}
		link.Close()
	}
	h.expectTrue(admittedCount <= maxNewLinks, "the node admitted %d new links of one member within 8 slots, expected at most %d", admittedCount, maxNewLinks)

	flooder := h.dialLink(2)
	// The node may close the link before it has read everything, and its Goodbye can then be lost.
	_ = flooder.SendFrame(bytes.Repeat(requireValue(direct.EncodeFrame((*direct.CertificateRequest)(&data)))(h), 3*maxFramesPerSegment*h.getSegmentLimit()))
	h.waitForClose("more than 1,024 * N frames in a slot", flooder)
}

// checkAggregation runs both rounds, with the node as a carrier and as a collector.
func checkAggregation(h *harness) {
	head := h.startGridNode()
	signer, sender, sibling := h.attachSigner(0), h.dialLink(0), h.dialLink(0)
	collector, other := h.dialLink(1), h.dialNonCollector(2, head.Block.Header.Position.GetSlot())
	for index, data := range []types.VoteData{head.GetVoteData(), getFinalizeData(head)} {
		finalized := requireValue(h.node.GetHeader(h.ctx, sdk.Finalized))(h).Root
		h.submitVote(signer, h.buildVote(0, data), !data.IsFinalize())
		waitForEqualFrame(h, "GRID-VOTE-1: the node sends its signer's vote to own links", sibling, h.buildVote(0, data))
		h.sendFrame(sender, h.buildVote(3, data))
		waitForEqualFrame(h, "GRID-FLUSH-1: the node sends its member's sum to a collector", collector, h.buildSum(data, 0, 3))
		expectEqual(h, "finalized block with a third of the votes", requireValue(h.node.GetHeader(h.ctx, sdk.Finalized))(h).Root, finalized)

		h.sendFrame(collector, h.buildSum(data, 1, 4))
		for _, link := range []*directClient{sender, sibling, collector, other} {
			waitForEqualFrame(h, "GRID-CERT-1: the node sends the collected certificate", link, h.buildCertificate(data, 0, 1, 3, 4))
		}
		h.waitForCertified("after the block round", signer, head)
		h.waitForFinalized("each round's proof finalizes its source", h.chain.Blocks[1+2*index])
	}
	expectSameRoot(h, "finalized record", requireValue(h.node.GetLatestFinalityProof(h.ctx))(h), new(h.BuildBlockRecord(head, []uint64{0, 1, 3, 4})))
	expectEqual(h, "GRID-VOTE-1: counts of votes to an own and to a foreign link",
		[]int{len(getMessages[*direct.LinkVote](sibling)), len(getMessages[*direct.LinkVote](collector))}, []int{2, 0})
	expectEqual(h, "GRID-FLUSH-1: count of sums to an own link and to one that is no collector",
		len(getMessages[*direct.MemberSum](sibling))+len(getMessages[*direct.MemberSum](other)), 0)
	h.waitForMetric("puddlewick_grid_frames_total", 4, "received")
	h.expectTrue(h.node.readMetrics()["puddlewick_certificate_seconds"] != nil, "metric puddlewick_certificate_seconds is missing")
}

func checkCertificates(h *harness) {
	h.startGridNode()
	// The node passes a certificate from an own link to another own link only on request.
	source, requester, idle := h.dialLink(0), h.dialLink(0), h.dialLink(0)
	head := h.gossipBlock(h.peer)
	for _, data := range []types.VoteData{head.GetVoteData(), getFinalizeData(head)} {
		request, certificate := (*direct.CertificateRequest)(&data), h.buildCertificate(data, 1, 2, 4, 5)
		h.sendFrame(requester, request)
		h.sendFrame(requester, request)
		waitForEqualFrame(h, "GRID-CERT-2: a node without votes requests the certificate", source, request)
		h.sendFrame(source, certificate)
		waitForEqualFrame(h, "GRID-CERT-2: the node answers an open request", requester, certificate)
		late := h.dialLink(1)
		h.sendFrame(late, request)
		waitForEqualFrame(h, "GRID-CERT-2: the node answers a later request", late, certificate)
	}
	h.waitForFinalized("a received block proof", head)
	h.waitSlots(1)
	countCertificates := func(link *directClient) int { return len(getMessages[*direct.LinkCertificate](link)) }
	expectEqual(h, "certificates to their source, to the requester and to another own link",
		[]int{countCertificates(source), countCertificates(requester), countCertificates(idle)}, []int{0, 2, 0})
}

// checkEarlyFrames sends both rounds of a block that changes the sets before its slot, and then only the block.
func checkEarlyFrames(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, isProduction: true})
	signer, first, second := h.attachSigner(0), h.dialLink(1), h.dialLink(2)
	change := h.BuildOperation(h.getState(), 0, types.ChangeSet{Removed: []uint64{3}})
	h.chain = h.chain.ExtendCertified(h.getClockSlot()+3, types.BlockBody{Operations: []types.SignedOperation{change}})
	head := h.chain.GetHead()
	h.sendCertificate(first, h.CertifyAll(head))
	h.sendFrame(first, h.buildSum(getFinalizeData(head), 1, 4))
	h.sendFrame(second, h.buildSum(getFinalizeData(head), 2, 5))
	h.setChain(h.chain)
	h.waitForFinalized("sums that preceded their block, sets and slot", head)
	h.waitForCertified("for a certificate that preceded its block", signer, head)
	expectEqual(h, "PROOF-HANDOFF-2: count of handoffs", len(requireValue(h.node.GetHandoffs(h.ctx, 0))(h)), 1)
}

// checkLateLinkAndRepair has one of the member's three groups vote.
func checkLateLinkAndRepair(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: mediumSlotDuration, isProduction: true, extraGroupCount: 3})
	data := h.chain.GetHead().GetVoteData()
	collector, other, start := h.dialLink(1), h.dialNonCollector(2, data.Position.GetSlot()), time.Now()
	h.submitVote(h.attachSigner(0), h.buildVote(0, data), true)
	waitForEqualFrame(h, "GRID-FLUSH-2: the node flushes a single vote", collector, h.buildSum(data, 0))
	waitForEqualFrame(h, "GRID-LINK-4: a new own link gets the vote", h.dialLink(0), h.buildVote(0, data))
	waitForEqualFrame(h, "GRID-LINK-4: a new collector gets the sum", h.dialLink(2), h.buildSum(data, 0))
	waitForEqualFrame(h, "GRID-REPAIR-1: every foreign link gets the sum", other, h.buildSum(data, 0))
	const twentyTicks = mediumSlotDuration / 6
	h.expectTrue(time.Since(start) >= twentyTicks, "GRID-REPAIR-1: the node repaired %s after the vote, expected at least %s", time.Since(start), twentyTicks)
	h.waitSlots(2)
	expectEqual(h, "GRID-REPAIR-1: copies of the sum", countFrames(other, h.buildSum(data, 0)), 1)
}

func checkForgedSums(h *harness) {
	head := h.startGridNode()
	data, options := head.GetVoteData(), h.newMemberOptions(1)
	signer, forger, correct, other := h.attachSigner(0), h.openLink(options, 1), h.dialLink(1), h.dialLink(2)
	forged := h.buildSum(data, 1)
	forged.Votes.Commit.Bits[4] = true
	h.sendFrame(forger, forged)
	h.sendFrame(other, h.buildSum(data, 2, 5))
	h.waitForDirectGoodbye("a forged sum", forger, types.ReasonProtocolViolation)
	h.expectTrue(!h.waitForLinkAnswer(h.offerLink(options, 1)), "the node accepted a link from a banned key")

	// The sum of this certificate's two signatures is right.
	swapped := h.Certify(head, []uint64{0, 1, 2, 3}, []uint64{4})
	swapped.Commit.Signature, swapped.Plain.Signature = swapped.Plain.Signature, swapped.Commit.Signature
	forger = h.dialLink(1)
	h.sendCertificate(forger, swapped)
	h.waitForDirectGoodbye("a certificate whose errors cancel", forger, types.ReasonProtocolViolation)
	h.waitForMetric("puddlewick_banned_links_total", 2)
	expectEqual(h, "counts of certificates and of Certified after forgeries",
		[]int{len(getMessages[*direct.LinkCertificate](other)), countFrames(signer, &direct.Certified{Position: data.Position, BlockRoot: data.BlockRoot})},
		[]int{0, 0})

	firstEpoch, admittedCount := h.Config.Epoch(h.getClockSlot()), uint64(0)
	for range 5 {
		if h.waitForLinkAnswer(h.offerLink(h.newMemberOptions(1), 1)) {
			admittedCount++
		}
	}
	epochCount := h.Config.Epoch(h.getClockSlot()) - firstEpoch + 1
	h.expectTrue(admittedCount <= epochCount, "the node admitted %d new links of a member with two banned keys, expected at most %d", admittedCount, epochCount)
	h.sendFrame(correct, h.buildSum(data, 1, 4))
	h.waitForCertified("through the member's other link", signer, head)
}

func checkForgedSignerVote(h *harness) {
	data := h.startGridNode().GetVoteData()
	forger, collector, relay, sibling := h.attachSigner(0), h.dialLink(1), h.dialLink(0), h.dialLink(0)
	forged := h.buildVote(0, data)
	forged.Signature = h.buildVote(3, data).Signature
	h.submitVote(forger, forged, true)
	h.sendFrame(relay, forged)
	h.submitVote(h.attachSigner(3), h.buildVote(3, data), true)
	h.waitForDirectGoodbye("a signer's invalid vote", forger, types.ReasonProtocolViolation)
	waitForEqualFrame(h, "the node flushes the other vote", collector, h.buildSum(data, 3))
	h.submitVote(h.attachSigner(0), h.buildVote(0, data), true)
	waitForEqualFrame(h, "the group's valid vote counts", collector, h.buildSum(data, 0, 3))
	for _, sum := range getMessages[*direct.MemberSum](collector) {
		err := transition.CheckCertificateSignatures(h.Chain, h.getState().Core.Sets, requireValue(sum.Votes.Compress())(h))
		h.expectTrue(err == nil, "the node sent an invalid sum: %v", err)
	}
	waitForEqualFrame(h, "the node forwards the valid vote", sibling, h.buildVote(0, data))
	expectEqual(h, "GRID-VOTE-1: forwarded copies of a signer's invalid first vote", countFrames(sibling, forged), 0)
	h.sendFrame(relay, (*direct.SumRequest)(&data))
	waitForEqualFrame(h, "GRID-BAN-1: an own link stays after an invalid vote", relay, h.buildSum(data, 0, 3))
}

func checkDoubleVotes(h *harness) {
	head := h.startGridNode()
	observer, link := h.connectPeer("vote_evidence"), h.dialLink(0)
	signer, duplicate := h.attachSigner(0), h.attachSigner(0)
	first, second := head.GetVoteData(), head.GetVoteData()
	second.BlockRoot[0] ^= 1
	h.sendFrame(link, h.buildVote(0, getFinalizeData(head)))
	h.submitVote(signer, h.buildVote(0, first), true)
	waitForEqualFrame(h, "SERVE-7: a report to the group's other connection", duplicate, (*direct.ObservedVote)(h.buildVote(0, first)))
	h.sendFrame(link, h.buildVote(0, first))
	h.sendFrame(link, h.buildVote(0, second))
	waitForEqualFrame(h, "SERVE-7: a report of a vote from a link", signer, (*direct.ObservedVote)(h.buildVote(0, second)))
	h.waitForMessage("the node publishes evidence", observer, "vote_evidence", &types.VoteEvidence{First: *h.signVote(0, first), Second: *h.signVote(0, second)})
	expectEqual(h, "SERVE-7: count of reports, without the signer's own vote and the finalize vote", len(getMessages[*direct.ObservedVote](signer)), 1)
}

func checkForeignSignerVotes(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 6 * time.Second})
	head := h.chain.GetHead()
	data, own, foreign := head.GetVoteData(), h.dialLink(0), h.dialLink(2)
	requester := h.dialNonCollector(2, data.Position.GetSlot())
	var signer *directClient
	for _, groupID := range []uint64{1, 2, 4} {
		signer = h.attachSigner(groupID)
		h.submitVote(signer, h.buildVote(groupID, data), groupID != 2)
		waitForEqualFrame(h, "a foreign signer's vote goes to an own collector", own, h.buildVote(groupID, data))
		waitForEqualFrame(h, "a foreign signer's vote goes to a foreign collector", foreign, h.buildVote(groupID, data))
	}
	expectEqual(h, "count of votes to a link that is no collector", len(getMessages[*direct.LinkVote](requester)), 0)
	h.sendFrame(requester, (*direct.SumRequest)(&data))
	waitForEqualFrame(h, "a sum request gets the foreign signers' votes", requester, h.buildVote(2, data))
	h.sendFrame(foreign, h.buildVote(5, data))
	h.waitForCertified("from single votes", signer, head)
}

// checkProposerCollects gives the node a certificate that leaves out group 4. The links answer with fewer votes that include it.
func checkProposerCollects(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 3 * time.Second})
	data := h.chain.GetHead().GetVoteData()
	request, own, foreign := (*direct.SumRequest)(&data), h.dialLink(0), h.dialLink(1)
	signers := h.attachAllSigners()
	h.sendFrame(foreign, h.buildCertificate(data, 0, 1, 2, 3, 5))
	h.waitForCertified("for the received certificate", signers[0], h.chain.GetHead())
	h.sendFrame(own, h.buildVote(0, data))
	h.sendFrame(own, h.buildVote(3, data))
	waitForEqualFrame(h, "the next proposer's node asks an own link for its sum", own, request)
	waitForEqualFrame(h, "the next proposer's node asks a foreign link for its sum", foreign, request)
	h.sendFrame(foreign, h.buildSum(data, 1, 4))
	h.sendFrame(foreign, request)
	waitForEqualFrame(h, "GRID-SUM-1: a complete round answers with its late votes", foreign, h.buildSum(data, 0, 3))
	certificates := h.requestProposal(signers).Body.Certificates
	h.requireTrue(len(certificates) == 1, "certificate count=%d, expected 1", len(certificates))
	expectEqual(h, "the block's certificate", certificates[0], h.Certify(h.chain.GetHead(), []uint64{0, 1, 3, 4}, nil))
}

func (h *harness) attachAllSigners() (signers []*directClient) {
	for groupID := range uint64(len(h.Genesis.Groups)) {
		signers = append(signers, h.attachSigner(groupID))
	}
	return signers
}

// requestProposal returns the node's block, without transfers, for the current slot.
func (h *harness) requestProposal(signers []*directClient) *types.SignedBlock {
	var proposals []types.Proposal
	h.waitUntil("SERVE-4: the node builds a block", func() bool {
		slot := h.waitForNewSlot()
		proposals = exchangeFrames[*direct.BuildResponse](h, signers[h.getProposer(slot)], &direct.BuildRequest{Slot: slot}).Proposals
		return len(proposals) > 0
	})
	return &proposals[0].Manifest.Block
}
