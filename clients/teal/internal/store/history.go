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

// toOrder returns the value by which the database sorts a position. No block is past the bound, which keeps it within SQLite's integers.
func toOrder(position types.Position) uint64 {
	return min(position.GetOrder(), types.GetMaxPosition().GetOrder())
}

// HistoryStart tells from where on the store has every block of the head's chain.
type HistoryStart struct {
	// Oldest is the position of the first such block.
	Oldest types.Position
	// EarliestSlot is the first slot that the store has whole.
	EarliestSlot uint64
}

// Covers reports whether the store has every block from position on.
func (h HistoryStart) Covers(position types.Position) bool {
	return !position.IsBefore(h.Oldest) || position.GetSlot() >= h.EarliestSlot
}

// GetHistoryStart returns the start of the committed history. It never waits for a write.
func (s *Store) GetHistoryStart() HistoryStart {
	return *cmp.Or(s.historyStart.Load(), new(HistoryStart))
}

// GetEarliestSlot returns the slot from which the store has every block of the head's chain.
func (s *Store) GetEarliestSlot() uint64 { return s.GetHistoryStart().EarliestSlot }

// updateHistoryStart must follow the commit of the blocks that it reports.
func (s *Store) updateHistoryStart() error {
	entry, err := queryFirst[blockEntry](s.database, "SELECT entry FROM blocks WHERE has_parent = 0 ORDER BY position_order DESC LIMIT 1")
	if errors.Is(err, chain.ErrNotFound) {
		entry = new(blockEntry)
	} else if err != nil {
		return err
	}
	oldest := &entry.Signed.Header
	start := &HistoryStart{oldest.Position, oldest.GetSlot()}
	if !oldest.IsFirstInSlot() {
		start.EarliestSlot++
	}
	s.historyStart.Store(start)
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

// PutAncestor adds the verified ancestors of the oldest block, from its parent down to at most the
// first stored one (SYNC-BACKFILL-1). No read sees them before they are durable. It returns chain.ErrNotFound if
// retention has deleted that child.
func (s *Store) PutAncestor(childRoot types.Root, blocks ...*types.SignedBlock) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	child, err := s.getEntry(childRoot)
	if err != nil {
		return err
	}
	if err := s.checkContinuation(child.Signed.Header.Position, blocks); err != nil {
		return err
	}
	s.database.failure = s.insertAncestors(childRoot, blocks)
	return cmp.Or(s.commitTransaction(), s.updateHistoryStart())
}

// checkContinuation fails if blocks, by descending position, pass over the latest finalized block that the store
// has before end (SYNC-JUMP-4).
func (s *Store) checkContinuation(end types.Position, blocks []*types.SignedBlock) error {
	entry, err := queryFirst[blockEntry](s.database,
		"SELECT entry FROM blocks WHERE effects IS NULL AND position_order > 0 AND position_order < ? ORDER BY position_order DESC LIMIT 1", toOrder(end))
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
		// A stored parent after finalized is an unfinalized block, and shows no conflict.
		if !block.Header.Position.IsAfter(finalized.Position) || err == nil && !parent.Signed.Header.Position.IsAfter(finalized.Position) {
			return chain.NewFinalityConflict(finalized)
		}
	}
	return nil
}

func (s *Store) insertAncestors(childRoot types.Root, blocks []*types.SignedBlock) error {
	for _, block := range blocks {
		if err := s.database.executeStatement("UPDATE blocks SET has_parent = 1 WHERE root = ?", childRoot[:]); err != nil {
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

// GetFinalizedHeaders returns the first count stored finalized headers with positions in first..last. They are
// contiguous from the start of the history on. The headers' links show that the index has skipped none.
func (s *Store) GetFinalizedHeaders(first, last types.Position, count int) (headers []types.SignedBlockHeader, err error) {
	unlock := s.lockForRead()
	defer unlock()
	last = types.GetEarlier(last, s.finalizedPosition)
	if first.IsAfter(last) {
		return nil, nil
	}
	entries, err := querySealed[blockEntry](s.database,
		"SELECT entry FROM blocks WHERE effects IS NULL AND position_order >= ? ORDER BY position_order LIMIT ?", toOrder(first), count)
	if err != nil {
		return nil, err
	}
	for index, entry := range entries {
		header := &entry.Signed.Header
		if header.Position.IsBefore(first) || header.Position.IsAfter(s.finalizedPosition) {
			return nil, fmt.Errorf("%w: the index of finalized blocks gave position=%d, expected %d..%d",
				durable.ErrDamaged, header.Position, first, s.finalizedPosition)
		}
		if index == 0 || header.Height != headers[index-1].Header.Height+1 {
			if err := s.checkNoneSkipped(first, header); err != nil {
				return nil, err
			}
		}
		if !header.Position.IsAfter(last) {
			headers = append(headers, entry.Signed)
		}
		if !header.Position.IsBefore(last) || len(headers) == count {
			return headers, nil
		}
		first = header.Position.GetSuccessor()
	}
	return nil, fmt.Errorf("%w: the index of finalized blocks ends before position=%d, expected it to reach %d", durable.ErrDamaged, first, s.finalizedPosition)
}

// GetRecord returns the first adopted record whose source block is the earliest that is not before position.
func (s *Store) GetRecord(position types.Position) (*types.FinalizedRecord, error) {
	unlock := s.lockForRead()
	defer unlock()
	var results [2][]byte
	for index, indexName := range []string{"sqlite_autoindex_records_1", "redundant_record_slots"} {
		query := "SELECT record FROM records INDEXED BY " + indexName + " WHERE source_order >= ? ORDER BY source_order, horizon_order LIMIT 1"
		rows, err := queryColumn[[]byte](s.database, query, toOrder(position))
		if err != nil {
			return nil, err
		}
		results[index] = slices.Concat(rows...)
	}
	if !bytes.Equal(results[0], results[1]) {
		return nil, fmt.Errorf("%w: the two indices of the records differ at position=%d", durable.ErrDamaged, position)
	}
	if len(results[0]) == 0 {
		return nil, chain.ErrNotFound
	}
	return durable.Unseal[types.FinalizedRecord](results[0])
}

// PutRecord adds a verified record of a finalized block, unless one has that source (SYNC-BACKFILL-2). It need not be durable yet.
func (s *Store) PutRecord(record *types.FinalizedRecord) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rows, err := queryColumn[int64](s.database, "SELECT 1 FROM records WHERE source_order = ?", toOrder(record.SourceHeader.Position))
	if err != nil || len(rows) > 0 {
		return err
	}
	return s.insertRecord(record)
}
