package conformance

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

func getDirectCases() []testCase {
	return []testCase{
		{"direct/refusals", "DIRECT-1 DIRECT-2 " + credentialRules, checkDirectRefusals},
		{"direct/votes", "SERVE-1 SERVE-2 SERVE-3 SERVE-7", checkSignerVotes},
		{"direct/proposal", "SERVE-4 SERVE-5 SERVE-6 FC-BUILD-1 FC-BUILD-2 FC-BUILD-3 FORWARD-4 FORWARD-5", checkProposal},
		{"direct/forwarding", "FORWARD-1 FORWARD-2 FORWARD-3", checkForwarding},
	}
}

func checkDirectRefusals(h *harness) {
	h.startReadyNode(5)
	for _, refusal := range h.buildRefusedHellos(types.RoleSigner) {
		client, err := h.dialDirect(refusal.key, refusal.hello)
		if refusal.reason == direct.ReasonWrongNetwork { // The dialler finds the difference in the node's Hello itself.
			h.expect(err != nil, "a direct connection between two networks was established")
			continue
		}
		h.requireNoError(err, "DIRECT-1: dial with "+refusal.texts[0])
		go client.receiveAll()
		var goodbye *direct.GoodbyeError
		cause := h.waitForClose(refusal.texts[0], client)
		h.require(errors.As(cause, &goodbye), "%s: the connection ended with %v, expected Goodbye", refusal.texts[0], cause)
		h.expectGoodbye("direct port", types.Goodbye(goodbye.Goodbye), refusal.reason, refusal.texts...)
		messages, _ := client.observe()
		expectEqual(h, refusal.texts[0]+": count of frames before Goodbye", len(messages), 0)
	}
	for role, message := range map[uint8]direct.Message{types.RoleNode: &direct.Attach{}, types.RoleSigner: &direct.TransferBatch{}} {
		client := h.connectDirect(role)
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

func checkSignerVotes(h *harness) {
	h.startReadyNode(0)
	sender, observer := h.connectPeer(), h.connectPeer("vote_0", "route")
	signer, other := h.attachSigner(0), h.attachSigner(0)
	h.waitForMetric("puddlewick_signers", 2)
	head := h.gossipBlock(sender)
	offer := waitForFrame(h, "SERVE-2: an offer of a new block", signer, func(o *direct.Offer) bool { return o.Header == head.Block.Header })
	expectEqual(h, "offer", *offer, direct.Offer{Header: head.Block.Header, Data: head.GetVoteData(), RecentRoots: head.State.Core.RecentRoots})
	waitForFrame(h, "SERVE-1: a status with the new head", signer, func(s *direct.NodeStatus) bool { return s.Head == head.Block.Header && s.State == direct.StateReady })

	vote := h.signVote(0, offer.Data)
	forged := *vote
	forged.Vote.Commit = false
	h.sendFrame(signer, newSubmitVote(&forged))
	h.sendFrame(signer, newSubmitVote(vote))
	h.waitForMessage("SERVE-3: the node publishes a signer's vote", observer, "vote_0", vote)
	waitForFrame(h, "SERVE-7: a report to the group's other connection", other, func(v *direct.ObservedVote) bool { return types.PointVote(*v) == newSubmitVote(vote).Vote })
	expectEqual(h, "SERVE-3: count of published forged votes", countMessages(observer, "vote_0", &forged), 0)
	expectEqual(h, "SERVE-7: count of reports to the submitting connection", len(getMessages[*direct.ObservedVote](signer)), 0)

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
	var signers []*directClient
	for groupID := range uint64(len(h.Genesis.Groups)) {
		signers = append(signers, h.attachSigner(groupID))
	}
	// Member 1's backlog is more than a block. Member 2's two transfers arrive among invalid ones.
	backlog, forwarded := h.buildTransfers(1, 2*maxTransfersPerBlock), h.buildTransfers(2, 2)
	must(h.node.SubmitTransfers(h.ctx, backlog))(h)
	forged := h.buildTransfers(3, 1)[0]
	forged.Signature[0] ^= 1
	batch := append([]types.SignedTransfer{forged, {Transfer: types.Transfer{Sender: 1000}}, h.buildTransfers(4, 2)[1]}, forwarded...)
	for groupID, signer := range signers {
		h.sendFrame(signer, newSubmitVote(h.signVote(uint64(groupID), h.chain.GetHead().GetVoteData())))
	}

	// A slot can pass before the node has verified its input, so each slot is another attempt.
	var block types.SignedBlock
	h.waitUntilNoError("the node builds a block with a certificate and both members' transfers", func() error {
		slot := h.getClockSlot() + 1
		h.sendFrame(h.connectDirect(types.RoleNode), &direct.TransferBatch{Slot: slot, Transfers: batch})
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
		return errors.Join(compare("transfer counts by sender", bySender, map[uint64]int{1: maxTransfersPerBlock - 2, 2: 2}), compare("certificate count", len(block.Body.Certificates), 1))
	})
	signer, other := signers[block.Header.Proposer], signers[(block.Header.Proposer+1)%uint64(len(signers))]
	signed := block
	signed.Signature = h.SignHeader(h.getState(), block.Header).Signature
	_, err := transition.ApplyBlock(h.Chain, h.chain.GetHead(), &signed)
	h.requireNoError(err, "the executable spec applies the built block")
	expectEqual(h, "count of blocks built for another group", len(exchangeFrames[*direct.BuildResponse](h, other, &direct.BuildRequest{Slot: block.Header.Slot}).Proposals), 0)
	wrongRoot, orphan := block, block
	wrongRoot.Header.StateRoot[0] ^= 1
	orphan.Header.ParentRoot[0] ^= 1
	expectEqual(h, "verdicts on a valid block, a wrong state root and an unknown parent",
		[]uint8{h.requestVerdict(other, &block), h.requestVerdict(other, &wrongRoot), h.requestVerdict(other, &orphan)},
		[]uint8{direct.VerdictConfirmed, direct.VerdictMismatch, direct.VerdictCannotTell})

	h.chain = h.chain.Extend(block.Header.Slot, *ssz.Clone(&block.Body))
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
	listener := must(net.Listen("tcp4", "127.0.0.1:0"))(h)
	defer listener.Close()
	key := h.newKey()
	identity := h.newIdentity(key, h.newHello(newCredential(types.RoleNode, key)))
	accepted := make(chan *directClient, 1024)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			if conn, err := identity.Accept(h.ctx, socket); err == nil {
				h.expect(conn.RemoteKey == h.node.peerAddress.PublicKey, "the forwarding connection has key=%s, expected the node key", conn.RemoteKey)
				client := &directClient{Conn: conn}
				accepted <- client
				go client.receiveAll() // It ends when the node is stopped.
			}
		}
	}()
	var clients []*directClient
	// waitForForwarding announces routes until the node has sent exactly expected for two different slots.
	waitForForwarding := func(description string, expected []types.SignedTransfer) {
		h.waitUntilNoError(description, func() error {
			h.publish(h.peer, "route", h.buildRoute(h.getClockSlot()+2, ed25519.GetPublicKey(key), listener.Addr().String()))
			for len(accepted) > 0 {
				clients = append(clients, <-accepted)
			}
			bySlot, matchCount := map[uint64][]types.SignedTransfer{}, 0
			for _, client := range clients {
				for _, batch := range getMessages[*direct.TransferBatch](client) {
					bySlot[batch.Slot] = append(bySlot[batch.Slot], batch.Transfers...)
				}
			}
			for _, transfers := range bySlot {
				if slices.Equal(transfers, expected) {
					matchCount++
				}
			}
			return compare(fmt.Sprintf("of %d slots with a batch, the count with the expected transfers", len(bySlot)), min(matchCount, 2), 2)
		})
	}
	transfers := h.buildTransfers(1, maxTransfersPerBlock+6)
	must(h.node.SubmitTransfers(h.ctx, transfers))(h)
	waitForForwarding("the node sends one block's worth, again in each slot", transfers[:maxTransfersPerBlock])
	h.extendWith(types.BlockBody{Transfers: transfers[:maxTransfersPerBlock]})
	waitForForwarding("the node sends only what its head lacks", transfers[maxTransfersPerBlock:])
}

func newSubmitVote(vote *types.SignedVote) *direct.SubmitVote {
	uncompressed, _ := vote.Decompress() // An invalid signature becomes an invalid point.
	return &direct.SubmitVote{Vote: uncompressed, IsCarrier: true}
}
