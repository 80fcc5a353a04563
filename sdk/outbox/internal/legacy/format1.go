// Package legacy converts outbox files of format version 1, and finds what earlier releases have left out of a file.
package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// Format version 1 is a bbolt database. These are its values, which are SSZ followed by a CRC-32.
type (
	identityV1 struct {
		FormatVersion uint64     `json:"format_version"`
		GenesisRoot   types.Root `json:"genesis_root"`
	}
	cursorV1 struct {
		Slot  uint64 `json:"slot"`
		Index uint64 `json:"index"`
	}
	accountV1 struct {
		Nonce        uint64      `json:"nonce"`
		PreviousHash [8]byte     `json:"previous_hash"`
		Cursor       cursorV1    `json:"cursor"`
		IsSender     bool        `json:"is_sender"`
		Member       uint64      `json:"member"`
		PublicKey    types.EdKey `json:"public_key"`
	}
	paymentV1 struct {
		UETR       sdk.UETR `json:"uetr"`
		Sender     uint64   `json:"sender"`
		Recipient  uint64   `json:"recipient"`
		Amount     uint64   `json:"amount"`
		ExpirySlot uint64   `json:"expiry_slot"`
	}
	recordV1 struct {
		Payment   paymentV1        `json:"payment"`
		Sequence  uint64           `json:"sequence"` // Its order in the queue, or 0 once it is finalized.
		ID        types.TransferID `json:"id"`
		Result    uint8            `json:"result"`
		Position  cursorV1         `json:"position"`
		BlockRoot types.Root       `json:"block_root"`
	}
)

func (p paymentV1) getPayment() storage.Payment {
	payment := storage.Payment{UETR: p.UETR, Sender: p.Sender, Recipient: p.Recipient, Amount: p.Amount}
	if p.ExpirySlot != math.MaxUint64 { // Later formats store no expiry as 0.
		payment.ExpirySlot = p.ExpirySlot
	}
	return payment
}

// commitInterval records bound the memory of a conversion.
const commitInterval = 100_000

// conversion copies a version 1 file into a store.
type conversion struct {
	source *bbolt.Tx
	target *storage.Store
	queue  fixedQueue
	// By sender, the number of finalized records and the nonce after their highest.
	recordCounts, nextNonces map[uint64]uint64
	// canReadHistory is the parameter of ConvertFormat1.
	canReadHistory func() (bool, error)
}

// fixedQueue is a storage.Queue that only the conversion changes.
type fixedQueue []storage.QueuedPayment

func (*fixedQueue) ApplyPayment(storage.Payment)                    {}
func (*fixedQueue) ApplyStamp(sdk.UETR, storage.Stamp)              {}
func (*fixedQueue) ApplyCancellation(sdk.UETR)                      {}
func (*fixedQueue) ApplyRemoval(sdk.UETR)                           {}
func (*fixedQueue) ApplyRecord(*storage.Record)                     {}
func (q *fixedQueue) CountPayments() int                            { return len(*q) }
func (q *fixedQueue) ListPayments() iter.Seq[storage.QueuedPayment] { return slices.Values(*q) }

// ConvertFormat1 replaces a version 1 file atomically. After an error, that file is unchanged.
// canReadHistory reports whether a node has every block. It is called at most once, and only if an account lacks records.
func ConvertFormat1(path string, genesisRoot types.Root, canReadHistory func() (bool, error)) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var database *bbolt.DB
	var file *os.File
	err = readBolt(func() (err error) {
		openFile := func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
			file, err = os.OpenFile(name, flag, mode)
			return file, err
		}
		// It is opened for writing to take the exclusive lock.
		database, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: storage.LockTimeout, OpenFile: openFile})
		return err
	})
	if errors.Is(err, storage.ErrDamaged) { // bbolt has panicked with the lock held, and its memory map would keep it.
		err = errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_UN), file.Close())
	}
	if err == nil {
		defer database.Close()
	}
	switch {
	case storage.HasFormat(path): // Another process has migrated it meanwhile.
		return nil
	case errors.Is(err, bolterrors.ErrInvalid):
		return storage.ErrUnknownFormat
	case err != nil:
		return err
	}
	return database.View(func(source *bbolt.Tx) error {
		m := &conversion{source: source, recordCounts: map[uint64]uint64{}, nextNonces: map[uint64]uint64{}}
		m.canReadHistory = sync.OnceValues(canReadHistory)
		return m.replaceFile(path, genesisRoot)
	})
}

// readBolt runs calls of bbolt, and nothing else. bbolt panics on a damaged page, and faults on a truncated file.
func readBolt(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = storage.DescribeDamage("bbolt reports: %v", cause)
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
			return storage.DescribeDamage("it has no bucket %q", name)
		}
		const maxValueBytes = 256
		if key != nil && (len(key) != keyBytes || len(encoded) < crc32.Size || len(encoded) > maxValueBytes) {
			return storage.DescribeDamage("bucket %q has a key of %d bytes with a value of %d", name, len(key), len(encoded))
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
			return storage.DescribeDamage("in bucket %q, key=%x is out of order or its value has a wrong checksum", name, key)
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}

func (m *conversion) replaceFile(path string, genesisRoot types.Root) error {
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
	if _, err := pending.Write(storage.EncodeEmptyFile(genesisRoot)); err != nil {
		return err
	}
	m.target, err = storage.Open(pending.Name(), genesisRoot, &m.queue)
	if err != nil {
		return err
	}
	defer m.target.GetFile().Close()
	publishSync := func() error { return m.target.PublishSync(m.target.GetSyncPoint()) }
	for _, step := range []func() error{m.copyRecords, m.copyAccounts, m.target.Commit, publishSync, pending.CloseAtomicallyReplace} {
		if err := step(); err != nil {
			return err
		}
	}
	return keys.SyncDirectory(filepath.Dir(path))
}

// copyRecords also copies the queue, which version 1 has both among the records and in a bucket of its own.
func (m *conversion) copyRecords() error {
	writer := m.target.NewRecordWriter(0)
	recordCount := 0
	var queued []recordV1
	err := visitBucket(m.source, "records", 24, func(key []byte, old recordV1) error {
		if sdk.UETR(key) != old.Payment.UETR || binary.BigEndian.Uint64(key[16:]) != old.Payment.Sender {
			return storage.DescribeDamage("the record of uetr=%s has key=%x", old.Payment.UETR, key)
		}
		if old.Sequence != 0 {
			queued = append(queued, old)
			return nil
		}
		m.recordCounts[old.Payment.Sender]++
		m.nextNonces[old.Payment.Sender] = max(m.nextNonces[old.Payment.Sender], old.ID.Nonce()+1)
		block := &sdk.BlockID{Position: types.NewPlainPosition(old.Position.Slot), Root: old.BlockRoot}
		writer.PutRecord(storage.Record{Payment: old.Payment.getPayment(), ID: old.ID, Block: block, Index: old.Position.Index, Result: old.Result})
		recordCount++
		if recordCount%commitInterval != 0 {
			return nil
		}
		return m.target.Commit()
	})
	if err != nil {
		return err
	}
	writer.Flush()
	slices.SortFunc(queued, func(a, b recordV1) int { return cmp.Compare(a.Sequence, b.Sequence) })
	senders := map[sdk.UETR]uint64{}
	for _, old := range queued {
		if _, exists := senders[old.Payment.UETR]; !exists {
			senders[old.Payment.UETR] = old.Payment.Sender
			m.queue = append(m.queue, storage.QueuedPayment{Payment: old.Payment.getPayment()})
		}
	}
	return visitBucket(m.source, "queue", 16, func(_ []byte, old paymentV1) error {
		if sender, exists := senders[old.UETR]; !exists || sender != old.Sender {
			return storage.DescribeDamage("the queued uetr=%s has no matching record", old.UETR)
		}
		return nil
	})
}

// copyAccounts keeps an account's nonce only if it has a record for every nonce below it. Version 1 could lose records
// unnoticed, so any other account starts again from its opening and is read from the chain, if a node has that. A member's
// cursor may have skipped history, so it is dropped, and the next read compares the nonces with a checkpoint's.
func (m *conversion) copyAccounts() error {
	var change storage.Metadata
	err := visitBucket(m.source, "accounts", 8, func(key []byte, old accountV1) error {
		account := storage.Account{
			Index: binary.BigEndian.Uint64(key), FinalizedNonce: old.Nonce, PreviousHash: old.PreviousHash, Position: types.NewPlainPosition(old.Cursor.Slot),
			IsSender: old.IsSender, Member: old.Member, PublicKey: old.PublicKey,
		}
		if m.recordCounts[account.Index] != old.Nonce || m.nextNonces[account.Index] != old.Nonce {
			canRead, err := m.canReadHistory()
			if err != nil {
				return fmt.Errorf("account=%d has %d records for nonce=%d, so a reference was used twice or a record is lost: %w",
					account.Index, m.recordCounts[account.Index], old.Nonce, err)
			}
			if canRead {
				account = storage.Account{Index: account.Index, IsSender: old.IsSender, Member: old.Member, PublicKey: old.PublicKey}
			}
		}
		change.Accounts = append(change.Accounts, account)
		return nil
	})
	if err != nil {
		return err
	}
	err = visitBucket(m.source, "cursors", 8, func(key []byte, _ cursorV1) error {
		member := storage.Member{Index: binary.BigEndian.Uint64(key)}
		if member.Index >= types.MaxMembers {
			return storage.DescribeDamage("it has a cursor for member=%d", member.Index)
		}
		change.Members = append(change.Members, member)
		return nil
	})
	if err != nil {
		return err
	}
	return m.target.WriteSnapshotWith(change)
}
