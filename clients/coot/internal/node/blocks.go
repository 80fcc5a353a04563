package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// parentWaitSlots is how long a gossiped block waits for its parent's assembly and import.
const parentWaitSlots = 1.0 / 3

// SubmitBlock implements signerport.Node and PART-PUBLISH-1.
func (n *core) SubmitBlock(block *types.Block) {
	if len(block.Body.Transfers) <= types.PartTransfers {
		n.finishSubmission(gossip.TopicBlock, block.Encoded, n.validator.ValidateBlock(block))
		return
	}
	n.Submit(gossip.TopicManifest, types.Encode(types.NewManifest(block)))
	if n.exchange.CompleteAssembly(block) {
		n.ImportBlock(block)()
	}
}

// isKnown reports whether a block is in the tree, failed or a failed descendant.
func (n *core) isKnown(root types.Root) bool {
	return n.chain.Tree.GetEntry(root) != nil || n.chain.Failures.FindFailure(root) != nil
}

// isArriving reports whether gossip is delivering a block, or has delivered one that is not imported yet.
func (n *core) isArriving(root types.Root) bool {
	return n.imports.isRunning(root) || n.exchange.IsAssembling(root) && !n.isKnown(root)
}

// AssembleBlock implements gossip.Host.
func (n *core) AssembleBlock(root types.Root, manifest *types.BlockManifest) {
	if !n.isKnown(root) {
		n.exchange.StartAssembly(root, manifest)
	}
}

// HandleAssembledBlock implements p2p.Node.
func (n *core) HandleAssembledBlock(block *types.Block) { n.spawn(n.ImportBlock(block)) }

// ImportBlock implements gossip.Host.
func (n *core) ImportBlock(block *types.Block) func() {
	finish := n.imports.start(block.Root)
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

// WaitForImport implements gossip.Host.
func (n *core) WaitForImport(root types.Root) {
	n.imports.waitUntil(func() bool { return !n.isArriving(root) }, n.clock.After(n.chain.Network.GetDuration(parentWaitSlots)))
}

// WaitForBlock implements signerport.Node.
func (n *core) WaitForBlock(root types.Root, timeout time.Duration) {
	n.imports.waitUntil(func() bool { return n.chain.Tree.GetEntry(root) != nil }, n.clock.After(timeout))
}
