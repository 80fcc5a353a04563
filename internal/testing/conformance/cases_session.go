package conformance

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const credentialRules = "CRED-1 CRED-2 CRED-3 CRED-4 CRED-5"

func getSessionCases() []testCase {
	return []testCase{
		{"session/status", "NET-TRANSPORT-1 NET-SESSION-1 NET-STATUS-1", checkStatuses},
		{"session/refusals", "NET-SESSION-2 " + credentialRules, checkSessionRefusals},
		{"session/no_credential", "NET-SESSION-1 NET-SESSION-3", checkUnauthenticatedPeers},
		{"session/revocation", "CRED-2 CRED-5", checkRevocation},
		{"session/unverified_peer", "NET-SESSION-4", checkUnverifiedPeer},
		{"session/probe", "NET-SESSION-5 SYNC-RETURN-1", checkProbe},
		{"session/failed_probes", "NET-SESSION-5 NET-SESSION-3", checkFailedProbes},
		{"session/peer_clock", "NET-STATUS-2 CLOCK-1", checkPeerClock},
		{"session/rotation", "NET-PEERS-4", checkPeerRotation},
		{"session/discovery", "NET-PEERS-1 NET-PEERS-2 REQ-PEERS-1", checkDiscovery},
		{"session/wire_version", "NET-VERSION-1", checkWireVersion},
		{"session/rotated_member_key", "CRED-4", checkCredentialRotation},
		{"session/max_peers", "NET-PEERS-3", checkInboundLimit},
	}
}

// waitForGoodbye waits for a Goodbye, and expects reason and a message that contains each of texts.
func (h *harness) waitForGoodbye(description string, peer *testpeer.Peer, reason uint8, texts ...string) {
	h.waitUntil(description+": the node says goodbye", func() bool { return len(peer.Observe().Goodbyes) > 0 })
	h.expectGoodbye(description, peer.Observe().Goodbyes[0], reason, texts...)
}

func (h *harness) expectGoodbye(description string, goodbye types.Goodbye, reason uint8, texts ...string) {
	isTextMissing := slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(string(goodbye.Message), text) })
	h.expectTrue(goodbye.Reason == reason && !isTextMissing, "%s: Goodbye has reason=%d message=%q, expected %d and %q",
		description, goodbye.Reason, goodbye.Message, reason, texts)
}

// expectNotPenalized checks that the node still serves peer.
func (h *harness) expectNotPenalized(description string, peer *testpeer.Peer) {
	response, err := peer.Request(h.newTimeoutContext(), testpeer.Frame{Kind: testpeer.RequestPeers})
	goodbyes := peer.Observe().Goodbyes
	h.expectTrue(err == nil && len(response) == 1 &&
		len(goodbyes) == 0, "NET-SCORE-1: %s: request error=%v goodbyes=%q, expected no penalty", description, err, goodbyes)
}

func (h *harness) expectNothingReceived(description string, peer *testpeer.Peer) {
	observed := peer.Observe()
	expectEqual(h, "NET-SESSION-3: "+description+": counts of statuses, requests, messages, announcements, haves and parts",
		[]int{len(observed.Statuses), len(observed.Requests), len(observed.Messages), observed.AnnouncementCount, len(observed.Haves), len(observed.Parts)},
		make([]int, 6))
}

func checkStatuses(h *harness) {
	h.startReadyNode(10)
	startMs := uint64(time.Now().UnixMilli())
	peer := h.connectPeer()
	hello := peer.Observe().Hellos[0]
	expectEqual(h, "Hello", []any{hello.GenesisRoot, hello.Config, string(hello.PeerAddress),
		string(hello.DirectAddress), types.EdKey(hello.Credential.Credential.Subject)},
		[]any{h.GenesisRoot, h.Config, h.node.peerAddress.Address, h.node.directAddress, h.node.peerAddress.PublicKey})
	expectEqual(h, "highest_version in Hello", hello.HighestVersion, types.LatestVersion)
	h.requireNoError(peer.WriteSession(testpeer.Frame{Kind: 200, Payload: make([]byte, 1000)}.Encode()), "send an unknown frame")
	h.finalizeHead()
	h.waitUntilNoError("a status announces the new head", func() error {
		statuses := peer.Observe().Statuses
		last := statuses[len(statuses)-1]
		h.expectTrue(startMs <= last.ClockMs && last.ClockMs <= uint64(time.Now().UnixMilli()), "status has clock_ms=%d, expected the system clock", last.ClockMs)
		return compareValues("head, finalized_horizon and is_ready", []any{last.Head, last.FinalizedHorizon, last.IsReady},
			[]any{h.chain.GetHead().Block.Header, h.chain.GetFinalizedHorizon(), true})
	})
	count := len(peer.Observe().Statuses)
	h.waitUntil("statuses continue without a new head", func() bool { return len(peer.Observe().Statuses) >= count+2 })
	h.expectNotPenalized("an unknown frame kind", peer)
}

// refusedHello is a Hello with the Goodbye that it must get.
type refusedHello struct {
	key    ed25519.PrivateKey
	hello  *types.Hello
	reason uint8
	texts  []string
}

// buildRefusedHellos adds a block that revokes a credential, and returns one Hello for each cause of refusal.
func (h *harness) buildRefusedHellos(role uint8) (refusals []refusedHello) {
	add := func(editCredential func(*types.Credential), reason uint8, texts ...string) *types.Hello {
		key := h.newKey()
		credential := newCredential(role, key)
		editCredential(&credential)
		refusals = append(refusals, refusedHello{key, h.newHello(credential), reason, texts})
		return refusals[len(refusals)-1].hello
	}
	keep, foreignRoot := func(*types.Credential) {}, h.buildForeignChain().GenesisRoot
	add(keep, types.ReasonWrongNetwork, "genesis_root", h.GenesisRoot.String(), foreignRoot.String()).GenesisRoot = foreignRoot
	hello := add(keep, types.ReasonWrongNetwork, "slot_duration_ms", "1234", "1000")
	hello.Config.SlotDurationMs, hello.Config.VoteSubnetCount, hello.GenesisRoot = 1234, 3, foreignRoot
	add(func(c *types.Credential) { c.Role = types.RoleAPIToken }, types.ReasonBadCredential, string(rule.WrongSubject))
	add(func(c *types.Credential) { c.Subject = h.peer.Address.PublicKey }, types.ReasonBadCredential, string(rule.WrongSubject))
	add(func(c *types.Credential) { c.ExpiryTime = h.Config.GenesisTime - 1 }, types.ReasonBadCredential, string(rule.CredentialExpired))
	add(func(c *types.Credential) { c.Member = 4 }, types.ReasonBadCredential, string(rule.UnknownMember))
	add(keep, types.ReasonBadCredential, string(rule.BadCredentialSignature)).Credential.Signature[0] ^= 1
	h.extendWithOperation(0, types.RevokeCredential{Serial: add(keep, types.ReasonBadCredential, string(rule.CredentialRevoked)).Credential.Credential.Serial})
	h.waitUntilSynced()
	return refusals
}

func checkSessionRefusals(h *harness) {
	h.startReadyNode(5)
	for _, refusal := range h.buildRefusedHellos(types.RoleNode) {
		peer := h.startPeer(h.chain, testpeer.Options{Key: refusal.key, Hello: refusal.hello, Topics: allTopics})
		h.requireNoError(peer.Connect(h.node.peerAddress), "dial the peer port")
		h.waitForGoodbye(refusal.texts[0], peer, refusal.reason, refusal.texts...)
		h.cleanups = append(h.cleanups, func() { h.expectNothingReceived(refusal.texts[0], peer) })
	}
	h.waitForMetric("libp2p_peers", 1)
}

func checkUnauthenticatedPeers(h *harness) {
	h.startReadyNode(0)
	sender, observer := h.connectPeer(), h.connectPeer("block")
	next := h.chain.ExtendCertified(h.waitForNewSlot(), types.BlockBody{})
	forged := h.newPeerOptions(allTopics...)
	forged.Hello.Credential.Signature[0] ^= 1
	// On a slow machine the node sees a stall, and would fetch a later record from this peer (NET-SESSION-5).
	horizon := h.chain.GetFinalizedHorizon()
	forged.EditStatus = func(status *types.Status) { status.FinalizedHorizon = horizon }
	unauthenticatedPeers := map[string]*testpeer.Peer{
		"no Hello": h.startPeer(next, testpeer.Options{Key: h.newKey(), Topics: allTopics}), "a forged credential": h.startPeer(next, forged),
		// Gossipsub keeps no score for a peer to which it has no stream, so a low score alone does not stop this one.
		"no Hello and no inbound gossip stream": h.startPeer(next, testpeer.Options{Key: h.newKey(), IsGossipSendOnly: true}),
	}
	responses := make(chan []testpeer.Frame, len(unauthenticatedPeers))
	for _, unauthenticated := range unauthenticatedPeers {
		h.requireNoError(unauthenticated.Connect(h.node.peerAddress), "dial the peer port")
		h.waitUntil("send a block or be disconnected", func() bool {
			return unauthenticated.Publish("block", ssz.MarshalUnchecked(next.GetHead().Block)) == nil || !unauthenticated.IsConnected()
		})
		go func(ctx context.Context) {
			response, _ := unauthenticated.Request(ctx, newBlocksAfterRequest(64, h.GenesisRoot)) // A reset is a correct refusal.
			responses <- response
		}(h.newTimeoutContext())
	}
	h.waitSlots(1)
	expectEqual(h, "head after a block from peers without a credential", requireValue(h.node.GetHeader(h.ctx, sdk.Head))(h).Root, h.chain.GetHead().Block.Root())
	// The same bytes from an authenticated peer must not be taken for a duplicate.
	h.expectRelayed(sender, observer, "block", next.GetHead().Block)
	for name, unauthenticated := range unauthenticatedPeers {
		h.waitUntil("the node disconnects a peer with "+name, func() bool { return !unauthenticated.IsConnected() })
		h.expectNothingReceived(name, unauthenticated)
	}
	for range unauthenticatedPeers {
		expectEqual(h, "response frame count for a peer without a credential", len(<-responses), 0)
	}
}

func checkRevocation(h *harness) {
	h.startReadyNode(5)
	options := h.newPeerOptions()
	revoked, signer := h.connectExistingPeer(h.startPeer(h.chain, options)), h.attachSigner(0)
	for _, hello := range []*types.Hello{options.Hello, signer.hello} {
		h.extendWithOperation(0, types.RevokeCredential{Serial: hello.Credential.Credential.Serial})
	}
	h.waitForGoodbye("a connected peer's revoked credential", revoked, types.ReasonBadCredential, string(rule.CredentialRevoked))
	h.waitForClose("a connected signer's revoked credential", signer)

	key := h.newKey()
	credential := newCredential(types.RoleNode, key)
	credential.ExpiryTime = uint64(time.Now().Unix()) + 2
	expiring := h.startPeer(h.chain, testpeer.Options{Key: key, Hello: h.newHello(credential)})
	h.requireNoError(expiring.Connect(h.node.peerAddress), "dial the peer port")
	h.waitForGoodbye("a connected peer's expired credential", expiring, types.ReasonBadCredential, string(rule.CredentialExpired))
}

// checkUnverifiedPeer joins through a boot node whose member the genesis state lacks.
func checkUnverifiedPeer(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 4})
	h.extendWithOperation(0, types.AdmitMember{PublicKey: h.Keys.NewEdKey()})
	h.isPlaying = true
	options := h.newPeerOptions()
	credential := options.Hello.Credential.Credential
	credential.Member = 4
	options.Hello.Credential = h.SignCredential(h.getState(), credential)
	h.peer = h.startServer(options)
	h.node = h.newNode(h.peer)
	h.node.startProcess()
	h.waitUntilSynced()
	for _, status := range h.peer.Observe().Statuses {
		h.expectTrue(status.Head.Position.GetSlot() > 0, "an unverified peer got a status before its credential was valid")
	}
}

// checkPeerClock has the only peer report a clock four hours ahead.
func checkPeerClock(h *harness) {
	h.startReadyNode(5)
	const offset = 4 * time.Hour
	h.peer.Mute()
	h.waitUntilNoError("peer_clock_ms follows the only live peer", func() error {
		status := h.peer.GetStatus()
		status.ClockMs += uint64(offset.Milliseconds())
		h.requireNoError(h.peer.WriteSession(testpeer.NewFrame(testpeer.KindStatus, status).Encode()), "send a status")
		actual := requireValue(h.node.GetSyncStatus(h.ctx))(h)
		h.requireTrue(actual.ClockMs <= time.Now().UnixMilli(), "clock_ms=%d, expected the system clock whatever peers report", actual.ClockMs)
		return compareValues("peer clock offset", (time.Duration(actual.PeerClockMs-actual.ClockMs) * time.Millisecond).Round(time.Minute), offset)
	})
}

func checkDiscovery(h *harness) {
	h.createNetwork(networkOptions{})
	other := h.startServer(h.newPeerOptions())
	address := []byte(other.Address.Address)
	entry := types.PeerEntry{PublicKey: other.Address.PublicKey, Client: []byte("testpeer"), PeerAddress: address, DirectAddress: address}
	var isForgotten atomic.Bool
	h.joinThrough(func(_ context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind == testpeer.RequestPeers && !isForgotten.Load() {
			return []testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, &types.PeerEntries{Entries: []types.PeerEntry{entry}})}
		}
		return response
	})
	h.waitUntil("the node dials a peer that its boot node named", func() bool { return len(other.Observe().Statuses) > 0 })
	entries := requireValue(requestValue[types.PeerEntries](h, h.connectPeer(), testpeer.Frame{Kind: testpeer.RequestPeers}))(h).Entries
	h.expectTrue(slices.ContainsFunc(entries, func(r types.PeerEntry) bool { return compareValues("", r, entry) == nil }),
		"peers response=%v, expected it to have %v",
		entries, entry)
	h.node.stopProcess()
	isForgotten.Store(true)
	helloCount := len(other.Observe().Hellos)
	h.node.startProcess()
	h.waitUntil("after a restart the node dials a peer from its saved address book", func() bool { return len(other.Observe().Hellos) > helloCount })
}

// checkPeerRotation gives a node that has its one outbound peer the address of another.
func checkPeerRotation(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 20})
	h.extendBy(3)
	other := h.startServer(h.newMemberOptions(unstakedMember))
	address := []byte(other.Address.Address)
	entry := types.PeerEntry{PublicKey: other.Address.PublicKey, Member: unstakedMember, PeerAddress: address, DirectAddress: address}
	h.joinThrough(func(_ context.Context, request testpeer.Frame, response []testpeer.Frame) []testpeer.Frame {
		if request.Kind == testpeer.RequestPeers {
			return []testpeer.Frame{testpeer.NewFrame(testpeer.ResponseData, &types.PeerEntries{Entries: []types.PeerEntry{entry}})}
		}
		return response
	}, "--assume-synced", "--target-peers", "1")
	h.waitUntil("the node dials beyond its target", func() bool { return len(other.Observe().Statuses) > 0 })
	h.waitForGoodbye("the oldest outbound peer", h.peer, types.ReasonNoLongerNeeded)
}

func checkInboundLimit(h *harness) {
	h.startReadyNode(0, "--max-peers", "2", "--target-peers", "1")
	first, second := h.connectMember(unstakedMember), h.connectMember(unstakedMember)
	h.waitForGoodbye("an inbound peer past --max-peers", h.connectMember(unstakedMember), types.ReasonTooManyPeers)
	newcomer := h.connectMember(1)
	h.waitForGoodbye("the newest peer of the member that has the most", second, types.ReasonTooManyPeers)
	h.expectNotPenalized("an inbound peer within --max-peers", first)
	h.expectNotPenalized("another member's peer", newcomer)
}

// checkWireVersion gives the node a boot node that has none of its protocol ids.
func checkWireVersion(h *harness) {
	h.createNetwork(networkOptions{})
	old := h.startPeer(h.chain, testpeer.Options{Key: h.newKey(), HasOtherWireVersion: true})
	h.node = h.newNode(old)
	h.node.startProcess()
	h.node.waitForLogText("NET-VERSION-1", "wire version 2")
}

// checkCredentialRotation starts an empty store with two credentials. Its genesis state passes only the one that the peer refuses.
func checkCredentialRotation(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 1})
	h.extendWithOperation(0, types.RotateMemberKey{PublicKey: h.Keys.NewEdKey()})
	h.peer = h.startServer(h.newMemberOptions(1))
	h.peer.Mute()
	h.node = h.newNode(h.peer)
	current := h.appendNodeCredential(h.getState())
	h.node.startProcess()
	h.refuseOtherCredentials(h.peer, current)
	h.peer.Unmute()
	h.isPlaying = true
	h.expectJoined()
}
