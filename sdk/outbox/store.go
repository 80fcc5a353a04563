package outbox

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	formatVersion = 1
	// lockTimeout bounds the wait for another process's transaction.
	lockTimeout = time.Minute
)

// The buckets. Integers in keys are big-endian, and values are SSZ.
const (
	metadataBucket = "metadata" // "identity": identity
	accountsBucket = "accounts" // account: accountState
	cursorsBucket  = "cursors"  // member: position
	recordsBucket  = "records"  // UETR, sender: record
	queueBucket    = "queue"    // sender, sequence: storedPayment
)

type identity struct {
	FormatVersion uint64     `json:"format_version"`
	GenesisRoot   types.Root `json:"genesis_root"`
}

// position is an sdk.Cursor.
type position struct {
	Slot  uint64 `json:"slot"`
	Index uint64 `json:"index"`
}

// accountState is what the outbox knows of an account. The zero value is true of any account at its opening.
type accountState struct {
	// The tip: the outbox has a record for every finalized transfer below Nonce.
	Nonce        uint64   `json:"nonce"`
	PreviousHash [8]byte  `json:"previous_hash"`
	Cursor       position `json:"cursor"` // The position after the last of them.

	IsSender  bool        `json:"is_sender"` // The next two fields are set.
	Member    uint64      `json:"member"`
	PublicKey types.EdKey `json:"public_key"`
}

// storedPayment is a Payment.
type storedPayment struct {
	UETR       UETR   `json:"uetr"`
	Sender     uint64 `json:"sender"`
	Recipient  uint64 `json:"recipient"`
	Amount     uint64 `json:"amount"`
	ExpirySlot uint64 `json:"expiry_slot"`
}

// record is a queued payment or a finalized transfer.
type record struct {
	Payment storedPayment `json:"payment"`
	// Sequence is its key in the queue, or 0 once it is finalized. The other fields are then set.
	Sequence  uint64           `json:"sequence"`
	ID        types.TransferID `json:"id"`
	Result    uint8            `json:"result"`
	Position  position         `json:"position"`
	BlockRoot types.Root       `json:"block_root"`
}

func (r *record) isFinalized() bool { return r.Sequence == 0 }

// getResult returns the result of payment, which has the record's UETR and sender.
func (r *record) getResult(payment Payment) Result {
	result := Result{Payment: payment}
	switch {
	case !r.isFinalized():
		result.Status = sdk.StatusPending
	case !payment.hasSameTerms(r.Payment.getPayment()):
		result.Status, result.Reason, result.Finalized = sdk.StatusRejected, ReasonConflict, true
	default:
		status, reason := types.DescribeResult(r.Result)
		result.TransferStatus = sdk.TransferStatus{
			ID: r.ID, Status: sdk.Status(status), Finalized: true, Reason: reason,
			BlockSlot: r.Position.Slot, BlockRoot: r.BlockRoot, Index: new(r.Position.Index),
		}
	}
	return result
}

// store is the outbox file. bbolt locks a file while it is open, so each transaction opens it anew.
type store struct {
	path     string
	identity identity
	mutex    sync.Mutex // Spares goroutines the polling for the file lock.
}

func openStore(path string, genesisRoot types.Root) (*store, error) {
	s := &store{path: path, identity: identity{formatVersion, genesisRoot}}
	if err := s.update(func(*transaction) error { return nil }); err != nil {
		return nil, err
	}
	return s, keys.SyncDirectory(filepath.Dir(path))
}

func (s *store) view(read func(*transaction) error) error { return s.runTransaction(false, read) }

// update commits and fsyncs what write has put, unless it returns an error.
func (s *store) update(write func(*transaction) error) error { return s.runTransaction(true, write) }

// storeError is a failure of the file. Retrying does not help.
type storeError struct{ error }

func (e storeError) Unwrap() error { return e.error }

func (s *store) runTransaction(isWritable bool, body func(*transaction) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var bodyError error
	err := func() (err error) {
		// bbolt panics on a damaged page and faults on a truncated file, and decodeValue panics too.
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("the file is damaged (%v); restore a backup or delete it", cause)
			}
		}()
		database, err := bbolt.Open(s.path, 0o600, &bbolt.Options{Timeout: lockTimeout, ReadOnly: !isWritable, FreelistType: bbolt.FreelistMapType})
		if err != nil {
			return err
		}
		defer database.Close()
		tx, err := database.Begin(isWritable)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }() // It fails only after a commit.
		t := &transaction{tx: tx, changes: map[string]map[string][]byte{}}
		if err := t.checkIdentity(s.identity); err != nil {
			return err
		}
		if bodyError = body(t); bodyError != nil || len(t.changes) == 0 {
			return nil
		}
		return t.commit()
	}()
	if err != nil {
		return storeError{fmt.Errorf("outbox %s: %w", s.path, err)}
	}
	return bodyError
}

// transaction buffers its changes and writes them in key order: bbolt splits a page
// only at the commit, so 100,000 inserts in random order would take quadratic time.
type transaction struct {
	tx      *bbolt.Tx
	changes map[string]map[string][]byte // By bucket and key. Nil deletes.
}

func (t *transaction) checkIdentity(expected identity) error {
	key := []byte("identity")
	if name, _ := t.tx.Cursor().First(); name == nil && t.tx.Writable() {
		for _, bucket := range []string{metadataBucket, accountsBucket, cursorsBucket, recordsBucket, queueBucket} {
			if _, err := t.tx.CreateBucket([]byte(bucket)); err != nil {
				return err
			}
		}
		t.putValue(metadataBucket, key, &expected)
	}
	if t.tx.Bucket([]byte(metadataBucket)) == nil {
		return fmt.Errorf("no bucket %q, expected an outbox file", metadataBucket)
	}
	if actual, _ := getValue[identity](t, metadataBucket, key); actual != expected {
		return fmt.Errorf("format_version=%d and genesis_root=%s, expected %d and %s", actual.FormatVersion, actual.GenesisRoot, expected.FormatVersion, expected.GenesisRoot)
	}
	return nil
}

func (t *transaction) commit() error {
	for name, changes := range t.changes {
		bucket := t.tx.Bucket([]byte(name))
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			var err error
			if value := changes[key]; value == nil {
				err = bucket.Delete([]byte(key))
			} else {
				err = bucket.Put([]byte(key), value)
			}
			if err != nil {
				return err
			}
		}
	}
	return t.tx.Commit()
}

func (t *transaction) setBytes(bucket string, key, value []byte) {
	if t.changes[bucket] == nil {
		t.changes[bucket] = map[string][]byte{}
	}
	t.changes[bucket][string(key)] = value
}

func (t *transaction) putValue(bucket string, key []byte, value any) {
	t.setBytes(bucket, key, encodeValue(value))
}

// getValue sees the transaction's own changes.
func getValue[T any](t *transaction, bucket string, key []byte) (value T, exists bool) {
	encoded, isChanged := t.changes[bucket][string(key)]
	if !isChanged {
		encoded = t.tx.Bucket([]byte(bucket)).Get(key)
	}
	if encoded == nil {
		return value, false
	}
	return decodeValue[T](encoded), true
}

// listValues does not see the transaction's own changes.
func listValues[T any](t *transaction, bucket string, prefix []byte) (values []T) {
	cursor := t.tx.Bucket([]byte(bucket)).Cursor()
	for key, encoded := cursor.Seek(prefix); key != nil && bytes.HasPrefix(key, prefix); key, encoded = cursor.Next() {
		values = append(values, decodeValue[T](encoded))
	}
	return values
}

// encodeValue appends a checksum: bbolt has none for values, and a flipped bit must not change an amount.
func encodeValue(value any) []byte {
	encoded := ssz.MarshalUnchecked(value)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func decodeValue[T any](encoded []byte) (value T) {
	content, checksum := encoded[:len(encoded)-crc32.Size], encoded[len(encoded)-crc32.Size:]
	if binary.BigEndian.Uint32(checksum) != crc32.ChecksumIEEE(content) || ssz.Unmarshal(content, &value) != nil {
		panic("a value has a wrong checksum")
	}
	return value
}

func buildKey(prefix []byte, integers ...uint64) []byte {
	key := append(make([]byte, 0, len(prefix)+8*len(integers)), prefix...)
	for _, integer := range integers {
		key = binary.BigEndian.AppendUint64(key, integer)
	}
	return key
}

func (t *transaction) getAccount(account uint64) accountState {
	state, _ := getValue[accountState](t, accountsBucket, buildKey(nil, account))
	return state
}

func (t *transaction) putAccount(account uint64, state accountState) {
	t.putValue(accountsBucket, buildKey(nil, account), &state)
}

func (t *transaction) getCursor(member uint64) sdk.Cursor {
	cursor, _ := getValue[position](t, cursorsBucket, buildKey(nil, member))
	return sdk.Cursor(cursor)
}

func (t *transaction) putCursor(member uint64, cursor sdk.Cursor) {
	t.putValue(cursorsBucket, buildKey(nil, member), new(position(cursor)))
}

func (t *transaction) getRecord(uetr UETR, sender uint64) (record, bool) {
	return getValue[record](t, recordsBucket, buildKey(uetr[:], sender))
}

func (t *transaction) putRecord(r record) {
	t.putValue(recordsBucket, buildKey(r.Payment.UETR[:], r.Payment.Sender), &r)
}

// listRecords returns the records of every sender that has used uetr.
func (t *transaction) listRecords(uetr UETR) []record {
	return listValues[record](t, recordsBucket, uetr[:])
}

// listQueued returns the queued payments whose key starts with prefix.
func (t *transaction) listQueued(prefix []byte) (queued []Payment) {
	for _, stored := range listValues[storedPayment](t, queueBucket, prefix) {
		queued = append(queued, stored.getPayment())
	}
	return queued
}

func (t *transaction) enqueuePayment(payment Payment) error {
	sequence, err := t.tx.Bucket([]byte(queueBucket)).NextSequence()
	t.putRecord(record{Payment: newStoredPayment(payment), Sequence: sequence})
	t.putValue(queueBucket, buildKey(nil, payment.Sender, sequence), new(newStoredPayment(payment)))
	return err
}

func (t *transaction) dequeueRecord(r record) {
	t.setBytes(queueBucket, buildKey(nil, r.Payment.Sender, r.Sequence), nil)
}

func newStoredPayment(p Payment) storedPayment {
	return storedPayment{p.UETR, p.Sender, p.Recipient, p.Amount, p.ExpirySlot}
}

func (p storedPayment) getPayment() Payment {
	return Payment{UETR: p.UETR, Sender: p.Sender, Recipient: p.Recipient, Amount: p.Amount, ExpirySlot: p.ExpirySlot}
}
