package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// GetEarliestSlot returns the slot from which the store has every block of the head's chain.
func (s *Store) GetEarliestSlot() uint64 { return s.earliestSlot.Load() }

// updateEarliestSlot must follow the commit of the blocks that it reports.
func (s *Store) updateEarliestSlot() error {
	entry, err := queryFirst[blockEntry](s.database, "SELECT entry FROM blocks WHERE has_parent = 0 ORDER BY slot DESC LIMIT 1")
	if errors.Is(err, chain.ErrNotFound) {
		entry = new(blockEntry)
	} else if err != nil {
		return err
	}
	s.earliestSlot.Store(entry.Signed.Header.Slot)
	return nil
}

// insertFinalized adds a finalized block whose parent may be missing.
func (s *Store) insertFinalized(block *types.SignedBlock) error {
	_, err := s.getEntry(block.Header.ParentRoot)
	if err != nil && !errors.Is(err, chain.ErrNotFound) {
		return err
	}
	return s.insertBlock(block.Header.ComputeRoot(), block, err == nil || block.Header.Height == 0, nil)
}

// PutAncestor adds the verified ancestors of the block at the earliest slot, from its parent down to at most the
// first stored one (SYNC-BACKFILL-1). No read sees them before they are durable. It returns chain.ErrNotFound if
// retention has deleted that child.
func (s *Store) PutAncestor(childRoot types.Root, blocks ...*types.SignedBlock) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	child, err := s.getEntry(childRoot)
	if err != nil {
		return err
	}
	if err := s.checkContinuation(child.Signed.Header.Slot, blocks); err != nil {
		return err
	}
	s.database.failure = s.insertAncestors(childRoot, blocks)
	return cmp.Or(s.commit(), s.updateEarliestSlot())
}

// checkContinuation fails if blocks, by descending slot, pass over the latest finalized block that the store
// has before endSlot (SYNC-JUMP-4).
func (s *Store) checkContinuation(endSlot uint64, blocks []*types.SignedBlock) error {
	entry, err := queryFirst[blockEntry](s.database, "SELECT entry FROM blocks WHERE effects IS NULL AND slot > 0 AND slot < ? ORDER BY slot DESC LIMIT 1", endSlot)
	if errors.Is(err, chain.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	finalized := &entry.Signed.Header
	for _, block := range blocks {
		if block.Header == *finalized || block.Header.ParentRoot == finalized.ComputeRoot() {
			return nil
		}
		parent, err := s.getEntry(block.Header.ParentRoot)
		if err != nil && !errors.Is(err, chain.ErrNotFound) {
			return err
		}
		// A stored parent after finalized.Slot is an unfinalized block, and shows no conflict.
		if block.Header.Slot <= finalized.Slot || err == nil && parent.Signed.Header.Slot <= finalized.Slot {
			return chain.NewFinalityConflict(finalized)
		}
	}
	return nil
}

func (s *Store) insertAncestors(childRoot types.Root, blocks []*types.SignedBlock) error {
	for _, block := range blocks {
		if err := s.database.execute("UPDATE blocks SET has_parent = 1 WHERE root = ?", childRoot[:]); err != nil {
			return err
		}
		childRoot = block.Header.ComputeRoot()
		if _, err := s.getEntry(childRoot); !errors.Is(err, chain.ErrNotFound) {
			return err
		}
		if err := s.insertFinalized(block); err != nil {
			return err
		}
	}
	return nil
}

// GetFinalizedHeaders returns the first count stored finalized headers with slots in first..last. They are
// contiguous from the earliest slot on. The headers' links show that the index has skipped none.
func (s *Store) GetFinalizedHeaders(first, last uint64, count int) (headers []types.SignedBlockHeader, err error) {
	unlock := s.lockForRead()
	defer unlock()
	last = min(last, s.finalizedSlot)
	if first > last {
		return nil, nil
	}
	entries, err := querySealed[blockEntry](s.database, "SELECT entry FROM blocks WHERE effects IS NULL AND slot >= ? ORDER BY slot LIMIT ?", first, count)
	if err != nil {
		return nil, err
	}
	for index, entry := range entries {
		header := &entry.Signed.Header
		if header.Slot < first || header.Slot > s.finalizedSlot {
			return nil, fmt.Errorf("%w: the index of finalized blocks gave slot=%d, expected %d..%d", durable.ErrDamaged, header.Slot, first, s.finalizedSlot)
		}
		if index == 0 || header.Height != headers[index-1].Header.Height+1 {
			if err := s.checkNoneSkipped(first, header); err != nil {
				return nil, err
			}
		}
		if header.Slot <= last {
			headers = append(headers, entry.Signed)
		}
		if header.Slot >= last || len(headers) == count {
			return headers, nil
		}
		first = header.Slot + 1
	}
	return nil, fmt.Errorf("%w: the index of finalized blocks ends before slot=%d, expected it to reach %d", durable.ErrDamaged, first, s.finalizedSlot)
}

// GetRecord returns the first adopted record whose source block has the lowest slot at or above slot.
func (s *Store) GetRecord(slot uint64) (*types.FinalizedRecord, error) {
	unlock := s.lockForRead()
	defer unlock()
	var results [2][]byte
	for position, indexName := range []string{"sqlite_autoindex_records_1", "redundant_record_slots"} {
		query := "SELECT record FROM records INDEXED BY " + indexName + " WHERE source_slot >= ? ORDER BY source_slot, boundary LIMIT 1"
		rows, err := queryColumn[[]byte](s.database, query, min(slot, types.MaxSlot))
		if err != nil {
			return nil, err
		}
		results[position] = slices.Concat(rows...)
	}
	if !bytes.Equal(results[0], results[1]) {
		return nil, fmt.Errorf("%w: the two indices of the records differ at slot=%d", durable.ErrDamaged, slot)
	}
	if len(results[0]) == 0 {
		return nil, chain.ErrNotFound
	}
	return durable.Unseal[types.FinalizedRecord](results[0])
}

// PutRecord adds a verified record of a finalized block, unless one has that source (SYNC-BACKFILL-2). It need not be durable yet.
func (s *Store) PutRecord(record *types.FinalizedRecord, horizon uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.database.execute("INSERT INTO records SELECT ?1, ?2, ?3 WHERE NOT EXISTS (SELECT 1 FROM records WHERE source_slot = ?1)",
		record.SourceHeader.Slot, horizon, durable.Seal(record))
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
	var volume uint32
	used := map[uint32]bool{}
	if err := s.database.scanRows("SELECT DISTINCT volume FROM blocks", nil, func() error { used[volume] = true; return nil }, &volume); err != nil {
		return err
	}
	return errors.Join(s.files.DeleteUnused(used), s.updateEarliestSlot())
}
