package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The methods of this file implement gossip.Host, syncer.Host, p2p.Node and signerport.Node.

func (n *core) RefreshState() syncer.State { return n.syncer.RefreshState() }

func (n *core) IsSyncing() bool { return n.syncer.IsCatchingUp() }

func (n *core) IsReady() bool { return n.RefreshState() == syncer.Ready }

func (n *core) GetReadyPeriod() (isReady bool, periodStart time.Duration) {
	current, periodStart := n.syncer.RefreshPeriod()
	return current == syncer.Ready, periodStart
}

func (n *core) IsWithholding() bool { return n.faults.IsLyingToPeers() }

func (n *core) HandleStateChange() { n.stateSignal.Notify() }

// IsConfigured reports whether the node depends on peers. One whose own signers are a quorum does not, even if others have dialled it (SYNC-ROUND-1).
func (n *core) IsConfigured() bool {
	return n.HasBootNodes() || n.HasAddressBook() && !n.signers.HasQuorum(n.chain.GetView().HeadState.Committee)
}

func (n *core) GetPeerClockMs() uint64 {
	return wire.ComputePeerClockMs(n.ListStatuses(), n.chain.GetView().HeadState.Committee, n.clock, n.network.SlotDurationMs)
}

func (n *core) GetNodeClock() *types.NodeClock { return &n.syncer.SurveyPeers().NodeClock }

func (n *core) HasSyncedMarker() bool { return n.syncer.HasSyncedMarker() }

func (n *core) DistortSignerFrames(frames []wire.Frame) []wire.Frame {
	return n.faults.DistortSignerFrames(frames)
}

func (n *core) HandleRoute(route *types.Route) {
	if groups := n.chain.GetView().HeadState.Groups; route.GroupID < uint64(len(groups)) {
		n.NoteRoute(groups[route.GroupID].Member, route)
	}
	n.forwardSignal.Notify()
	n.proposer.signal.Notify()
}

func (n *core) HandleStatus(status *types.Status) {
	n.syncer.HandleStatus(status)
	if _, isWaiting := n.signers.GetLongestWait(); isWaiting {
		n.signers.Signal.Notify() // The peer may have become live.
	}
}

func (n *core) IsBacked() bool { return n.signers.IsBacked() }

func (n *core) HandleBackingChange() {
	n.BroadcastStatus()
	n.syncer.Signal.Notify()
}

func (n *core) HandleUnincludedCertificate(sender types.EdKey, payload []byte) error {
	certificate, err := wire.Decode[types.Certificate](payload)
	if err != nil {
		return err
	}
	return n.syncer.HandleUnincludedCertificate(sender, certificate)
}

// EncodeUnincludedCertificate spreads a certificate that no block has included in time, because signers may be locked on it (NET-STATUS-3).
func (n *core) EncodeUnincludedCertificate() []byte {
	if unincluded := n.chain.GetView().GetUnincludedCertificate(); unincluded != nil && n.network.IsOlderThan(unincluded.Data.GetSlot(), 1, n.clock.Now()) {
		return types.Encode(unincluded.Certificate)
	}
	return nil
}

func (n *core) publishMessage(topic string, data []byte) {
	if err := n.PublishMessage(topic, data); err != nil && n.ctx.Err() == nil {
		n.logger.Warn("cannot publish", "topic", topic, "error", err)
	}
}

func (n *core) CountGossip(topic, result string) { n.metrics.CountGossip(topic, result) }

func (n *core) CountReceivedBlockBytes(byteCount int) {
	n.metrics.ReceivedBlockBytes.Add(float64(byteCount))
}

func (n *core) CountBan() { n.metrics.BannedPeers.Inc() }

func (n *core) GetStatus() *types.Status {
	isReady := n.RefreshState() == syncer.Ready
	status := n.chain.GetStatus()
	status.IsReady = isReady
	n.faults.DistortStatus(status)
	return status
}

func (n *core) Serve(kind uint8, payload []byte, send wire.Send) error {
	return n.server.Serve(kind, payload, send)
}

func (n *core) ValidateGossip(sender types.EdKey, topic string, data []byte) gossip.Result {
	result := n.validator.ValidateMessage(topic, data)
	n.CountGossip(topic, result.Verdict.String())
	if result.MissingParent != nil {
		n.syncer.NoteMissingParent(sender, *result.MissingParent)
	}
	n.startEffect(result.Effect)
	return result
}

// startEffect lets gossipsub forward a message while its effect runs.
func (n *core) startEffect(effect func()) {
	if effect != nil {
		n.StartJob(effect)
	}
}

// finishSubmission publishes an accepted message of this node, and then runs its effect.
func (n *core) finishSubmission(topic string, data []byte, result gossip.Result) {
	n.CountGossip(topic, result.Verdict.String())
	if result.Verdict == gossip.Accept {
		n.publishMessage(topic, data)
	} else {
		n.logger.Debug("a message of this node is not published", "topic", topic, "error", result.Cause)
	}
	if result.Effect != nil {
		result.Effect()
	}
}

func (n *core) SubmitMessage(topic string, data []byte) {
	n.finishSubmission(topic, data, n.validator.ValidateMessage(topic, data))
}

func (n *core) SubmitRoute(encoded []byte) { n.SubmitMessage(gossip.TopicRoute, encoded) }

func (n *core) submitOperation(encoded []byte, root types.Root) error {
	result := n.validator.ValidateMessage(gossip.TopicOperation, encoded)
	n.finishSubmission(gossip.TopicOperation, encoded, result)
	if result.Cause != nil && types.GetCode(result.Cause) != types.CodeDuplicate {
		return result.Cause
	}
	n.validator.KeepOperation(root)
	return nil
}

// requestRoutes implements step 1 of FORWARD-1.
func (n *core) requestRoutes() {
	peers, routeCount := n.ListStatuses(), 0
	if len(peers) == 0 {
		return
	}
	_ = n.SendRequest(n.ctx, &wire.Request{Frame: wire.Frame{Kind: wire.RequestRoutes}, Peer: peers[0].Key, HandleData: func(payload []byte) error {
		signed, err := wire.Decode[types.SignedRoute](payload)
		if err != nil {
			return err
		}
		result := n.validator.ValidateRoute(signed)
		n.startEffect(result.Effect)
		if result.Verdict == gossip.Reject {
			return wire.MarkInvalid(result.Cause)
		}
		routeCount++
		if routeCount == wire.MaxRouteCount {
			return wire.ErrStop
		}
		return nil
	}})
}
