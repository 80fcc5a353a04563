package chain

import "puddlewick.example/puddlewick/clients/coot/internal/types"

// maxRecordDistanceSlots is how far after a block the source of a record may be to cover it (SYNC-BACKFILL-2).
const maxRecordDistanceSlots = 64

// findRecordSource returns the position of the source block of the nearest record at or above a position,
// or with Descending below it. It returns zero if there is none.
func (t *blockIndex) findRecordSource(position types.Position, direction Direction) types.Position {
	row := t.FindNext(makePositionKey(prefixRecord, position), direction)
	if row.Key == nil || row.Key[0] != prefixRecord {
		return types.Position{}
	}
	return decodeValue[types.FinalizedRecord](t.store, row.Value).SourceHeader.Position
}

// FindRecordSource returns the position of the source block of FindRecord's result, or zero.
func (t *Tree) FindRecordSource(position types.Position) types.Position {
	return readTree(t, func(*View) types.Position { return t.index.findRecordSource(position, Ascending) })
}

// FindUncoveredBlock returns the position of the first finalized block from start on that no record covers, or zero.
func (t *Tree) FindUncoveredBlock(start types.Position) types.Position {
	view := t.GetView()
	start = types.SelectLater(types.SelectLater(start, view.Earliest.Header.Position), types.NewSlotPosition(1))
	for !start.IsAfter(view.Finalized.Header.Position) {
		position := readTree(t, func(*View) types.Position { return t.index.findAtOrAfter(start).Header.Position })
		end := types.NewSlotPosition(position.GetSlot() + maxRecordDistanceSlots + 1)
		covered := readTree(t, func(*View) types.Position { return t.index.findRecordSource(end, Descending) })
		if covered.IsBefore(position) {
			return position
		}
		start = covered.GetSuccessor()
	}
	return types.Position{}
}

// AddHistoricalRecord stores a verified record of a finalized block that has none. It does not adopt the record.
func (c *Chain) AddHistoricalRecord(record *types.FinalizedRecord) {
	c.lockAndApplyEdit(func(edit *edit) {
		source, position := c.index.getEntry(record.Proof.Data.Source.Root), record.SourceHeader.Position
		isFinalized := source != nil && !position.IsAfter(edit.Finalized.Header.Position) && c.index.isCanonical(source)
		if isFinalized && !c.Network.GetHorizon(&record.Proof.Data).IsAfter(edit.Horizon) && c.index.findRecordSource(position, Ascending) != position {
			edit.storeRecord(record)
		}
	})
}
