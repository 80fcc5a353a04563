package node

import (
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// parentAssemblyWaitDivisor gives the fraction of a slot for which validation may delay a message.
const parentAssemblyWaitDivisor = 3

// publishBlock implements PART-PUBLISH-1 for a signer's block, and imports it if it is accepted.
func (n *Node) publishBlock(session *signerSession, block *types.SignedBlock) {
	if block.Body.Transfers.Len() <= types.PartTransfers {
		if n.validateAndPublish(gossip.Publication{Topic: gossip.TopicBlock, Message: block}, session) == nil {
			n.importAccepted(block)
		}
		return
	}
	// The manifest is a duplicate if another of the signer's nodes has published it first.
	manifest := types.NewBlockManifest(block)
	_ = n.validateAndPublish(gossip.Publication{Topic: gossip.TopicManifest, Message: manifest}, session)
	if n.gossip.IsManifestAccepted(&block.Header) && state.CheckBodyRoot(block) == nil {
		n.Host.StartAssembly(manifest, block.Body.Transfers)
		n.importAccepted(block)
	}
}

// startAssembly starts the assembly of a peer's accepted manifest. If the node has built or confirmed
// that block for a signer, it needs no part, and the block is returned for import.
func (n *Node) startAssembly(manifest *types.BlockManifest) *types.SignedBlock {
	if n.isBlockProcessed(manifest.Block.Header.ComputeRoot()) {
		return nil
	}
	for session := range n.signers {
		if block := session.findKeptBlock(new(manifest.Block.GetSignedHeader())); block != nil {
			n.Host.StartAssembly(manifest, block.Body.Transfers)
			return block
		}
	}
	n.Host.StartAssembly(manifest, nil)
	return nil
}

func (n *Node) isBlockProcessed(root types.Root) bool {
	return n.chain.GetEntry(root) != nil || n.chain.GetFailure(root) != nil
}

// waitForParentAssembly delays a block or a manifest whose parent's parts are arriving.
func (n *Node) waitForParentAssembly(message any) {
	if manifest, isManifest := message.(*types.BlockManifest); isManifest {
		message = &manifest.Block
	}
	if block, isBlock := message.(*types.SignedBlock); isBlock && n.Host.GetSyncDelay(block.Header.ParentRoot) > 0 {
		n.waitForBlock(block.Header.ParentRoot, n.Network.GetDuration(1)/parentAssemblyWaitDivisor)
	}
}

// ImportAssembled implements p2p.Handler.
func (n *Node) ImportAssembled(block *types.SignedBlock) {
	n.runLocked(func() { n.importAccepted(block) })
}

// CountPart implements p2p.Handler.
func (n *Node) CountPart(size int) { n.Metrics.receivedBlockBytes.Add(float64(size)) }
