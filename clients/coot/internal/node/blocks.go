package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// parentWaitSlots is how long a gossiped block waits for its parent's assembly and import.
	parentWaitSlots = 1.0 / 3
	// previewBatchParts are verified together.
	previewBatchParts = 4
)

// SubmitBlock validates a signer's block as gossip, publishes it whole or as a manifest (PART-PUBLISH-1), and imports it.
func (n *core) SubmitBlock(block *types.Block) {
	topic, result := n.validator.ValidateOwnBlock(block)
	if result.Verdict == gossip.Accept && topic == gossip.TopicManifest {
		n.exchange.ServeBlock(block)
	}
	if topic == gossip.TopicManifest {
		n.finishSubmission(topic, types.Encode(types.NewManifest(block)), result)
	} else {
		n.finishSubmission(topic, block.Encode(), result)
	}
	// Another of the signer's nodes may have gossiped the manifest first.
	if result.Verdict == gossip.Accept || n.exchange.IsAssembling(block.Root) {
		n.QueueImport(block)()
	}
}

// isKnown reports whether a block is in the tree, failed or a failed descendant.
func (n *core) isKnown(root types.Root) bool {
	return n.chain.Tree.GetEntry(root) != nil || n.chain.Failures.FindFailure(root) != nil
}

// IsArriving implements syncer.Host.
func (n *core) IsArriving(root types.Root) bool {
	return (n.exchange.IsAssembling(root) || n.imports.isRunning(root)) && !n.isKnown(root)
}

// ImportBlock implements syncer.Host.
func (n *core) ImportBlock(block *types.Block) error {
	defer n.imports.startImport(block)()
	return n.chain.Import(block)
}

// HandleManifest implements gossip.Host.
func (n *core) HandleManifest(manifest *types.BlockManifest) {
	if n.isKnown(types.ComputeRoot(&manifest.Block.Header)) {
		return
	}
	for _, block := range n.exchange.StartAssembly(manifest) {
		n.HandleAssembledBlock(block)
	}
}

// HandlePreview implements gossip.Host.
func (n *core) HandlePreview(preview *types.Preview) { n.exchange.StartPreview(preview) }

func (n *core) verifyPreviews() time.Duration {
	parts := n.exchange.TakePreviewParts(previewBatchParts)
	if len(parts) == 0 {
		return forever
	}
	view := n.chain.GetView()
	isCatchingUp := !n.IsReady() || view.Waiting != nil && n.network.IsOlderThan(view.Head.Header.Slot, 2, n.clock.Now())
	if !isCatchingUp {
		n.pool.VerifyPreviewParts(parts)
	}
	return 0
}

// HandleAssembledBlock implements p2p.Node.
func (n *core) HandleAssembledBlock(block *types.Block) { n.StartJob(n.QueueImport(block)) }

// QueueImport implements gossip.Host.
func (n *core) QueueImport(block *types.Block) func() {
	finish := n.imports.startImport(block)
	return func() {
		defer finish()
		if n.chain.Failures.FindFailure(block.Root) != nil {
			return
		}
		if err := n.chain.Import(block); err != nil {
			n.logger.Debug("a gossiped block was not imported", "slot", block.Header.Slot, "error", err)
		}
	}
}

// waitUntil tests condition now and after each import, until it holds or the timeout has passed.
func (n *core) waitUntil(condition func() bool, timeout time.Duration) {
	deadline := n.clock.Elapsed() + timeout
	for {
		changed := n.imports.getChangeSignal()
		if condition() || !n.clock.Wait(changed, deadline-n.clock.Elapsed()) {
			return
		}
	}
}

// WaitForImport implements gossip.Host.
func (n *core) WaitForImport(root types.Root) {
	n.waitUntil(func() bool { return !n.IsArriving(root) }, n.network.GetDuration(parentWaitSlots))
}

// WaitForParent implements signerport.Node.
func (n *core) WaitForParent(root types.Root, timeout time.Duration) {
	n.waitUntil(func() bool { return n.isKnown(root) }, timeout)
	n.waitUntil(func() bool { return n.isKnown(root) || !n.imports.isRunning(root) }, n.network.GetDuration(2))
}

// CompleteDraft implements signerport.Node.
func (n *core) CompleteDraft(draft *broadcast.Draft, builder types.RouteNode, slot uint64) {
	n.exchange.FillDraft(draft)
	if !draft.IsComplete() {
		n.forwarder.RequestParts(builder, slot, draft.ListMissing())
	}
}

// reportEquivocation publishes evidence if an imported block conflicts with another, however the two arrived (SYNC-FETCH-6).
func (n *core) reportEquivocation(block *types.Block) {
	for _, other := range n.chain.Tree.ListEntriesAt(block.Header.Slot) {
		if other.Root != block.Root && other.Header.Proposer == block.Header.Proposer {
			evidence := &types.BlockEvidence{First: types.SignedBlockHeader{Header: other.Header, Signature: other.Signature}, Second: block.GetSignedHeader()}
			n.StartJob(func() { n.Submit(gossip.TopicBlockEvidence, types.Encode(evidence)) })
			return
		}
	}
}
