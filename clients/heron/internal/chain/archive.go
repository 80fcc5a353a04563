package chain

import (
	"fmt"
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
	// mutex serializes the writers of snapshot files and of finalized segments.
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
		return a.buildAnchorFor(a.Store.FindRecord(checkpoints[1].Header.Slot))
	}
	return nil
}

func (a *Archive) buildAnchorFor(record *types.FinalizedRecord) *types.CheckpointAnchor {
	epochStart := a.Rules.Config.EpochStart(record.Proof.Data.Source.Slot)
	anchor := &types.CheckpointAnchor{Record: *record}
	entry := a.Store.GetEntry(record.Proof.Data.Source.Root)
	for entry != nil && entry.Header.Slot > epochStart {
		entry = a.Store.GetEntry(entry.Header.ParentRoot)
		if entry != nil {
			anchor.Headers = append(anchor.Headers, entry.Header)
		}
	}
	if entry == nil || epochStart == 0 {
		return nil
	}
	source := a.states.OpenState(entry)
	if source == nil {
		return nil
	}
	defer source.Close()
	anchor.Manifest = *source.GetManifest()
	return anchor
}

// GetBackfillSlot returns the slot down to which the node fetches history (API-SYNC-1).
func (a *Archive) GetBackfillSlot(view *View) uint64 { return a.getRetentionSlot(view) }

// NeedsBackfill reports whether the block before view.Earliest is missing and within the retention limit.
func (a *Archive) NeedsBackfill(view *View) bool {
	return view.Earliest.Header.Slot > a.getRetentionSlot(view)
}

// JoinStoredHistory extends Earliest over history that the store has from before a checkpoint sync. It
// reports whether it did.
func (a *Archive) JoinStoredHistory() bool {
	start := a.GetView().Earliest
	earliest := start
	for range maxBlocksPerStep {
		parent := a.Store.GetEntry(earliest.Header.ParentRoot)
		if parent == nil || !a.Store.IsCanonical(parent.Root, parent.Header.Slot) {
			break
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

// Backfill verifies and stores the parent of child, the earliest block (SYNC-BACKFILL-1).
func (a *Archive) Backfill(child *store.Entry, block *types.Block) error {
	if err := proof.VerifyAnchorBlock(a.Rules, block, child.Header.ParentRoot, a.GetView().FinalizedState); err != nil {
		return fmt.Errorf("SYNC-BACKFILL-1: %w", err)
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
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// If the segment was cut, other blocks may have the old range by now.
	appended := a.Store.AppendBlock(block)
	a.editHistory(func(batch *store.Batch, next *View) {
		entry := a.Store.GetEntry(root)
		if entry == nil {
			return
		}
		entry.Offset = appended.Offset
		batch.PutEntry(entry)
		if a.Store.IsCanonical(root, entry.Header.Slot) {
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
