package node

import (
	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The methods of this file implement gossip.Host, p2p.Node and signerport.Node.

func (n *core) GetState() syncer.State { return n.syncer.GetState() }
func (n *core) IsSyncing() bool        { return n.GetState() == syncer.Syncing }
func (n *core) GetPeerClockMs() uint64 { return n.peers.GetPeerClockMs() }
func (n *core) HandleRoute()           { n.forwardSignal.Notify() }

func (n *core) HandleStatus(status *types.Status) {
	if n.syncer.IsAffectedBy(status) {
		n.syncSignal.Notify()
	}
}

func (n *core) CountGossip(topic, result string) { n.metrics.CountGossip(topic, result) }
func (n *core) CountReceivedBlockBytes(byteCount int) {
	n.metrics.ReceivedBlockBytes.Add(float64(byteCount))
}
func (n *core) CountBan()                           { n.metrics.BannedPeers.Inc() }
func (n *core) VerifyBatched(items []bls.Item) bool { return n.batcher.FindInvalid(items) == nil }

func (n *core) GetStatus() *types.Status {
	isReady := n.GetState() == syncer.Ready
	status := n.chain.GetStatus()
	status.IsReady = isReady
	return status
}

func (n *core) Serve(kind uint8, payload []byte, send wire.Send) error {
	return n.server.Serve(kind, payload, send)
}

func (n *core) ValidateGossip(sender types.EdKey, topic string, data []byte) gossip.Result {
	result := n.validator.Validate(topic, data)
	n.CountGossip(topic, result.Verdict.String())
	if result.MissingParent != nil {
		n.syncer.NoteMissingParent(sender, *result.MissingParent)
		n.syncSignal.Notify()
	}
	n.startEffect(result.Effect)
	return result
}

// startEffect lets gossipsub forward a message while its effect runs.
func (n *core) startEffect(effect func()) {
	if effect != nil {
		n.spawn(effect)
	}
}

func (n *core) publish(topic string, data []byte) {
	if err := n.peers.Publish(topic, data); err != nil && n.ctx.Err() == nil {
		n.logger.Warn("cannot publish", "topic", topic, "error", err)
	}
}

// finishSubmission publishes an accepted message of this node, and then runs its effect.
func (n *core) finishSubmission(topic string, data []byte, result gossip.Result) {
	n.CountGossip(topic, result.Verdict.String())
	if result.Verdict == gossip.Accept {
		n.publish(topic, data)
	} else {
		n.logger.Debug("a message of this node is not published", "topic", topic, "error", result.Cause)
	}
	if result.Effect != nil {
		result.Effect()
	}
}

func (n *core) Submit(topic string, data []byte) {
	n.finishSubmission(topic, data, n.validator.Validate(topic, data))
}

func (n *core) SubmitRoute(encoded []byte) { n.Submit(gossip.TopicRoute, encoded) }

func (n *core) SubmitVote(vote *types.SignedVote) {
	if subnet, isFound := n.validator.FindVoteSubnet(vote); isFound {
		topic, data := gossip.GetVoteTopic(subnet), types.Encode(vote)
		result := n.validator.Validate(topic, data)
		n.validator.NoteSubmission(vote)
		n.aggregationSignal.Notify()
		n.finishSubmission(topic, data, result)
	}
}

func (n *core) submitOperation(encoded []byte, root types.Root) error {
	result := n.validator.Validate(gossip.TopicOperation, encoded)
	n.finishSubmission(gossip.TopicOperation, encoded, result)
	if result.Cause != nil && types.GetCode(result.Cause) != "duplicate" {
		return result.Cause
	}
	n.validator.KeepOperation(root)
	return nil
}

func (n *core) HandleVote(vote *types.SignedVote, isFirstCounted bool) {
	n.aggregationSignal.Notify()
	n.signers.HandleVote(vote)
	if !isFirstCounted {
		return
	}
	if certificate := n.faults.MakeExtraCertificate(vote, n.chain.States.GetCommittee(vote.Vote.Data.SetsRoot)); certificate != nil {
		subnet, _ := n.validator.FindVoteSubnet(vote)
		n.Submit(gossip.TopicAggregate, types.Encode(&types.SubnetAggregate{Subnet: subnet, Certificate: *certificate}))
	}
}

func (n *core) BuildBlock(proposal *chain.Proposal) *types.Block {
	candidates := n.validator.GetBlockCandidates()
	candidates.Transfers = n.pool.SelectForBlock(proposal.Parent, proposal.Slot, n.faults.IsCensored)
	return n.chain.BuildBlock(proposal, candidates)
}

// requestRoutes implements the second sentence of FORWARD-1.
func (n *core) requestRoutes() {
	const maxRouteCount = 32
	peers, routeCount := n.peers.ListStatuses(), 0
	if len(peers) == 0 {
		return
	}
	_ = n.peers.Request(n.ctx, peers[0].Key, wire.RequestRoutes, nil, func(payload []byte) error {
		signed, err := wire.Decode[types.SignedRoute](payload)
		if err != nil {
			return err
		}
		result := n.validator.ValidateRoute(signed)
		if n.startEffect(result.Effect); result.Verdict == gossip.Reject {
			return wire.MarkInvalid(result.Cause)
		}
		if routeCount++; routeCount == maxRouteCount {
			return wire.ErrStop
		}
		return nil
	})
}
