package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// A snapshot is written when opening the file would replay more than minReplayBytes,
// and more than replayFactor times the size of a snapshot.
const (
	minReplayBytes    = 512 << 10
	replayFactor      = 5
	accountStateBytes = 73
)

// snapshotFramePayments are in each frame of a snapshot's queue, except the last. Stored files depend on the value.
const snapshotFramePayments = 8192

// storeObserver is told of changes, whether this process or another has made them.
type storeObserver interface {
	handleQueued(*entry)
	// handleFinalized follows a move of the sender's tip, or a result after a gap. queued is the payment that has left the queue, or nil.
	handleFinalized(r *record, queued *entry)
}

// store is the content of an outbox file. It has everything in memory except the records.
// Every use lies between begin and commit or abort. It is not safe for concurrent use.
type store struct {
	log      *logFile
	fileInfo fs.FileInfo
	index    *recordIndex
	observer storeObserver
	// replayOffset is that of the latest snapshot that this process wrote or started from.
	replayOffset int64
	// snapshotOffset also counts the snapshots of other processes, which may have been interrupted.
	snapshotOffset int64
	// isLoaded is set once the frames that the file had at its opening are applied.
	isLoaded bool
	// transactionOffset is the end of the file at the start of the current transaction, or 0 outside one.
	transactionOffset int64

	accountCount uint64
	pin          sdk.Pin
	members      map[uint64]memberState
	accounts     map[uint64]*accountState
	queue        map[UETR]*entry
	lastSequence uint64
	// cancelled has metadata.Cancelled, which a snapshot lists before its queue.
	cancelled map[UETR]bool
	// confirmedGaps has, by member, the gap of the last gapAttempt that was confirmed.
	confirmedGaps map[uint64]slotRange
}

// openStore creates the file if it is missing. The first call of begin reads its frames.
func openStore(path string, genesisRoot types.Root, observer storeObserver) (*store, error) {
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
	s := &store{log: &logFile{file: file}, observer: observer, members: map[uint64]memberState{}, accounts: map[uint64]*accountState{}, queue: map[UETR]*entry{}, cancelled: map[UETR]bool{}}
	s.index, s.confirmedGaps = newRecordIndex(s.log), map[uint64]slotRange{}
	if err := s.loadHeader(genesisRoot); err != nil {
		file.Close()
		return nil, err
	}
	return s, nil
}

func (s *store) loadHeader(genesisRoot types.Root) (err error) {
	file := s.log.file
	if err := s.log.lock(); err != nil {
		return err
	}
	s.fileInfo, err = file.Stat()
	if err != nil {
		return err
	}
	if s.fileInfo.Size() == 0 {
		return describeDamage("it has 0 bytes, expected at least %d", headerBytes)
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
		return describeDamage("it has %d bytes, expected at least %d", s.fileInfo.Size(), header.SyncedLength)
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

// begin takes the file's lock, and applies what other processes have appended. The caller calls abort after an error.
func (s *store) begin() error {
	if err := s.log.lock(); err != nil {
		return err
	}
	return s.beginLocked()
}

// beginLocked is begin for a caller that has the lock.
func (s *store) beginLocked() error {
	if err := s.readNewFrames(); err != nil {
		return err
	}
	s.transactionOffset = s.log.length
	return nil
}

func (s *store) readNewFrames() error {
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
	s.log.length = info.Size()
	return s.applyFrames(offset, header.SyncedLength)
}

// applyFrames applies the frames from offset on, and removes an interrupted write after them.
func (s *store) applyFrames(offset, syncedLength int64) error {
	end, err := s.log.visitFrames(offset, syncedLength, s.applyFrame)
	if err != nil || end == s.log.length {
		return err
	}
	return s.log.truncate(end)
}

// commit writes the changes, without an fsync, and releases the lock.
func (s *store) commit() error {
	snapshotBytes := int64(len(s.accounts)*accountStateBytes + len(s.queue)*paymentBytes)
	if s.log.getEnd()-s.snapshotOffset > max(minReplayBytes, replayFactor*snapshotBytes) {
		if err := s.writeSnapshot(); err != nil {
			return err
		}
	}
	if err := s.log.flush(); err != nil {
		return err
	}
	s.transactionOffset = 0
	return s.log.unlock()
}

// abort removes what a failed transaction has written, and releases the lock. The store is unusable afterwards.
func (s *store) abort() error {
	var err error
	if s.transactionOffset != 0 {
		err = s.log.truncate(s.transactionOffset)
	}
	return errors.Join(err, s.log.unlock())
}

func (s *store) writeSnapshot() error {
	if err := s.index.writeRecent(); err != nil {
		return err
	}
	snapshot := metadata{IndexRoot: uint64(s.index.root), AccountCount: s.accountCount, Pin: s.pin, Members: slices.Collect(maps.Values(s.members))}
	snapshot.Cancelled = slices.Collect(maps.Keys(s.cancelled))
	for _, account := range s.accounts {
		snapshot.Accounts = append(snapshot.Accounts, *account)
	}
	s.replayOffset = s.appendMetadata(snapshotFrame, &snapshot)
	s.snapshotOffset = s.replayOffset
	for entries := range slices.Chunk(s.listQueue(), snapshotFramePayments) {
		s.log.flushLargeBuffer()
		s.appendPayments(entries)
	}
	for member, gap := range s.confirmedGaps {
		s.putConfirmedGap(member, gap)
	}
	return nil
}

func (s *store) putConfirmedGap(member uint64, gap slotRange) {
	s.log.appendFrame(confirmedGapFrame, confirmedGapBytes, func(output []byte) []byte { return appendIntegers(output, member, gap.FromSlot, gap.EndSlot) })
	s.confirmedGaps[member] = gap
}

func (s *store) appendMetadata(kind frameKind, value *metadata) int64 {
	encoded := ssz.MarshalUnchecked(value)
	return s.log.appendFrame(kind, len(encoded), func(output []byte) []byte { return append(output, encoded...) })
}

// appendPayments writes one frame, so that a crash keeps all or none.
func (s *store) appendPayments(entries []*entry) {
	s.log.appendFrame(paymentsFrame, len(entries)*paymentBytes, func(output []byte) []byte {
		for _, e := range entries {
			output = appendPayment(output, &e.Payment)
		}
		return output
	})
}

func (s *store) applyFrame(offset int64, f frame) error {
	switch f.getKind() {
	case paymentsFrame:
		for input := decoder(f.getPayload()); len(input) > 0; {
			s.applyPayment(input.readPayment())
		}
	case recordsFrame:
		for r := range decodeRecords(f.getPayload(), nil) {
			s.index.addRecord(r.UETR, offset)
			s.applyRecord(&r)
		}
	case confirmedGapFrame:
		input := decoder(f.getPayload())
		member := input.readInteger()
		s.confirmedGaps[member] = slotRange{FromSlot: input.readInteger(), EndSlot: input.readInteger()}
	case metadataFrame, snapshotFrame, metadataV2Frame, snapshotV2Frame:
		value, err := decodeMetadata(f)
		if err != nil {
			return describeDamage("the frame at offset=%d does not decode: %v", offset, err)
		}
		s.applyMetadata(&value)
		if f.getKind() == snapshotFrame || f.getKind() == snapshotV2Frame {
			s.index.setRoot(int64(value.IndexRoot))
			s.snapshotOffset = offset
		}
	}
	return nil
}

// applyPayment queues payment, unless a snapshot repeats it.
func (s *store) applyPayment(payment Payment) *entry {
	if e := s.queue[payment.UETR]; e != nil {
		return e
	}
	s.lastSequence++
	e := &entry{Payment: payment, sequence: s.lastSequence, isCancelled: s.cancelled[payment.UETR]}
	s.queue[payment.UETR] = e
	s.observer.handleQueued(e)
	return e
}

// applyRecord removes the payment of r from the queue if r is the sender's next transfer,
// or follows a gap. r takes its digest if it has that payment's tag.
func (s *store) applyRecord(r *record) {
	queued := s.findQueued(r.UETR, r.Sender)
	if r.movesTip {
		account := s.getAccount(r.Sender)
		account.Nonce, account.PreviousHash, account.Slot = r.id.Nonce()+1, r.id.NextPreviousHash(), r.block.Position.Unreviewed()
	} else if queued == nil {
		return
	}
	if queued != nil {
		delete(s.queue, r.UETR)
		delete(s.cancelled, r.UETR)
		if r.hasTag() && queued.ExpirySlot == r.ExpirySlot && queued.hasSameTerms(r.Payment) {
			r.Digest = queued.Digest
		}
	}
	s.observer.handleFinalized(r, queued)
}

// applyMetadata may retain value.Accounts.
func (s *store) applyMetadata(value *metadata) {
	s.accountCount = max(s.accountCount, value.AccountCount)
	if value.Pin.SetNumber > s.pin.SetNumber {
		s.pin = value.Pin
	}
	for _, member := range value.Members {
		s.members[member.Index] = member
	}
	for _, uetr := range value.Cancelled {
		s.cancelled[uetr] = true
		if e := s.queue[uetr]; e != nil {
			e.isCancelled = true
		}
	}
	if len(s.accounts) == 0 { // The first snapshot may have most accounts of the chain.
		s.accounts = make(map[uint64]*accountState, len(value.Accounts))
		for index := range value.Accounts {
			s.accounts[value.Accounts[index].Index] = &value.Accounts[index]
		}
		return
	}
	for _, account := range value.Accounts {
		*s.getAccount(account.Index) = account
	}
}

// getAccount returns the store's own value. Change it only through putMetadata.
func (s *store) getAccount(index uint64) *accountState {
	account := s.accounts[index]
	if account == nil {
		account = &accountState{Index: index}
		s.accounts[index] = account
	}
	return account
}

// findAccount is getAccount for a caller that only reads. It does not add the account to the snapshots.
func (s *store) findAccount(index uint64) accountState {
	if account := s.accounts[index]; account != nil {
		return *account
	}
	return accountState{Index: index}
}

func (s *store) getMember(index uint64) memberState {
	member := s.members[index]
	member.Index = index
	return member
}

func (s *store) findQueued(uetr UETR, sender uint64) *entry {
	if e := s.queue[uetr]; e != nil && e.Sender == sender {
		return e
	}
	return nil
}

// listQueue returns the queued payments by sender and in order.
func (s *store) listQueue() []*entry {
	return slices.SortedFunc(maps.Values(s.queue), compareEntries)
}

func compareEntries(a, b *entry) int {
	return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.sequence, b.sequence))
}

// findRecords returns one record for each sender that has used uetr. If other software has
// used it twice, that is the first settled transfer, or else the first.
func (s *store) findRecords(uetr UETR) ([]record, error) {
	records, err := s.findRepeatedRecords(uetr)
	return slices.CompactFunc(records, func(a, b record) bool { return a.Sender == b.Sender }), err
}

// findRecordByTerms returns the first of findRepeatedRecords that has the accounts and the amount of terms, or nil.
func (s *store) findRecordByTerms(uetr UETR, terms Payment) (*record, error) {
	records, err := s.findRepeatedRecords(uetr)
	index := slices.IndexFunc(records, func(r record) bool { return r.hasSameTerms(terms) })
	if index < 0 {
		return nil, err
	}
	return &records[index], nil
}

// findRepeatedRecords is findRecords, with each sender's later settled transfers after its first.
func (s *store) findRepeatedRecords(uetr UETR) (records []record, err error) {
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
	slices.SortFunc(records, func(a, b record) int {
		return cmp.Or(
			cmp.Compare(a.Sender, b.Sender),
			cmp.Compare(min(a.result, 1), min(b.result, 1)), // ResultSettled is 0.
			cmp.Compare(a.id.Nonce(), b.id.Nonce()),
			slices.Compare(b.Digest[:], a.Digest[:]), // The copy with a digest comes first.
		)
	})
	return slices.CompactFunc(records, func(a, b record) bool {
		return a.Sender == b.Sender && (a.id == b.id || a.result != types.ResultSettled || b.result != types.ResultSettled)
	}), nil
}

func (s *store) putMetadata(change metadata) {
	s.appendMetadata(metadataFrame, &change)
	s.applyMetadata(&change)
}

// recordWriter collects records into frames. The caller ends with flush.
type recordWriter struct {
	store   *store
	records []record
}

func (w *recordWriter) putRecord(r record) {
	if len(w.records) == maxFrameRecords || len(w.records) > 0 && *w.records[0].block != *r.block {
		w.flush()
	}
	w.records = append(w.records, r)
	w.store.applyRecord(&w.records[len(w.records)-1])
}

func (w *recordWriter) flush() {
	if len(w.records) == 0 {
		return
	}
	offset := w.store.log.appendFrame(recordsFrame, blockIDBytes+len(w.records)*recordBytes, func(output []byte) []byte { return appendRecords(output, w.records) })
	for index := range w.records {
		w.store.index.addRecord(w.records[index].UETR, offset)
	}
	w.records = w.records[:0]
}
