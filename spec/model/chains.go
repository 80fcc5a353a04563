package model

import (
	"fmt"

	"puddlewick.example/puddlewick/internal/signer/protection"
)

// chainSearch checks the third promise for one signer. It assumes nothing about certificates, which only remove trees.
type chainSearch struct {
	tree  *tree
	voter *signerModel
}

func newChainSearch(t *tree) *chainSearch {
	return &chainSearch{tree: t, voter: newSignerModel(t, t.bounds.Mutation)}
}

// evaluateTree must have been called for the tree without its newest block.
func (c *chainSearch) evaluateTree() voteOutcome {
	c.voter.extendStates()
	for _, h := range c.voter.histories {
		if !c.isOneChainInEachSlot(h.votes) {
			return voteOutcome{violation: fmt.Sprintf("votes %b are on two branches of one slot", h.votes)}
		}
		if !c.areCommitBitsTrue(h) {
			return voteOutcome{violation: fmt.Sprintf("commits %b contradict the earlier votes %b", h.commits, h.votes)}
		}
	}
	if signed := c.findConflictingBlocks(protection.State{}, 0); signed != 0 {
		return voteOutcome{violation: fmt.Sprintf("blocks %b are on two branches of one slot", signed)}
	}
	return voteOutcome{isFeasible: true}
}

func (c *chainSearch) isOneChainInEachSlot(signed blockMask) bool {
	for index := range signed.listIndices {
		b := &c.tree.blocks[index]
		for earlier := range (signed & (1<<index - 1)).listIndices {
			if c.tree.blocks[earlier].getSlot() == b.getSlot() && !b.ancestors.contains(earlier) {
				return false
			}
		}
	}
	return true
}

// areCommitBitsTrue is H4 of spec/proofs.md.
func (c *chainSearch) areCommitBitsTrue(h history) bool {
	t := c.tree
	for index := range h.commits.listIndices {
		for earlier := range (h.votes & (1<<index - 1)).listIndices {
			position := t.blocks[earlier].getPosition()
			boundary := t.getBoundary(position)
			if position.IsAfter(t.blocks[index].getSource()) && t.findAncestor(earlier, boundary) != t.findAncestor(index, boundary) {
				return false
			}
		}
	}
	return true
}

// findConflictingBlocks asks for block signatures in every order, each with and without a restart before it (SIGNER-BLOCK-3).
func (c *chainSearch) findConflictingBlocks(state protection.State, signed blockMask) blockMask {
	if !c.isOneChainInEachSlot(signed) {
		return signed
	}
	for index := 1; index <= c.tree.blockCount; index++ {
		b := &c.tree.blocks[index]
		running, restarted := state, protection.NewState(state.Record)
		switch c.tree.bounds.Mutation {
		case NoChainRuleForBlocks:
			running.LastBlock.Root = b.view.ParentRoot
		case RestartResumesSlotForBlocks:
			restarted.LastBlockSlot = max(restarted.LastBlockSlot, 1) - 1
		}
		id := protection.BlockID{Position: b.getPosition(), Root: b.view.Root}
		if signed.contains(index) {
			continue
		}
		for _, next := range []protection.State{running, restarted} {
			if !next.RecordBlock(id, b.view.ParentRoot) {
				continue
			}
			if conflicting := c.findConflictingBlocks(next, signed|1<<index); conflicting != 0 {
				return conflicting
			}
		}
	}
	return 0
}
