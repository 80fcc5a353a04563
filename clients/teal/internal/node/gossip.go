package node

import (
	"cmp"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// GossipService validates and publishes gossip messages and applies their effects.
// Its unexported methods other than prepareValidation, waitForParent and cacheSignatures require the ChainService's lock.
type GossipService struct {
	node *Node
	// submissionMutex lets the API's operations occupy one core and wait for the ChainService's lock one at a time.
	submissionMutex sync.Mutex
	// signatureMutex keeps the copies of one block, which arrive together, from being verified in parallel.
	signatureMutex sync.Mutex
}

// ValidateGossip implements p2p.Handler.
func (g *GossipService) ValidateGossip(topic string, data []byte) error {
	message, err := gossip.Decode(topic, data)
	if err == nil {
		g.node.cacheGossipProofs(message)
		g.prepareValidation(message)
		err = errStopped
		g.node.Chain.withLockAndPublish(func() { err = g.validateReceived(message) })
	}
	result := "accept"
	if gossip.IsIgnored(err) {
		result = "ignore"
	} else if err != nil {
		result = "reject"
	}
	g.node.Metrics.CountGossip(topic, result, len(data))
	return err
}

// prepareValidation delays a block or a manifest whose parent is being assembled or imported, and then verifies its signatures.
func (g *GossipService) prepareValidation(message any) {
	if manifest, isManifest := message.(*types.BlockManifest); isManifest {
		message = &manifest.Block
	}
	block, isBlock := message.(*types.SignedBlock)
	if !isBlock {
		return
	}
	g.waitForParent(&block.Header)
	g.cacheSignatures(block)
}

func (g *GossipService) waitForParent(header *types.BlockHeader) {
	deadline := time.Now().Add(g.node.getSlotDuration(parentImportTimeout))
	g.node.imports.waitWhile(func() time.Duration {
		return min(time.Until(deadline), g.node.Chain.GetSyncDelay(header.ParentRoot))
	})
}

// cacheSignatures verifies the BLS signatures of a current child of the head with one multi-pairing and without the
// ChainService's lock, so that the head's finalization does not wait for them. Validation and import find the results cached.
func (g *GossipService) cacheSignatures(block *types.SignedBlock) {
	g.signatureMutex.Lock()
	defer g.signatureMutex.Unlock()
	n, header := g.node, &block.Header
	snapshot := n.snapshot.Load()
	head := snapshot.GetHead()
	isCurrent := n.isCurrentSlot(header.GetSlot()) && !n.Network.IsFuture(header.GetSlot(), n.GetTimeMs())
	if header.ParentRoot != head.Root || !isCurrent || n.segmentLinks.acceptedRoots.Contains(header.ComputeRoot()) {
		return
	}
	if key, err := state.CheckHeader(n.Network, &head.Header, snapshot.HeadSchedule, header); err == nil {
		n.verifier.CacheBlockClaims(key, snapshot.HeadSchedule.Committee, block)
	}
}

func (g *GossipService) validateReceived(message any) error {
	n, service := g.node, g.node.Chain
	err := g.validateMessage(message)
	switch typed := message.(type) {
	case *types.SignedBlock:
		g.queueValidated(typed, err)
	case *types.BlockManifest:
		if err == nil {
			g.startAssembly(typed)
			n.segmentStatus.sendChange()
		}
	case *wire.SignedPreview:
		if err == nil {
			n.Host.StartPreview(&typed.Preview, nil, nil)
			g.notePreview(&typed.Preview)
		}
	case *wire.SignedRoute:
		// A halted node's head no longer tells it the proposers.
		if types.GetCode(err) == types.CodeWrongProposer && service.state.IsHalted() {
			n.forwarding.keepRoute(typed)
		}
	}
	return err
}

// queueValidated imports a block whose validation gave err if that is nil, and keeps an orphan.
func (g *GossipService) queueValidated(block *types.SignedBlock, err error) {
	n, service := g.node, g.node.Chain
	if err == nil {
		n.segmentLinks.acceptedRoots.Add(block.Header.ComputeRoot(), struct{}{})
		n.imports.addBlock(block)
		if service.validator.IsManifestAccepted(&block.Header) { // The push has overtaken its parts.
			n.Host.StartAssembly(types.NewBlockManifest(block), block.Body.Transfers)
		}
	} else if types.GetCode(err) == types.CodeUnknownParent && service.chain.GetFailure(block.Header.ParentRoot) == nil {
		service.orphans.addBlock(n.verifier, service.chain.GetHeadState().Core.Groups, n.GetSegmentLimit(), block, n.GetClockSlot())
		if service.orphans.hasBlock(&block.Header) {
			service.noteMissedBlock(block.Header.ParentRoot, block.Header.Position)
		}
	}
}

func (g *GossipService) notePreview(preview *wire.Preview) {
	if preview.Slot > g.node.Chain.lastImportedSlot {
		g.node.segmentStatus.notePreview(preview.Slot)
	}
}

// startAssembly fetches the parts of a peer's manifest, unless the node has built or confirmed that block, or got it by a push.
func (g *GossipService) startAssembly(manifest *types.BlockManifest) {
	n, root := g.node, manifest.Block.Header.ComputeRoot()
	if n.Chain.chain.IsProcessed(root) {
		g.servePushed(manifest)
		return
	}
	block := cmp.Or(n.imports.findQueued(root), n.signers.signKeptBlock(manifest.Block.GetSignedHeader()))
	if block == nil {
		n.Host.StartAssembly(manifest, nil)
		return
	}
	n.Host.StartAssembly(manifest, block.Body.Transfers)
	n.imports.addBlock(block)
}

// servePushed offers the parts of an imported segment to the peers that its push has missed.
func (g *GossipService) servePushed(manifest *types.BlockManifest) {
	n, root := g.node, manifest.Block.Header.ComputeRoot()
	if n.Chain.chain.GetEntry(root) == nil || !n.segmentLinks.acceptedRoots.Contains(root) {
		return
	}
	block, err := n.store.GetBlock(root)
	n.ExitOnError(err)
	n.Host.StartAssembly(manifest, block.Body.Transfers)
	n.Host.StopPartRequests(root)
}

func (g *GossipService) validateMessage(message any) error {
	n := g.node
	err := n.Chain.validator.Validate(message, n.GetTimeMs())
	n.exitUnlessRejection(err)
	if signed, isRoute := message.(*wire.SignedRoute); isRoute && err == nil {
		n.forwarding.applyRoute(&signed.Route)
	}
	g.publishEvidence(n.Chain.validator.TakeDiscoveredEvidence()...)
	return err
}

// compareHeader looks for another block of a correctly signed block's proposer and position (SYNC-FETCH-6).
func (g *GossipService) compareHeader(block *types.SignedBlock) {
	n, validator := g.node, g.node.Chain.validator
	competitors := n.Chain.chain.ListCompetitors(&block.Header)
	if len(competitors) == 0 && n.Network.IsOlderThan(block.Header.GetSlot(), types.MaxCertificateAge, n.GetTimeMs()) {
		return
	}
	for _, competitor := range competitors {
		signed, err := n.store.GetHeader(competitor.Root)
		n.ExitOnError(err)
		validator.NoteSignedHeader(*signed)
	}
	validator.NoteSignedHeader(block.GetSignedHeader())
	g.publishEvidence(validator.TakeDiscoveredEvidence()...)
}

func (g *GossipService) publishEvidence(discovered ...gossip.Publication) {
	for _, evidence := range discovered {
		err := g.validateAndPublish(evidence)
		if err == nil {
			g.node.Logger.Warn("a group signed twice for one slot", "topic", evidence.Topic)
		}
	}
}

func (g *GossipService) validateAndPublish(publication gossip.Publication) error {
	err := g.validateMessage(publication.Message)
	if err == nil {
		g.publishMessage(publication)
	} else {
		g.node.Logger.Debug("an own message is not published", "topic", publication.Topic, "error", err)
	}
	return err
}

func (g *GossipService) publishMessage(publication gossip.Publication) {
	if err := g.node.Host.Publish(publication.Topic, ssz.Encode(publication.Message)); err != nil {
		g.node.Logger.Warn("publishing failed", "topic", publication.Topic, "error", err)
	}
}

// republishOperations repeats pooled operations, whose first publication may have been lost (GOSSIP-OPERATION-5).
func (g *GossipService) republishOperations() {
	for _, publication := range g.node.Chain.validator.TakeDueOperations(g.node.GetTimeMs()) {
		g.publishMessage(publication)
	}
}

// publishBlock validates, pushes or gossips, and queues a signer's block (SERVE-6).
func (g *GossipService) publishBlock(block *types.SignedBlock) {
	n := g.node
	if !n.isPushable(block) {
		g.gossipBlock(block)
		return
	}
	err := n.segmentLinks.acceptPush(block, false)
	if err == nil {
		g.queueValidated(block, nil)
	} else {
		n.Logger.Debug("a signer's block is not pushed", "slot", block.Header.GetSlot(), "error", err)
	}
	needsGossip := err == nil && n.segmentLinks.pushBuilt(block)
	if needsGossip || block.Header.Position.GetNumber() == 1 {
		g.gossipBlock(block)
	}
}

// gossipBlock runs gossip validation and publication for a signer's block or an echo, and queues it if it is accepted (PART-PUBLISH-1).
func (g *GossipService) gossipBlock(block *types.SignedBlock) {
	n := g.node
	if block.Body.Transfers.Len() <= types.PartTransfers {
		if err := g.validateAndPublish(gossip.Publication{Topic: gossip.TopicBlock, Message: block}); err == nil {
			g.queueValidated(block, nil)
		}
		return
	}
	// The manifest is a duplicate if another of the signer's nodes has published it first.
	manifest := types.NewBlockManifest(block)
	_ = g.validateAndPublish(gossip.Publication{Topic: gossip.TopicManifest, Message: manifest})
	if n.Chain.validator.IsManifestAccepted(&block.Header) && state.CheckBodyRoot(block) == nil {
		n.Host.StartAssembly(manifest, block.Body.Transfers)
		n.imports.addBlock(block)
	}
}

// SubmitOperation validates and publishes an operation from the API. A duplicate is no error.
func (g *GossipService) SubmitOperation(signed *types.SignedOperation) (err error) {
	n := g.node
	g.submissionMutex.Lock()
	defer g.submissionMutex.Unlock()
	n.cacheOperationChecks(signed)
	n.Chain.withLock(func() {
		err = n.EvaluateSnapshot().CheckReady()
		if err == nil {
			err = g.validateAndPublish(gossip.Publication{Topic: gossip.TopicOperation, Message: signed})
		}
		if err == nil || types.GetCode(err) == types.CodeDuplicate {
			err = nil
			n.Chain.validator.MarkOwnOperation(ssz.ComputeRoot(&signed.Operation))
		}
	})
	return err
}
