package chain

import (
	"bytes"
	"encoding/binary"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxPrunedBlocks bounds one edit when --retain-epochs is first set on a long history. Later epochs prune the rest.
const maxPrunedBlocks = 4096

// progressIndexKey marks a table whose records all have their rows under prefixProgress.
var progressIndexKey = makeNamedKey("progress_index")

// prefixFinalizationTime is that of the rows with which the releases up to 0.3.0 pruned by the clock.
const prefixFinalizationTime = 't'

// GetRetentionLimit returns the slot down to whose latest block the node backfills (API-SYNC-1).
func (c *Chain) GetRetentionLimit(view *View) uint64 {
	if !c.IsPinEstablished() {
		return min(c.Network.GetEpoch(view.retentionLimit), c.options.Pin.Epoch) * c.Network.SlotsPerEpoch
	}
	return view.retentionLimit
}

// IsAboveRetentionLimit reports whether the node keeps the parent of a block at a position.
func (c *Chain) IsAboveRetentionLimit(view *View, position types.Position) bool {
	return position.IsAfter(types.NewSlotPosition(c.GetRetentionLimit(view)))
}

// LacksProgressRecord reports whether the node prunes, and an epoch does not count toward --retain-epochs (NODE-STORE-5).
func (c *Chain) LacksProgressRecord(epoch uint64) bool {
	return c.options.RetainEpochs > 0 && readTree(c.Tree, func(*View) bool { return c.Tree.index.Get(makeKey(prefixProgress, epoch)) == nil })
}

// storeRecord keeps a verified record of a finalized block.
func (e *edit) storeRecord(record *types.FinalizedRecord) {
	e.chain.index.Put(makeRecordKey(record), types.Encode(record))
	e.needsCommit = true
	if e.chain.index.noteProgress(record) {
		e.updateRetentionLimit()
	}
}

// noteProgress makes the epoch of a record's proof count, and reports whether that has changed its row.
func (t *blockIndex) noteProgress(record *types.FinalizedRecord) (isChanged bool) {
	key, sourceSlot := makeKey(prefixProgress, t.config.GetEpoch(record.Proof.Data.GetSlot())), record.SourceHeader.GetSlot()
	if stored := t.Get(key); stored != nil && binary.BigEndian.Uint64(stored) <= sourceSlot {
		return false
	}
	t.Put(key, binary.BigEndian.AppendUint64(nil, sourceSlot))
	return true
}

// indexProgress upgrades the table of an earlier release, once: it counts the epochs of its records, and deletes its times.
func (e *edit) indexProgress() {
	index := e.chain.index
	if index.Get(progressIndexKey) != nil {
		return
	}
	for _, encoded := range index.scanRows([]byte{prefixRecord}) {
		index.noteProgress(decodeValue[types.FinalizedRecord](index.store, encoded))
	}
	for key := range index.scanRows([]byte{prefixFinalizationTime}) {
		index.Delete(key)
	}
	index.Put(progressIndexKey, []byte{1})
}

// updateRetentionLimit applies NODE-STORE-5. It counts epochs with finality and reads no clock,
// so that neither a stall nor a wrong time shortens the period in which banks can read a result.
func (e *edit) updateRetentionLimit() {
	c, row := e.chain, Row{Key: []byte{prefixProgress + 1}}
	e.retentionLimit = 0
	if c.options.RetainEpochs == 0 {
		return
	}
	for range min(c.options.RetainEpochs, types.MaxSlot) + 3 {
		row = c.index.FindNext(row.Key, Descending)
		if row.Key == nil || row.Key[0] != prefixProgress {
			return
		}
	}
	e.retentionLimit = c.Network.GetEpoch(binary.BigEndian.Uint64(row.Value)) * c.Network.SlotsPerEpoch
}

// pruneHistory applies --retain-epochs when the limit or the finalized epoch has changed, and returns the slot below which blocks are gone.
func (e *edit) pruneHistory() (prunedSlot uint64) {
	c, old := e.chain, e.update.Old
	isDue := e.retentionLimit != old.retentionLimit || c.Network.GetEpochStart(e.Source) != c.Network.GetEpochStart(old.Source)
	if e.retentionLimit == 0 || !c.IsPinEstablished() || !isDue {
		return 0
	}
	oldest := c.index.findAtOrBefore(types.SelectEarlier(e.findDurableBase(), types.NewSlotPosition(e.retentionLimit)))
	deletedCount := 0
	for entry := range c.index.scanEntries(makeKey(prefixCanonical, 1)) {
		if !entry.Header.Position.IsBefore(oldest.Header.Position) {
			break
		}
		if deletedCount == maxPrunedBlocks {
			oldest = entry
			break
		}
		deletedCount++
		c.index.Delete(makePositionKey(prefixCanonical, entry.Header.Position))
		c.index.Delete(makeEntryKey(entry.Root))
	}
	c.index.deleteRowsBelow(makePositionKey(prefixRecord, oldest.Header.Position))
	c.index.deleteRowsBelow(makeKey(prefixProgress, c.Network.GetEpoch(oldest.Header.GetSlot())))
	e.needsCommit = true // The rows must be gone before their files.
	if oldest.Header.Position.IsAfter(e.Earliest.Header.Position) {
		e.setEarliest(oldest)
	}
	return oldest.Header.GetSlot()
}

// findDurableBase returns the position of the latest durable snapshot from which a restart can replay the finalized state.
func (e *edit) findDurableBase() (base types.Position) {
	for id, isDurable := range e.chain.store.ListSnapshots() {
		if entry := e.chain.index.getEntry(id.BlockRoot); isDurable && entry != nil && !entry.Header.Position.IsAfter(e.Finalized.Header.Position) {
			base = types.SelectLater(base, entry.Header.Position)
		}
	}
	return base
}

// deleteRowsBelow deletes the rows that have the prefix of end and a lower key.
func (t *blockIndex) deleteRowsBelow(end []byte) {
	for key := range t.scanRows(end[:1]) {
		if bytes.Compare(key, end) >= 0 {
			break
		}
		t.Delete(key)
	}
}
