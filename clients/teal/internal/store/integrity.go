package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// The database and the register commitsName both count the commits. The register is written second, so a
// lower count in the database shows that it, or the end of its write-ahead log, is lost (NODE-STORE-3).
const (
	commitsName        = "commits"
	settingCommitCount = "commit_count"
)

// checkSmallTables compares the tables that do not grow with each block with their indices. Reads of the
// other tables check their own results, so that a start takes no time for each block.
func (s *Store) checkSmallTables() error {
	for _, table := range []string{"settings", "handoffs", "buckets", "counted_epochs"} {
		results, err := queryColumn[string](s.database, fmt.Sprintf("PRAGMA integrity_check(%s)", table))
		if err != nil {
			return err
		}
		if !slices.Equal(results, []string{"ok"}) {
			return fmt.Errorf("%w: table=%s of %s: %q", durable.ErrDamaged, table, databaseName, results)
		}
	}
	return nil
}

func (s *Store) loadCommitCount() error {
	register, expectedCount, err := durable.OpenRegister[uint64](filepath.Join(s.directory, commitsName))
	if err != nil {
		return err
	}
	s.commits = register
	storedCount, err := getSetting[uint64](s, settingCommitCount)
	if err == nil {
		s.commitCount = *storedCount
	} else if !errors.Is(err, chain.ErrNotFound) {
		return err
	}
	switch {
	case expectedCount == nil && s.commitCount > 1: // A crash in the first commit leaves no register.
		return fmt.Errorf("%w: the files %s.0 and %[2]s.1 are missing, although commit_count=%d", durable.ErrDamaged, commitsName, s.commitCount)
	case expectedCount != nil && s.commitCount < *expectedCount:
		return fmt.Errorf("%w: %s has commit_count=%d, expected at least %d", durable.ErrDamaged, databaseName, s.commitCount, *expectedCount)
	}
	// A crash may have left the last commit uncounted, and the node is about to report its content.
	return register.Write(s.commitCount)
}

func (s *Store) commitAndCount() error {
	if err := s.files.Sync(); err != nil {
		return err
	}
	s.commitCount++
	if err := s.putSetting(settingCommitCount, &s.commitCount); err != nil {
		return err
	}
	if err := s.database.commitTransaction(); err != nil {
		return err
	}
	return s.commits.Write(s.commitCount)
}

// checkEmpty fails if a store without an identity has more than an interrupted first start leaves.
func (s *Store) checkEmpty() error {
	ids, err := queryColumn[int64](s.database, "SELECT id FROM blocks LIMIT 1")
	if err != nil {
		return err
	}
	hasLaterState := slices.ContainsFunc(slices.Concat(s.getCheckpoints(), s.getHeads()), func(file *snapshotFile) bool { return file.Header.Height > 0 })
	if len(ids) > 0 || hasLaterState {
		return fmt.Errorf("%w: %s lacks the genesis, although the store has blocks or states", durable.ErrDamaged, databaseName)
	}
	return nil
}

// checkRootAbsent confirms that a block which the primary index lacks is not stored.
func (s *Store) checkRootAbsent(root types.Root) error {
	ids, err := queryColumn[int64](s.database, "SELECT id FROM blocks INDEXED BY redundant_block_roots WHERE root = ?", root[:])
	if len(ids) > 0 {
		return fmt.Errorf("%w: an index lacks the stored block_root=%#x", durable.ErrDamaged, root)
	}
	return err
}

// checkNoneSkipped confirms the claim of the index of finalized blocks that header is the first stored one from first on.
func (s *Store) checkNoneSkipped(first types.Position, header *types.BlockHeader) error {
	if header.Position == first {
		return nil
	}
	parent, err := s.getEntry(header.ParentRoot)
	switch isMissing := errors.Is(err, chain.ErrNotFound); {
	case isMissing && !header.Position.IsAfter(s.GetHistoryStart().Oldest):
		return nil
	case isMissing, err == nil && !parent.Signed.Header.Position.IsBefore(first):
		return fmt.Errorf("%w: the index of finalized blocks lacks the parent of position=%d", durable.ErrDamaged, header.Position)
	}
	return err
}
