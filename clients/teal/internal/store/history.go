package store

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// GetEarliestSlot returns the slot from which the store has every block of the head's chain.
func (s *Store) GetEarliestSlot() uint64 { return s.earliestSlot.Load() }

func (s *Store) updateEarliestSlot() error {
	slots, err := queryColumn[uint64](s.database, "SELECT coalesce(max(slot), 0) FROM blocks WHERE has_parent = 0")
	if err == nil {
		s.earliestSlot.Store(slots[0])
	}
	return err
}

// insertFinalized adds a finalized block whose parent may be missing.
func (s *Store) insertFinalized(block *types.SignedBlock) error {
	_, err := s.getEntry(block.Header.ParentRoot)
	if err != nil && !errors.Is(err, chain.ErrNotFound) {
		return err
	}
	if err := s.insertBlock(block.Header.ComputeRoot(), block, err == nil || block.Header.Height == 0, nil); err != nil {
		return err
	}
	return s.updateEarliestSlot()
}

// PutAncestor adds the verified parent of the block at the earliest slot (SYNC-BACKFILL-1). It
// returns chain.ErrNotFound if retention has deleted that child.
func (s *Store) PutAncestor(childRoot types.Root, block *types.SignedBlock) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := s.getEntry(childRoot); err != nil {
		return err
	}
	if err := s.database.execute("UPDATE blocks SET has_parent = 1 WHERE root = ?", childRoot[:]); err != nil {
		return err
	}
	return s.insertFinalized(block)
}

// GetFinalizedHeaders returns up to count stored finalized headers with slots in first..last. They
// need not be contiguous.
func (s *Store) GetFinalizedHeaders(first, last uint64, count int) ([]types.SignedBlockHeader, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, err := querySealed[blockEntry](s.database, "SELECT entry FROM blocks WHERE effects IS NULL AND slot BETWEEN ? AND ? ORDER BY slot LIMIT ?",
		min(first, types.MaxSlot), min(last, types.MaxSlot), count)
	headers := make([]types.SignedBlockHeader, len(entries))
	for index, entry := range entries {
		if slot := entry.Signed.Header.Slot; slot < first || slot > last {
			return nil, fmt.Errorf("%w: the index of finalized blocks gave slot=%d, expected %d..%d", durable.ErrDamaged, slot, first, last)
		}
		headers[index] = entry.Signed
	}
	return headers, err
}

// GetRecord returns the first adopted record whose source block has the lowest slot at or above slot.
func (s *Store) GetRecord(slot uint64) (*types.FinalizedRecord, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return queryFirst[types.FinalizedRecord](s.database, "SELECT record FROM records WHERE source_slot >= ? ORDER BY source_slot, boundary LIMIT 1", min(slot, types.MaxSlot))
}

// Prune deletes the finalized blocks, records and index below cutoffSlot (NODE-STORE-5), except the
// genesis block and what a restart replays.
func (s *Store) Prune(cutoffSlot uint64) error {
	checkpoints := s.ListCheckpointStates()
	cutoffSlot = min(cutoffSlot, checkpoints[len(checkpoints)-1].Slot)
	if cutoffSlot == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, query := range []string{
		"UPDATE blocks SET has_parent = 0 WHERE effects IS NULL AND slot = (SELECT min(slot) FROM blocks WHERE effects IS NULL AND slot >= ?1)" +
			" AND EXISTS (SELECT 1 FROM blocks WHERE effects IS NULL AND slot > 0 AND slot < ?1)",
		"DELETE FROM blocks WHERE effects IS NULL AND slot > 0 AND slot < ?",
		"DELETE FROM records WHERE source_slot < ?",
		"DELETE FROM senders WHERE bucket IN (SELECT bucket FROM buckets WHERE last_slot < ?)",
		"DELETE FROM buckets WHERE last_slot < ?",
	} {
		if err := s.database.execute(query, cutoffSlot); err != nil {
			return err
		}
	}
	if err := s.commit(); err != nil {
		return err
	}
	var segment uint32
	used := map[uint32]bool{}
	if err := s.database.scanRows("SELECT DISTINCT segment FROM blocks", nil, func() error { used[segment] = true; return nil }, &segment); err != nil {
		return err
	}
	return errors.Join(s.files.DeleteUnused(used), s.updateEarliestSlot())
}
