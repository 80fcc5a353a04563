// Package heldlog keeps acknowledged transfers on disk until they are final (HOLD-1, HOLD-2), in
// append-only volume files with group commit. A Log is safe for concurrent use. Every error from
// it is fatal.
package heldlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// RecordSize is the size of a Record.
	RecordSize       = types.TransferSize + 32
	volumeBytes      = 1 << 20
	maxBufferedBytes = volumeBytes / 4
	// maxFilters bounds the memory of the filters. A volume without one is read for every lookup.
	maxFilters  = 512
	sampleCount = 8
)

// ErrUnusable marks a failure to read the log.
var ErrUnusable = errors.New("the held transfers are unusable")

// Record is a signed transfer followed by the key under which its signature verified, or by zeros.
type Record [RecordSize]byte

// GetTransfer returns the transfer, in place.
func (r *Record) GetTransfer() *types.TransferRecord { return (*types.TransferRecord)(r[:]) }

// IsVerified reports whether the record names a key.
func (r *Record) IsVerified() bool { return types.EdKey(r[types.TransferSize:]) != types.EdKey{} }

// IsVerifiedUnder reports whether the signature is known to verify under key.
func (r *Record) IsVerifiedUnder(key *types.EdKey) bool {
	return types.EdKey(r[types.TransferSize:]) == *key && *key != types.EdKey{}
}

type volume struct {
	number uint32
	filter *filter
	// The remaining fields are guarded by fileMutex. passedHeight, if not 0, is the height of a block
	// of the head's chain whose nonces are above all the volume's records.
	passedHeight uint64
	// samples are sender nonces that were needed when Compact last read the volume.
	samples   []types.SenderNonce
	isDeleted bool
	// recordCount is the number of records that are durable in the file.
	recordCount uint32
}

// Log is a directory of volumes.
type Log struct {
	directory string
	// spareBuffer is the read buffer that is not in use, or nil. A sync.Pool would retain one for each core.
	spareBuffer atomic.Pointer[[]byte]

	// fileMutex is held during all file access, and is taken before mutex.
	fileMutex sync.Mutex
	active    *os.File
	inventory *durable.Register[inventory]
	marker    []byte
	size      int
	failure   error

	mutex   sync.Mutex
	volumes []*volume // The last is active. Changes need both mutexes.
	buffer  []byte    // Appended records that are not written yet.
	writing []byte    // Records that are being written and are not in a filter yet.
}

// Open checks every volume against the inventory and drops a torn final write. It changes nothing in a damaged log.
func Open(directory string) (*Log, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	numbers, err := durable.ListVolumes(directory)
	if err != nil {
		return nil, err
	}
	register, stored, err := durable.OpenRegister[inventory](filepath.Join(directory, inventoryName))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	l := &Log{directory: directory, inventory: register}
	var lastNumber uint32
	var lastRecords []byte
	recordCounts := map[uint32]uint32{}
	for index, number := range numbers {
		if index == len(numbers)-1 {
			err = l.readVolume(number, true, func(record *Record) { lastRecords = append(lastRecords, record[:]...) })
			lastNumber, recordCounts[number] = number, uint32(len(lastRecords)/RecordSize)
		} else {
			recordCounts[number], err = l.loadClosedVolume(number)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := l.checkInventory(stored, recordCounts); err != nil {
		return nil, err
	}
	if stored == nil { // No volume of the current format may exist without an inventory.
		if err := l.writeInventory(); err != nil {
			return nil, err
		}
	}
	return l, l.startVolume(lastNumber, lastRecords)
}

func (l *Log) loadClosedVolume(number uint32) (recordCount uint32, err error) {
	current := l.addVolume(number)
	err = l.readVolume(number, false, func(record *Record) {
		current.filter.addSenderNonce(record.GetTransfer().GetSenderNonce())
		current.recordCount++
	})
	return current.recordCount, err
}

// Exists reports whether directory has a volume that this package wrote.
func Exists(directory string) (bool, error) {
	numbers, err := durable.ListVolumes(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	for _, number := range numbers {
		if _, err := readHeader(durable.GetVolumePath(directory, number)); !durable.IsLost(err) {
			return err == nil, err
		}
	}
	return false, nil
}

// readFile is os.ReadFile into *buffer, which it replaces if it is too small.
func readFile(path string, buffer *[]byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return err
	}
	*buffer = slices.Grow((*buffer)[:0], int(information.Size()))[:information.Size()]
	_, err = io.ReadFull(file, *buffer)
	return err
}

func (l *Log) readVolume(number uint32, allowsTornTail bool, visit func(*Record)) error {
	path := durable.GetVolumePath(l.directory, number)
	buffer := cmp.Or(l.spareBuffer.Swap(nil), new([]byte))
	defer l.spareBuffer.Store(buffer)
	err := readFile(path, buffer)
	if err == nil {
		err = parseVolume(*buffer, allowsTornTail, visit)
	}
	if err != nil {
		return fmt.Errorf("%w: read %s: %w", ErrUnusable, path, err)
	}
	return nil
}

// scanVolume visits the records of a volume of an open log, and fails if any is missing. It requires fileMutex.
func (l *Log) scanVolume(current *volume, visit func(*Record)) error {
	var recordCount uint32
	err := l.readVolume(current.number, false, func(record *Record) {
		recordCount++
		visit(record)
	})
	if err != nil {
		return err
	}
	return l.checkRecordCount(inventoryEntry{current.number, current.recordCount}, recordCount)
}

func (l *Log) addVolume(number uint32) *volume {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added := &volume{number: number, filter: new(filter)}
	l.volumes = append(l.volumes, added)
	if len(l.volumes) > maxFilters {
		l.volumes[len(l.volumes)-1-maxFilters].filter = nil
	}
	return added
}

// startVolume makes a file with records the active volume.
func (l *Log) startVolume(number uint32, records []byte) (err error) {
	path := durable.GetVolumePath(l.directory, number)
	data, marker := encodeVolume(records)
	if err := durable.ReplaceFile(path, data); err != nil {
		return err
	}
	l.addVolume(number).recordCount = uint32(len(records) / RecordSize)
	l.addToFilter(records)
	l.marker, l.size = marker, len(data)
	l.active, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return l.writeInventory()
}

func (l *Log) addToFilter(records []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for record := range slices.Chunk(records, RecordSize) {
		l.volumes[len(l.volumes)-1].filter.addSenderNonce((*Record)(record).GetTransfer().GetSenderNonce())
	}
	l.writing = nil
}

// Append adds a transfer. It is durable after the next Sync.
func (l *Log) Append(transfer *types.TransferRecord, verifiedKey *types.EdKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = append(append(l.buffer, transfer[:]...), verifiedKey[:]...)
}

// Reserve makes room for recordCount calls of Append.
func (l *Log) Reserve(recordCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = slices.Grow(l.buffer, recordCount*RecordSize)
}

// Sync makes everything appended so far durable. Concurrent callers share one fsync.
func (l *Log) Sync() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	return l.flushPending()
}

// SyncIfFull is Sync once maxBufferedBytes are waiting. A caller with an unbounded number of records calls it after
// each, because a volume ends only between two writes, and is read as a whole.
func (l *Log) SyncIfFull() error {
	l.mutex.Lock()
	isFull := len(l.buffer) >= maxBufferedBytes
	l.mutex.Unlock()
	if !isFull {
		return nil
	}
	return l.Sync()
}

func (l *Log) flushPending() error {
	l.mutex.Lock()
	records := l.buffer
	l.buffer, l.writing = nil, records
	l.mutex.Unlock()
	if l.failure == nil && len(records) > 0 {
		if err := l.writeFrame(records); err != nil {
			l.failure = fmt.Errorf("write the held transfers: %w", err)
		}
	}
	return l.failure
}

func (l *Log) writeFrame(records []byte) error {
	frame := encodeFrame(records)
	if _, err := l.active.Write(frame); err != nil {
		return err
	}
	if err := l.active.Sync(); err != nil {
		return err
	}
	if _, err := l.active.Write(l.marker); err != nil {
		return err
	}
	l.addToFilter(records)
	l.size += len(frame) + len(l.marker)
	l.volumes[len(l.volumes)-1].recordCount += uint32(len(records) / RecordSize)
	if l.size < volumeBytes {
		return l.writeInventory()
	}
	if err := errors.Join(l.active.Sync(), l.active.Close()); err != nil {
		return err
	}
	return l.startVolume(l.volumes[len(l.volumes)-1].number+1, nil)
}

// Compact drops the records that are no longer needed from the closed volumes. It reads a volume
// again only once most of its samples are no longer needed.
func (l *Log) Compact(isNeeded func(types.SenderNonce) bool) error {
	return l.visitVolumes(func(current *volume, isActive bool) error {
		sampled := len(current.samples)
		if isActive || 2*len(slices.DeleteFunc(slices.Clone(current.samples), isNeeded)) < sampled {
			return nil
		}
		return l.compactVolume(current, isNeeded)
	})
}

func (l *Log) compactVolume(current *volume, isNeeded func(types.SenderNonce) bool) error {
	var needed []types.SenderNonce
	count, path := 0, durable.GetVolumePath(l.directory, current.number)
	if err := l.scanVolume(current, func(record *Record) {
		count++
		if isNeeded(record.GetTransfer().GetSenderNonce()) {
			needed = append(needed, record.GetTransfer().GetSenderNonce())
		}
	}); err != nil {
		return err
	}
	if len(needed) == 0 {
		l.mutex.Lock()
		l.volumes, current.isDeleted = slices.DeleteFunc(l.volumes, func(other *volume) bool { return other == current }), true
		l.mutex.Unlock()
		if err := l.writeInventory(); err != nil {
			return err
		}
		return os.Remove(path)
	}
	current.samples = make([]types.SenderNonce, sampleCount)
	for index := range current.samples {
		current.samples[index] = needed[index*len(needed)/sampleCount]
	}
	if len(needed) > count/4 {
		return nil
	}
	var kept []byte
	if err := l.scanVolume(current, func(record *Record) {
		if isNeeded(record.GetTransfer().GetSenderNonce()) {
			kept = append(kept, record[:]...)
		}
	}); err != nil {
		return err
	}
	current.recordCount = uint32(len(kept) / RecordSize)
	if err := l.writeInventory(); err != nil {
		return err
	}
	data, _ := encodeVolume(kept)
	return durable.ReplaceFile(path, data)
}

// MeasureFilters returns the bytes of the filters, and their limit.
func (l *Log) MeasureFilters() (size, limit int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(len(l.volumes), maxFilters) * filterBytes, maxFilters * filterBytes
}

// Close syncs and closes the active volume.
func (l *Log) Close() error { return errors.Join(l.Sync(), l.active.Close()) }
