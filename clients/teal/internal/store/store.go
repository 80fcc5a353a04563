// Package store keeps a node's chain data on disk: blocks in append-only files, states in snapshot
// files, and everything that locates or describes them in SQLite. A Store is safe for concurrent use.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/clients/teal/internal/blockfile"
	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	clientName   = "teal"
	databaseName = "chain.sqlite"
)

// HeldDirectoryName is the subdirectory of a data directory that package heldlog uses.
const HeldDirectoryName = "held"

// Identity is what a node keeps of its genesis, so that a restart does not compute it again.
type Identity struct {
	Config types.Config
	Header types.BlockHeader
	Set    []types.SetEntry `max:"32768"`
}

// Store is one data directory. It implements chain.Store and chain.Archive.
type Store struct {
	*sharedStore
	isolatesReads bool
}

// sharedStore is the state that all handles of a Store share.
type sharedStore struct {
	*snapshots
	directory     string
	lock          *flock.Flock
	historyStart  atomic.Pointer[HistoryStart]
	retentionSlot atomic.Uint64

	damagedBlockCount atomic.Int64

	mutex        sync.Mutex // Guards the fields below.
	database     *database
	files        *blockfile.Files
	identity     *Identity
	index        indexBuffer
	commits      *durable.Register[uint64]
	commitCount  uint64
	retainEpochs uint64
	// finalizedPosition and finalizedHorizon are those of the committed finality.
	finalizedPosition, finalizedHorizon types.Position
}

// Open locks a data directory, and creates it if need be.
func Open(directory string) (*Store, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	s := &Store{sharedStore: &sharedStore{directory: directory, lock: flock.New(filepath.Join(directory, lockName))}}
	s.index.jitterRows = rand.IntN(flushRows)
	if isLocked, err := s.lock.TryLock(); err != nil || !isLocked {
		return nil, fmt.Errorf("lock datadir=%s (NODE-STORE-1): %w", directory, cmp.Or(err, errors.New("another process holds the lock")))
	}
	if err := s.loadContents(); err != nil {
		return nil, errors.Join(fmt.Errorf("open datadir=%s: %w", directory, err), s.releaseFiles())
	}
	return s, nil
}

func (s *Store) loadContents() (err error) {
	if err := claimDirectory(s.directory); err != nil {
		return err
	}
	if err := syncDirectory(s.directory); err != nil {
		return err
	}
	s.database, err = openDatabase(filepath.Join(s.directory, databaseName))
	if err != nil {
		return err
	}
	if err := s.migrateSchema(); err != nil {
		return err
	}
	if err := cmp.Or(s.checkSmallTables(), s.loadCommitCount()); err != nil {
		return err
	}
	s.files, err = blockfile.Open(filepath.Join(s.directory, "blocks"))
	if err != nil {
		return err
	}
	s.snapshots, err = openSnapshots(filepath.Join(s.directory, "states"))
	if err != nil {
		return err
	}
	s.identity, err = getSetting[Identity](s, "identity")
	if errors.Is(err, chain.ErrNotFound) {
		if err := s.checkEmpty(); err != nil {
			return err
		}
		// The genesis state may be left from an interrupted start.
		return s.deleteCheckpoints(func(int, *snapshotFile) bool { return true })
	} else if err != nil {
		return err
	}
	finality, err := s.GetFinality()
	if err == nil {
		err = s.noteFinality(finality)
	}
	if errors.Is(err, chain.ErrNotFound) {
		return fmt.Errorf("%w: %s lacks the finalized block", durable.ErrDamaged, databaseName)
	} else if err != nil {
		return err
	}
	// A crash may have come between the state of a later checkpoint and the record that finalizes it.
	epochStart := s.identity.Config.GetEpochStart(finality.Horizon)
	return errors.Join(s.deleteCheckpoints(func(_ int, file *snapshotFile) bool { return file.Header.Position.IsAfter(epochStart) }),
		s.updateHistoryStart(), s.loadIndexBuffer())
}

// WithIsolatedReads returns a handle on which a failed read of a block, header or record leaves the store usable.
func (s *Store) WithIsolatedReads() *Store { return &Store{s.sharedStore, true} }

// lockForRead takes the mutex. SQLite discards the open transaction when a read meets a corrupt or unreadable
// page, so an isolated read commits it first.
func (s *Store) lockForRead() (unlock func()) {
	s.mutex.Lock()
	if !s.isolatesReads {
		return s.mutex.Unlock
	}
	commitErr := s.commitTransaction()
	return func() {
		s.database.failure = commitErr
		s.mutex.Unlock()
	}
}

func getSetting[T any](s *Store, name string) (*T, error) {
	return queryFirst[T](s.database, "SELECT value FROM settings WHERE name = ?", name)
}

func (s *Store) putSetting(name string, pointer any) error {
	return s.database.executeStatement("INSERT OR REPLACE INTO settings VALUES (?, ?)", name, durable.Seal(pointer))
}

// GetSetting returns a stored value, or chain.ErrNotFound.
func GetSetting[T any](s *Store, name string) (*T, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return getSetting[T](s, name)
}

// PutSetting stores *pointer under name. It is durable after Sync.
func (s *Store) PutSetting(name string, pointer any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.putSetting(name, pointer)
}

// GetIdentity returns the stored genesis, or nil for an empty store.
func (s *Store) GetIdentity() *Identity {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.identity
}

// SetIdentity stores the genesis. The Reset that follows makes it durable.
func (s *Store) SetIdentity(identity *Identity) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.identity = identity
	return s.putSetting("identity", identity)
}

// GetFinality implements chain.Archive.
func (s *Store) GetFinality() (*chain.Finality, error) {
	return GetSetting[chain.Finality](s, "finality")
}

// PutHighestCertificate implements chain.Store.
func (s *Store) PutHighestCertificate(certificate *types.Certificate) error {
	return s.PutSetting("highest_certificate", certificate)
}

// GetHighestCertificate implements chain.Archive.
func (s *Store) GetHighestCertificate() (*types.Certificate, error) {
	return GetSetting[types.Certificate](s, "highest_certificate")
}

// Sync makes every write so far durable, except snapshots.
func (s *Store) Sync() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.commitTransaction()
}

// commitTransaction makes the open transaction durable. After a failure no read succeeds, since it could see that transaction.
func (s *Store) commitTransaction() error {
	if s.database.inTransaction && s.database.failure == nil {
		s.database.failure = s.commitAndCount()
	}
	return s.database.failure
}

// Close syncs and releases the directory.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(s.commitTransaction(), s.releaseFiles())
}

// releaseFiles closes the files without committing, as a crash does.
func (s *Store) releaseFiles() (err error) {
	if s.files != nil {
		err = s.files.Close()
	}
	if s.database != nil {
		err = errors.Join(err, s.database.closeConnection())
	}
	return errors.Join(err, s.lock.Unlock())
}
