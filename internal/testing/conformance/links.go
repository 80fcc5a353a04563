package conformance

import (
	"bytes"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// newLinkState returns the LinkState of a node that has no link to a node of its own member.
func newLinkState(hello *types.Hello, period uint64) *direct.LinkState {
	credential := hello.Credential.Credential
	client, _, _ := bytes.Cut(hello.Client, []byte("/"))
	entry := types.PeerEntry{PublicKey: credential.Subject, Member: credential.Member, Client: client,
		PeerAddress: hello.PeerAddress, DirectAddress: hello.DirectAddress}
	return &direct.LinkState{CollectorPeriod: period, Nodes: []types.PeerEntry{entry}}
}

// offerLink sends LinkState on a new connection, and does not wait for the answer.
func (h *harness) offerLink(options testpeer.Options, period uint64) *directClient {
	address := []byte(h.openRefusingPort())
	options.Hello.PeerAddress, options.Hello.DirectAddress = address, address
	link, err := h.dialDirect(options.Key, options.Hello)
	if err != nil {
		link.closeCause = err
		return link
	}
	go link.receiveAll()
	_ = link.Send(newLinkState(options.Hello, period)) // The node may have refused the connection.
	return link
}

func (c *directClient) isLinked() bool { return len(getMessages[*direct.LinkState](c)) > 0 }

// waitForLinkAnswer reports whether the node accepts an offered link.
func (h *harness) waitForLinkAnswer(link *directClient) bool {
	h.waitUntil("GRID-LINK-3: the node answers LinkState or closes the connection", func() bool { return link.isLinked() || link.isClosed() })
	return link.isLinked()
}

func (h *harness) openLink(options testpeer.Options, period uint64) *directClient {
	link := h.offerLink(options, period)
	waitForFrame(h, "GRID-LINK-3: the node accepts a link", link, func(*direct.LinkState) bool { return true })
	return link
}

// dialLink returns a link from a new node of member, which collects in every slot.
func (h *harness) dialLink(member uint64) *directClient {
	return h.openLink(h.newMemberOptions(member), 1)
}

// dialNonCollector returns a link from a new node of member that is no collector for blockSlot.
func (h *harness) dialNonCollector(member, blockSlot uint64) *directClient {
	for {
		if options := h.newMemberOptions(member); !types.IsCollector(ed25519.GetPublicKey(options.Key), types.MaxCollectorPeriod, blockSlot) {
			return h.openLink(options, types.MaxCollectorPeriod)
		}
	}
}

func getFinalizeData(target consensus.Snapshot) types.VoteData {
	return types.NewFinalizeVote(target.Block.Header).Encode().Data
}

func (h *harness) buildVote(groupID uint64, data types.VoteData) *direct.LinkVote {
	return new(direct.LinkVote(requireValue(h.signVote(groupID, data).Decompress())(h)))
}

// buildCertificate returns the commit votes of groupIDs under the head's sets.
func (h *harness) buildCertificate(data types.VoteData, groupIDs ...uint64) *direct.LinkCertificate {
	return new(direct.LinkCertificate(requireValue(h.CertifyData(h.getState().Core.Sets, data, groupIDs, nil).Decompress())(h)))
}

// buildSum is buildCertificate for groups of one member.
func (h *harness) buildSum(data types.VoteData, groupIDs ...uint64) *direct.MemberSum {
	return &direct.MemberSum{Member: h.getState().Core.Groups[groupIDs[0]].Member, Votes: types.PointCertificate(*h.buildCertificate(data, groupIDs...))}
}

func (h *harness) sendCertificate(link *directClient, certificate types.Certificate) {
	h.sendFrame(link, new(direct.LinkCertificate(requireValue(certificate.Decompress())(h))))
}

func (h *harness) submitVote(signer *directClient, vote *direct.LinkVote, isCarrier bool) {
	h.sendFrame(signer, &direct.SubmitVote{Vote: types.PointVote(*vote), IsCarrier: isCarrier})
}

func (h *harness) waitForFinalized(description string, target consensus.Snapshot) {
	h.waitUntilNoError(description, func() error { return h.checkHasReached(sdk.Finalized, target) })
}

func (h *harness) waitForCertified(description string, signer *directClient, target consensus.Snapshot) {
	waitForEqualFrame(h, "SERVE-9: Certified "+description, signer, &direct.Certified{Position: target.Block.Header.Position, BlockRoot: target.Block.Root()})
}
