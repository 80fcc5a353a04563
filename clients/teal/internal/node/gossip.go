package node

import (
	"math"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// ValidateGossip implements p2p.Handler.
func (n *Node) ValidateGossip(topic string, data []byte) error {
	message, err := gossip.Decode(topic, data)
	if err == nil {
		err = n.validateReceived(message)
	}
	result := "accept"
	if gossip.IsIgnored(err) {
		result = "ignore"
	} else if err != nil {
		result = "reject"
	}
	n.CountGossip(topic, result, len(data))
	return err
}

func (n *Node) validateReceived(message any) error {
	n.waitForParentAssembly(message)
	n.lock()
	if claims := n.gossip.GetClaims(message, n.GetTimeMs()); len(claims) > 0 {
		delay := n.batcher.getDelay(message, n.chain.GetFinalizedBoundary())
		n.unlock()
		n.batcher.preverify(claims, delay)
		n.lock()
	}
	if n.isStopped {
		n.unlock()
		return gossip.Ignore("GOSSIP-3", types.CodeStopped, "the node is shutting down")
	}
	err := n.validateMessage(message, nil)
	block, isBlock := message.(*types.SignedBlock)
	if manifest, isManifest := message.(*types.BlockManifest); isManifest && err == nil {
		block = n.startAssembly(manifest)
	}
	if block != nil && err == nil {
		// The block is forwarded once this function returns. The import keeps the mutex, so that the
		// validation of a child cannot overtake it.
		go func() {
			defer n.unlock()
			n.importAccepted(block)
		}()
		return nil
	}
	defer n.unlock()
	if isBlock && types.GetCode(err) == types.CodeUnknownParent && n.chain.GetFailure(block.Header.ParentRoot) == nil {
		n.holdBlock(block)
	}
	if route, isRoute := message.(*wire.SignedRoute); isRoute && types.GetCode(err) == types.CodeWrongProposer && n.machine.State == syncer.StateDiverged {
		n.acceptRouteForOwnUse(route)
	}
	return err
}

func (n *Node) importAccepted(block *types.SignedBlock) {
	if n.chain.GetFailure(block.Header.ComputeRoot()) == nil {
		_ = n.importBlock(block)
	}
}

// validateMessage validates a message and applies its effects, except the import of a block. origin
// is the signer that submitted it, or nil.
func (n *Node) validateMessage(message any, origin *signerSession) error {
	err := n.keepRejection(n.gossip.Validate(message, n.GetTimeMs()))
	switch typed := message.(type) {
	case gossip.SubnetVote:
		if origin != nil && (err == nil || n.gossip.IsAccepted(typed.SignedVote)) {
			n.gossip.NoteSubmittedVote(typed)
		}
		if err == nil {
			n.reportVote(typed.SignedVote, origin)
		}
		n.scheduleAggregates(0)
	case *wire.SubnetAggregate:
		n.scheduleAggregates(0)
	case *wire.SignedRoute:
		if err == nil {
			n.forwardTransfers()
		}
	}
	for _, evidence := range n.gossip.TakeDiscoveredEvidence() {
		if n.validateAndPublish(evidence, nil) == nil {
			n.Logger.Warn("a group signed twice for one slot", "topic", evidence.Topic)
		}
	}
	return err
}

func (n *Node) validateAndPublish(publication gossip.Publication, origin *signerSession) error {
	message := publication.Message
	if subnet, isVote := gossip.ParseVoteTopic(publication.Topic); isVote {
		message = gossip.SubnetVote{Subnet: subnet, SignedVote: message.(*types.SignedVote)}
	}
	err := n.validateMessage(message, origin)
	if err == nil {
		n.publish(publication)
	} else {
		n.Logger.Debug("an own message is not published", "topic", publication.Topic, "error", err)
	}
	return err
}

func (n *Node) publish(publication gossip.Publication) {
	if err := n.Host.Publish(publication.Topic, ssz.Encode(publication.Message)); err != nil && !n.isStopped {
		n.Logger.Warn("publishing failed", "topic", publication.Topic, "error", err)
	}
}

// scheduleAggregates makes publishAggregates run after delay.
func (n *Node) scheduleAggregates(delay time.Duration) {
	if n.aggregateTimer == nil {
		n.aggregateTimer = time.AfterFunc(delay, func() { n.runLocked(n.publishAggregates) })
	} else {
		n.aggregateTimer.Reset(delay)
	}
}

// publishAggregates implements AGG-2 and AGG-3.
func (n *Node) publishAggregates() {
	nowMs := n.GetTimeMs()
	due, nextMs := n.gossip.TakeDueAggregates(nowMs)
	if nextMs != math.MaxInt64 {
		n.scheduleAggregates(time.Duration(nextMs-nowMs) * time.Millisecond)
	}
	for _, publication := range due {
		if n.machine.State != syncer.StateSyncing {
			_ = n.validateAndPublish(publication, nil)
		}
	}
}

// SubmitOperation validates and publishes an operation from the API. A duplicate is no error.
func (n *Node) SubmitOperation(signed *types.SignedOperation) error {
	n.lock()
	defer n.unlock()
	if err := GetNotReadyError(n.machine.State); err != nil {
		return err
	}
	if err := n.validateAndPublish(gossip.Publication{Topic: gossip.TopicOperation, Message: signed}, nil); err != nil && types.GetCode(err) != types.CodeDuplicate {
		return err
	}
	n.gossip.MarkOwnOperation(ssz.ComputeRoot(&signed.Operation))
	return nil
}

// GetNotReadyError returns the error of API-READY-1, or nil for a ready node.
func GetNotReadyError(state syncer.State) error {
	if state == syncer.StateReady {
		return nil
	}
	code := types.CodeSyncing
	if state == syncer.StateDiverged {
		code = types.CodeDiverged
	}
	return types.Reject("API-READY-1", code, "the node's state is %s, expected ready", state)
}
