package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"runtime/debug"
	"sync"

	"go.etcd.io/bbolt"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

var bucketName = []byte("chain")

// table is a chain.Table on one bbolt write transaction that stays open between commits, so an import costs
// it no fsync. bbolt checks only its meta pages, so each value ends in a checksum of its key and content.
type table struct {
	database *bbolt.DB
	fail     func(error)

	mutex       sync.Mutex
	transaction *bbolt.Tx
	bucket      *bbolt.Bucket
}

func openTable(path string, fail func(error)) (opened *table, err error) {
	defer recoverDamage(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{FreelistType: bbolt.FreelistMapType})
	if _, isSystemError := errors.AsType[*fs.PathError](err); isSystemError {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("open %s: %w: %w", path, err, pagefile.ErrDamaged)
	}
	opened = &table{database: database, fail: fail}
	if err := opened.begin(); err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	if err == nil && info.Size() < opened.transaction.Size() {
		err = fmt.Errorf("%s has %d bytes, expected at least %d: %w", path, info.Size(), opened.transaction.Size(), pagefile.ErrDamaged)
	}
	return opened, err
}

// recoverDamage turns bbolt's panic on a damaged page, or the fault from a page past the end of its mapped file, into an error.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the chain table: %v: %w", cause, pagefile.ErrDamaged)
	}
}

func (t *table) begin() (err error) {
	if t.transaction, err = t.database.Begin(true); err == nil {
		t.bucket, err = t.transaction.CreateBucketIfNotExists(bucketName)
	}
	return err
}

// use runs one operation under the lock.
func (t *table) use(operation func() error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := func() (err error) {
		defer recoverDamage(&err)
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		return operation()
	}()
	if err != nil {
		t.fail(fmt.Errorf("%s: %w", t.database.Path(), err))
	}
}

// find returns copies of the key and the checked value that locate returns.
func (t *table) find(locate func() (key, stored []byte)) (key, value []byte) {
	t.use(func() error {
		foundKey, stored := locate()
		if stored == nil {
			return nil
		}
		length := len(stored) - crc32.Size
		if length < 0 || binary.LittleEndian.Uint32(stored[length:]) != pagefile.ComputeChecksum(foundKey, stored[:length]) {
			return fmt.Errorf("key=%x has a wrong checksum: %w", foundKey, pagefile.ErrDamaged)
		}
		key, value = bytes.Clone(foundKey), bytes.Clone(stored[:length])
		return nil
	})
	return key, value
}

func (t *table) Get(key []byte) []byte {
	_, value := t.find(func() ([]byte, []byte) { return key, t.bucket.Get(key) })
	return value
}

func (t *table) FindAtOrAfter(key []byte) (foundKey, value []byte) {
	return t.find(func() ([]byte, []byte) { return t.bucket.Cursor().Seek(key) })
}

func (t *table) FindAtOrBefore(key []byte) (foundKey, value []byte) {
	return t.find(func() ([]byte, []byte) {
		cursor := t.bucket.Cursor()
		if first, _ := cursor.First(); first == nil || bytes.Compare(first, key) > 0 {
			return nil, nil
		}
		found, stored := cursor.Seek(key)
		if found == nil {
			return cursor.Last()
		}
		// Prev returns nil on a leaf that this transaction has emptied. A smaller key exists, so the loop ends.
		for found == nil || bytes.Compare(found, key) > 0 {
			found, stored = cursor.Prev()
		}
		return found, stored
	})
}

func (t *table) Put(key, value []byte) {
	stored := binary.LittleEndian.AppendUint32(bytes.Clone(value), pagefile.ComputeChecksum(key, value))
	t.use(func() error { return t.bucket.Put(key, stored) })
}

func (t *table) Delete(key []byte) { t.use(func() error { return t.bucket.Delete(key) }) }

func (t *table) commitTransaction() {
	t.use(func() error {
		if err := t.transaction.Commit(); err != nil {
			return err
		}
		return t.begin()
	})
}

func (t *table) closeTable() error { return errors.Join(t.transaction.Rollback(), t.database.Close()) }
