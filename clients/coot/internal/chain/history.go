package chain

import (
	"encoding/binary"

	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxPrunedBlocks bounds one edit when --retain-epochs is first set on a long history. Later epochs prune the rest.
const maxPrunedBlocks = 4096

// GetRetainedSlot returns the slot down to whose latest block the node backfills (API-SYNC-1).
func (c *Chain) GetRetainedSlot(view *View) uint64 {
	if !c.IsPinEstablished() {
		return min(c.Network.GetEpoch(view.retentionLimit), c.options.Pin.Epoch) * c.Network.SlotsPerEpoch
	}
	return view.retentionLimit
}

// updateRetentionLimit applies item 1 of NODE-STORE-5. After a stall, the limit stays at the stall's start.
// While the backfill is above the block that decides, the earliest block replaces it, which can only give a higher limit.
func (e *edit) updateRetentionLimit() {
	c, epoch := e.chain, e.chain.Network.GetEpoch(e.SourceSlot)
	if c.options.RetainEpochs == 0 {
		return
	}
	firstSlot := (epoch - min(epoch, c.options.RetainEpochs)) * c.Network.SlotsPerEpoch
	block := e.Finalized
	if slot := max(firstSlot+c.Network.SlotsPerEpoch, e.Earliest.Header.Slot); slot < block.Header.Slot {
		block = c.index.findAfter(slot - 1)
	}
	e.retentionLimit = min(firstSlot, c.Network.GetEpochStart(block.Header.JustifiedSlot))
}

// GetMissingAncestor returns the root of the next block to backfill, if there is one (SYNC-BACKFILL-1).
func (c *Chain) GetMissingAncestor() (root types.Root, isMissing bool) {
	view := c.GetView()
	return view.Earliest.Header.ParentRoot, view.Earliest.Header.Slot > c.GetRetainedSlot(view)
}

// VerifyAncestor checks the body and the signature of a block to backfill.
func (c *Chain) VerifyAncestor(block *types.Block) error {
	if err := transition.CheckBodyRoot(block); err != nil {
		return err
	}
	if !c.Processor.VerifyProposerSignature(c.GetView().FinalizedState.Groups, &block.Header, block.Signature) {
		return types.Reject("SYNC-BACKFILL-1", types.CodeBadBlockSignature, "the signature at slot=%d does not verify", block.Header.Slot)
	}
	return nil
}

// AddAncestors stores verified blocks, newest first, as far as each is the next missing ancestor. They are durable before a query sees them.
// It stores none, and returns ErrFinalizedConflict, if they bypass the finalized block from before a checkpoint sync.
func (c *Chain) AddAncestors(blocks ...*types.Block) (err error) {
	if len(blocks) == 0 {
		return nil
	}
	c.lockAndApplyEdit(func(edit *edit) {
		if blocks[0].Root != edit.Earliest.Header.ParentRoot {
			return
		}
		beforeGap, oldest := c.index.findAtOrBefore(edit.Earliest.Header.Slot-1), blocks[len(blocks)-1]
		// A fork's first block may be later than beforeGap, and have an earlier stored block as its parent.
		parent := c.index.getEntry(oldest.Header.ParentRoot)
		if oldest.Header.Slot <= beforeGap.Header.Slot || parent != nil && parent.Root != beforeGap.Root {
			err = NewConflictError(edit.Earliest.Header.Slot, beforeGap)
			return
		}
		for _, block := range blocks {
			if block.Root == edit.Earliest.Header.ParentRoot && edit.Earliest.Header.Slot > c.GetRetainedSlot(edit.View) {
				entry := &Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindBackfilled)}
				c.index.addCanonical(entry)
				edit.setEarliest(entry)
				edit.needsCommit = true
			}
		}
	})
	return err
}

// setEarliest extends the gapless part of the history from a finalized block down through what is stored.
func (e *edit) setEarliest(entry *Entry) {
	for ; entry != nil; entry = e.chain.index.getEntry(entry.Header.ParentRoot) {
		e.Earliest = entry
	}
	e.updateRetentionLimit()
}

// followClockStep adds a forward step of the system clock to the stored times of finalization, which a clock that was behind has made too early.
// A backward step changes none: a time in the future expires with the next correct one.
func (e *edit) followClockStep() {
	c := e.chain
	previous := c.clockOrigin
	c.clockOrigin = c.clock.Now().Add(-c.clock.Elapsed())
	stepSlots := c.clockOrigin.Sub(previous) / c.Network.GetDuration(1)
	if previous.IsZero() || stepSlots <= 0 {
		return
	}
	for key, value := range c.index.scan([]byte{prefixFinalized}) {
		c.index.Put(key, binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(value)+uint64(stepSlots)))
		e.needsCommit = true
	}
}

// recordFinalizationTime stores when the finalized block became final, in one row for each epoch of the clock (NODE-STORE-5).
func (e *edit) recordFinalizationTime() {
	c, finalizedSlot := e.chain, e.Finalized.Header.Slot
	key := makeKey(prefixFinalized, finalizedSlot)
	if c.options.RetainEpochs == 0 || c.index.Get(key) != nil {
		return
	}
	now, isKnown := c.clock.Now(), true
	if c.options.GetRetentionTime != nil {
		now, isKnown = c.options.GetRetentionTime()
	}
	if !isKnown {
		return // The row of a later edit also covers this block.
	}
	e.needsCommit = true
	clockSlot := max(finalizedSlot, c.Network.GetNonNegativeSlot(now))
	previous := c.index.FindNext(key, Descending)
	if previous.Key[0] == prefixFinalized && c.Network.GetEpoch(binary.BigEndian.Uint64(previous.Value)) == c.Network.GetEpoch(clockSlot) {
		c.index.Delete(previous.Key)
	}
	c.index.Put(key, binary.BigEndian.AppendUint64(nil, clockSlot))
}

// expireFinalizationTimes returns the highest slot that has been final for --retain-epochs, and deletes the times of earlier ones.
func (e *edit) expireFinalizationTimes() (expiredSlot uint64) {
	c := e.chain
	// A wrong clock cannot advance the horizon.
	clockSlot := min(c.Network.GetNonNegativeSlot(c.clock.Now()), e.Horizon)
	for key, value := range c.index.scan([]byte{prefixFinalized}) {
		if finalizedAt := binary.BigEndian.Uint64(value); clockSlot > finalizedAt && c.Network.GetEpoch(clockSlot-finalizedAt-1) >= c.options.RetainEpochs {
			expiredSlot = binary.BigEndian.Uint64(key[1:])
		}
	}
	c.index.deleteRowsBelow(prefixFinalized, expiredSlot)
	return expiredSlot
}

// pruneHistory applies --retain-epochs when the finalized epoch or the head's has changed, and returns the slot below which blocks are gone.
func (e *edit) pruneHistory() (prunedSlot uint64) {
	c := e.chain
	old, getEpoch := e.update.Old, c.Network.GetEpoch
	isDue := getEpoch(e.SourceSlot) != getEpoch(old.SourceSlot) || getEpoch(e.Head.Header.Slot) != getEpoch(old.Head.Header.Slot)
	if c.options.RetainEpochs == 0 || !c.IsPinEstablished() || !isDue {
		return 0
	}
	// The finalized state must remain reachable from a durable snapshot.
	var snapshotSlot uint64
	for id, isDurable := range c.store.ListSnapshots() {
		if entry := c.index.getEntry(id.BlockRoot); isDurable && entry != nil && entry.Header.Slot <= e.Finalized.Header.Slot {
			snapshotSlot = max(snapshotSlot, entry.Header.Slot)
		}
	}
	oldest := c.index.findAtOrBefore(min(snapshotSlot, c.GetRetainedSlot(e.View), e.expireFinalizationTimes()))
	deletedCount := 0
	for entry := range c.index.scanEntries(makeKey(prefixCanonical, 1)) {
		if entry.Header.Slot >= oldest.Header.Slot {
			break
		}

		if deletedCount == maxPrunedBlocks {
			oldest = entry
			break
		}
		deletedCount++
		e.needsCommit = true // The rows must be gone before their files.
		c.index.Delete(makeKey(prefixCanonical, entry.Header.Slot))
		c.index.Delete(makeEntryKey(entry.Root))
	}
	c.index.deleteRowsBelow(prefixRecord, oldest.Header.Slot)
	if oldest.Header.Slot > e.Earliest.Header.Slot {
		e.setEarliest(oldest)
	}
	return oldest.Header.Slot
}

// deleteRowsBelow deletes the rows of a prefix whose keys start with a lower slot.
func (t *blockIndex) deleteRowsBelow(prefix byte, slot uint64) {
	for key := range t.scan([]byte{prefix}) {
		if binary.BigEndian.Uint64(key[1:]) >= slot {
			break
		}
		t.Delete(key)
	}
}
