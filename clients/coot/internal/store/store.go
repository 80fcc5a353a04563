// Package store is the node's disk: a chain.Store of append-only block files, their transfer index,
// state snapshots and a bbolt table with its journal, and the log of held transfers.
package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
	"puddlewick.example/puddlewick/clients/coot/internal/transferindex"
)

// Store implements chain.Store.
type Store struct {
	*journal
	*snapshots
	// Held is the log of held transfers, and Chunks has the chunks of an unfinished checkpoint sync.
	Held   *HeldLog
	Chunks *ChunkFiles

	lock           *flock.Flock
	chainDirectory string
	exit           func(error)
	blocks         *recordlog.Log
	index          *transferindex.Index
	// pendingRows has the store's own changes of the table until the next Commit. The chain's write lock guards it.
	pendingRows map[string][]byte
	// committedEnd is the end of the block log at the previous run's last commit.
	committedEnd recordlog.Position
	compaction   limits.Signal
	workers      sync.WaitGroup

	// pruneMutex guards the block volumes that MaintainFiles must delete, and those whose rows the next Commit must delete.
	pruneMutex                     sync.Mutex
	expiredVolumes, deletedVolumes []uint32
}

// Open locks a data directory and opens or creates its store. After an I/O error, exit is called and must not return.
func Open(directory string, exit func(error)) (*Store, error) {
	lock, err := claimDirectory(directory)
	if err != nil {
		return nil, err
	}
	s := &Store{lock: lock, chainDirectory: filepath.Join(directory, "chain"), exit: exit, compaction: limits.NewSignal(), pendingRows: map[string][]byte{}}
	if err := s.openFiles(directory); err != nil {
		return nil, errors.Join(err, s.lock.Unlock())
	}
	s.workers.Go(func() {
		for range s.saveSignal {
			s.limitPendingMemory()
		}
	})
	s.workers.Go(func() {
		for range s.compaction {
			s.checkIndex(s.index.CompactRuns())
		}
	})
	s.workers.Go(func() {
		for range s.flushSignal {
			s.flushRows()
		}
	})
	return s, nil
}

func (s *Store) openFiles(directory string) error {
	formatPath := filepath.Join(directory, "format")
	storedVersion, err := readFormat(formatPath)
	if err != nil {
		return err
	}
	s.Held, err = openHeldLog(filepath.Join(directory, "held"), storedVersion >= manifestFormatVersion, s.exit)
	if err != nil {
		return err
	}
	if storedVersion < formatVersion {
		if err := writeFormat(formatPath); err != nil {
			return err
		}
	}
	return s.ExplainDamage(s.openChain())
}

func (s *Store) openChain() error {
	names, err := pagefile.OpenDirectory(s.chainDirectory)
	if err != nil {
		return err
	}
	// The table is created before the directory of blocks.
	s.journal, err = openJournal(s.chainDirectory, slices.Contains(names, "blocks"), s.Fail)
	if err != nil {
		return err
	}
	s.Chunks = &ChunkFiles{filepath.Join(s.chainDirectory, "chunks"), s.failOnError}
	s.snapshots, err = openSnapshots(filepath.Join(s.chainDirectory, "snapshots"), s.failOnError)
	if err == nil {
		err = errors.Join(s.openBlocks(), pagefile.SyncDirectory(s.chainDirectory))
	}
	if err != nil {
		return errors.Join(err, s.closeJournal())
	}
	return nil
}

// ExplainDamage adds the remedy to an error about damaged chain data.
func (s *Store) ExplainDamage(err error) error {
	if errors.Is(err, pagefile.ErrDamaged) {
		return fmt.Errorf("%w; delete %s to sync again, which keeps the held transfers", err, s.chainDirectory)
	}
	var failure *os.PathError
	if pagefile.IsUnreadable(err) && errors.As(err, &failure) && strings.HasPrefix(failure.Path, s.chainDirectory) {
		return fmt.Errorf("%w; make the file readable and start again, or delete %s to sync again, which keeps the held transfers", err, s.chainDirectory)
	}
	return err
}

// Fail implements chain.Store.
func (s *Store) Fail(err error) { s.exit(fmt.Errorf("NODE-STORE-2: %w", s.ExplainDamage(err))) }

func (s *Store) failOnError(err error) {
	if err != nil {
		s.Fail(err)
	}
}

// GetUsage reports the collections in memory.
func (s *Store) GetUsage(blockLimit, stateBytes int) []limits.Usage {
	return []limits.Usage{
		s.index.GetUsage(uint64(blockLimit)), s.getUsage(),
		limits.CountUsage("snapshot_queue", len(s.listPendingSnapshots()), chain.MaxPendingSnapshots, stateBytes),
	}
}

// MaintainFiles implements chain.Store.
func (s *Store) MaintainFiles() {
	s.flushRows()
	s.deleteExpiredVolumes()
	s.SyncSnapshots()
	s.compaction.Notify()
}

// Close waits for the background work and closes the files. Like a crash, it drops what waits for MaintainFiles.
// No other method may be running or be called afterwards.
func (s *Store) Close() error {
	close(s.compaction)
	close(s.saveSignal)
	close(s.flushSignal)
	s.workers.Wait()
	return errors.Join(s.closeJournal(), s.index.Close(), s.blocks.Close(), s.Held.close(), s.lock.Unlock())
}
