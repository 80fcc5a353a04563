package chain

import (
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Every function in this file that writes runs inside Chain.change. Each store.Write leaves a
// consistent tree, so a crash between two of them needs no repair.

const (
	// maxTips bounds the branches; past it the worst-ranked one is forgotten.
	maxTips = 128
	// staleBranchSlots is the age at which a side branch is deleted (NODE-STORE-4).
	staleBranchSlots = 64
	// minTipsForPruning keeps small trees whole, as the vectors require.
	minTipsForPruning = 64
)

func (c *Chain) removeFromTips(root types.Root) {
	c.tips = slices.DeleteFunc(c.tips, func(tip *store.Entry) bool { return tip.Root == root })
}

func (c *Chain) addToTree(parent, entry *store.Entry) {
	for _, tip := range c.tips {
		entry.ImportOrder = max(entry.ImportOrder, tip.ImportOrder+1)
	}
	parent.ChildCount++
	c.Store.Write(func(batch *store.Batch) {
		batch.PutEntry(parent)
		batch.PutEntry(entry)
		batch.DeleteTip(parent.Root)
		batch.PutTip(entry.Root)
	})
	c.removeFromTips(parent.Root)
	c.tips = append(c.tips, entry)
}

// compareTips orders the better tip first (FC-HEAD-1). A child outranks its parent, so the head is a tip.
func compareTips(a, b *store.Entry) int {
	if a.Header.Outranks(&b.Header) || !b.Header.Outranks(&a.Header) && a.ImportOrder < b.ImportOrder {
		return -1
	}
	return 1
}

func (c *Chain) chooseHead(imported *Import) {
	for {
		slices.SortFunc(c.tips, compareTips)
		best := c.tips[0]
		headState, err := c.loadState(best)
		if err == nil {
			err = c.moveCanonical(best, imported)
		}
		if err == nil {
			c.next.HeadState = headState
			break
		}
		c.discardUnreadable(err)
	}
	for len(c.tips) > minTipsForPruning {
		worst := c.tips[len(c.tips)-1]
		if len(c.tips) <= maxTips && worst.Header.Slot+staleBranchSlots >= c.next.Head.Header.Slot {
			break
		}
		c.deleteBranch(worst)
	}
}

// listSideBranch returns the roots from entry back to, and without, its latest canonical
// ancestor, and that ancestor; nil if a jump has cut the branch off.
func (c *Chain) listSideBranch(entry *store.Entry) (roots []types.Root, fork *store.Entry) {
	for entry != nil && !c.Store.IsCanonical(entry.Root, entry.Header.Slot) {
		roots = append(roots, entry.Root)
		entry = c.Store.GetEntry(entry.Header.ParentRoot)
	}
	return roots, entry
}

// truncateCanonical takes the blocks after slot off the head's chain.
func (c *Chain) truncateCanonical(batch *store.Batch, slot uint64) {
	c.Store.ScanCanonical(slot+1, func(entry *store.Entry) bool {
		batch.DeleteCanonical(entry.Header.Slot)
		return true
	})
	c.next.ReorgCount++
	c.next.ForkSlot = slot
}

// moveCanonical makes target, a block of the tree, the end of the canonical chain.
func (c *Chain) moveCanonical(target *store.Entry, imported *Import) error {
	if target.Root == c.next.Head.Root {
		return nil
	}
	roots, fork := c.listSideBranch(target)
	if fork.Root != c.next.Head.Root {
		c.Store.Write(func(batch *store.Batch) { c.truncateCanonical(batch, fork.Header.Slot) })
		c.next.Head = fork
	}
	for _, root := range slices.Backward(roots) {
		entry := c.Store.GetEntry(root)
		var block *types.Block
		var err error
		if imported != nil && imported.Block.Root == root {
			block = imported.Block
		} else if block, err = c.Store.ReadBlock(entry); err != nil {
			return &replayError{entry, err}
		}
		c.Store.Write(func(batch *store.Batch) { batch.PutCanonical(entry, block) })
		c.next.Head = entry
	}
	return nil
}

// deleteBranch deletes a tip and its ancestors, up to one that is canonical or has another child.
func (c *Chain) deleteBranch(tip *store.Entry) {
	for tip != nil && !c.Store.IsCanonical(tip.Root, tip.Header.Slot) {
		parent := c.Store.GetEntry(tip.Header.ParentRoot)
		c.removeFromTips(tip.Root)
		c.Store.Write(func(batch *store.Batch) {
			batch.DeleteEntry(tip.Root)
			batch.DeleteTip(tip.Root)
			if tip = nil; parent == nil {
				return
			}
			parent.ChildCount--
			batch.PutEntry(parent)
			isHistory := parent.Header.Slot < c.next.Finalized.Header.Slot && c.Store.IsCanonical(parent.Root, parent.Header.Slot)
			if parent.ChildCount == 0 && !isHistory {
				batch.PutTip(parent.Root)
				c.tips, tip = append(c.tips, parent), parent
			}
		})
	}
}

// pruneConflictingBranches deletes the blocks that do not descend from the finalized block.
func (c *Chain) pruneConflictingBranches() {
	for _, tip := range slices.Clone(c.tips) {
		if _, fork := c.listSideBranch(tip); fork != nil && fork.Header.Slot >= c.next.Finalized.Header.Slot {
			continue
		}
		if c.Store.IsCanonical(tip.Root, tip.Header.Slot) { // The finalized block from before a jump.
			c.removeFromTips(tip.Root)
			c.Store.Write(func(batch *store.Batch) { batch.DeleteTip(tip.Root) })
		} else {
			c.deleteBranch(tip)
		}
	}
}

// discardUnreadable deletes an unfinalized block that failed on replay, with its descendants
// (NODE-STORE-3). Any other damage is fatal.
func (c *Chain) discardUnreadable(cause error) {
	failure, isReplayError := errors.AsType[*replayError](cause)
	if !isReplayError || store.IsSystemError(cause) || failure.entry.Header.Slot <= c.next.Finalized.Header.Slot {
		c.Store.Fatal(c.describeDamage(cause))
	}
	damaged := failure.entry
	c.Logger.Warn("discarding a stored block and its descendants", "rule", "NODE-STORE-3", "error", cause)
	if c.Store.IsCanonical(damaged.Root, damaged.Header.Slot) {
		c.next.Head = c.Store.GetEntry(damaged.Header.ParentRoot)
		c.Store.Write(func(batch *store.Batch) { c.truncateCanonical(batch, c.next.Head.Header.Slot) })
	}
	for _, tip := range slices.Clone(c.tips) {
		if roots, _ := c.listSideBranch(tip); slices.Contains(roots, damaged.Root) {
			c.deleteBranch(tip)
		}
	}
}
