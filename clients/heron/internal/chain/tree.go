package chain

import (
	"cmp"
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// tree changes the stored blocks, the head and finality. Its methods run inside Chain.applyChange. Each
// store.Write leaves a consistent tree, so a crash between two of them needs no repair.
type tree struct {
	*Reader
	states       *StateCache
	sets         *SetRegistry
	certificates *CertificatePool
	// next is the view that the running change is building.
	next View
	tips []*store.Entry
	// waiting and anchorRecord are verified records whose source is not in the tree.
	waiting, anchorRecord *types.FinalizedRecord
}

const (
	// maxTips bounds the branches; past it the worst-ranked one is forgotten.
	maxTips = 128
	// staleBranchSlots is the age at which a side branch is deleted (NODE-STORE-4).
	staleBranchSlots = 64
	// minTipsForPruning keeps small trees whole, as the vectors require.
	minTipsForPruning = 64
)

func (t *tree) removeFromTips(root types.Root) {
	t.tips = slices.DeleteFunc(t.tips, func(tip *store.Entry) bool { return tip.Root == root })
}

func (t *tree) addToTree(parent, entry *store.Entry, postState *state.State) {
	for _, tip := range t.tips {
		entry.ImportOrder = max(entry.ImportOrder, tip.ImportOrder+1)
	}
	parent.ChildCount++
	t.Store.Write(func(batch *store.Batch) {
		batch.PutEntry(parent)
		batch.PutEntry(entry)
		batch.PutParameters(entry.Root, postState)
		batch.DeleteTip(parent.Root)
		batch.PutTip(entry.Root)
	})
	t.removeFromTips(parent.Root)
	t.tips = append(t.tips, entry)
}

// compareTips orders the better tip first (FC-HEAD-1). A child outranks its parent, so the head is a tip.
func compareTips(a, b *store.Entry) int {
	if a.Header.Outranks(&b.Header) || !b.Header.Outranks(&a.Header) && a.ImportOrder < b.ImportOrder {
		return -1
	}
	return 1
}

func (t *tree) chooseHead(imported *Import) {
	for {
		slices.SortFunc(t.tips, compareTips)
		best := t.tips[0]
		headState, err := t.states.loadState(best)
		if err == nil {
			err = t.moveCanonical(best, imported)
		}
		if err == nil {
			t.next.HeadState = headState
			break
		}
		t.discardUnreadable(err)
	}
	for len(t.tips) > minTipsForPruning {
		worst := t.findWorstTip()
		if len(t.tips) <= maxTips && worst.Header.GetSlot()+staleBranchSlots >= t.next.Head.Header.GetSlot() {
			break
		}
		t.deleteBranch(worst)
	}
	t.next.HighestSlot = slices.MaxFunc(t.tips, func(a, b *store.Entry) int { return a.Header.Position.Compare(b.Header.Position) }).Header.GetSlot()
}

// truncateCanonical takes the blocks after position off the head's chain.
func (t *tree) truncateCanonical(batch *store.Batch, position types.Position) {
	t.Store.ScanCanonical(position.GetSuccessor(), func(entry *store.Entry) bool {
		batch.DeleteCanonical(entry.Header.Position)
		return true
	})
	t.next.ReorgCount++
	t.next.ForkPosition = position
}

// moveCanonical makes target, a block of the tree, the end of the canonical chain.
func (t *tree) moveCanonical(target *store.Entry, imported *Import) error {
	if target.Root == t.next.Head.Root {
		return nil
	}
	roots, fork := t.listSideBranch(target)
	if fork.Root != t.next.Head.Root {
		t.Store.Write(func(batch *store.Batch) { t.truncateCanonical(batch, fork.Header.Position) })
		t.next.Head = fork
	}
	for _, root := range slices.Backward(roots) {
		entry := t.Store.GetEntry(root)
		var block *types.Block
		var err error
		if imported != nil && imported.Block.Root == root {
			block = imported.Block
		} else if block, err = t.Store.ReadBlock(entry); err != nil {
			return &replayError{entry, err}
		}
		t.Store.Write(func(batch *store.Batch) { batch.PutCanonical(entry, block) })
		t.next.Head = entry
	}
	return nil
}

// deleteBranch deletes a tip and its ancestors, up to one that is canonical or has another child.
func (t *tree) deleteBranch(tip *store.Entry) {
	for tip != nil && !t.Store.IsCanonical(tip.Root, tip.Header.Position) {
		parent := t.Store.GetEntry(tip.Header.ParentRoot)
		t.removeFromTips(tip.Root)
		t.Store.Write(func(batch *store.Batch) {
			batch.DeleteEntry(tip)
			batch.DeleteTip(tip.Root)
			tip = nil
			if parent == nil {
				return
			}
			parent.ChildCount--
			batch.PutEntry(parent)
			isHistory := parent.Header.Position.IsBefore(t.next.Finalized.Header.Position) && t.Store.IsCanonical(parent.Root, parent.Header.Position)
			if parent.ChildCount == 0 && !isHistory {
				batch.PutTip(parent.Root)
				t.tips, tip = append(t.tips, parent), parent
			}
		})
	}
}

// pruneConflictingBranches deletes the blocks that do not descend from the finalized block.
func (t *tree) pruneConflictingBranches() {
	for _, tip := range slices.Clone(t.tips) {
		if _, fork := t.listSideBranch(tip); fork != nil && fork.Header.Position.IsAtOrAfter(t.next.Finalized.Header.Position) {
			continue
		}
		if t.Store.IsCanonical(tip.Root, tip.Header.Position) { // The finalized block from before a checkpoint sync.
			t.removeFromTips(tip.Root)
			t.Store.Write(func(batch *store.Batch) { batch.DeleteTip(tip.Root) })
		} else {
			t.deleteBranch(tip)
		}
	}
}

// discardUnreadable deletes an unfinalized block that failed on replay, with its descendants
// (NODE-STORE-3). Any other damage is fatal.
func (t *tree) discardUnreadable(cause error) {
	failure, isReplayError := errors.AsType[*replayError](cause)
	if !isReplayError || store.IsSystemError(cause) || failure.entry.Header.Position.IsAtOrBefore(t.next.Finalized.Header.Position) {
		t.Store.Fatal(t.describeDamage(cause))
	}
	damaged := failure.entry
	t.Logger.Warn("discarding a stored block and its descendants", "rule", "NODE-STORE-3", "error", cause)
	if t.Store.IsCanonical(damaged.Root, damaged.Header.Position) {
		t.next.Head = t.Store.GetEntry(damaged.Header.ParentRoot)
		t.Store.Write(func(batch *store.Batch) { t.truncateCanonical(batch, t.next.Head.Header.Position) })
	}
	for _, tip := range slices.Clone(t.tips) {
		if roots, _ := t.listSideBranch(tip); slices.Contains(roots, damaged.Root) {
			t.deleteBranch(tip)
		}
	}
}

// discardIfUnreadable repeats a replay that failed outside Chain.writer, where the cause may have
// been a concurrent deletion rather than damage.
func (t *tree) discardIfUnreadable(root types.Root) {
	if entry := t.findInTree(&t.next, root); entry != nil {
		if _, err := t.states.loadState(entry); err != nil {
			t.discardUnreadable(err)
		}
	}
}

// findWorstTip spares the highest certificate's branch, and the one that grew last, which a fetch may be extending.
func (t *tree) findWorstTip() *store.Entry {
	newest, index := slices.MaxFunc(t.tips, func(a, b *store.Entry) int { return cmp.Compare(a.ImportOrder, b.ImportOrder) }), len(t.tips)-1
	for t.tips[index] == newest || t.isOnlyTipOfHighestCertificate(t.tips[index]) {
		index--
	}
	return t.tips[index]
}
