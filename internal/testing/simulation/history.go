package simulation

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// block is a signed block that the reference has executed.
type block struct {
	consensus.Snapshot
	header types.BlockHeader
	root   types.Root
	parent *block
	// signedMs is the true time of its first signature.
	signedMs int64
}

// descendsFrom is true for b itself.
func (b *block) descendsFrom(ancestor *block) bool {
	for b.header.Position.IsAfter(ancestor.header.Position) {
		b = b.parent
	}
	return b == ancestor
}

func (b *block) getVersion() uint64 { return b.State.Core.GetVersion(b.header.Position.GetSlot()) }

func (b *block) hasFinalizeRound() bool { return b.getVersion() >= types.Version2 }

type groupPosition struct {
	groupID  uint64
	position types.Position
}

// history has every signature that a signer has released, and what follows from them.
type history struct {
	genesis *block
	blocks  map[types.Root]*block
	// bodies has the bodies of the blocks that nodes have built, by block root.
	bodies       map[types.Root]types.BlockBody
	signedBlocks map[groupPosition]types.Root
	signedVotes  map[groupPosition]types.SignedVote
	groups       [groupCount]groupHistory
	// voters has all votes, and committers those with commit.
	voters, committers signersByData
	// isValidFrame caches checkLinkFrame, by kind and payload.
	isValidFrame map[string]bool
	// proven is the latest block for which a quorum has signed commit votes, and provenHorizon the highest horizon.
	proven        *block
	provenHorizon types.Position
	// finalized is the latest block that a node has reported as finalized.
	finalized *block
	// latest is the block that was signed last.
	latest *block
}

func newHistory(origin consensus.Snapshot) history {
	genesis := &block{Snapshot: origin, header: origin.Block.Header, root: origin.Block.Root()}
	return history{
		genesis: genesis, proven: genesis, finalized: genesis, latest: genesis, blocks: map[types.Root]*block{genesis.root: genesis},
		bodies: map[types.Root]types.BlockBody{}, signedBlocks: map[groupPosition]types.Root{}, signedVotes: map[groupPosition]types.SignedVote{},
		voters: signersByData{}, committers: signersByData{}, isValidFrame: map[string]bool{},
	}
}

func (h *history) describeBlock(root types.Root) string {
	if b := h.blocks[root]; b != nil {
		return fmt.Sprintf("%s@%s", formatRoot(root), formatPosition(b.header.Position))
	}
	return formatRoot(root)
}

// formatPosition gives the slot, followed by the view and the number of a segment that is not initial.
func formatPosition(position types.Position) string {
	if position.IsInitial() {
		return fmt.Sprint(position.GetSlot())
	}
	return fmt.Sprintf("%d/%d/%d", position.GetSlot(), position.GetView(), position.GetNumber())
}

// recordBlock checks P3, and P2 by executing the block with the reference.
func (w *world) recordBlock(signed *types.SignedBlockHeader) {
	h, header, root := &w.history, signed.Header, signed.Header.Root()
	w.writeTrace("signer%d signs block %s@%s on %s", header.Proposer, formatRoot(root), formatPosition(header.Position), h.describeBlock(header.ParentRoot))
	key := groupPosition{header.Proposer, header.Position}
	if earlier, exists := h.signedBlocks[key]; exists && earlier != root {
		w.reportViolation("P3", "group=%d signed blocks %s and %s for position=%d", key.groupID, earlier, root, key.position)
		return
	}
	h.signedBlocks[key] = root
	parent := h.blocks[header.ParentRoot]
	if parent == nil {
		w.reportViolation("FC-BUILD-1", "the block of slot=%d has parent_root=%s, expected a signed block", header.Position.GetSlot(), header.ParentRoot)
		return
	}
	snapshot, err := transition.ApplyBlock(w.chain.Chain, parent.Snapshot, &types.SignedBlock{Header: header, Signature: signed.Signature, Body: h.bodies[root]})
	if err != nil {
		w.reportViolation("P2", "the reference rejects block %s of slot=%d: %v", root, header.Position.GetSlot(), err)
	} else if h.blocks[root] == nil {
		h.blocks[root] = &block{Snapshot: snapshot, header: header, root: root, parent: parent, signedMs: w.nowMs}
		h.latest = h.blocks[root]
		w.checkOneChain(header.Proposer, h.groups[header.Proposer].lastSigned, h.blocks[root])
		h.groups[header.Proposer].lastSigned = h.blocks[root]
	}
}

// checkView checks P1, P2 and P5 on the node's view, and reports whether they hold.
func (n *nodeProcess) checkView() bool {
	w, h, view, image := n.world, &n.world.history, n.view, &n.owner.image
	head, finalized := h.blocks[view.HeadRoot], h.blocks[view.FinalizedRoot]
	switch {
	case head == nil || finalized == nil:
		w.reportViolation("P2", "%s has head=%#x finalized=%#x, expected blocks that a signer has signed", n.name, view.HeadRoot, view.FinalizedRoot)
	case view.State == Diverged:
		w.reportViolation("P2", "%s is diverged, but the reference accepts every signed block", n.name)
	case finalized.header.StateRoot != view.FinalizedStateRoot:
		w.reportViolation("P2", "%s has state root %#x for block %s, expected %s",
			n.name, view.FinalizedStateRoot, h.describeBlock(finalized.root), finalized.header.StateRoot)
	case !h.proven.descendsFrom(finalized) || n.getHorizon().IsAfter(h.provenHorizon):
		w.reportViolation("P5", "%s reports finalized=%s horizon=%d, but quorums have committed only to %s horizon=%d",
			n.name, h.describeBlock(finalized.root), view.FinalizedHorizon, h.describeBlock(h.proven.root), h.provenHorizon)
	case !finalized.descendsFrom(image.finalized) || n.getHorizon().IsBefore(image.finalizedHorizon):
		w.reportViolation("P1", "%s reports finalized=%s horizon=%d, after %s horizon=%d on the same disk (FC-FINAL-3)",
			n.name, h.describeBlock(finalized.root), view.FinalizedHorizon, h.describeBlock(image.finalized.root), image.finalizedHorizon)
	case !head.descendsFrom(finalized):
		w.reportViolation("P1", "%s has head=%s, expected a descendant of its finalized block %s",
			n.name, h.describeBlock(head.root), h.describeBlock(finalized.root))
	default:
		image.finalized, image.finalizedHorizon = finalized, n.getHorizon()
		if finalized.header.Position.IsAfter(h.finalized.header.Position) {
			h.finalized = finalized
		}
		return true
	}
	return false
}

// checkRecoveredHead checks after a restart that the node kept what it had offered (NODE-STORE-2).
func (n *nodeProcess) checkRecoveredHead() {
	w, image := n.world, n.owner.image
	offer := image.bestOffer
	if w.violation != nil || !n.mustKeep(offer) {
		return
	}
	if offer.header.Outranks(n.getHead()) {
		w.reportViolation("NODE-STORE-2", "%s restarted with head=%s, expected at least %s, which it had offered to a signer",
			n.name, w.history.describeBlock(n.view.HeadRoot), w.history.describeBlock(offer.root))
	}
}
