package store

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// countedEpoch describes the stored records whose proofs have their block slot in Epoch (NODE-STORE-5).
type countedEpoch struct{ Epoch, LowestSourceSlot uint64 }

func newCountedEpoch(config *types.Config, record *types.FinalizedRecord) countedEpoch {
	return countedEpoch{config.GetEpoch(record.Proof.Data.GetBlockSlot()), record.SourceHeader.GetSlot()}
}

func (s *Store) putCountedEpoch(entry countedEpoch) error {
	return s.database.executeStatement("INSERT OR REPLACE INTO counted_epochs VALUES (?, ?)", entry.Epoch, durable.Seal(&entry))
}

// findCountedEpoch returns nil if epoch does not count.
func (s *Store) findCountedEpoch(epoch uint64) (*countedEpoch, error) {
	entry, err := queryFirst[countedEpoch](s.database, "SELECT entry FROM counted_epochs WHERE epoch = ?", epoch)
	if errors.Is(err, chain.ErrNotFound) {
		return nil, nil
	}
	if err == nil && entry.Epoch != epoch {
		return nil, fmt.Errorf("%w: the row of counted epoch=%d has epoch=%d", durable.ErrDamaged, epoch, entry.Epoch)
	}
	return entry, err
}

// IsEpochCounted reports whether a stored record's proof has its block slot in epoch.
func (s *Store) IsEpochCounted(epoch uint64) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, err := s.findCountedEpoch(epoch)
	return entry != nil, err
}

// insertRecord stores a record, and counts its epoch.
func (s *Store) insertRecord(record *types.FinalizedRecord) error {
	config := &s.identity.Config
	err := s.database.executeStatement("INSERT OR IGNORE INTO records VALUES (?, ?, ?)",
		toOrder(record.SourceHeader.Position), toOrder(record.GetHorizon(config)), durable.Seal(record))
	if err != nil {
		return err
	}
	added := newCountedEpoch(config, record)
	stored, err := s.findCountedEpoch(added.Epoch)
	if err != nil || stored != nil && stored.LowestSourceSlot <= added.LowestSourceSlot {
		return err
	}
	if err := s.putCountedEpoch(added); err != nil {
		return err
	}
	return s.updateRetentionSlot()
}

// SetRetainEpochs sets the value of --retain-epochs, where 0 keeps everything. It requires the identity.
func (s *Store) SetRetainEpochs(retainEpochs uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retainEpochs = retainEpochs
	return s.updateRetentionSlot()
}

// HasRetention reports whether --retain-epochs is set.
func (s *Store) HasRetention() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.retainEpochs > 0
}

// GetRetentionSlot returns the retention limit of NODE-STORE-5. It changes as records are stored, and never with time.
func (s *Store) GetRetentionSlot() uint64 { return s.retentionSlot.Load() }

func (s *Store) updateRetentionSlot() error {
	var entries []countedEpoch
	var err error
	if s.retainEpochs > 0 {
		skippedCount := min(s.retainEpochs, types.MaxSlot) + 2
		entries, err = querySealed[countedEpoch](s.database, "SELECT entry FROM counted_epochs ORDER BY epoch DESC LIMIT 1 OFFSET ?", skippedCount)
	}
	if err != nil || len(entries) == 0 {
		s.retentionSlot.Store(0)
		return err
	}
	s.retentionSlot.Store(s.identity.Config.GetEpochStart(types.NewPlainPosition(entries[0].LowestSourceSlot)).GetSlot())
	return nil
}

// Prune deletes the finalized blocks, records and index before cutoff (NODE-STORE-5), except the
// genesis block and what a restart replays.
func (s *Store) Prune(cutoff types.Position) error {
	checkpoints := s.ListCheckpointStates()
	cutoff = types.GetEarlier(cutoff, checkpoints[len(checkpoints)-1].Position)
	if cutoff.IsZero() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	const isPruned = "effects IS NULL AND position_order > 0 AND position_order < ?1"
	for _, statement := range []struct {
		query    string
		argument uint64
	}{
		{"UPDATE blocks SET has_parent = 0 WHERE effects IS NULL AND EXISTS (SELECT 1 FROM blocks WHERE " + isPruned + ")" +
			" AND position_order = (SELECT min(position_order) FROM blocks WHERE effects IS NULL AND position_order >= ?1)", toOrder(cutoff)},
		{"DELETE FROM blocks WHERE " + isPruned, toOrder(cutoff)},
		{"DELETE FROM records WHERE source_order < ?", toOrder(cutoff)},
		{"DELETE FROM counted_epochs WHERE epoch < ?", s.identity.Config.GetEpoch(cutoff.GetSlot())},
		{"DELETE FROM senders WHERE bucket IN (SELECT bucket FROM buckets WHERE last_slot < ?)", cutoff.GetSlot()},
		{"DELETE FROM buckets WHERE last_slot < ?", cutoff.GetSlot()},
	} {
		if err := s.database.executeStatement(statement.query, statement.argument); err != nil {
			return err
		}
	}
	if err := s.commitTransaction(); err != nil {
		return err
	}
	var volume uint32
	used := map[uint32]bool{}
	if err := s.database.scanRows("SELECT DISTINCT volume FROM blocks", nil, func() error { used[volume] = true; return nil }, &volume); err != nil {
		return err
	}
	return errors.Join(s.updateHistoryStart(), s.files.DeleteUnused(used))
}
