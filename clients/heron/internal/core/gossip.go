package core

import (
	"errors"

	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// ValidateGossip validates a peer's message. If it accepts a block, the caller forwards it and
// then calls ImportAccepted.
func (c *Core) ValidateGossip(peer types.EdKey, topic string, data []byte) (gossip.Message, error) {
	message, err := c.Gossip.ValidateMessage(topic, data)
	switch code := rule.GetCode(err); {
	case err == nil:
		if message.Manifest != nil {
			c.addManifest(message.Manifest, message.Block.Root)
		} else if message.Preview != nil {
			c.Parts.AddPreview(message.Preview)
		}
		c.finishAccepted(topic, &message)
	case code == rule.CodeUnknownParent && message.Manifest == nil && !c.Chain.Failures.IsFailedOrDescendant(message.Block.Header.ParentRoot):
		c.bufferOrphan(peer, message.Block)
		c.Signals.SyncTasks.Notify()
	case code == rule.CodeWrongProposer && topic == gossip.TopicRoute && c.Chain.IsHeadFrozen():
		_ = ssz.DecodeThen(data, c.Gossip.Routes.AddWithoutProposerCheck) // The message is ignored either way.
	}
	return message, err
}

// addManifest starts an assembly, which is complete if the block was pushed (SEGMENT-PUSH-1).
func (c *Core) addManifest(manifest *types.BlockManifest, root types.Root) {
	block := c.Chain.Queue.Find(root)
	if entry := c.Chain.FindInTree(root); block == nil && entry != nil && entry.TransferCount <= wire.MaxPushedTransfers {
		if stored, err := c.Chain.Store.ReadBlock(entry); err == nil {
			block = stored.WithPartRoots(manifest.PartRoots)
		}
	}
	if block != nil && block.GetBodyRoot() == block.Header.BodyRoot { // A fetched block is queued before that check.
		c.Parts.AddBlock(block)
	} else {
		c.Parts.AddManifest(manifest)
	}
}

// AddFetchedRoute validates an answer to a routes request (FORWARD-1).
func (c *Core) AddFetchedRoute(data []byte) error {
	_, err := c.ValidateGossip(types.EdKey{}, gossip.TopicRoute, data)
	if errors.Is(err, rule.ErrReject) {
		return err
	}
	return nil
}

func (c *Core) finishAccepted(topic string, message *gossip.Message) {
	switch topic {
	case gossip.TopicManifest, gossip.TopicPreview:
		c.Environment.OnAssemblyStarted()
		c.Signals.Signers.Notify()
	case gossip.TopicPush:
		wasAssembling := c.Parts.CompleteAssembly(message.Block)
		if wasAssembling {
			c.Environment.OnAssemblyStarted()
		}
	case gossip.TopicRoute:
		c.Signals.Routes.Notify()
	}
	if message.Evidence != nil {
		c.publishEvidence(gossip.TopicBlockEvidence, message.Evidence)
	}
}

func (c *Core) publishEvidence(topic string, evidence any) {
	// The usual error is that evidence against this group is already pooled.
	if err := c.Submit(topic, ssz.Marshal(evidence)); err == nil {
		c.Chain.Logger.Warn("found evidence of double signing", "topic", topic)
	}
}

// Submit validates a message of this node or of one of its signers as gossip, and publishes it.
func (c *Core) Submit(topic string, data []byte) error {
	message, err := c.Gossip.ValidateMessage(topic, data)
	if err == nil {
		c.Environment.Publish(topic, data)
		c.finishAccepted(topic, &message)
	}
	return err
}

// submitBlock validates and publishes a signer's block (PART-PUBLISH-1, SEGMENT-PUSH-1).
// On success the caller calls ImportAccepted.
func (c *Core) submitBlock(block *types.Block, isPusher bool) error {
	if !c.isPushed(block) {
		return c.gossipBlock(block)
	}
	message, err := c.Gossip.ValidateBlock(gossip.TopicPush, block)
	if err == nil {
		c.finishAccepted(gossip.TopicPush, &message)
	} else if !c.Gossip.Blocks.IsAccepted(block.Header.GetSlot(), block.Root) || !c.isAuthentic(block) {
		return err // A duplicate's signature has not been checked.
	}
	needsGossip := block.Header.Position.GetNumber() <= 1
	if isPusher {
		needsGossip = c.Pusher.pushSegment(block)
	}
	if needsGossip {
		_ = c.gossipBlock(block) // Another node of the signer may have gossiped it first.
	}
	return err
}

// isPushed is false for a segment whose operations take its frame, with the kind's byte, past the receiver's limit.
func (c *Core) isPushed(block *types.Block) bool {
	return c.Chain.GetSegmentLimit() > 1 && len(block.Body.Transfers) <= wire.MaxPushedTransfers && len(block.GetEncoding()) < wire.PushFrameLimit
}

// gossipBlock implements PART-PUBLISH-1.
func (c *Core) gossipBlock(block *types.Block) error {
	if len(block.Body.Transfers) > types.PartTransfers {
		return c.submitManifest(block)
	}
	message, err := c.Gossip.ValidateBlock(gossip.TopicBlock, block)
	if err == nil {
		c.Environment.Publish(gossip.TopicBlock, block.GetEncoding())
		c.finishAccepted(gossip.TopicBlock, &message)
	}
	return err
}

func (c *Core) submitManifest(block *types.Block) error {
	message, err := c.Gossip.ValidateManifest(block.BuildManifest())
	if err == nil {
		c.Parts.AddBlock(block)
		c.Environment.Publish(gossip.TopicManifest, ssz.Marshal(message.Manifest))
	} else {
		// Another node of the signer may have published it first.
		wasAssembling := c.Parts.CompleteAssembly(block)
		if !wasAssembling {
			return err
		}
	}
	c.finishAccepted(gossip.TopicManifest, &message)
	return nil
}

// ImportAccepted imports a block that gossip validation accepted, or that was assembled or buffered.
func (c *Core) ImportAccepted(block *types.Block) {
	if c.Chain.Failures.IsFailedOrDescendant(block.Root) || c.Chain.States.RequiresDeepReplay(&block.Header) {
		return
	}
	err := c.Chain.ImportBlock(block)
	if err != nil {
		c.Chain.Logger.Debug("a gossiped block was not imported", "position", block.Header.Position, "error", err)
	}
}

// IsParentImportPending reports whether a block with an unknown parent is signed, and gossip has accepted
// that parent, whose import is therefore about to finish.
func (c *Core) IsParentImportPending(block *types.Block) bool {
	view, parentRoot := c.Chain.GetView(), block.Header.ParentRoot
	isExpected := c.Gossip.Blocks.IsAcceptedAfter(parentRoot, view.Finalized.Header.Position) || c.Chain.Queue.Contains(parentRoot)
	return isExpected && !c.Chain.Failures.IsFailedOrDescendant(parentRoot) && c.isAuthentic(block)
}

// ShouldSubscribe implements GOSSIP-3. A node that cannot follow the chain keeps what it had, to learn routes.
func (c *Core) ShouldSubscribe(isSubscribed bool) bool {
	state := c.Sync.RefreshState()
	return state == syncer.Ready || state != syncer.Syncing && isSubscribed
}
