package chain

import (
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxRecordDistanceSlots is how far after a block a record's source may be to cover it (SYNC-BACKFILL-2).
const maxRecordDistanceSlots = 64

// FindServedRecord returns the first record whose source block is at or after position, or nil (REQ-RECORD-2).
func (r *Reader) FindServedRecord(position types.Position) (record *types.FinalizedRecord) {
	r.Read(func(*View) { record = r.Store.FindRecord(position) })
	// A record above the view's horizon is written but not durable yet (FC-FINAL-3).
	if view := r.GetView(); record == nil || view.IsPinPending || r.GetHorizon(record).IsAfter(view.Horizon) {
		return nil
	}
	return record
}

// FindUncoveredBlock examines a bounded part of the finalized history from start on. It returns the position
// of the first uncovered block (SYNC-BACKFILL-2), or else the position at which the search continues.
func (a *Archive) FindUncoveredBlock(view *View, start types.Position) (position types.Position, isUncovered bool) {
	position = types.MaxPosition(types.MaxPosition(start, view.Earliest.Header.Position), types.NewPlainPosition(1))
	for range maxBlocksPerStep {
		_, entry := a.Store.FindCanonical(a.Store.FindCanonicalBefore(position).Header.Position)
		if entry == nil || entry.Header.Position.IsAfter(view.Finalized.Header.Position) {
			return view.Finalized.Header.Position.GetSuccessor(), false
		}
		slot := entry.Header.GetSlot()
		isCovering := func(record *types.FinalizedRecord) bool {
			return record != nil && record.SourceHeader.GetSlot() <= slot+maxRecordDistanceSlots
		}
		// A later record also covers the blocks in between, which saves most reads.
		record := a.Store.FindRecord(types.NewPlainPosition(slot + maxRecordDistanceSlots/2))
		if !isCovering(record) {
			record = a.Store.FindRecord(entry.Header.Position)
		}
		if !isCovering(record) {
			return entry.Header.Position, true
		}
		position = record.SourceHeader.Position.GetSuccessor()
	}
	return position, false
}

// BackfillRecord verifies a peer's record for the block at position, and stores it if it is a new one
// for the finalized history. It adopts nothing (SYNC-BACKFILL-2).
func (c *Chain) BackfillRecord(position types.Position, record *types.FinalizedRecord) error {
	// An old record's set may be retired by now, so PROOF-8 does not apply.
	if err := c.Sets.StartExtension().SetHistory.VerifyRecord(record); err != nil {
		return err
	}
	c.Archive.mutex.Lock() // Pruning deletes a record only with its source block.
	defer c.Archive.mutex.Unlock()
	view, source, horizon := c.GetView(), record.SourceHeader.Position, c.GetHorizon(record)
	if source.IsBefore(position) || source.IsAfter(view.Finalized.Header.Position) || horizon.IsAfter(view.Horizon) ||
		!c.Store.IsCanonical(record.Proof.Data.Source.Root, source) {
		return nil
	}
	if stored := c.Store.FindRecord(source); stored == nil || stored.SourceHeader.Position != source {
		c.Store.Write(func(batch *store.Batch) { batch.PutRecord(record, horizon) })
		c.noteStoredRecord(record)
	}
	return nil
}
