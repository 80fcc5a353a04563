package conformance

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxProbeDuration is twice the limit of NET-SESSION-5, for a busy machine.
const maxProbeDuration = 20 * time.Second

// startStalledNode starts a ready node that sees a stall. It returns a continuation of its chain,
// which no server announces, in which a new member is admitted.
func (h *harness) startStalledNode() *testpeer.Chain {
	h.startReadyNode(20)
	admission := h.BuildOperation(h.getState(), 0, types.AdmitMember{PublicKey: h.Keys.NewEdKey()})
	admitted := h.chain.ExtendCertified(h.getHeadSlot()+1, types.BlockBody{Operations: []types.SignedOperation{admission}})
	return buildBlocks(admitted, 8, (*testpeer.Chain).ExtendCertified)
}

// startUnknownMember starts a peer of the last member of chain, which it serves.
func (h *harness) startUnknownMember(chain *testpeer.Chain, intercept testpeer.Interceptor) *testpeer.Peer {
	options, state := h.newPeerOptions(allTopics...), chain.GetHead().State
	credential := options.Hello.Credential.Credential
	credential.Member = uint64(len(state.Core.Members) - 1)
	options.Hello.Credential, options.Intercept = h.SignCredential(state, credential), intercept
	return h.startPeer(chain, options)
}

// dialUntilProbed dials again after a refusal, because the node may still count the previous probe.
func (h *harness) dialUntilProbed(description string, peer *testpeer.Peer) {
	h.waitUntil("NET-SESSION-5: the node requests the record of "+description, func() bool {
		if countRequests(peer, testpeer.RequestRecord) > 0 {
			return true
		}
		_ = peer.Connect(h.node.peerAddress) // A refusal can fail the dial.
		return false
	})
}

func (h *harness) waitForRefusal(description string, peer *testpeer.Peer) {
	h.waitForGoodbye(description, peer, types.ReasonBadCredential, string(rule.UnknownMember))
	h.waitUntil("the node disconnects "+description, func() bool { return !peer.IsConnected() })
	observed := peer.Observe()
	otherRequestCount := len(observed.Requests) - countRequests(peer, testpeer.RequestRecord) - countRequests(peer, testpeer.RequestHandoffs)
	expectEqual(h, description+": counts of other requests, statuses, Synced, certificates, messages and announcements",
		[]int{otherRequestCount, len(observed.Statuses), observed.SyncedCount, len(observed.Certificates), len(observed.Messages), observed.AnnouncementCount},
		make([]int, 6))
	status := requireValue(h.node.GetSyncStatus(h.ctx))(h)
	expectEqual(h, "state and head_slot after "+description, []any{status.State, status.HeadSlot}, []any{sdk.NodeReady, h.getHeadSlot()})
}

// checkProbe has the only current store dial the node, with the credential of a member that the node's state lacks.
func checkProbe(h *harness) {
	h.chain = h.startStalledNode()
	h.connectVoucher() // The probe returns the node to syncing, and its new head is old too.
	survivor := h.startUnknownMember(h.chain, nil)
	h.dialUntilProbed("an unknown member", survivor)
	h.waitUntilSynced()
	h.waitUntil("the node authenticates the new member", func() bool { return len(survivor.Observe().Statuses) > 0 })
}

func checkFailedProbes(h *harness) {
	later := h.startStalledNode()
	silent := h.startUnknownMember(later, nil)
	silent.Mute()
	h.requireNoError(silent.Connect(h.node.peerAddress), "dial the peer port")
	h.waitForRefusal("a peer without a status", silent)
	h.expectNothingReceived("a peer without a status", silent)

	signature := h.chain.Record.Proof.Commit.Signature // It is valid for another vote.
	forger := h.startUnknownMember(later, alterResponses(h, testpeer.RequestRecord, func(r *types.FinalizedRecord) { r.Proof.Commit.Signature = signature }))
	h.dialUntilProbed("a peer with a forged record", forger)
	h.waitForRefusal("a peer with a forged record", forger)

	stalling := h.startUnknownMember(later, func(ctx context.Context, _ testpeer.Frame, _ []testpeer.Frame) []testpeer.Frame {
		<-ctx.Done()
		return nil
	})
	h.dialUntilProbed("a peer that withholds it", stalling)
	startTime := time.Now()
	response, _ := stalling.Request(h.newTimeoutContext(), newBlocksAfterRequest(64, h.GenesisRoot)) // A reset is a correct refusal.
	expectEqual(h, "response frame count for a probed peer", len(response), 0)
	h.waitForRefusal("a peer that withholds its record", stalling)
	elapsed := time.Since(startTime)
	h.expectTrue(elapsed <= maxProbeDuration, "the probe has duration=%s, expected at most %s", elapsed, maxProbeDuration)
}
