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
	"slices"

	"go.etcd.io/bbolt"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

var bucketName = []byte("chain")

// table is a chain.Table in bbolt. bbolt checks only its meta pages, so each value ends in a checksum of its key and content.
type table struct {
	database *bbolt.DB
	fail     func(error)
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
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return &table{database, fail}, database.Update(func(transaction *bbolt.Tx) error {
		if info.Size() < transaction.Size() {
			return fmt.Errorf("%s has %d bytes, expected at least %d: %w", path, info.Size(), transaction.Size(), pagefile.ErrDamaged)
		}
		_, err := transaction.CreateBucketIfNotExists(bucketName)
		return err
	})
}

// recoverDamage turns bbolt's panic on a damaged page, or the fault from a page past the end of its mapped file, into an error.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the chain table: %v: %w", cause, pagefile.ErrDamaged)
	}
}

// useBucket runs an operation in a transaction of transact, which is DB.View or DB.Update.
func (t *table) useBucket(transact func(func(*bbolt.Tx) error) error, operation func(*bbolt.Bucket) error) {
	err := func() (err error) {
		defer recoverDamage(&err)
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		return transact(func(transaction *bbolt.Tx) error { return operation(transaction.Bucket(bucketName)) })
	}()
	if err != nil {
		t.fail(fmt.Errorf("%s: %w", t.database.Path(), err))
	}
}

// findRow returns copies of the key and the checked value that locate returns.
func (t *table) findRow(locate func(*bbolt.Bucket) (key, stored []byte)) (row chain.Row) {
	t.useBucket(t.database.View, func(bucket *bbolt.Bucket) error {
		key, stored := locate(bucket)
		if stored == nil {
			return nil
		}
		length := len(stored) - crc32.Size
		if length < 0 || binary.LittleEndian.Uint32(stored[length:]) != pagefile.ComputeChecksum(key, stored[:length]) {
			return fmt.Errorf("key=%x has a wrong checksum: %w", key, pagefile.ErrDamaged)
		}
		row = chain.Row{Key: bytes.Clone(key), Value: bytes.Clone(stored[:length])}
		return nil
	})
	return row
}

func (t *table) Get(key []byte) []byte {
	return t.findRow(func(bucket *bbolt.Bucket) ([]byte, []byte) { return key, bucket.Get(key) }).Value
}

func (t *table) FindNext(key []byte, direction chain.Direction) chain.Row {
	return t.findRow(func(bucket *bbolt.Bucket) ([]byte, []byte) {
		cursor := bucket.Cursor()
		found, stored := cursor.Seek(key)
		switch {
		case direction == chain.Descending && found == nil:
			return cursor.Last()
		case direction == chain.Descending:
			return cursor.Prev()
		case bytes.Equal(found, key):
			return cursor.Next()
		}
		return found, stored
	})
}

func (t *table) writeRows(rows []chain.Row) {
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
