package chain

import (
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxRecordDistanceSlots is how far after a block a record's source may be to cover it (SYNC-BACKFILL-2).
const maxRecordDistanceSlots = 64

// FindServedRecord returns the first record whose source block is at or after slot, or nil (REQ-RECORD-2).
func (r *Reader) FindServedRecord(slot uint64) (record *types.FinalizedRecord) {
	r.Read(func(*View) { record = r.Store.FindRecord(slot) })
	// A record above the view's horizon is written but not durable yet (FC-FINAL-3).
	if view := r.GetView(); record == nil || view.IsPinPending || r.GetHorizon(record) > view.Horizon {
		return nil
	}
	return record
}

// FindUncoveredSlot examines a bounded part of the finalized history from slot on. It returns the slot
// of the first uncovered block (SYNC-BACKFILL-2), or else the slot at which the search continues.
func (a *Archive) FindUncoveredSlot(view *View, slot uint64) (nextSlot uint64, isUncovered bool) {
	slot = max(slot, view.Earliest.Header.Slot, 1)
	for range maxBlocksPerStep {
		_, entry := a.Store.FindCanonical(slot - 1)
		if entry == nil || entry.Header.Slot > view.Finalized.Header.Slot {
			return view.Finalized.Header.Slot + 1, false
		}
		slot = entry.Header.Slot
		isCovering := func(record *types.FinalizedRecord) bool {
			return record != nil && record.SourceHeader.Slot <= slot+maxRecordDistanceSlots
		}
		// A later record also covers the blocks in between, which saves most reads.
		record := a.Store.FindRecord(slot + maxRecordDistanceSlots/2)
		if !isCovering(record) {
			record = a.Store.FindRecord(slot)
		}
		if !isCovering(record) {
			return slot, true
		}
		slot = record.SourceHeader.Slot + 1
	}
	return slot, false
}

// BackfillRecord verifies a peer's record for the block at slot, and stores it if it is a new one
// for the finalized history. It adopts nothing (SYNC-BACKFILL-2).
func (c *Chain) BackfillRecord(slot uint64, record *types.FinalizedRecord) error {
	// An old record's set may be retired by now, so PROOF-8 does not apply.
	if err := c.Sets.StartExtension().SetHistory.VerifyRecord(record); err != nil {
		return err
	}
	c.Archive.mutex.Lock() // Pruning deletes a record only with its source block.
	defer c.Archive.mutex.Unlock()
	view, sourceSlot, horizon := c.GetView(), record.SourceHeader.Slot, c.GetHorizon(record)
	if sourceSlot < slot || sourceSlot > view.Finalized.Header.Slot || horizon > view.Horizon || !c.Store.IsCanonical(record.Proof.Data.Source.Root, sourceSlot) {
		return nil
	}
	if stored := c.Store.FindRecord(sourceSlot); stored == nil || stored.SourceHeader.Slot != sourceSlot {
		c.Store.Write(func(batch *store.Batch) { batch.PutRecord(record, horizon) })
	}
	return nil
}
