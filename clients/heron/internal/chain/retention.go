package chain

import (
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// retentionCache holds the retention limit, whose computation takes a seek for each retained epoch.
type retentionCache struct {
	mutex     sync.Mutex
	isValid   bool
	limitSlot uint64
	// latest is the record that was stored last, or nil.
	latest *types.FinalizedRecord
}

// noteStoredRecord follows the commit of each record. Of an epoch's records only the one with the lowest source matters.
func (r *Reader) noteStoredRecord(record *types.FinalizedRecord) {
	cache, config := &r.retention, &r.Rules.Config
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	previous := cache.latest
	cache.latest = record
	if previous == nil || record.SourceHeader.Position.IsBefore(previous.SourceHeader.Position) ||
		config.GetEpoch(record.Proof.Data.GetBlockSlot()) != config.GetEpoch(previous.Proof.Data.GetBlockSlot()) {
		cache.isValid = false
	}
}

// GetBackfillSlot returns the retention limit, from which the node keeps and fetches history (NODE-STORE-5).
// It counts epochs with finality and reads no clock, so neither a stall nor a wrong clock uses up the retention period.
func (r *Reader) GetBackfillSlot(view *View) uint64 {
	if r.RetainEpochs == 0 || view.IsPinPending {
		return 0
	}
	cache := &r.retention
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !cache.isValid {
		cache.limitSlot, cache.isValid = r.computeRetentionLimit(), true
	}
	return cache.limitSlot
}

func (r *Reader) computeRetentionLimit() uint64 {
	config, laterEpochCount := &r.Rules.Config, uint64(0)
	for epoch := range r.Store.ListProofEpochs(config) {
		// Neither the latest epoch, which is incomplete, nor the one in which the record's votes may have been signed is one of the retained.
		if laterEpochCount > 1 && laterEpochCount-1 > r.RetainEpochs {
			sourceSlot, _ := r.Store.FindLowestSourceSlot(config, epoch)
			return config.EpochStart(sourceSlot)
		}
		laterEpochCount++
	}
	return 0
}

// NeedsBackfill reports whether the history lacks a block from the retention limit on.
func (r *Reader) NeedsBackfill(view *View) bool {
	return view.GetEarliestSlot() > r.GetBackfillSlot(view)
}

// NeedsEpochRecord reports whether the node has a retention limit, for which epoch does not count (SYNC-BACKFILL-1).
func (r *Reader) NeedsEpochRecord(epoch uint64) bool {
	_, isCounted := r.Store.FindLowestSourceSlot(&r.Rules.Config, epoch)
	return r.RetainEpochs > 0 && !isCounted
}
