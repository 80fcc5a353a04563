package chain

import (
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/proof"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxBlocksPerStep bounds the time for which history maintenance delays an import.
	maxBlocksPerStep = 1024
	// maxLocatorRoots leaves room for the finalized block, the two of BuildLocator's parameters, and the last one received.
	maxLocatorRoots = 60
)

// Archive keeps the finalized history and the snapshots: it backfills, prunes and serves them.
type Archive struct {
	*Reader
	states      *StateCache
	editHistory func(edit func(batch *store.Batch, next *View))
	// mutex serializes the writers of snapshot files and of finalized block files.
	mutex sync.Mutex
}

// BuildAnchor implements REQ-ANCHOR-1. It returns nil if there is none.
func (a *Archive) BuildAnchor() *types.CheckpointAnchor {
	view := a.GetView()
	if view.Record == nil || view.IsPinPending {
		return nil
	}
	if anchor := a.buildAnchorFor(view.Record); anchor != nil {
		return anchor
	}
	if checkpoints := a.ListCheckpoints(view); len(checkpoints) > 1 {
		return a.buildAnchorFor(a.Store.FindRecord(checkpoints[1].Header.Position))
	}
	return nil
}

func (a *Archive) buildAnchorFor(record *types.FinalizedRecord) *types.CheckpointAnchor {
	boundary := a.Rules.Config.GetEpochBoundary(record.Proof.Data.Source.Position)
	anchor := &types.CheckpointAnchor{Record: *record}
	entry := a.Store.GetEntry(record.Proof.Data.Source.Root)
	for entry != nil && entry.Header.Position.IsAfter(boundary) {
		entry = a.Store.GetEntry(entry.Header.ParentRoot)
		if entry != nil {
			anchor.Headers = append(anchor.Headers, entry.Header)
		}
	}
	if entry == nil || boundary.IsZero() {
		return nil
	}
	source := a.states.OpenStateForPeer(entry)
	if source == nil {
		return nil
	}
	defer source.Close()
	anchor.Manifest = *source.GetManifest()
	return anchor
}

// JoinStoredHistory extends Earliest over history that the store has from before a checkpoint sync or a
// damaged block. It reports whether it did.
func (a *Archive) JoinStoredHistory() bool {
	start := a.GetView().Earliest
	earliest := start
	for range maxBlocksPerStep {
		parent := a.Store.GetEntry(earliest.Header.ParentRoot)
		if parent == nil || !a.Store.IsCanonical(parent.Root, parent.Header.Position) {
			break
		}
		if a.Store.IsGap(parent.Root) {
			if _, err := a.Store.ReadBlock(parent); err != nil {
				break
			}
			a.Store.Write(func(batch *store.Batch) { batch.DeleteGap(parent.Root) })
		}
		if earliest == start {
			a.checkGapEnd(start, parent.Root, parent.Header.Position)
		}
		earliest = parent
	}
	if earliest == start {
		return false
	}
	a.editHistory(func(_ *store.Batch, next *View) {
		if next.Earliest.Root == start.Root && a.Store.GetEntry(earliest.Root) != nil {
			next.Earliest = earliest
		}
	})
	return true
}

// NewConflictError says that subject is finalized but does not descend from finalized (SYNC-JUMP-4).
func NewConflictError(subject string, finalized *store.Entry) error {
	return fmt.Errorf("SYNC-JUMP-4: %s conflicts with the finalized block %s at slot=%d; keep the data directory, and audit both chains", subject,
		finalized.Root, finalized.Header.GetSlot())
}

// checkGapEnd exits if the parent of child bypasses the last block from before a checkpoint sync (SYNC-JUMP-4).
func (a *Archive) checkGapEnd(child *store.Entry, parentRoot types.Root, parentPosition types.Position) {
	previous := a.Store.FindCanonicalBefore(child.Header.Position)
	if parentPosition.IsAtOrBefore(previous.Header.Position) && parentRoot != previous.Root {
		a.Store.Fatal(NewConflictError("the chain of the latest checkpoint sync", previous))
	}
}

// BackfillBlock verifies and stores the parent of child, the earliest block (SYNC-BACKFILL-1).
func (a *Archive) BackfillBlock(child *store.Entry, block *types.Block) error {
	if err := proof.VerifyAnchorBlock(a.Rules, block, child.Header.ParentRoot, a.GetView().FinalizedState); err != nil {
		return fmt.Errorf("SYNC-BACKFILL-1: %w", err)
	}
	a.checkGapEnd(child, block.Root, block.Header.Position)
	if a.Store.IsGap(block.Root) {
		err := a.replaceBlock(block)
		a.JoinStoredHistory()
		return err
	}
	a.mutex.Lock() // Until the entry is written, MaintainStorage would take the bytes for an orphan's.
	defer a.mutex.Unlock()
	entry := a.Store.AppendBlock(block)
	entry.ChildCount = 1
	a.Store.StageBackfill(entry)
	a.publishBackfill(entry, block)
	return nil
}

func (a *Archive) publishBackfill(entry *store.Entry, block *types.Block) {
	a.editHistory(func(batch *store.Batch, next *View) {
		batch.DeleteStagedBackfill()
		if next.Earliest.Header.ParentRoot == entry.Root {
			batch.PutEntry(entry)
			batch.PutCanonical(entry, block)
			next.Earliest = entry
		}
	})
}

// restoreHistory repeats the extensions of the history that the previous process may have reported but not fsynced.
func (a *Archive) restoreHistory() error {
	if entry := a.Store.GetStagedBackfill(); entry != nil {
		block, err := a.Store.ReadBlock(entry)
		if store.IsSystemError(err) {
			return a.describeDamage(err)
		} else if err == nil { // A damaged block is backfilled again.
			a.publishBackfill(entry, block)
		}
	}
	for a.JoinStoredHistory() {
	}
	return nil
}

// RepairBlock verifies a peer's copy of a damaged block, and stores it instead (NODE-STORE-3).
func (a *Archive) RepairBlock(root types.Root, block *types.Block) error {
	if err := proof.VerifyAnchorBlock(a.Rules, block, root, a.GetView().HeadState); err != nil {
		return err
	}
	return a.replaceBlock(block)
}

// replaceBlock returns only errors with store.ErrUnusableBlockFile.
func (a *Archive) replaceBlock(block *types.Block) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// If the block file was cut, other blocks may have the old range by now.
	appended, err := a.Store.AppendCopy(block)
	if err != nil {
		return err
	}
	root := block.Root
	a.editHistory(func(batch *store.Batch, next *View) {
		entry := a.Store.GetEntry(root)
		if entry == nil {
			return
		}
		entry.Offset = appended.Offset
		batch.DeleteGap(root)
		batch.PutEntry(entry)
		if a.Store.IsCanonical(root, entry.Header.Position) {
			batch.PutCanonical(entry, block)
		}
		for _, field := range []**store.Entry{&next.Head, &next.Finalized, &next.Checkpoint, &next.Earliest} {
			if (*field).Root == root {
				*field = entry
			}
		}
	})
	a.Store.Sync()
	return nil
}

// MarkBlockUnavailable turns a damaged block that no peer serves into a gap in the history, which the backfill closes
// once a peer has it or it reads again (NODE-STORE-3). It deletes nothing, since this may be the network's last copy.
// A block whose header a snapshot or the tree still needs does not move Earliest, and its repair continues.
func (a *Archive) MarkBlockUnavailable(damaged store.DamagedBlock) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	position := damaged.Header.Position
	if position.IsAtOrAfter(a.GetView().Checkpoint.Header.Position) || a.hasSnapshotBefore(position.GetSuccessor()) ||
		!a.Store.IsCanonical(damaged.Root, position) {
		a.writeSnapshotAfter(damaged.Entry)
		a.Store.MarkBlockUnavailable(damaged.Root)
		return
	}
	a.editHistory(func(batch *store.Batch, next *View) {
		batch.PutGap(damaged.Root)
		a.moveEarliestPast(next, damaged.Entry)
	})
	a.Store.Sync()
	a.Logger.Error("cannot repair a damaged block; the history has a gap until a peer serves it or the file is restored", "rule", "NODE-STORE-3",
		"slot", position.GetSlot(), "root", damaged.Root, "cause", damaged.Cause)
}

// writeSnapshotAfter saves the finalized state if a restart would otherwise replay damaged to reach it. The caller holds a.mutex.
func (a *Archive) writeSnapshotAfter(damaged *store.Entry) {
	view := a.GetView()
	hasLaterSnapshot := slices.ContainsFunc(a.Store.ListSnapshots(), func(id store.SnapshotID) bool {
		return id.Position.IsAtOrAfter(damaged.Header.Position) && id.Position.IsAtOrBefore(view.Finalized.Header.Position) &&
			a.Store.IsCanonical(id.Root, id.Position)
	})
	if damaged.Header.Position.IsAtOrBefore(view.Finalized.Header.Position) && !hasLaterSnapshot {
		a.Store.WriteSnapshot(view.Finalized.GetSnapshotID(), view.FinalizedState)
	}
}

// deleteFromHistory deletes a canonical block before the finalized one, and moves Earliest past it.
func (a *Archive) deleteFromHistory(batch *store.Batch, next *View, entry *store.Entry) {
	batch.DeleteCanonical(entry.Header.Position)
	batch.DeleteEntry(entry)
	batch.DeleteRecords(entry.Header.Position)
	a.moveEarliestPast(next, entry)
}

func (a *Archive) moveEarliestPast(next *View, entry *store.Entry) {
	if next.Earliest.Header.Position.IsAtOrBefore(entry.Header.Position) {
		_, next.Earliest = a.Store.FindCanonical(entry.Header.Position)
	}
}
