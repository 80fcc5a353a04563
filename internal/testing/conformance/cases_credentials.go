package conformance

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"time"

	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func getCredentialCases() []testCase {
	return []testCase{
		{"session/missed_key_rotation", "CRED-4", checkMissedKeyRotation},
		{"session/departing_peer", "CRED-6 CRED-3", checkDepartingPeer},
		{"api/tokens_while_syncing", "API-AUTH-2", checkTokensWhileSyncing},
		{"api/missed_removal", "API-AUTH-3 API-AUTH-2", checkMissedRemoval},
		{"api/revoked_event_stream", "API-AUTH-1 CRED-5", checkRevokedEventStream},
		{"api/unauthorized_upload", "API-LIMIT-2", checkUnauthorizedUpload},
	}
}

// appendNodeCredential adds to the node's file a credential by its member's key in state.
func (h *harness) appendNodeCredential(state *types.State) types.SignedCredential {
	path := h.node.getPath(nodeconfig.NodeCredentialFileName)
	signed := h.SignCredential(state, types.Credential{Role: types.RoleNode, Subject: h.node.peerAddress.PublicKey, ExpiryTime: math.MaxUint32})
	h.requireNoError(os.WriteFile(path, fmt.Appendf(requireValue(os.ReadFile(path))(h), "%x\n", ssz.MarshalUnchecked(&signed)), 0o600), "add a credential")
	return signed
}

// refuseOtherCredentials has peer refuse each Hello of the node until one has expected.
func (h *harness) refuseOtherCredentials(peer *testpeer.Peer, expected types.SignedCredential) {
	refusedCount := 0
	h.waitUntil("after a refusal the node presents its next credential", func() bool {
		hellos := peer.Observe().Hellos
		if len(hellos) > refusedCount && hellos[len(hellos)-1].Credential != expected {
			goodbye := testpeer.NewFrame(testpeer.KindGoodbye, &types.Goodbye{Reason: types.ReasonBadCredential, Message: []byte(string(rule.BadCredentialSignature))})
			if peer.WriteSession(goodbye.Encode()) == nil {
				refusedCount = len(hellos)
			}
			return false
		}
		return len(hellos) > refusedCount
	})
}

// checkMissedKeyRotation keeps the node ready, by a peer of its own member, on a chain that lacks the rotation.
func checkMissedKeyRotation(h *harness) {
	h.createNetwork(networkOptions{clockSlot: 5})
	h.extendBy(3)
	rotation := h.BuildOperation(h.getState(), 0, types.RotateMemberKey{PublicKey: h.Keys.NewEdKey()})
	rotated := h.chain.ExtendCertified(4, types.BlockBody{Operations: []types.SignedOperation{rotation}})
	h.peer = h.startServer(h.newPeerOptions())
	h.node = h.newNode(h.peer)
	next := h.appendNodeCredential(rotated.GetHead().State)
	h.node.startProcess("--assume-synced")
	h.waitUntilSynced()

	foreign := h.startPeer(rotated, h.newMemberOptions(1))
	foreign.Mute()
	h.requireNoError(foreign.Connect(h.node.peerAddress), "dial the peer port")
	h.waitForMetric("libp2p_peers", 2)
	h.refuseOtherCredentials(foreign, next)
	foreign.Unmute()
	h.waitForMetric("beacon_head_slot", 4)
}

func checkDepartingPeer(h *harness) {
	h.startReadyNode(10)
	peer := h.connectMember(unstakedMember)
	h.extendWithOperation(0, types.RemoveMember{Member: unstakedMember})
	h.waitUntilSynced()
	h.waitUntil("the departing peer is not listed", func() bool {
		var peers []any
		h.getData("/eth/v1/node/peers", &peers)
		return len(peers) == 1
	})
	h.waitForDirectGoodbye("a removed member's direct connection", h.connectDirect(unstakedMember, types.RoleNode),
		types.ReasonBadCredential, string(rule.UnknownMember))
	h.waitSlots(2)
	h.requireTrue(len(peer.Observe().Goodbyes) == 0, "goodbyes=%q before the removal is finalized, expected none", peer.Observe().Goodbyes)
	h.finalizeHead()
	h.waitUntil("the departing peer learns that its removal is finalized", func() bool {
		statuses := peer.Observe().Statuses
		return statuses[len(statuses)-1].FinalizedHorizon == h.chain.GetFinalizedHorizon()
	})
	h.expectCorrectResponses(peer, testpeer.Frame{Kind: testpeer.RequestRecord})
	h.waitForGoodbye("a removed member's peer", peer, types.ReasonBadCredential, string(rule.UnknownMember))
}

// checkTokensWhileSyncing restarts the node behind a revocation and a key rotation.
func checkTokensWhileSyncing(h *harness) {
	const path = "/puddlewick/v1/accounts/1"
	h.startTLSNode()
	h.node.stopProcess()
	h.peer.Mute()
	rotatedKey, rotatedIssuer := h.Keys.NewEdKey(), h.newIssuer(2)
	rotatedIssuer.Key = h.Keys.GetEdKey(rotatedKey)
	h.extendWithOperation(1, types.RevokeCredential{Serial: 7})
	h.extendWithOperation(2, types.RotateMemberKey{Member: 2, PublicKey: rotatedKey})
	statusesWhenReady := map[string]int{
		h.newIssuer(1).IssueToken(7): http.StatusUnauthorized, h.newIssuer(2).IssueToken(8): http.StatusUnauthorized, rotatedIssuer.IssueToken(9): http.StatusOK,
	}
	h.node.startWithTLS()
	expectEqual(h, "state without a live peer", requireValue(h.node.GetSyncStatus(h.ctx))(h).State, sdk.NodeSyncing)
	h.expectError(h.node.sendGet(path), http.StatusUnauthorized, sdk.ErrUnauthorized)
	for token := range statusesWhenReady {
		h.expectError(h.node.sendGet(path, "Authorization", "Bearer "+token), http.StatusServiceUnavailable, sdk.ErrSyncing)
	}
	h.waitForMetric("puddlewick_syncing", 1)
	h.peer.Unmute()
	h.waitForState("the node catches up", sdk.NodeReady)
	for token, status := range statusesWhenReady {
		h.expectStatus(h.node.sendGet(path, "Authorization", "Bearer "+token), status)
	}
}

// checkMissedRemoval restarts a node that the other members refuse, as they do after its member's removal.
func checkMissedRemoval(h *harness) {
	h.startTLSNode()
	h.node.stopProcess()
	h.peer.Mute()
	h.node.startWithTLS()
	getAccount := func() answer {
		return h.node.sendGet("/puddlewick/v1/accounts/0", "Authorization", "Bearer "+h.newIssuer(0).IssueToken(7))
	}
	goodbye := testpeer.NewFrame(testpeer.KindGoodbye, &types.Goodbye{Reason: types.ReasonBadCredential, Message: []byte(string(rule.UnknownMember))})
	refuseNode := func(members ...uint64) {
		for _, member := range members {
			peer := h.startPeer(h.chain, h.newMemberOptions(member))
			defer peer.Close()
			peer.Mute()
			h.requireNoError(peer.Connect(h.node.peerAddress), "dial the peer port")
			h.waitUntilNoError("refuse the node", func() error { return peer.WriteSession(goodbye.Encode()) })
		}
		h.waitSlots(2)
	}
	refuseNode(1, 1, unstakedMember) // They have exactly a third of the stake.
	h.expectError(getAccount(), http.StatusServiceUnavailable, sdk.ErrSyncing)
	h.waitUntilNoError("two thirds of the stake have refused the node", func() error {
		refuseNode(1, 2)
		return compareValues("status of a finalized account", getAccount().status, http.StatusOK)
	})
	options := h.newMemberOptions(1)
	options.ClockOffset = -time.Hour // The peer is live but not current, so the node stays syncing.
	h.connectExistingPeer(h.startPeer(h.chain, options))
	h.waitUntilNoError("the node has a live peer of another member", func() error {
		return compareValues("status of a finalized account", getAccount().status, http.StatusServiceUnavailable)
	})
}

func checkRevokedEventStream(h *harness) {
	h.startTLSNode()
	openStream := func(serial uint64) io.Reader {
		request := h.node.newRequest(http.MethodGet, eventsPath+"?topics=head", nil, "Authorization", "Bearer "+h.newIssuer(1).IssueToken(serial))
		response := requireValue(h.node.transport.RoundTrip(request))(h) //nolint:bodyclose // The end of the case cancels the request.
		expectEqual(h, "status of the event stream", response.StatusCode, http.StatusOK)
		return response.Body
	}
	start, revoked, valid := time.Now(), openStream(7), openStream(8)
	h.extendWithOperation(1, types.RevokeCredential{Serial: 7})
	_, err := io.Copy(io.Discard, revoked)
	h.requireTrue(time.Since(start) < h.options.Timeout, "a revoked token's stream is still open after %s: %v", h.options.Timeout, err)
	h.extendBy(1)
	h.readEvents(bufio.NewScanner(valid), "head "+h.chain.GetHead().Block.Root().String())
}

// checkUnauthorizedUpload declares a body and never sends it. A node that waited for it could not close the connection for another.
func checkUnauthorizedUpload(h *harness) {
	const halfBodyTimeout = 15 * time.Second
	h.startTLSNode()
	config := &tls.Config{RootCAs: h.node.transport.base.TLSClientConfig.RootCAs, ServerName: "127.0.0.1"}
	for _, requestLine := range []string{"POST " + transfersPath, "GET /eth/v1/node/health"} {
		socket := tls.Client(h.openSockets(h.node.httpAddress, 1, nil)[0], config)
		h.requireNoError(socket.SetDeadline(time.Now().Add(halfBodyTimeout)), "set a deadline")
		requireValue(fmt.Fprintf(socket, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n", requestLine))(h)
		response, err := io.ReadAll(socket)
		h.expectTrue(len(response) > 0 && !os.IsTimeout(err), "%s without a token or its body: response=%.40q error=%v, expected an answer and a closed connection",
			requestLine, response, err)
	}
}
