// Package storage is the outbox's file: an append-only log of checksummed frames, with snapshots and an index of the
// finalized transfers by UETR (journal/outbox-store.md). It has no rule about payments; a Queue applies those.
package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Queue holds the payments without a final result. The Store passes it each change, whichever process has made it.
// A snapshot repeats payments, stamps and cancellations that a Queue may have already.
type Queue interface {
	ApplyPayment(Payment)
	ApplyStamp(sdk.UETR, Stamp)
	// ApplyCancellation may precede the ApplyPayment of its UETR.
	ApplyCancellation(sdk.UETR)
	ApplyRemoval(sdk.UETR)
	// ApplyRecord follows the change of the sender's Account. It may set the record's Digest, which is then stored.
	ApplyRecord(*Record)
	CountPayments() int
	// ListPayments returns an iterator, which may be used several times, by sender and in order.
	ListPayments() iter.Seq[QueuedPayment]
}

// QueuedPayment is what a snapshot stores of a payment.
type QueuedPayment struct {
	Payment
	Stamp       Stamp
	IsCancelled bool
}

// Store is the content of an outbox file. It has everything in memory except the records.
// Every use lies between Begin and Commit or Abort. It is not safe for concurrent use.
type Store struct {
	log      *logFile
	fileInfo fs.FileInfo
	index    *recordIndex
	queue    Queue
	// replayOffset is that of the latest snapshot that this process wrote or started from.
	replayOffset int64
	// snapshotOffset also counts the snapshots of other processes, which may have been interrupted.
	snapshotOffset int64
	// isLoaded is set once the frames that the file had at its opening are applied.
	isLoaded  bool
	hasPolicy bool
	// transactionOffset is the end of the file at the start of the current transaction, or 0 outside one.
	transactionOffset int64

	accountCount uint64
	pin          sdk.Pin
	// finalizedPosition is the highest in any record, account or read mark.
	finalizedPosition types.Position
	members           map[uint64]Member
	accounts          map[uint64]*Account
	// confirmedGaps has, by member, the last outgoing gap that every node had pruned.
	confirmedGaps map[uint64]sdk.PositionRange
}

// Open creates the file if it is missing. The first call of Begin reads its frames.
func Open(path string, genesisRoot types.Root, queue Queue) (*Store, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if err := createFile(path, genesisRoot); err != nil {
			return nil, err
		}
		file, err = os.OpenFile(path, os.O_RDWR, 0)
	}
	if err != nil {
		return nil, err
	}
	log := &logFile{file: file}
	s := &Store{
		log: log, index: newRecordIndex(log), queue: queue,
		members: map[uint64]Member{}, accounts: map[uint64]*Account{}, confirmedGaps: map[uint64]sdk.PositionRange{},
	}
	if err := s.loadHeader(genesisRoot); err != nil {
		file.Close()
		return nil, err
	}
	return s, nil
}

func (s *Store) loadHeader(genesisRoot types.Root) (err error) {
	file := s.log.file
	if err := s.log.lock(); err != nil {
		return err
	}
	s.fileInfo, err = file.Stat()
	if err != nil {
		return err
	}
	if s.fileInfo.Size() == 0 {
		return DescribeDamage("it has 0 bytes, expected at least %d", headerBytes)
	}
	header, err := readFileHeader(file)
	if err != nil {
		return err
	}
	if header.GenesisRoot != genesisRoot {
		return fmt.Errorf("genesis_root=%s, expected %s", header.GenesisRoot, genesisRoot)
	}
	s.log.salt, s.log.length = header.Salt, header.ReplayOffset
	s.replayOffset, s.snapshotOffset = header.ReplayOffset, header.ReplayOffset
	if max(s.fileInfo.Size(), headerBytes) < header.SyncedLength {
		return DescribeDamage("it has %d bytes, expected at least %d", s.fileInfo.Size(), header.SyncedLength)
	}
	if err := s.log.upgradeHeader(header); err != nil {
		return err
	}
	// The process that created or restored the file may not have made its name durable.
	path, err := filepath.EvalSymlinks(file.Name())
	if err != nil {
		return err
	}
	return errors.Join(s.log.unlock(), keys.SyncDirectory(filepath.Dir(path)))
}

// GetFile returns the open file, which the caller syncs and closes. It may do so outside a transaction.
func (s *Store) GetFile() File { return s.log.file }

// SetFile replaces the file by a wrapper of it, before the first transaction.
func (s *Store) SetFile(file File) { s.log.file = file }

// IsLoaded is false while the frames that the file had at its opening are being applied.
func (s *Store) IsLoaded() bool { return s.isLoaded }

// Lock excludes other processes, and waits for LockTimeout at most. Begin follows it.
func (s *Store) Lock() error { return s.log.lock() }

// WaitForLock is Lock, but waits until ctx ends.
func (s *Store) WaitForLock(ctx context.Context) error { return s.log.waitForLock(ctx) }

// Begin applies what other processes have appended. It needs the lock. The caller calls Abort after an error.
func (s *Store) Begin() error {
	if err := s.readNewFrames(); err != nil {
		return err
	}
	s.transactionOffset = s.log.length
	return nil
}

func (s *Store) readNewFrames() error {
	info, err := os.Stat(s.log.file.Name())
	if err != nil {
		return err
	}
	offset := s.log.length
	if !os.SameFile(info, s.fileInfo) || s.isLoaded && info.Size() < offset {
		return errors.New("the file was replaced while it was open")
	}
	if !s.isLoaded {
		return s.loadFrames(info.Size())
	}
	if info.Size() == offset {
		return nil
	}
	header, err := readFileHeader(s.log.file)
	if err != nil {
		return err
	}
	s.log.length, s.hasPolicy = info.Size(), header.hasPolicy()
	return s.applyFrames(offset, header.SyncedLength)
}

// applyFrames applies the frames from offset on, and removes an interrupted write after them.
func (s *Store) applyFrames(offset, syncedLength int64) error {
	end, err := s.log.visitFrames(offset, syncedLength, s.applyFrame)
	if err != nil || end == s.log.length {
		return err
	}
	return s.log.truncate(end)
}

// FlushLargeBuffer writes a part of a long transaction, so that its buffer stays small. Commit returns its error.
func (s *Store) FlushLargeBuffer() { s.log.flushLargeBuffer() }

// Commit writes the changes, without an fsync, and releases the lock.
func (s *Store) Commit() error {
	if s.needsSnapshot() {
		if err := s.WriteSnapshot(); err != nil {
			return err
		}
	}
	if err := s.log.flush(); err != nil {
		return err
	}
	s.transactionOffset = 0
	return s.log.unlock()
}

// Abort removes what a failed transaction has written, and releases the lock. The store is unusable afterwards.
func (s *Store) Abort() error {
	var err error
	if s.transactionOffset != 0 {
		err = s.log.truncate(s.transactionOffset)
	}
	return errors.Join(err, s.log.unlock())
}

// SyncPoint is what an fsync covers if it starts after the current transaction.
type SyncPoint struct{ Length, ReplayOffset int64 }

// GetSyncPoint includes what the current transaction has appended.
func (s *Store) GetSyncPoint() SyncPoint { return SyncPoint{s.log.getEnd(), s.replayOffset} }

// PublishSync records in the header that an fsync has covered point. It needs the lock.
func (s *Store) PublishSync(point SyncPoint) error {
	return s.log.publishSync(point.Length, point.ReplayOffset)
}

func (s *Store) applyFrame(offset int64, f frame) error {
	input := decoder(f.getPayload())
	switch f.getKind() {
	case paymentsFrame:
		for payment := range decodePayments(input) {
			s.queue.ApplyPayment(payment)
		}
	case stampsFrame:
		for stamp := input.readStamp(); len(input) > 0; {
			s.queue.ApplyStamp(input.readUETR(), stamp)
		}
	case removalFrame:
		s.queue.ApplyRemoval(input.readUETR())
	case recordsFrame:
		for r := range decodeRecords(input, nil) {
			s.index.addRecord(r.UETR, offset)
			s.applyRecord(&r)
		}
	case confirmedGapFrame:
		member := input.readInteger()
		s.confirmedGaps[member] = sdk.PositionRange{From: input.readPosition(), End: input.readPosition()}
	case metadataFrame, snapshotFrame, metadataV2Frame, snapshotV2Frame:
		value, err := decodeMetadata(f)
		if err != nil {
			return DescribeDamage("the frame at offset=%d does not decode: %v", offset, err)
		}
		s.applyMetadata(&value)
		if f.isSnapshot() {
			s.index.setRoot(int64(value.IndexRoot))
			s.snapshotOffset = offset
		}
	}
	return nil
}

// PutPayments queues about count payments. It writes one frame, so that a crash keeps all or none.
func (s *Store) PutPayments(count int, payments iter.Seq[Payment]) {
	s.log.appendFrame(paymentsFrame, count*paymentBytes, func(output []byte) []byte {
		for payment := range payments {
			output = appendPayment(output, &payment)
			s.queue.ApplyPayment(payment)
		}
		return output
	})
}

// PutRemoval takes a payment out of the queue without a record of its own.
func (s *Store) PutRemoval(uetr sdk.UETR) {
	s.log.appendFrame(removalFrame, uetrBytes, func(output []byte) []byte { return append(output, uetr[:]...) })
	s.queue.ApplyRemoval(uetr)
}

// FindRecords returns every record with uetr, in the order of the file. A transfer can have several.
func (s *Store) FindRecords(uetr sdk.UETR) (records []Record, err error) {
	offsets, err := s.index.findOffsets(uetr)
	if err != nil {
		return nil, err
	}
	for _, offset := range offsets {
		payload, err := s.log.readPayload(offset, recordsFrame)
		if err != nil {
			return nil, err
		}
		records = slices.AppendSeq(records, decodeRecords(payload, &uetr))
	}
	return records, nil
}

func (s *Store) applyRecord(r *Record) {
	s.finalizedPosition = types.MaxPosition(s.finalizedPosition, r.Block.Position)
	if r.AdvancesNonce {
		account := s.GetAccount(r.Sender)
		account.FinalizedNonce = r.ID.Nonce() + 1
		account.PreviousHash = r.ID.NextPreviousHash()
		account.Position = r.Block.Position
	}
	s.queue.ApplyRecord(r)
}
