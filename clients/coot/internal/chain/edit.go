package chain

import (
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxUncommittedBlocks bounds the index's changes in memory while nothing is finalized.
const maxUncommittedBlocks = 32

// edit is a change of the chain in progress. Its View is the next view.
type edit struct {
	*View
	chain            *Chain
	update           Update
	needsCommit      bool
	removedLocations []uint64
}

func (c *Chain) lockAndApplyEdit(apply func(*edit)) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.applyEdit(apply)
}

// applyEdit runs apply, publishes its result atomically and tells the observer. The caller holds writeMutex.
func (c *Chain) applyEdit(apply func(*edit)) {
	next := *c.GetView()
	current := &edit{View: &next, chain: c, update: Update{Old: c.GetView(), New: &next, Fork: types.LastPosition}}
	apply(current)
	current.resolveHeadState()
	current.dropPrunedHighest()
	if !c.index.isCanonical(current.update.Old.Head) {
		next.ReorgCount++
		next.OrphanedRoot = current.update.Old.Head.Root
		current.dropOrphanedStates()
	}
	current.maintainSnapshots()
	prunedSlot := current.pruneHistory()
	if current.needsCommit || c.uncommittedCount >= maxUncommittedBlocks {
		c.commitView(&next) // Nothing is reported as final before it is durable (FC-FINAL-3).
	} else {
		c.Tree.publishView(c.index.clone(), &next)
	}
	c.States.dropFinalizedStates(next.Finalized.Header.Position)
	if c.observer != nil {
		c.observer.HandleUpdate(&current.update)
	}

	if len(current.removedLocations) > 0 {
		c.store.FreeBlocks(current.removedLocations, func(root types.Root, location uint64) bool {
			return c.index.hasBlockAt(root, location) || c.index.Get(makeKey(prefixFailed, location)) != nil
		})
	}
	if prunedSlot > 0 {
		c.store.PruneBlocks(prunedSlot)
	}
}

// commitView makes the index and the finality of view durable, and then publishes both. The caller holds writeMutex.
func (c *Chain) commitView(view *View) {
	c.index.Put(finalityKey, types.Encode(&finalityMark{view.Finalized.Root, view.Earliest.Root, view.Source, makeOptional(view.Record),
		makeOptional(view.Waiting)}))
	c.Tree.preserveRows(c.index.rows)
	c.index.commitRows()
	c.uncommittedCount = 0
	c.Tree.publishView(c.index.clone(), view)
}

func (e *edit) setHead(head *Entry) {
	e.update.Fork = types.SelectEarlier(e.update.Fork, e.chain.index.setHead(head))
	e.Head = head
}

// chooseHead removes what does not descend from the finalized block and applies FC-HEAD-1 to the rest.
func (e *edit) chooseHead() { e.setHead(e.chain.index.pruneSide(e.Finalized, e.removeBlock)) }
