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
}

// descendsFrom is true for b itself.
func (b *block) descendsFrom(ancestor *block) bool {
	for b.header.Slot > ancestor.header.Slot {
		b = b.parent
	}
	return b == ancestor
}

type groupSlot struct{ groupID, slot uint64 }

// history has every signature that a signer has released, and what follows from them.
type history struct {
	genesis *block
	blocks  map[types.Root]*block
	// bodies has the bodies of the blocks that nodes have built, by block root.
	bodies       map[types.Root]types.BlockBody
	signedBlocks map[groupSlot]types.Root
	signedVotes  map[groupSlot]types.Vote
	lastVotes    [groupCount]types.VoteData
	// hasLostRecord marks the groups whose lock may have been lowered by an old or empty disk.
	hasLostRecord [groupCount]bool
	committers    map[types.VoteData]consensus.Signers
	// proven is the latest block for which a quorum has signed commit votes, and provenBoundary its boundary.
	proven         *block
	provenBoundary uint64
	// finalized is the latest block that a node has reported as finalized.
	finalized *block
}

func newHistory(origin consensus.Snapshot) history {
	genesis := &block{Snapshot: origin, header: origin.Block.Header, root: origin.Block.Root()}
	return history{
		genesis: genesis, proven: genesis, finalized: genesis, blocks: map[types.Root]*block{genesis.root: genesis},
		bodies: map[types.Root]types.BlockBody{}, signedBlocks: map[groupSlot]types.Root{}, signedVotes: map[groupSlot]types.Vote{},
		committers: map[types.VoteData]consensus.Signers{},
	}
}

func (h *history) describe(root types.Root) string {
	if b := h.blocks[root]; b != nil {
		return fmt.Sprintf("%s@%d", formatRoot(root), b.header.Slot)
	}
	return formatRoot(root)
}

// recordBlock checks P3, and P2 by executing the block with the reference.
func (w *world) recordBlock(signed *types.SignedBlockHeader) {
	h, header, root := &w.history, signed.Header, signed.Header.Root()
	w.trace("signer%d signs block %s@%d on %s", header.Proposer, formatRoot(root), header.Slot, h.describe(header.ParentRoot))
	key := groupSlot{header.Proposer, header.Slot}
	if earlier, exists := h.signedBlocks[key]; exists && earlier != root {
		w.fail("P3", "group=%d signed blocks %s and %s for slot=%d", key.groupID, earlier, root, key.slot)
		return
	}
	h.signedBlocks[key] = root
	parent := h.blocks[header.ParentRoot]
	if parent == nil {
		w.fail("FC-BUILD-1", "the block of slot=%d has parent_root=%s, expected a signed block", header.Slot, header.ParentRoot)
		return
	}
	snapshot, err := transition.ApplyBlock(w.chain.Chain, parent.Snapshot, &types.SignedBlock{Header: header, Signature: signed.Signature, Body: h.bodies[root]})
	if err != nil {
		w.fail("P2", "the reference rejects block %s of slot=%d: %v", root, header.Slot, err)
	} else if h.blocks[root] == nil {
		h.blocks[root] = &block{Snapshot: snapshot, header: header, root: root, parent: parent}
	}
}

// recordVote checks P3, and P1 for every finality proof that could be assembled from the released votes.
func (w *world) recordVote(signed *types.SignedVote) {
	h, data := &w.history, signed.Vote.Data
	w.trace("signer%d votes for %s: source_slot=%d commit=%t", signed.GroupID, h.describe(data.BlockRoot), data.Source.Slot, signed.Vote.Commit)
	key := groupSlot{signed.GroupID, data.Slot}
	if earlier, exists := h.signedVotes[key]; exists && earlier != signed.Vote {
		w.fail("P3", "group=%d signed two votes for slot=%d: %+v and %+v", key.groupID, key.slot, earlier, signed.Vote)
	}
	if last := h.lastVotes[key.groupID]; data.Source.Slot < last.Source.Slot && !h.hasLostRecord[key.groupID] {
		w.fail("P3", "group=%d voted with source.slot=%d, expected at least its lock_slot=%d", key.groupID, data.Source.Slot, last.Source.Slot)
	}
	h.signedVotes[key], h.lastVotes[key.groupID] = signed.Vote, data
	target := h.blocks[data.BlockRoot]
	if target == nil || target.GetVoteData() != data {
		w.fail("P2", "group=%d voted for %+v, expected the reference's vote data of a signed block", key.groupID, data)
		return
	}
	if !signed.Vote.Commit {
		return
	}
	if h.committers[data] == nil {
		h.committers[data] = consensus.Signers{}
	}
	if h.committers[data][key.groupID] = true; !h.committers[data].AreQuorum(target.State.Core.Sets) {
		return
	}
	h.provenBoundary = max(h.provenBoundary, w.chain.Config.Boundary(data.Source.Slot))
	if source := h.blocks[data.Source.Root]; source.descendsFrom(h.proven) {
		h.proven = source
	} else if !h.proven.descendsFrom(source) {
		w.fail("P1", "quorums committed to the conflicting blocks %s and %s", h.describe(source.root), h.describe(h.proven.root))
	}
}

// checkView checks P1, P2 and P5 on the node's view, and reports whether they hold.
func (n *nodeProcess) checkView() bool {
	w, h, view, image := n.world, &n.world.history, n.view, &n.owner.image
	head, finalized := h.blocks[view.HeadRoot], h.blocks[view.FinalizedRoot]
	switch {
	case head == nil || finalized == nil:
		w.fail("P2", "%s has head=%#x finalized=%#x, expected blocks that a signer has signed", n.name, view.HeadRoot, view.FinalizedRoot)
	case view.State == Diverged:
		w.fail("P2", "%s is diverged, but the reference accepts every signed block", n.name)
	case finalized.header.StateRoot != view.FinalizedStateRoot:
		w.fail("P2", "%s has state root %#x for block %s, expected %s", n.name, view.FinalizedStateRoot, h.describe(finalized.root), finalized.header.StateRoot)
	case !h.proven.descendsFrom(finalized) || view.FinalizedBoundary > h.provenBoundary:
		w.fail("P5", "%s reports finalized=%s boundary=%d, but quorums have committed only to %s boundary=%d",
			n.name, h.describe(finalized.root), view.FinalizedBoundary, h.describe(h.proven.root), h.provenBoundary)
	case !finalized.descendsFrom(image.finalized) || view.FinalizedBoundary < image.finalizedBoundary:
		w.fail("P1", "%s reports finalized=%s boundary=%d, after %s boundary=%d on the same disk (FC-FINAL-3)",
			n.name, h.describe(finalized.root), view.FinalizedBoundary, h.describe(image.finalized.root), image.finalizedBoundary)
	case !head.descendsFrom(finalized):
		w.fail("P1", "%s has head=%s, expected a descendant of its finalized block %s", n.name, h.describe(head.root), h.describe(finalized.root))
	default:
		image.finalized, image.finalizedBoundary = finalized, view.FinalizedBoundary
		if finalized.header.Slot > h.finalized.header.Slot {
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
	if w.violation != nil || offer == nil || !offer.descendsFrom(image.finalized) || w.chain.Config.IsFutureSlot(offer.header.Slot, n.getUnixMs()) {
		return
	}
	if offer.header.Outranks(n.getHead()) {
		w.fail("NODE-STORE-2", "%s restarted with head=%s, expected at least %s, which it had offered to a signer",
			n.name, w.history.describe(n.view.HeadRoot), w.history.describe(offer.root))
	}
}
