package chain

import (
	"encoding/binary"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxRecordDistanceSlots is how far after a block the source of a record may be to cover it (SYNC-BACKFILL-2).
const maxRecordDistanceSlots = 64

// findRecordSlot returns the source block slot of the nearest record at or above slot, or with Descending below it, or zero.
func (t *blockIndex) findRecordSlot(slot uint64, direction Direction) uint64 {
	row := t.FindNext(makeKey(prefixRecord, slot), direction)
	if row.Key == nil || row.Key[0] != prefixRecord {
		return 0
	}
	return binary.BigEndian.Uint64(row.Key[1:])
}

// FindRecordSlot returns the slot of the source block of FindRecord's result, or zero.
func (t *Tree) FindRecordSlot(slot uint64) uint64 {
	return readTree(t, func(*View) uint64 { return t.index.findRecordSlot(slot, Ascending) })
}

// FindUncoveredSlot returns the slot of the first finalized block after passedSlot that no record covers, or zero.
func (t *Tree) FindUncoveredSlot(passedSlot uint64) uint64 {
	view := t.GetView()
	for passedSlot = max(passedSlot+1, view.Earliest.Header.Slot) - 1; passedSlot < view.Finalized.Header.Slot; {
		slot := readTree(t, func(*View) uint64 { return t.index.findAfter(passedSlot).Header.Slot })
		passedSlot = readTree(t, func(*View) uint64 { return t.index.findRecordSlot(slot+maxRecordDistanceSlots+1, Descending) })
		if passedSlot < slot {
			return slot
		}
	}
	return 0
}

// AddHistoricalRecord stores a verified record of a finalized block that has none. It does not adopt the record.
func (c *Chain) AddHistoricalRecord(record *types.FinalizedRecord) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	view, data := c.GetView(), &record.Proof.Data
	source := c.index.getEntry(data.Source.Root)
	if source == nil || source.Header.Slot > view.Finalized.Header.Slot || !c.index.isCanonical(source) || c.Network.GetHorizon(data) > view.Horizon {
		return
	}
	if slot := source.Header.Slot; c.index.findRecordSlot(slot, Ascending) != slot {
		c.index.Put(makeKey(prefixRecord, slot, data.Source.Slot), types.Encode(record))
		c.commit(view)
	}
}
