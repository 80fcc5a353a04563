package store

import (
	"cmp"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// formatVersion covers the database, the block files and the snapshots (NODE-STORE-1). Version 3 may
// have states and undo logs of the extended shape; those of version 2 decode unchanged. Version 4 counts its
// commits, and has two redundant indices and the times of finalization. Version 5 orders blocks and records by position,
// counts epochs in the place of those times, and may have states and undo logs of the ledger shape.
const formatVersion = 5

// SettingAddressBook names the stored addressbook.Saved.
const SettingAddressBook = "address_book"

// schema is that of format version 2.
// In blocks, effects is NULL exactly for finalized blocks, and has_parent is 0 for a finalized block
// whose parent the store lacks.
var schema = []string{
	`CREATE TABLE settings (name TEXT PRIMARY KEY, value BLOB NOT NULL)`,
	`CREATE TABLE blocks (id INTEGER PRIMARY KEY AUTOINCREMENT, root BLOB NOT NULL UNIQUE, slot INTEGER NOT NULL,
		segment INTEGER NOT NULL, has_parent INTEGER NOT NULL, entry BLOB NOT NULL, effects BLOB)`,
	`CREATE UNIQUE INDEX finalized_blocks ON blocks (slot) WHERE effects IS NULL`,
	`CREATE INDEX unfinalized_blocks ON blocks (id) WHERE effects IS NOT NULL`,
	`CREATE INDEX gaps ON blocks (slot) WHERE has_parent = 0`,
	`CREATE TABLE records (source_slot INTEGER, boundary INTEGER, record BLOB NOT NULL, PRIMARY KEY (source_slot, boundary))`,
	`CREATE TABLE handoffs (set_number INTEGER PRIMARY KEY, record BLOB NOT NULL)`,
	`CREATE TABLE buckets (bucket INTEGER PRIMARY KEY, row_count INTEGER NOT NULL, last_slot INTEGER NOT NULL)`,
	`CREATE TABLE senders (bucket INTEGER, sender INTEGER, last_nonce INTEGER, slot INTEGER, first_nonce INTEGER,
		PRIMARY KEY (bucket, sender, last_nonce, slot, first_nonce)) WITHOUT ROWID`,
}

// The last statement lets compaction find the orphaned blocks that version 2 never freed.
var version3Statements = []string{
	`CREATE INDEX segment_blocks ON blocks (segment)`,
	`CREATE TABLE sparse_segments (segment INTEGER PRIMARY KEY)`,
	`DELETE FROM settings WHERE name = 'peers'`,
	`WITH RECURSIVE numbers (segment) AS (SELECT 0 UNION ALL SELECT segment + 1 FROM numbers WHERE segment < (SELECT max(segment) FROM blocks))
		INSERT INTO sparse_segments SELECT segment FROM numbers`,
}

// SQLite has no checksums, and a lookup cannot tell a damaged index entry from an absent one. Where nothing
// else would contradict the result, the store therefore repeats the lookup in a second index.
var version4Statements = []string{
	`CREATE INDEX redundant_block_roots ON blocks (root)`,
	`CREATE INDEX redundant_record_slots ON records (source_slot, boundary)`,
	`CREATE TABLE finality_times (clock_slot INTEGER PRIMARY KEY, entry BLOB NOT NULL)`,
}

// Encoded positions do not sort as integers, so every comparison uses their order (POSITION-3). That of a block is
// a virtual column, which rewrites no row. The slots of older stores are plain positions.
var version5Statements = []string{
	`ALTER TABLE blocks RENAME COLUMN segment TO volume`,
	`ALTER TABLE sparse_segments RENAME COLUMN segment TO volume`,
	`ALTER TABLE sparse_segments RENAME TO sparse_volumes`,
	`DROP INDEX finalized_blocks`,
	`DROP INDEX gaps`,
	`ALTER TABLE blocks RENAME COLUMN slot TO position`,
	`ALTER TABLE blocks ADD COLUMN position_order INTEGER AS (iif(position < 1 << 39, 128 * position, position - (1 << 39))) VIRTUAL`,
	`CREATE UNIQUE INDEX finalized_blocks ON blocks (position_order) WHERE effects IS NULL`,
	`CREATE INDEX gaps ON blocks (position_order) WHERE has_parent = 0`,
	`ALTER TABLE senders RENAME COLUMN slot TO position`,
	`ALTER TABLE records RENAME TO plain_records`,
	`CREATE TABLE records (source_order INTEGER, horizon_order INTEGER, record BLOB NOT NULL, PRIMARY KEY (source_order, horizon_order))`,
	`INSERT INTO records SELECT 128 * source_slot, 128 * boundary, record FROM plain_records`,
	`DROP TABLE plain_records`,
	`CREATE INDEX redundant_record_slots ON records (source_order, horizon_order)`,
	`DROP TABLE finality_times`,
	`CREATE TABLE counted_epochs (epoch INTEGER PRIMARY KEY, entry BLOB NOT NULL)`,
}

// version2Peers is the address book of format version 2.
type version2Peers struct {
	Records []struct {
		PublicKey   types.EdKey
		Member      uint64
		PeerAddress []byte `max:"128"`
	} `max:"65536"`
}

// migrateSchema creates or upgrades the database in one transaction.
func (s *Store) migrateSchema() error {
	versions, err := queryColumn[int](s.database, "PRAGMA user_version")
	if err != nil || versions[0] == formatVersion {
		return err
	}
	storedVersion := versions[0]
	if storedVersion != 0 && (storedVersion < 2 || storedVersion > formatVersion) {
		return fmt.Errorf("format_version=%d, expected 2 to %d (NODE-STORE-1)", storedVersion, formatVersion)
	}
	for _, migration := range []struct {
		version int
		apply   func() error
	}{
		{2, func() error { return s.executeAll(schema) }},
		{3, s.migrateAddressBook},
		{3, func() error { return s.executeAll(version3Statements) }},
		{4, func() error { return s.executeAll(version4Statements) }},
		{5, func() error { return s.executeAll(version5Statements) }},
		{5, s.countStoredEpochs},
	} {
		if migration.version <= storedVersion {
			continue
		}
		if err := migration.apply(); err != nil {
			return fmt.Errorf("migrate to format_version=%d: %w", migration.version, err)
		}
	}
	return cmp.Or(s.database.executeStatement(fmt.Sprintf("PRAGMA user_version = %d", formatVersion)), s.database.commitTransaction())
}

func (s *Store) executeAll(statements []string) error {
	for _, statement := range statements {
		if err := s.database.executeStatement(statement); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) migrateAddressBook() error {
	old, err := getSetting[version2Peers](s, "peers")
	if errors.Is(err, chain.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	var saved addressbook.Saved
	for _, record := range old.Records {
		saved.Unconfirmed = append(saved.Unconfirmed, wire.PeerEntry{PublicKey: record.PublicKey, Member: record.Member, PeerAddress: record.PeerAddress})
	}
	return s.putSetting(SettingAddressBook, &saved)
}

// countStoredEpochs fills counted_epochs from the records. It skips a damaged one, which only keeps more history.
func (s *Store) countStoredEpochs() error {
	identity, err := getSetting[Identity](s, "identity")
	if errors.Is(err, chain.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	var sealed []byte
	entries := map[uint64]countedEpoch{}
	err = s.database.scanRows("SELECT record FROM records ORDER BY source_order DESC", nil, func() error {
		if record, err := durable.Unseal[types.FinalizedRecord](sealed); err == nil {
			entry := newCountedEpoch(&identity.Config, record)
			entries[entry.Epoch] = entry
		}
		return nil
	}, &sealed)
	for _, entry := range entries {
		err = cmp.Or(err, s.putCountedEpoch(entry))
	}
	return err
}
