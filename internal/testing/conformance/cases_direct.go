package conformance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

func getDirectCases() []testCase {
	return []testCase{
		{"direct/refusals", "DIRECT-1 DIRECT-2 " + credentialRules, checkDirectRefusals},
		{"direct/offers", "SERVE-1 SERVE-2 SERVE-3", checkOffers},
		{"direct/peers_answered", "SERVE-12 REQ-TIME-2", checkPeersAnswered},
		{"direct/peers_ahead", "SERVE-12", checkPeersAhead},
		{"request/time", "REQ-TIME-1", checkTimeRequest},
		{"direct/confirmation", "SERVE-5", checkConfirmation},
		{"direct/confirmation_from_parts", "SERVE-5 SERVE-6 PART-CONFIRM-1", checkConfirmationFromParts},
		{"direct/builder_serves_parts", "SERVE-4 PART-CONFIRM-1", checkBuilderServesParts},
		{"direct/proposal", "SERVE-4 SERVE-6 FC-BUILD-1 FC-BUILD-2 FC-BUILD-3 FORWARD-4 FORWARD-5", checkProposal},
		{"direct/forwarding", "FORWARD-1 FORWARD-2 FORWARD-3", checkForwarding},
	}
}

func checkDirectRefusals(h *harness) {
	h.startReadyNode(5)
	for _, refusal := range h.buildRefusedHellos(types.RoleSigner) {
		client, err := h.dialDirect(refusal.key, refusal.hello)
		if refusal.reason == types.ReasonWrongNetwork { // The dialler finds the difference in the node's Hello itself.
			h.expectTrue(err != nil, "a direct connection between two networks was established")
			continue
		}
		h.requireNoError(err, "DIRECT-1: dial with "+refusal.texts[0])
		go client.receiveAll()
		h.waitForDirectGoodbye(refusal.texts[0], client, refusal.reason, refusal.texts...)
		messages, _ := client.getMessages()
		expectEqual(h, refusal.texts[0]+": count of frames before Goodbye", len(messages), 0)
	}
	for role, message := range map[uint8]direct.Message{types.RoleNode: &direct.Attach{}, types.RoleSigner: &direct.TransferBatch{}} {
		client := h.connectDirect(0, role)
		h.sendFrame(client, message)
		h.waitForClose(fmt.Sprintf("kind %d from role %d", message.FrameKind(), role), client)
		expectEqual(h, "count of NodeStatus after a frame from the wrong role", len(getMessages[*direct.NodeStatus](client)), 0)
	}
	signer := h.attachSigner(0)
	h.requireNoError(signer.SendFrame(testpeer.Frame{Kind: 200, Payload: make([]byte, direct.DefaultFrameLimit-1)}.Encode()), "send an unknown kind")
	exchangeFrames[*direct.BuildResponse](h, signer, &direct.BuildRequest{})
}

// expectSignerRefused checks SERVE-1 on a node that is not ready.
func (h *harness) expectSignerRefused(state uint8) {
	slot := max(h.getClockSlot(), h.getHeadSlot()+1)
	block := h.chain.ExtendCertified(slot, types.BlockBody{}).GetHead().Block // Before a wait extends a playing chain.
	signer := h.attachSigner(h.getProposer(slot))
	expectEqual(h, "SERVE-1: count of blocks built", len(exchangeFrames[*direct.BuildResponse](h, signer, &direct.BuildRequest{Slot: slot}).Proposals), 0)
	expectEqual(h, "SERVE-1: verdict", h.requestVerdict(signer, block), direct.VerdictCannotTell)
	expectEqual(h, "SERVE-1: count of offers", len(getMessages[*direct.Offer](signer)), 0)
	status := getMessages[*direct.NodeStatus](signer)[0]
	expectEqual(h, "SERVE-1: state and count of proposal slots", []int{int(status.State), len(status.ProposalSlots)}, []int{int(state), 0})
	signer.Close()
}

func (h *harness) requestVerdict(signer *directClient, block *types.SignedBlock) uint8 {
	unsigned := *block
	unsigned.Signature = types.BLSSignature{}
	response := exchangeFrames[*direct.ConfirmResponse](h, signer, &direct.ConfirmRequest{Proposal: types.NewProposal(&unsigned)})
	expectEqual(h, "SERVE-5: block_root", response.BlockRoot, block.Root())
	return response.Verdict
}

func checkOffers(h *harness) {
	h.startReadyNode(0)
	sender, observer := h.connectPeer(), h.connectPeer("route")
	signer := h.attachSigner(0)
	h.waitForMetric("puddlewick_signers", 1)
	head := h.gossipBlock(sender)
	offer := waitForFrame(h, "SERVE-2: an offer of a new block", signer, func(o *direct.Offer) bool { return o.Header == head.Block.Header })
	expectEqual(h, "offer", *offer, direct.Offer{Header: head.Block.Header, Data: head.GetVoteData(), RecentRoots: head.State.Core.RecentRoots})
	waitForFrame(h, "SERVE-1: a status with the new head", signer, func(s *direct.NodeStatus) bool {
		return s.Head == head.Block.Header && s.State == direct.StateReady
	})

	slot := h.getClockSlot() + 4
	proposer := h.attachSigner(h.getProposer(slot))
	status := waitForFrame(h, "SERVE-1: a proposal slot is listed", proposer, func(s *direct.NodeStatus) bool { return slices.Contains(s.ProposalSlots, slot) })
	for _, listed := range status.ProposalSlots {
		expectEqual(h, "SERVE-1: proposer of a listed slot", h.getProposer(listed), h.getProposer(slot))
	}
	route := h.buildRoute(slot, h.node.peerAddress.PublicKey, h.node.directAddress)
	h.sendFrame(proposer, (*direct.SubmitRoute)(route))
	h.waitForMessage("SERVE-3: the node publishes a signer's route", observer, "route", route)
}

func checkProposal(h *harness) {
	h.startReadyNode(0)
	observer := h.connectPeer("block")
	signers := h.attachAllSigners()
	// Member 1's backlog is more than a block. Member 2's two transfers arrive among invalid ones.
	backlog, forwarded := h.buildTransfers(1, 2*maxTransfersPerBlock), h.buildTransfers(2, 2)
	requireValue(h.node.SubmitTransfers(h.ctx, backlog))(h)
	forged := h.buildTransfers(3, 1)[0]
	forged.Signature[0] ^= 1
	batch := append([]types.SignedTransfer{forged, {Transfer: types.Transfer{Sender: 1000}}, h.buildTransfers(4, 2)[1]}, forwarded...)
	h.sendCertificate(h.dialLink(1), h.CertifyAll(h.chain.GetHead()))

	// A slot can pass before the node has verified its input, so each slot is another attempt.
	var block types.SignedBlock
	h.waitUntilNoError("the node builds a block with a certificate and both members' transfers", func() error {
		slot := h.getClockSlot() + 1
		h.sendFrame(h.connectDirect(0, types.RoleNode), &direct.TransferBatch{Slot: slot, Transfers: batch})
		h.waitForSlot(slot)
		blocks := exchangeFrames[*direct.BuildResponse](h, signers[h.getProposer(slot)], &direct.BuildRequest{Slot: slot}).Proposals
		if len(blocks) == 0 {
			return errors.New("BuildResponse has no block")
		}
		block = *blocks[0].Manifest.JoinParts(blocks[0].Parts)
		bySender := map[uint64]int{}
		for _, transfer := range block.Body.Transfers {
			bySender[transfer.Transfer.Sender]++
		}
		return errors.Join(compareValues("transfer counts by sender", bySender, map[uint64]int{1: maxTransfersPerBlock - 2, 2: 2}),
			compareValues("certificate count", len(block.Body.Certificates), 1))
	})
	signer, other := signers[block.Header.Proposer], signers[(block.Header.Proposer+1)%uint64(len(signers))]
	signed := block
	signed.Signature = h.SignHeader(h.getState(), block.Header).Signature
	_, err := transition.ApplyBlock(h.Chain, h.chain.GetHead(), &signed)
	h.requireNoError(err, "the executable spec applies the built block")
	expectEqual(h, "count of blocks built for another group",
		len(exchangeFrames[*direct.BuildResponse](h, other, &direct.BuildRequest{Slot: block.Header.Position.GetSlot()}).Proposals), 0)

	h.chain = h.chain.Extend(block.Header.Position.GetSlot(), *ssz.Clone(&block.Body))
	h.sendFrame(signer, new(direct.PublishHeader(signed.SignedHeader())))
	h.waitForMessage("SERVE-6: the node publishes the block of a signed header", observer, "block", &signed)
	h.waitUntilSynced()
	// A whole block for the next slot is delayed until it is no longer in the future.
	h.chain = h.chain.ExtendCertified(h.getClockSlot()+1, types.BlockBody{})
	next := h.chain.GetHead().Block
	h.sendFrame(signers[next.Header.Proposer], new(direct.PublishBlock(types.NewProposal(next))))
	h.waitForMessage("SERVE-6: the node publishes a whole block", observer, "block", next)
	h.waitUntilSynced()
}

// checkForwarding plays the node of every proposer.
func checkForwarding(h *harness) {
	h.startReadyNode(5)
	server := h.startDirectServer(h.newMemberOptions(unstakedMember))
	// waitForForwarding announces routes until the node has sent exactly expected for two different slots.
	waitForForwarding := func(description string, expected []types.SignedTransfer) {
		h.waitUntilNoError(description, func() error {
			h.publishValue(h.peer, "route", h.buildRoute(h.getClockSlot()+2, server.key, server.address))
			bySlot, matchCount := map[uint64][]types.SignedTransfer{}, 0
			for _, client := range server.getClients() {
				expectEqual(h, "key of a forwarding connection", client.RemoteKey, h.node.peerAddress.PublicKey)
				for _, batch := range getMessages[*direct.TransferBatch](client) {
					bySlot[batch.Slot] = append(bySlot[batch.Slot], batch.Transfers...)
				}
			}
			for _, transfers := range bySlot {
				if slices.Equal(transfers, expected) {
					matchCount++
				}
			}
			return compareValues(fmt.Sprintf("of %d slots with a batch, the count with the expected transfers", len(bySlot)), min(matchCount, 2), 2)
		})
	}
	transfers := h.buildTransfers(1, maxTransfersPerBlock+6)
	requireValue(h.node.SubmitTransfers(h.ctx, transfers))(h)
	waitForForwarding("the node sends one block's worth, again in each slot", transfers[:maxTransfersPerBlock])
	h.extendWith(types.BlockBody{Transfers: transfers[:maxTransfersPerBlock]})
	waitForForwarding("the node sends only what its head lacks", transfers[maxTransfersPerBlock:])
}

// startProposingNode starts a node in slot 4, which lasts for the whole case, and attaches that slot's proposer.
func (h *harness) startProposingNode() (signer *directClient) {
	h.startReadyNodeOn(networkOptions{clockSlot: 4, slotDuration: longSlotDuration, maxTransfersPerBlock: maxPartsPerBlock * types.TransfersPerPart})
	return h.attachSigner(h.getProposer(4))
}

func checkConfirmation(h *harness) {
	signer := h.startProposingNode()
	block := h.buildSplitBlock(2).chain.GetHead().Block
	wrongRoot, orphan := *block, *block
	wrongRoot.Header.StateRoot[0] ^= 1
	orphan.Header.ParentRoot[0] ^= 1
	expectEqual(h, "verdict on another group's block", h.requestVerdict(h.attachSigner(block.Header.Proposer^1), block), direct.VerdictCannotTell)
	expectEqual(h, "verdict on a wrong state root", h.requestVerdict(signer, &wrongRoot), direct.VerdictMismatch)
	expectEqual(h, "verdict on an unknown parent", h.requestVerdict(signer, &orphan), direct.VerdictCannotTell)
	request := ssz.Clone(&direct.ConfirmRequest{Proposal: types.NewProposal(&types.SignedBlock{Header: block.Header, Body: block.Body})})
	request.Proposal.Parts[1].Transfers[0].Transfer.Amount++
	expectEqual(h, "verdict on a part with a wrong root", exchangeFrames[*direct.ConfirmResponse](h, signer, request).Verdict, direct.VerdictMismatch)
	expectEqual(h, "verdict on a valid block", h.requestVerdict(signer, block), direct.VerdictConfirmed)
	for range 4*h.getSegmentLimit() - 4 {
		expectEqual(h, "verdict within the limit of 4 * N", h.requestVerdict(signer, block), direct.VerdictConfirmed)
	}
	verdict := h.requestVerdict(h.attachSigner(block.Header.Proposer), block)
	h.expectTrue(verdict == direct.VerdictCannotTell ||
		h.getClockSlot() > 4, "a request past the group's limit, on a new connection: verdict=%d, expected %d", verdict, direct.VerdictCannotTell)
}

func checkConfirmationFromParts(h *harness) {
	signer := h.startProposingNode()
	block, server, observer := h.buildSplitBlock(types.MaxProposalParts+1), h.startDirectServer(h.newPeerOptions()), h.connectPeer("manifest")
	request := &direct.ConfirmRequest{Proposal: types.Proposal{Manifest: *block.manifest},
		Builder: types.RouteNode{PublicKey: server.key, DirectAddress: []byte(server.address)}}
	request.Proposal.Manifest.Block.Signature = types.BLSSignature{}
	h.sendFrame(signer, request)
	isServed := map[int]bool{}
	h.waitUntil("the node requests each part from the builder", func() bool {
		for _, client := range server.getClients() {
			for _, partRequest := range getMessages[*direct.PartRequest](client) {
				for _, index := range block.listIndices(types.PartSet(*partRequest)) {
					if !isServed[index] {
						isServed[index] = true
						h.sendFrame(client, (*direct.Part)(&block.parts[index]))
					}
				}
			}
		}
		return len(isServed) == len(block.parts)
	})
	waitForEqualFrame(h, "the node confirms the block", signer, &direct.ConfirmResponse{BlockRoot: block.root})
	h.sendFrame(signer, new(direct.PublishHeader(block.manifest.Block.SignedHeader())))
	h.waitForMessage("SERVE-6: the node publishes a block that it confirmed", observer, "manifest", block.manifest)
	h.waitForImport(block)
}

func checkBuilderServesParts(h *harness) {
	const partCount = types.MaxProposalParts + 1
	signer := h.startProposingNode()
	const senderCount = 8 // SEGMENT-SHARE-1 would spread one sender's transfers over several segments.
	for sender := range uint64(senderCount) {
		requireValue(h.node.SubmitTransfers(h.ctx, h.buildTransfers(sender, partCount*types.TransfersPerPart/senderCount)))(h)
	}
	proposals := exchangeFrames[*direct.BuildResponse](h, signer, &direct.BuildRequest{Slot: 4}).Proposals
	h.requireTrue(len(proposals) == 1, "proposal count=%d, expected 1", len(proposals))
	manifest := &proposals[0].Manifest
	expectEqual(h, "counts of part roots and of parts in a large proposal", []int{len(manifest.PartRoots), len(proposals[0].Parts)}, []int{partCount, 0})
	confirmer := h.connectDirect(0, types.RoleNode)
	for range 2 {
		h.sendFrame(confirmer, &direct.PartRequest{BlockRoot: manifest.Block.Root(), Parts: slices.Repeat([]ssz.Bit{true}, partCount)})
	}
	h.waitUntil("the builder serves the parts", func() bool { return len(getMessages[*direct.Part](confirmer)) >= partCount })
	h.waitSlots(1)
	var parts []types.BlockPart
	for _, part := range getMessages[*direct.Part](confirmer) {
		parts = append(parts, types.BlockPart(*part))
	}
	slices.SortFunc(parts, func(a, b types.BlockPart) int { return cmp.Compare(a.Index, b.Index) })
	block := manifest.JoinParts(parts)
	block.Signature = h.SignHeader(h.getState(), block.Header).Signature
	_, err := transition.ApplyBlock(h.Chain, h.chain.GetHead(), block)
	h.requireNoError(err, "the executable spec applies the block of the served parts, each served once")
}
