package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxHeldFiles is the number of Release calls that a transfer stays in the log without being
// finalized. It bounds the log's memory and descriptors in a stall.
const maxHeldFiles = 6

// HeldLog is the append-only log of acknowledged transfers (HOLD-1). On a healthy network a transfer
// is final within two slots, and its file is deleted without ever being read. Find reads single transfers.
// A restart, a reorg, a conflict or a stall needs scans and marks, for which Index copies the affected
// senders' transfers to Pebble, where a HeldCursor reads them (journal/heron-store.md).
type HeldLog struct {
	store  *Store
	marker vfs.File
	// syncMutex serializes fsyncs and the closing of files. It is taken before mutex.
	syncMutex sync.Mutex
	// mutex guards the fields below and those of the files. It is never held during an fsync.
	mutex      sync.Mutex
	files      []*heldFile
	nextNumber uint64
}

// logMarker is the content of the marker: earlier files are sealed and durable, and so are
// ByteCount bytes of this one.
type logMarker struct{ FileNumber, ByteCount uint64 }

func (l *HeldLog) getFilePath(number uint64) string {
	return l.store.getPath(heldDirectory, fmt.Sprintf("%012d", number))
}

// recoverFiles indexes and deletes the files of the previous process.
func (l *HeldLog) recoverFiles(s *Store) (err error) {
	var synced logMarker
	l.store = s
	// Release 0.2.0 kept the marker inside the log's directory.
	if err := s.readMarker(s.getPath(heldDirectory, "synced"), &synced); err != nil {
		return err
	}
	l.marker, err = s.openMarker(s.getPath("synced-held"), &synced)
	if err != nil {
		return err
	}
	l.nextNumber = *cmp.Or(loadValue[uint64](s, []byte{keyHeldLogStart}), new(uint64))
	numbers := s.listNumberedFiles(heldDirectory)
	for lastNumber := slices.Max(append(numbers, synced.FileNumber)); l.nextNumber <= lastNumber; l.nextNumber++ {
		if err := l.recoverFile(l.nextNumber, synced); err != nil {
			return err
		}
	}
	l.deleteFiles(numbers, l.nextNumber)
	return nil
}

func (l *HeldLog) recoverFile(number uint64, synced logMarker) error {
	path := l.getFilePath(number)
	file := &heldFile{number: number}
	info, err := l.store.FS.Stat(path)
	if err == nil {
		file.writtenBytes = uint64(info.Size())
		file.handle, err = l.store.FS.Open(path)
	}
	var validBytes uint64
	if err == nil {
		validBytes, err = file.readRecords(l.putTransfers)
		err = errors.Join(err, file.handle.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if number < synced.FileNumber && !file.isSealed || number == synced.FileNumber && validBytes < synced.ByteCount {
		return l.store.NewDamageError(fmt.Errorf("%s is missing or invalid at offset=%d, before its last fsync", path, validBytes))
	}
	return nil
}

func (l *HeldLog) putTransfers(transfers []LoggedTransfer) {
	hashes := make([]ssz.Hash, len(transfers))
	ssz.HashEachPrefix[types.Transfer](hashes, transfers)
	l.store.Write(func(batch *Batch) {
		for index := range transfers {
			batch.PutHeld(&Held{SignedTransfer: transfers[index].SignedTransfer, Hash: hashes[index], VerifiedKey: transfers[index].VerifiedKey})
		}
	})
}

// deleteFiles deletes files below startNumber, once their indexed copies are durable.
func (l *HeldLog) deleteFiles(numbers []uint64, startNumber uint64) {
	l.store.Write(func(batch *Batch) { batch.putValue([]byte{keyHeldLogStart}, &startNumber) })
	l.store.Sync()
	// Pebble's log may now have the only copies, so a power loss must not take its marker back.
	l.store.checkError("fsync a marker", l.store.syncs.marker.SyncData())
	for _, number := range numbers {
		l.store.checkError("delete a file of held transfers", l.store.FS.Remove(l.getFilePath(number)))
	}
}

// getActiveFile returns the file that is not sealed, or nil. The caller holds l.mutex.
func (l *HeldLog) getActiveFile() *heldFile {
	if count := len(l.files); count > 0 && !l.files[count-1].isSealed {
		return l.files[count-1]
	}
	return nil
}

// Append writes transfers, which are durable after the next Sync. A transfer replaces an earlier one with its id.
func (l *HeldLog) Append(transfers []LoggedTransfer) {
	if len(transfers) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.getActiveFile() == nil {
		handle, err := l.store.FS.OpenReadWrite(l.getFilePath(l.nextNumber), vfs.WriteCategoryUnspecified)
		l.store.checkError("create a file of held transfers", err)
		l.files = append(l.files, &heldFile{number: l.nextNumber, handle: handle, unindexed: map[uint64][]logLocation{}})
		l.nextNumber++
	}
	l.store.checkError("append held transfers", l.getActiveFile().appendRecord(transfers))
}

// Sync makes all earlier appends durable. Calls that wait for one fsync share the next.
func (l *HeldLog) Sync() {
	l.mutex.Lock()
	files := slices.Clone(l.files)
	requiredBytes := make([]uint64, len(files))
	for index, file := range files {
		requiredBytes[index] = file.writtenBytes
	}
	l.mutex.Unlock()

	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	for index, file := range files {
		if file.syncedBytes < requiredBytes[index] {
			l.syncFile(file)
		}
	}
}

// syncFile runs under l.syncMutex, which guards syncedBytes.
func (l *HeldLog) syncFile(file *heldFile) {
	l.mutex.Lock()
	synced := logMarker{file.number, file.writtenBytes}
	l.mutex.Unlock()
	l.store.checkError("fsync held transfers", file.handle.SyncData())
	if file.syncedBytes == 0 {
		l.store.syncDirectory(l.store.getPath(heldDirectory))
	}
	file.syncedBytes = synced.ByteCount
	l.store.writeDurableMarker(l.marker, &synced)
}

// HasUnindexed reports whether the log has a transfer of sender with nonce that a new HeldCursor would not see.
func (l *HeldLog) HasUnindexed(sender, nonce uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.files, func(file *heldFile) bool { return len(file.listLocations(sender, nonce)) > 0 })
}

// Find returns the latest unindexed transfer with id, or nil. It replaces one that a HeldCursor sees.
func (l *HeldLog) Find(id types.TransferID) *Held {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range slices.Backward(l.files) {
		for _, logged := range slices.Backward(l.readTransfers(file, file.listLocations(id.Sender, id.Nonce))) {
			if types.HashTransfers([]types.SignedTransfer{logged.SignedTransfer})[0] == id.Hash {
				return &Held{SignedTransfer: logged.SignedTransfer, Hash: id.Hash, VerifiedKey: logged.VerifiedKey}
			}
		}
	}
	return nil
}

func (l *HeldLog) readTransfers(file *heldFile, locations []logLocation) []LoggedTransfer {
	transfers, err := file.readLocations(locations)
	if err != nil {
		l.store.checkError("read held transfers from "+l.getFilePath(file.number), err)
	}
	return transfers
}

// ListSenders returns the senders of the unindexed transfers, in no order and possibly repeated.
func (l *HeldLog) ListSenders() (senders []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.files {
		senders = slices.AppendSeq(senders, maps.Keys(file.unindexed))
	}
	return senders
}

// FinalizedNonces returns the number of a sender's nonces that are durably finalized.
type FinalizedNonces func(sender uint64) uint64

// Index makes the unfinalized transfers of senders visible to a new HeldCursor. It reports whether it has copied any.
func (l *HeldLog) Index(senders []uint64, getFinalizedNonce FinalizedNonces) (hasCopied bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.files {
		copiedCount := l.indexFile(file, senders, getFinalizedNonce)
		hasCopied = hasCopied || copiedCount > 0
	}
	return hasCopied
}

// indexFile returns the number of copied transfers. It runs under l.mutex.
func (l *HeldLog) indexFile(file *heldFile, senders []uint64, getFinalizedNonce FinalizedNonces) int {
	const maxBatchTransfers = 1024
	var selected []logLocation
	for _, sender := range senders {
		if locations := file.unindexed[sender]; locations != nil {
			selected = append(selected, locations[searchLocations(locations, getFinalizedNonce(sender)):]...)
			delete(file.unindexed, sender)
		}
	}
	slices.SortFunc(selected, func(a, b logLocation) int { return cmp.Compare(a.offset, b.offset) })
	for locations := range slices.Chunk(selected, maxBatchTransfers) {
		l.putTransfers(l.readTransfers(file, locations))
	}
	return len(selected)
}

// Release seals the active file. It then deletes the oldest files while all their transfers
// are finalized or there are too many; it indexes the latter first, while it holds cursorLock, so
// that no transfer moves between a Find and the use of a cursor. Calls must not overlap.
func (l *HeldLog) Release(getFinalizedNonce FinalizedNonces, cursorLock sync.Locker) {
	cursorLock.Lock()
	released := l.selectReleased(getFinalizedNonce)
	cursorLock.Unlock()
	l.Sync() // After this, no Sync touches the files of sealed files.
	if len(released) == 0 {
		return
	}
	l.mutex.Lock()
	l.files = slices.Delete(l.files, 0, len(released))
	l.mutex.Unlock()
	var numbers []uint64
	for _, file := range released {
		l.store.checkError("close a file of held transfers", file.handle.Close())
		numbers = append(numbers, file.number)
	}
	l.deleteFiles(numbers, slices.Max(numbers)+1)
}

func (l *HeldLog) selectReleased(getFinalizedNonce FinalizedNonces) (released []*heldFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if active := l.getActiveFile(); active != nil {
		l.store.checkError("seal a file of held transfers", active.appendRecord(nil))
	}
	for index, file := range l.files {
		maps.DeleteFunc(file.unindexed, func(sender uint64, locations []logLocation) bool {
			return locations[len(locations)-1].nonce < getFinalizedNonce(sender)
		})
		if len(file.unindexed) > 0 && len(l.files)-index <= maxHeldFiles {
			break
		}
		l.indexFile(file, slices.Collect(maps.Keys(file.unindexed)), getFinalizedNonce)
		released = append(released, file)
	}
	return released
}

func (l *HeldLog) close() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.handle.Close())
	}
	return err
}
