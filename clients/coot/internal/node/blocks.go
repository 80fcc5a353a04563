package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// previewBatchParts are verified together.
	previewBatchParts = 4
)

// SubmitBlock validates a signer's block as gossip, pushes or publishes it (SEGMENT-PUSH-1, PART-PUBLISH-1), and imports it.
func (n *core) SubmitBlock(block *types.Block, isSource bool) {
	if !n.isPushed(block) || n.pushOwnBlock(block, isSource) {
		n.gossipOwnBlock(block)
	}
	// Another of the signer's nodes may have sent the block first.
	if n.validator.HasAcceptedBlock(block.Root) {
		n.QueueImport(block)()
	}
}

// gossipOwnBlock publishes a block whole or as a manifest.
func (n *core) gossipOwnBlock(block *types.Block) {
	if len(block.Body.Transfers) <= types.PartTransfers {
		n.finishSubmission(gossip.TopicBlock, block.Encode(), n.validator.ValidateOwnBlock(gossip.TopicBlock, block))
		return
	}
	result := n.validator.ValidateOwnBlock(gossip.TopicManifest, block)
	if result.Verdict == gossip.Accept {
		n.exchange.ServeBlock(block)
	}
	n.finishSubmission(gossip.TopicManifest, types.Encode(types.NewManifest(block)), result)
}

// IsArriving implements syncer.Host.
func (n *core) IsArriving(root types.Root) bool {
	return (n.exchange.IsAssembling(root) || n.imports.isRunning(root)) && !n.chain.IsKnown(root)
}

// ImportBlock implements syncer.Host.
func (n *core) ImportBlock(block *types.Block) error {
	defer n.imports.startImport(block)()
	return n.chain.ImportBlock(block)
}

// HandleManifest implements gossip.Host.
func (n *core) HandleManifest(manifest *types.BlockManifest) {
	root := types.ComputeRoot(&manifest.Block.Header)
	if pushed := n.pushes.largeBlock.Load(); pushed != nil && pushed.Root == root {
		n.exchange.ServeBlock(pushed)
		return
	}
	if n.chain.IsKnown(root) {
		return
	}
	defer n.noteImportingChange()
	for _, block := range n.exchange.StartAssembly(manifest) {
		n.HandleAssembledBlock(block)
	}
}

// HandlePreview implements gossip.Host.
func (n *core) HandlePreview(preview *types.Preview) {
	n.exchange.StartPreview(preview)
	n.noteImportingChange()
}

func (n *core) noteImportingChange() {
	if n.chain.GetSegmentLimit() > 1 {
		n.signers.Signal.Notify()
	}
}

// FindImportingPosition implements signerport.Node. A block that is gossiped whole has no manifest, and does not count.
func (n *core) FindImportingPosition() (position types.Position, mayChange bool) {
	position, mayChange = n.exchange.FindActivePosition(n.chain.GetStreamDuration(timing.AssemblyActivity))
	position = types.SelectLater(position, n.imports.findLargePosition())
	head := n.chain.GetView().Head.Header.Position
	if position.IsAfter(head) {
		return position, mayChange
	}
	now := n.clock.Now()
	slot := n.network.GetNonNegativeSlot(now)
	// A preview does not show that the proposer's signer works, so it holds the backups back only briefly.
	isPreviewed := now.Sub(n.network.GetSlotStart(int64(slot))) < n.network.GetDuration(timing.PreviewImportOffset) && n.validator.HasPreview(slot)
	if initial := types.NewSegmentPosition(slot, 0, 1); head.GetSlot() < slot && isPreviewed && len(n.chain.Tree.ListEntriesAt(initial)) == 0 {
		return initial, mayChange
	}
	return types.Position{}, mayChange
}

func (n *core) verifyPreviews() time.Duration {
	parts := n.exchange.TakePreviewParts(previewBatchParts)
	if len(parts) == 0 {
		return clock.Never
	}
	view := n.chain.GetView()
	isCatchingUp := !n.IsReady() || view.Waiting != nil && n.network.IsOlderThan(view.Head.Header.GetSlot(), 2, n.clock.Now())
	if !isCatchingUp {
		n.pool.VerifyPreviewParts(parts)
	}
	return 0
}

// HandleAssembledBlock implements p2p.Node.
func (n *core) HandleAssembledBlock(block *types.Block) { n.StartJob(n.QueueImport(block)) }

// QueueImport implements gossip.Host. It drops a block if the queue is full; sync fetches it later.
func (n *core) QueueImport(block *types.Block) func() {
	if !n.imports.hasCapacityFor(block) {
		return func() { n.exchange.StopRequests(block.Root) }
	}
	if transferCount := len(block.Body.Transfers); transferCount > types.PartTransfers && transferCount <= gossip.MaxPushedTransfers {
		n.pushes.largeBlock.Store(block)
		n.exchange.CompleteAssembly(block)
	}
	finish := n.imports.startImport(block)
	return func() {
		defer finish()
		defer n.exchange.StopRequests(block.Root)
		if n.chain.IsKnown(block.Root) {
			return
		}
		if err := n.chain.ImportBlock(block); err != nil {
			n.logger.Debug("a gossiped block was not imported", "slot", block.Header.GetSlot(), "error", err)
		}
	}
}

// waitUntil tests condition now and after each import, until it holds or the timeout has passed.
func (n *core) waitUntil(condition func() bool, timeout time.Duration) {
	deadline := n.clock.Elapsed() + timeout
	for {
		changed := n.imports.ended.SubscribeOnce()
		if condition() || !n.clock.Wait(changed, deadline-n.clock.Elapsed()) {
			return
		}
	}
}

// yieldToImports gives the import of a block with several parts the CPU time of a new submission (NET-PRIORITY-1).
// That delays no transfer's finality, because the next segment needs this one's certificate. Without streaming, imports take most of a slot,
// and the wait would limit each bank's rate.
func (n *core) yieldToImports() {
	n.waitUntil(func() bool { return n.imports.findLargePosition().IsZero() || !n.pool.IsStreaming() }, n.chain.GetStreamDuration(timing.SubmissionYield))
}

// WaitForImport implements gossip.Host.
func (n *core) WaitForImport(root types.Root) {
	n.waitUntil(func() bool { return !n.IsArriving(root) }, n.network.GetSegmentDuration(timing.ParentWait))
}

// WaitForParent implements signerport.Node.
func (n *core) WaitForParent(root types.Root, timeout time.Duration) {
	n.waitUntil(func() bool { return n.chain.IsKnown(root) }, timeout)
	n.waitUntil(func() bool { return n.chain.IsKnown(root) || !n.imports.isRunning(root) }, n.network.GetSegmentDuration(timing.ConfirmImportTimeout))
}

// CompleteDraft implements signerport.Node.
func (n *core) CompleteDraft(draft *broadcast.Draft, builder types.RouteNode, slot uint64) {
	n.exchange.FillDraft(draft)
	if !draft.IsComplete() {
		n.forwarder.RequestParts(builder, slot, draft.ListMissing())
	}
}

// reportEquivocation publishes evidence if an imported or failed block conflicts with another, however the two arrived (SYNC-FETCH-6).
func (n *core) reportEquivocation(signed types.SignedBlockHeader) {
	header := &signed.Header
	for _, other := range append(n.chain.Tree.ListEntriesAt(header.Position), n.chain.Failures.ListFailedAt(header.Position)...) {
		if other.Header != *header && other.Header.Proposer == header.Proposer {
			evidence := &types.BlockEvidence{First: types.SignedBlockHeader{Header: other.Header, Signature: other.Signature}, Second: signed}
			n.StartJob(func() { n.SubmitMessage(gossip.TopicBlockEvidence, types.Encode(evidence)) })
			return
		}
	}
}
