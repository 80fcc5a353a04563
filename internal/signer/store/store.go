// Package store keeps a signer's files: the lock and the record (SIGNER-RECORD-1), and the
// signature log (SIGNER-LOG-1).
package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/keys"
)

// The names of the files in the data directory.
const (
	RecordFileName = "record"
	lockFileName   = "lock"
)

// ErrLocked reports that another process uses the data directory.
var ErrLocked = errors.New("another process holds the lock")

// Store is an open, locked data directory. It is not safe for concurrent use.
type Store struct {
	owner  Owner
	lock   *flock.Flock
	file   *os.File
	record protection.Record
	// writeErr is the first failed write. The file's content is unknown after it, so every later Save fails too.
	writeErr error
}

// Open locks directory and reads its record. It creates the directory and a zero record if they are missing.
func Open(directory string, owner Owner) (*Store, error) {
	if err := durable.EnsureDirectory(directory); err != nil {
		return nil, fmt.Errorf("create datadir: %w", err)
	}
	return lockAndOpen(directory, owner, (*Store).openRecord)
}

// OpenReadOnly locks directory and reads its existing record, also on a file system that refuses writes. Save fails.
func OpenReadOnly(directory string, owner Owner) (*Store, error) {
	return lockAndOpen(directory, owner, func(store *Store, path string) error { return store.readRecord(path, os.O_RDONLY) })
}

func lockAndOpen(directory string, owner Owner, openRecord func(store *Store, path string) error) (*Store, error) {
	store := &Store{owner: owner, lock: flock.New(filepath.Join(directory, lockFileName))}
	isLocked, err := store.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("SIGNER-RECORD-1: lock datadir %s: %w", directory, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("SIGNER-RECORD-1: lock datadir %s: %w", directory, ErrLocked)
	}
	path := filepath.Join(directory, RecordFileName)
	if err := openRecord(store, path); err != nil {
		return nil, errors.Join(fmt.Errorf("SIGNER-RECORD-1: %s: %w", path, err), store.Close())
	}
	return store, nil
}

func (s *Store) openRecord(path string) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		file, err := createRecordFile(path, encodeRecord(s.owner, protection.Record{}))
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil { // Its errors would have the temporary name.
			return err
		}
	}
	if err := s.readRecord(path, os.O_RDWR); err != nil {
		return err
	}
	// This also covers a file that was restored, or whose creator crashed before this step.
	return errors.Join(s.file.Sync(), keys.SyncDirectory(filepath.Dir(path)))
}

func (s *Store) readRecord(path string, openFlag int) (err error) {
	s.file, err = os.OpenFile(path, openFlag, 0)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(io.NewSectionReader(s.file, 0, sectorBytes))
	if err != nil {
		return err
	}
	s.record, err = decodeRecord(content, s.owner)
	return err
}

// createRecordFile renames a complete file into place, so that a crash leaves a record or none.
func createRecordFile(path string, content []byte) (*os.File, error) {
	temporaryPath := path + ".new"
	file, err := os.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	err = overwriteFile(file, content)
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func overwriteFile(file *os.File, content []byte) error {
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	return syncData(file)
}

// GetRecord returns the latest durable record.
func (s *Store) GetRecord() protection.Record { return s.record }

// Save raises the stored record to at least record, and returns once that is on stable storage.
//
// It overwrites the file in place: the record lies within one sector, which a disk writes whole or
// not at all. If a disk tears it even so, the checksum makes that a fatal error at the next start
// (journal/signer-record.md).
func (s *Store) Save(record protection.Record) error {
	if s.writeErr != nil {
		return s.writeErr
	}
	record.Merge(s.record)
	if err := overwriteFile(s.file, encodeRecord(s.owner, record)); err != nil {
		s.writeErr = fmt.Errorf("SIGNER-RECORD-1: write record: %w", err)
		return s.writeErr
	}
	s.record = record
	return nil
}

// Close releases the lock.
func (s *Store) Close() error {
	var err error
	if s.file != nil {
		err = s.file.Close()
	}
	return errors.Join(err, s.lock.Unlock())
}
