package chain

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// AdoptAnchor makes a verified anchor block the finalized block and the head (SYNC-JUMP-3).
func (c *Chain) AdoptAnchor(record *types.FinalizedRecord, block *types.Block, anchorState *state.State) error {
	c.Archive.mutex.Lock()
	defer c.Archive.mutex.Unlock()
	c.importing.Lock()
	defer c.importing.Unlock()
	c.waitForCommit()
	c.writer.Lock()
	defer c.writer.Unlock()
	next := &c.tree.next
	if block.Header.Position.IsAtOrBefore(next.Finalized.Header.Position) || c.FindInTree(block.Root) != nil {
		return fmt.Errorf("anchor block %s at position=%d is in the tree or not above the finalized block", block.Root, block.Header.Position)
	}
	entry := c.Store.AppendBlock(block)
	c.Store.WriteSnapshot(entry.GetSnapshotID(), anchorState)
	c.States.releaseBefore(types.NewSlotEnd(types.MaxSlot))
	c.States.addLoadedState(block.Root, anchorState)
	c.applyChange(nil, func() {
		c.Store.Write(func(batch *store.Batch) {
			c.tree.truncateCanonical(batch, next.Finalized.Header.Position)
			next.Head, next.Finalized, next.Checkpoint, next.Earliest, next.FinalizedState = entry, entry, entry, entry, anchorState
			next.Horizon, next.Record = c.Rules.Config.GetEpochBoundary(c.GetHorizon(record)), nil
			if record.Proof.Data.Source.Root == block.Root {
				next.Horizon, next.Record = c.GetHorizon(record), record
				batch.PutRecord(record, next.Horizon)
			}
			batch.PutAnchorRecord(record)
			batch.PutEntry(entry)
			batch.PutParameters(entry.Root, anchorState)
			batch.PutTip(entry.Root)
			batch.PutCanonical(entry, block)
			c.tree.putFinality(batch)
		})
		if next.Record != nil {
			c.noteStoredRecord(record)
		}
		c.tree.tips = append(c.tree.tips, entry)
		c.tree.anchorRecord = record
		c.tree.pruneConflictingBranches()
	})
	for _, id := range c.Store.ListSnapshots() {
		if id != entry.GetSnapshotID() {
			c.Store.DeleteSnapshot(id)
		}
	}
	c.Store.DeleteSavedChunks()
	return nil
}

// checkPin compares a pending --wss-checkpoint with the finalized chain, once its epoch is finalized (SYNC-PIN-1).
func (t *tree) checkPin() {
	if !t.next.IsPinPending || t.IsPinUnfinalized(&t.next) {
		return
	}
	checkpoint := t.FindCheckpoint(&t.next, t.Pin.Epoch)
	if checkpoint == nil {
		return
	}
	if checkpoint.Root != t.Pin.Root {
		t.Store.Fatal(fmt.Errorf("SYNC-PIN-1: the finalized checkpoint of epoch=%d is %s, expected %s from --wss-checkpoint",
			t.Pin.Epoch, checkpoint.Root, t.Pin.Root))
	}
	t.Store.Write(func(batch *store.Batch) { batch.PutPin(t.Pin) })
	t.next.IsPinPending = false
}
