package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// migrateFormat converts a store of an earlier format. Each step can be repeated after a crash.
func (s *Store) migrateFormat() error {
	version := *cmp.Or(loadValue[uint64](s, []byte{keyVersion}), new(uint64))
	if version > formatVersion {
		return fmt.Errorf("the store in %s has format version=%d, expected at most %d", s.Directory, version, formatVersion)
	}
	if version == formatVersion {
		return nil
	}
	s.indexProofSlots()
	s.Write(func(batch *Batch) {
		batch.migrateAddressBook()
		s.checkError("delete a range", batch.batch.DeleteRange(makeKey(prefixFinalization), makeKey(prefixFinalization+1), nil))
		batch.putValue([]byte{keyVersion}, new(uint64(formatVersion)))
	})
	// An earlier program must refuse the store before that has content which it would ignore.
	s.checkError("fsync the format version", s.db.LogData(nil, pebble.Sync))
	return nil
}

// indexProofSlots adds the keys of prefixProofSlot for the stored records.
func (s *Store) indexProofSlots() {
	const maxBatchKeys = 4096
	for start := makeKey(prefixRecord); start != nil; {
		s.Write(func(batch *Batch) {
			first := start
			start = nil
			s.scanKeys(first, func(key, value []byte) bool {
				if batch.batch.Count() == maxBatchKeys {
					start = slices.Clone(key)
					return false
				}
				batch.putProofSlot(key, decodeValue[types.FinalizedRecord](s, value))
				return true
			})
		})
	}
}

// migrateAddressBook turns the records of format version 1 into unconfirmed entries.
func (b *Batch) migrateAddressBook() {
	type version1Book struct {
		Records []struct {
			PublicKey   types.EdKey
			Member      uint64
			PeerAddress []byte `limit:"128"`
		} `limit:"2048"`
	}
	old := loadValue[version1Book](b.store, []byte{keyVersion1Book})
	if old == nil {
		return
	}
	var book addressBook
	for _, record := range old.Records {
		entry := wire.PeerEntry{PublicKey: record.PublicKey, Member: record.Member, PeerAddress: record.PeerAddress}
		book.Entries = append(book.Entries, addressbook.SavedEntry{Entry: entry, Reporter: record.Member})
	}
	b.putValue([]byte{keyAddressBook}, &book)
	b.deleteKey([]byte{keyVersion1Book})
}
