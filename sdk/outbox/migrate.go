package outbox

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Format version 1 is a bbolt database. These are its values, which are SSZ followed by a CRC-32.
type (
	identityV1 struct {
		FormatVersion uint64     `json:"format_version"`
		GenesisRoot   types.Root `json:"genesis_root"`
	}
	positionV1 struct {
		Slot  uint64 `json:"slot"`
		Index uint64 `json:"index"`
	}
	accountV1 struct {
		Nonce        uint64      `json:"nonce"`
		PreviousHash [8]byte     `json:"previous_hash"`
		Cursor       positionV1  `json:"cursor"`
		IsSender     bool        `json:"is_sender"`
		Member       uint64      `json:"member"`
		PublicKey    types.EdKey `json:"public_key"`
	}
	paymentV1 struct {
		UETR       UETR   `json:"uetr"`
		Sender     uint64 `json:"sender"`
		Recipient  uint64 `json:"recipient"`
		Amount     uint64 `json:"amount"`
		ExpirySlot uint64 `json:"expiry_slot"`
	}
	recordV1 struct {
		Payment   paymentV1        `json:"payment"`
		Sequence  uint64           `json:"sequence"` // Its order in the queue, or 0 once it is finalized.
		ID        types.TransferID `json:"id"`
		Result    uint8            `json:"result"`
		Position  positionV1       `json:"position"`
		BlockRoot types.Root       `json:"block_root"`
	}
)

func (p paymentV1) getPayment() Payment {
	return Payment{UETR: p.UETR, Sender: p.Sender, Recipient: p.Recipient, Amount: p.Amount, ExpirySlot: decodeExpiry(p.ExpirySlot)}
}

// migrationCommitInterval records bound the memory of a migration.
const migrationCommitInterval = 100_000

// migration copies a version 1 file into a store.
type migration struct {
	source *bbolt.Tx
	target *store
	// By sender, the number of finalized records and the nonce after their highest.
	recordCounts, nextNonces map[uint64]uint64
	// canReadHistory is checkFullHistory. It is called only for an account that lacks records.
	canReadHistory func() (bool, error)
}

func (*migration) handleQueued(*entry)             {}
func (*migration) handleFinalized(*record, *entry) {}

// migrateFile replaces a version 1 file atomically. After an error, that file is unchanged.
func migrateFile(ctx context.Context, path string, options Options) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var database *bbolt.DB
	var file *os.File
	err = readBolt(func() (err error) {
		// It is opened for writing to take the exclusive lock.
		database, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout, OpenFile: func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
			file, err = os.OpenFile(name, flag, mode)
			return file, err
		}})
		return err
	})
	if errors.Is(err, ErrDamaged) { // bbolt has panicked with the lock held, and its memory map would keep it.
		err = errors.Join(err, (&logFile{file: file}).unlock(), file.Close())
	}
	if err == nil {
		defer database.Close()
	}
	switch {
	case hasCurrentFormat(path): // Another process has migrated it meanwhile.
		return nil
	case errors.Is(err, bolterrors.ErrInvalid):
		return errUnknownFormat
	case err != nil:
		return err
	}
	return database.View(func(source *bbolt.Tx) error {
		m := &migration{source: source, recordCounts: map[uint64]uint64{}, nextNonces: map[uint64]uint64{}}
		m.canReadHistory = sync.OnceValues(func() (bool, error) { return checkFullHistory(ctx, options) })
		return m.replaceFile(path, options.Nodes.GetGenesisRoot())
	})
}

// checkFullHistory reports whether a node has every block. It fails if none has, unless options allow that.
func checkFullHistory(ctx context.Context, options Options) (bool, error) {
	isAvailable := options.Nodes.GetHistory(ctx).EarliestSlot <= 1
	if isAvailable || options.AllowHistoryGap {
		return isAvailable, nil
	}
	return false, fmt.Errorf("%w; the file is unchanged: open it once with a node that keeps all history or, if your own software has repeated a reference, "+
		"with --allow-history-gap (Options.AllowHistoryGap), after which the UETR of a lost record could be paid again", sdk.ErrHistoryUnavailable)
}

func hasCurrentFormat(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = readFileHeader(file)
	return err == nil
}

// readBolt runs calls of bbolt, and nothing else. bbolt panics on a damaged page, and faults on a truncated file.
func readBolt(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = describeDamage("bbolt reports: %v", cause)
		}
	}()
	return read()
}

// visitBucket passes each key and value to visit, in key order.
func visitBucket[Value any](source *bbolt.Tx, name string, keyBytes int, visit func(key []byte, value Value) error) error {
	var cursor *bbolt.Cursor
	var key, encoded []byte
	readNext := func() error {
		if cursor != nil {
			key, encoded = cursor.Next()
		} else if bucket := source.Bucket([]byte(name)); bucket != nil {
			cursor = bucket.Cursor()
			key, encoded = cursor.First()
		} else {
			return describeDamage("it has no bucket %q", name)
		}
		const maxValueBytes = 256
		if key != nil && (len(key) != keyBytes || len(encoded) < crc32.Size || len(encoded) > maxValueBytes) {
			return describeDamage("bucket %q has a key of %d bytes with a value of %d", name, len(key), len(encoded))
		}
		key, encoded = bytes.Clone(key), bytes.Clone(encoded)
		return nil
	}
	for {
		previousKey := key
		if err := readBolt(readNext); err != nil || key == nil {
			return err
		}
		var value Value
		content, checksum := encoded[:len(encoded)-crc32.Size], encoded[len(encoded)-crc32.Size:]
		if bytes.Compare(key, previousKey) <= 0 || binary.BigEndian.Uint32(checksum) != crc32.ChecksumIEEE(content) || ssz.Unmarshal(content, &value) != nil {
			return describeDamage("in bucket %q, key=%x is out of order or its value has a wrong checksum", name, key)
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}

func (m *migration) replaceFile(path string, genesisRoot types.Root) error {
	var identity identityV1
	err := visitBucket(m.source, "metadata", len("identity"), func(_ []byte, value identityV1) error {
		identity = value
		return nil
	})
	if err != nil {
		return err
	}
	if identity != (identityV1{1, genesisRoot}) {
		return fmt.Errorf("format_version=%d and genesis_root=%s, expected 1 and %s", identity.FormatVersion, identity.GenesisRoot, genesisRoot)
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer pending.Cleanup() //nolint:errcheck // At worst a temporary file remains.
	if err := keys.CopyOwner(path, pending.File); err != nil {
		return err
	}
	if _, err := pending.Write(newFileHeader(genesisRoot).encode()); err != nil {
		return err
	}
	m.target, err = openStore(pending.Name(), genesisRoot, m)
	if err != nil {
		return err
	}
	log := m.target.log
	defer log.file.Close()
	publishSync := func() error { return log.publishSync(log.length, m.target.replayOffset) }
	for _, step := range []func() error{m.copyRecords, m.copyAccounts, m.target.writeSnapshot, log.flush, publishSync, pending.CloseAtomicallyReplace} {
		if err := step(); err != nil {
			return err
		}
	}
	return keys.SyncDirectory(filepath.Dir(path))
}

// copyRecords also copies the queue, which version 1 has both among the records and in a bucket of its own.
func (m *migration) copyRecords() error {
	writer := recordWriter{store: m.target}
	var queued []recordV1
	err := visitBucket(m.source, "records", 24, func(key []byte, old recordV1) error {
		if UETR(key) != old.Payment.UETR || binary.BigEndian.Uint64(key[16:]) != old.Payment.Sender {
			return describeDamage("the record of uetr=%s has key=%x", old.Payment.UETR, key)
		}
		if old.Sequence != 0 {
			queued = append(queued, old)
			return nil
		}
		m.recordCounts[old.Payment.Sender]++
		m.nextNonces[old.Payment.Sender] = max(m.nextNonces[old.Payment.Sender], old.ID.Nonce()+1)
		writer.putRecord(record{Payment: old.Payment.getPayment(), id: old.ID, block: &sdk.BlockID{Position: types.UnreviewedPosition(old.Position.Slot), Root: old.BlockRoot}, index: old.Position.Index, result: old.Result})
		if len(m.target.index.recent) < migrationCommitInterval {
			return nil
		}
		return m.target.commit()
	})
	if err != nil {
		return err
	}
	writer.flush()
	slices.SortFunc(queued, func(a, b recordV1) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for _, old := range queued {
		m.target.applyPayment(old.Payment.getPayment())
	}
	return visitBucket(m.source, "queue", 16, func(_ []byte, old paymentV1) error {
		if m.target.findQueued(old.UETR, old.Sender) == nil {
			return describeDamage("the queued uetr=%s has no matching record", old.UETR)
		}
		return nil
	})
}

// copyAccounts keeps a tip only if it has a record for every nonce below it. Version 1 could lose records
// unnoticed, so any other account starts again from its opening and is read from the chain, if a node has that. A member's
// cursor may have skipped history, so it is dropped, and the next read compares the tips with a checkpoint's nonces.
func (m *migration) copyAccounts() error {
	var change metadata
	err := visitBucket(m.source, "accounts", 8, func(key []byte, old accountV1) error {
		account := accountState{binary.BigEndian.Uint64(key), old.Nonce, old.PreviousHash, old.Cursor.Slot, old.IsSender, old.Member, old.PublicKey}
		if m.recordCounts[account.Index] != old.Nonce || m.nextNonces[account.Index] != old.Nonce {
			canRead, err := m.canReadHistory()
			if err != nil {
				return fmt.Errorf("account=%d has %d records for nonce=%d, so a reference was used twice or a record is lost: %w", account.Index, m.recordCounts[account.Index], old.Nonce, err)
			}
			if canRead {
				account.Nonce, account.PreviousHash, account.Slot = 0, [8]byte{}, 0
			}
		}
		change.Accounts = append(change.Accounts, account)
		return nil
	})
	if err != nil {
		return err
	}
	err = visitBucket(m.source, "cursors", 8, func(key []byte, _ positionV1) error {
		member := memberState{Index: binary.BigEndian.Uint64(key)}
		if member.Index >= types.MaxMembers {
			return describeDamage("it has a cursor for member=%d", member.Index)
		}
		change.Members = append(change.Members, member)
		return nil
	})
	m.target.applyMetadata(&change)
	return err
}
