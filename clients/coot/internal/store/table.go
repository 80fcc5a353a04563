package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

var bucketName, commitCountKey = []byte("chain"), []byte("#commits")

// table is a chain.Table in bbolt. bbolt checks only its meta pages, so each value ends in a checksum of its key and content.
type table struct {
	database *bbolt.DB
	// commitCount is the row commitCountKey when the table was opened: the number of the journal's commits that it has.
	commitCount uint64
	fail        func(error)
	// failOperation replaces fail for an error within a transaction.
	failOperation func(error)
}

// openTable opens the table of a directory. It creates an empty one only if isRequired is false.
func openTable(directory string, isRequired bool, fail func(error)) (opened *table, err error) {
	defer recoverDamage(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	path := filepath.Join(directory, "table.db")
	if err := rewriteMetaPages(path); err != nil {
		return nil, err
	}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{FreelistType: bbolt.FreelistMapType})
	if _, isSystemError := errors.AsType[*fs.PathError](err); isSystemError {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("open %s: %w: %w", path, err, pagefile.ErrDamaged)
	}
	opened = &table{database: database, fail: fail, failOperation: fail}
	if err := database.Update(func(transaction *bbolt.Tx) error { return opened.openBucket(transaction, isRequired) }); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return opened, nil
}

// rewriteMetaPages makes the last commit durable even if the previous run ended because its fsync failed.
func rewriteMetaPages(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pagefile.RewriteRange(file, 0, 2*int64(os.Getpagesize())), file.Close())
}

// openBucket refuses a table that is cut or empty (NODE-STORE-3).
func (t *table) openBucket(transaction *bbolt.Tx, isRequired bool) error {
	path := t.database.Path()
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.Size() < transaction.Size() {
		return fmt.Errorf("%s has %d bytes, expected at least %d: %w", path, info.Size(), transaction.Size(), pagefile.ErrDamaged)
	}
	if isRequired && transaction.Bucket(bucketName) == nil {
		return fmt.Errorf("%s is missing, is empty or lacks bucket=%q: %w", path, bucketName, pagefile.ErrDamaged)
	}
	bucket, err := transaction.CreateBucketIfNotExists(bucketName)
	if err != nil {
		return err
	}
	if stored := bucket.Get(commitCountKey); stored != nil {
		if err := checkRow(commitCountKey, stored); err != nil {
			return err
		}
		t.commitCount = binary.BigEndian.Uint64(stored)
	}
	return nil
}

// recoverDamage turns bbolt's panic on a damaged page, or the fault from a page past the end of its mapped file, into an error.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the chain table: %v: %w", cause, pagefile.ErrDamaged)
	}
}

// useBucket runs an operation in a transaction of transact, which is DB.View or DB.Update.
// A failure to begin the transaction is always fatal: bbolt panics with its locks held, so every later transaction would block.
func (t *table) useBucket(transact func(func(*bbolt.Tx) error) error, operation func(*bbolt.Bucket) error) {
	fail := t.fail
	err := func() (err error) {
		defer recoverDamage(&err)
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		return transact(func(transaction *bbolt.Tx) error {
			fail = t.failOperation
			return operation(transaction.Bucket(bucketName))
		})
	}()
	if err != nil {
		fail(fmt.Errorf("%s: %w", t.database.Path(), err))
	}
}

// findRow returns a copy of the row that choose selects from the cursor, which is at the first row from key on.
// Unless that has the key, it checks the rows on both sides, because a damaged key must not read as absent.
func (t *table) findRow(key []byte, choose func(cursor *bbolt.Cursor, found, stored []byte) ([]byte, []byte)) (row chain.Row) {
	t.useBucket(t.database.View, func(bucket *bbolt.Bucket) error {
		cursor := bucket.Cursor()
		found, stored := cursor.Seek(key)
		if !bytes.Equal(found, key) {
			if err := checkNeighbours(bucket.Cursor(), key); err != nil {
				return err
			}
		}
		found, stored = choose(cursor, found, stored)
		if err := checkRow(found, stored); err != nil || found == nil {
			return err
		}
		row = chain.Row{Key: bytes.Clone(found), Value: bytes.Clone(stored[:len(stored)-crc32.Size])}
		return nil
	})
	return row
}

// checkRow accepts a nil key.
func checkRow(key, stored []byte) error {
	length := len(stored) - crc32.Size
	if key != nil && (length < 0 || binary.LittleEndian.Uint32(stored[length:]) != pagefile.ComputeChecksum(key, stored[:length])) {
		return fmt.Errorf("key=%x has a wrong checksum: %w", key, pagefile.ErrDamaged)
	}
	return nil
}

func checkNeighbours(cursor *bbolt.Cursor, missingKey []byte) error {
	next, nextStored := cursor.Seek(missingKey)
	previous, previousStored := seekPrevious(cursor, next)
	if next != nil && bytes.Compare(next, missingKey) < 0 || previous != nil && bytes.Compare(previous, missingKey) >= 0 {
		return fmt.Errorf("the rows around key=%x are out of order: %w", missingKey, pagefile.ErrDamaged)
	}
	return errors.Join(checkRow(next, nextStored), checkRow(previous, previousStored))
}

// seekPrevious returns the row before the cursor's key, which is nil past the last row.
func seekPrevious(cursor *bbolt.Cursor, key []byte) (previous, stored []byte) {
	if key == nil {
		return cursor.Last()
	}
	return cursor.Prev()
}

// newReader returns the same table, whose failed reads call fail unless no further read is possible.
func (t *table) newReader(fail func(error)) *table {
	return &table{database: t.database, fail: t.fail, failOperation: fail}
}

func (t *table) Get(key []byte) []byte {
	return t.findRow(key, func(_ *bbolt.Cursor, found, stored []byte) ([]byte, []byte) {
		if !bytes.Equal(found, key) {
			return nil, nil
		}
		return found, stored
	}).Value
}

func (t *table) FindNext(key []byte, direction chain.Direction) chain.Row {
	return t.findRow(key, func(cursor *bbolt.Cursor, found, stored []byte) ([]byte, []byte) {
		switch {
		case direction == chain.Descending:
			return seekPrevious(cursor, found)
		case bytes.Equal(found, key):
			return cursor.Next()
		}
		return found, stored
	})
}

// writeRows durably applies the rows of the journal up to commitCount.
func (t *table) writeRows(rows []chain.Row, commitCount uint64) {
	rows = append(slices.Clip(rows), chain.Row{Key: commitCountKey, Value: binary.BigEndian.AppendUint64(nil, commitCount)})
	t.useBucket(t.database.Update, func(bucket *bbolt.Bucket) (err error) {
		for _, row := range rows {
			if row.Value == nil {
				err = bucket.Delete(row.Key)
			} else {
				err = bucket.Put(row.Key, binary.LittleEndian.AppendUint32(slices.Clip(row.Value), pagefile.ComputeChecksum(row.Key, row.Value)))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
