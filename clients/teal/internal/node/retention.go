package node

// justificationAtSlot has the justified_slot of the first finalized block at or after slot.
type justificationAtSlot struct{ slot, justifiedSlot uint64 }

// GetRetentionSlot returns the retention limit of NODE-STORE-5, which is the backfill_slot of API-SYNC-1. It can
// fall when the backfill lowers the earliest slot, so a caller that compares the two reads the earliest slot first.
func (n *Node) GetRetentionSlot(snapshot *Snapshot) (uint64, error) {
	retainEpochs, slotsPerEpoch := n.Options.RetainEpochs, n.Network.SlotsPerEpoch
	if retainEpochs == 0 || !snapshot.IsPinned || snapshot.FinalizedEpoch <= retainEpochs {
		return 0, nil
	}
	firstSlot := (snapshot.FinalizedEpoch - retainEpochs) * slotsPerEpoch
	justifiedSlot, found, err := n.findJustifiedSlot(snapshot, firstSlot+slotsPerEpoch)
	if !found {
		return firstSlot, err
	}
	return min(firstSlot, n.Network.GetEpochStart(justifiedSlot)), nil
}

// findJustifiedSlot returns the justified_slot of the first finalized block at or after slot, or else of the finalized
// block, unless that block is not backfilled yet. It caches the result, because a read of the store waits for an fsync.
func (n *Node) findJustifiedSlot(snapshot *Snapshot, slot uint64) (justifiedSlot uint64, found bool, err error) {
	finalized := &snapshot.GetFinalized().Header
	if slot >= finalized.Slot {
		return finalized.JustifiedSlot, true, nil
	}
	if cached := n.retentionJustification.Load(); cached != nil && cached.slot == slot {
		return cached.justifiedSlot, true, nil
	}
	if n.store.GetEarliestSlot() > slot {
		return 0, false, nil
	}
	headers, err := n.store.GetFinalizedHeaders(slot, finalized.Slot, 1)
	if len(headers) == 0 {
		return 0, false, err
	}
	n.retentionJustification.Store(&justificationAtSlot{slot, headers[0].Header.JustifiedSlot})
	return headers[0].Header.JustifiedSlot, true, nil
}
