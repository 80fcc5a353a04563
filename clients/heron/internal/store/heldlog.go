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

// maxHeldSegments is the number of Release calls that a transfer stays in the log without being
// finalized. It bounds the log's memory and descriptors in a stall.
const maxHeldSegments = 6

// HeldLog is the append-only log of acknowledged transfers (HOLD-1). On a healthy network a transfer
// is final within two slots, and its segment is deleted without ever being read. Only the exceptions
// need lookups by id: a restart, a reorg, a conflict or a stall. For those, Index copies the log to
// Pebble, where a HeldCursor reads it (journal/heron-store.md).
type HeldLog struct {
	store  *Store
	marker vfs.File
	// syncMutex serializes fsyncs and the closing of files. It is taken before mutex.
	syncMutex sync.Mutex
	// mutex guards the fields below and those of the segments. It is never held during an fsync.
	mutex      sync.Mutex
	segments   []*heldSegment
	nextNumber uint64
}

// logPosition is the content of the marker: earlier segments are sealed and durable, and so are
// ByteCount bytes of this one.
type logPosition struct{ SegmentNumber, ByteCount uint64 }

func (l *HeldLog) getSegmentPath(number uint64) string {
	return l.store.getPath(heldDirectory, fmt.Sprintf("%012d", number))
}

// open indexes and deletes the segments of the previous process.
func (l *HeldLog) open(s *Store) (err error) {
	var synced logPosition
	l.store = s
	// Release 0.2.0 kept the marker inside the log's directory.
	if err := s.readMarker(s.getPath(heldDirectory, "synced"), &synced); err != nil {
		return err
	}
	l.marker, err = s.openMarker(s.getPath("synced-held"), &synced)
	if err != nil {
		return err
	}
	l.nextNumber = *cmp.Or(load[uint64](s, []byte{keyHeldLogStart}), new(uint64))
	numbers := s.listNumberedFiles(heldDirectory)
	for lastNumber := slices.Max(append(numbers, synced.SegmentNumber)); l.nextNumber <= lastNumber; l.nextNumber++ {
		if err := l.recoverSegment(l.nextNumber, synced); err != nil {
			return err
		}
	}
	l.deleteSegments(numbers, l.nextNumber)
	return nil
}

func (l *HeldLog) recoverSegment(number uint64, synced logPosition) error {
	path := l.getSegmentPath(number)
	segment := &heldSegment{number: number}
	info, err := l.store.FS.Stat(path)
	if err == nil {
		segment.writtenBytes = uint64(info.Size())
		segment.file, err = l.store.FS.Open(path)
	}
	if err == nil {
		err = errors.Join(segment.readUnindexed(l.putTransfers), segment.file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if number < synced.SegmentNumber && !segment.isSealed || number == synced.SegmentNumber && segment.indexedBytes < synced.ByteCount {
		return l.store.NewDamageError(fmt.Errorf("%s is missing or invalid at offset=%d, before its last fsync", path, segment.indexedBytes))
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

// deleteSegments deletes segment files below startNumber, once their indexed copies are durable.
func (l *HeldLog) deleteSegments(numbers []uint64, startNumber uint64) {
	l.store.Write(func(batch *Batch) { batch.put([]byte{keyHeldLogStart}, &startNumber) })
	l.store.Sync()
	// Pebble's log may now have the only copies, so a power loss must not take its marker back.
	l.store.check("fsync a marker", l.store.syncs.marker.SyncData())
	for _, number := range numbers {
		l.store.check("delete a segment of held transfers", l.store.FS.Remove(l.getSegmentPath(number)))
	}
}

// getActiveSegment returns the segment that is not sealed, or nil. The caller holds l.mutex.
func (l *HeldLog) getActiveSegment() *heldSegment {
	if count := len(l.segments); count > 0 && !l.segments[count-1].isSealed {
		return l.segments[count-1]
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
	if l.getActiveSegment() == nil {
		file, err := l.store.FS.OpenReadWrite(l.getSegmentPath(l.nextNumber), vfs.WriteCategoryUnspecified)
		l.store.check("create a segment of held transfers", err)
		l.segments = append(l.segments, &heldSegment{number: l.nextNumber, file: file, unindexed: map[uint64]nonceRange{}})
		l.nextNumber++
	}
	l.store.check("append held transfers", l.getActiveSegment().appendRecord(transfers))
}

// Sync makes all earlier appends durable. Calls that wait for one fsync share the next.
func (l *HeldLog) Sync() {
	l.mutex.Lock()
	segments := slices.Clone(l.segments)
	requiredBytes := make([]uint64, len(segments))
	for index, segment := range segments {
		requiredBytes[index] = segment.writtenBytes
	}
	l.mutex.Unlock()

	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	for index, segment := range segments {
		if segment.syncedBytes < requiredBytes[index] {
			l.syncSegment(segment)
		}
	}
}

// syncSegment runs under l.syncMutex, which guards syncedBytes.
func (l *HeldLog) syncSegment(segment *heldSegment) {
	l.mutex.Lock()
	position := logPosition{segment.number, segment.writtenBytes}
	l.mutex.Unlock()
	l.store.check("fsync held transfers", segment.file.SyncData())
	if segment.syncedBytes == 0 {
		l.store.syncDirectory(l.store.getPath(heldDirectory))
	}
	segment.syncedBytes = position.ByteCount
	l.store.writeDurableMarker(l.marker, &position)
}

// HasUnindexed reports whether the log may have a transfer of sender in firstNonce..lastNonce that a new HeldCursor would not see.
func (l *HeldLog) HasUnindexed(sender, firstNonce, lastNonce uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.segments, func(segment *heldSegment) bool {
		nonces, isPresent := segment.unindexed[sender]
		return isPresent && nonces.first <= lastNonce && firstNonce <= nonces.last
	})
}

// Index makes every logged transfer visible to a new HeldCursor.
func (l *HeldLog) Index() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, segment := range l.segments {
		l.indexSegment(segment)
	}
}

// indexSegment runs under l.mutex.
func (l *HeldLog) indexSegment(segment *heldSegment) {
	if len(segment.unindexed) == 0 {
		return
	}
	err := segment.readUnindexed(l.putTransfers)
	if err == nil && segment.indexedBytes != segment.writtenBytes {
		err = fmt.Errorf("NODE-STORE-3: %s is damaged at offset=%d", l.getSegmentPath(segment.number), segment.indexedBytes)
	}
	l.store.check("read held transfers", err)
	segment.unindexed = map[uint64]nonceRange{}
}

// Release seals the active segment. It then deletes the oldest segments while all their transfers
// are finalized or there are too many; it indexes the latter first, while it holds cursorLock, so
// that no transfer moves between a HasUnindexed and the use of a cursor. Calls must not overlap.
func (l *HeldLog) Release(isFinalized func(sender, nonce uint64) bool, cursorLock sync.Locker) {
	cursorLock.Lock()
	released := l.selectReleased(isFinalized)
	cursorLock.Unlock()
	l.Sync() // After this, no Sync touches the files of sealed segments.
	if len(released) == 0 {
		return
	}
	l.mutex.Lock()
	l.segments = slices.Delete(l.segments, 0, len(released))
	l.mutex.Unlock()
	var numbers []uint64
	for _, segment := range released {
		l.store.check("close a segment of held transfers", segment.file.Close())
		numbers = append(numbers, segment.number)
	}
	l.deleteSegments(numbers, slices.Max(numbers)+1)
}

func (l *HeldLog) selectReleased(isFinalized func(sender, nonce uint64) bool) (released []*heldSegment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if active := l.getActiveSegment(); active != nil {
		l.store.check("seal a segment of held transfers", active.appendRecord(nil))
	}
	for index, segment := range l.segments {
		maps.DeleteFunc(segment.unindexed, func(sender uint64, nonces nonceRange) bool { return isFinalized(sender, nonces.last) })
		if len(segment.unindexed) > 0 && len(l.segments)-index <= maxHeldSegments {
			break
		}
		l.indexSegment(segment)
		released = append(released, segment)
	}
	return released
}

func (l *HeldLog) close() (err error) {
	for _, segment := range l.segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}
