// Package heldlog keeps acknowledged transfers on disk until they are final (HOLD-1, HOLD-2), in
// append-only segment files with group commit. A Log is safe for concurrent use. Every error from
// it is fatal.
package heldlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// RecordSize is the size of a Record.
	RecordSize   = types.TransferSize + 32
	segmentBytes = 1 << 20
	// maxFilters bounds the memory of the filters. A segment without one is read for every lookup.
	maxFilters = 512
)

// Record is a signed transfer followed by the key under which its signature verified, or by zeros.
type Record [RecordSize]byte

// GetTransfer returns the transfer, in place.
func (r *Record) GetTransfer() *types.TransferRecord { return (*types.TransferRecord)(r[:]) }

// IsVerifiedUnder reports whether the signature is known to verify under key.
func (r *Record) IsVerifiedUnder(key *types.EdKey) bool {
	return types.EdKey(r[types.TransferSize:]) == *key && *key != types.EdKey{}
}

var readBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, segmentBytes*9/8)) }}

type segment struct {
	number uint32
	filter *filter
}

// Log is a directory of segments.
type Log struct {
	directory string

	// fileMutex is held during all file access, and is taken before mutex.
	fileMutex sync.Mutex
	active    *os.File
	marker    []byte
	size      int
	failure   error

	mutex    sync.Mutex
	segments []*segment // The last is active. Changes need both mutexes.
	buffer   []byte     // Appended records that are not written yet.
	writing  []byte     // Records that are being written and are not in a filter yet.
}

// Open checks every segment and drops a torn final write.
func Open(directory string) (*Log, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	numbers, err := durable.ListSegments(directory)
	if err != nil {
		return nil, err
	}
	l := &Log{directory: directory}
	if len(numbers) == 0 {
		return l, l.startSegment(0, nil)
	}
	lastNumber := numbers[len(numbers)-1]
	for _, number := range numbers[:len(numbers)-1] {
		current := l.addSegment(number)
		if err := l.readSegment(number, false, func(record *Record) { current.filter.add(record.GetTransfer().GetPosition()) }); err != nil {
			return nil, err
		}
	}
	var records []byte
	if err := l.readSegment(lastNumber, true, func(record *Record) { records = append(records, record[:]...) }); err != nil {
		return nil, err
	}
	return l, l.startSegment(lastNumber, records)
}

func (l *Log) readSegment(number uint32, allowsTornTail bool, visit func(*Record)) error {
	path := durable.GetSegmentPath(l.directory, number)
	buffer := readBuffers.Get().(*bytes.Buffer)
	defer readBuffers.Put(buffer)
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		buffer.Reset()
		_, err = buffer.ReadFrom(file)
	}
	if err == nil {
		err = parseSegment(buffer.Bytes(), allowsTornTail, visit)
	}
	if err != nil {
		return fmt.Errorf("read the held transfers in %s: %w", path, err)
	}
	return nil
}

func (l *Log) addSegment(number uint32) *segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added := &segment{number, new(filter)}
	if l.segments = append(l.segments, added); len(l.segments) > maxFilters {
		l.segments[len(l.segments)-1-maxFilters].filter = nil
	}
	return added
}

// startSegment makes a file with records the active segment.
func (l *Log) startSegment(number uint32, records []byte) (err error) {
	path := durable.GetSegmentPath(l.directory, number)
	data, marker := encodeSegment(records)
	if err := durable.ReplaceFile(path, data); err != nil {
		return err
	}
	l.addSegment(number)
	l.addToFilter(records)
	l.marker, l.size = marker, len(data)
	l.active, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (l *Log) addToFilter(records []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for record := range slices.Chunk(records, RecordSize) {
		l.segments[len(l.segments)-1].filter.add((*Record)(record).GetTransfer().GetPosition())
	}
	l.writing = nil
}

// Append adds a transfer. It is durable after the next Sync.
func (l *Log) Append(transfer *types.TransferRecord, verifiedKey *types.EdKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = append(append(l.buffer, transfer[:]...), verifiedKey[:]...)
}

// Sync makes everything appended so far durable. Concurrent callers share one fsync.
func (l *Log) Sync() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	return l.flush()
}

func (l *Log) flush() error {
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
	if l.size += len(frame) + len(l.marker); l.size < segmentBytes {
		return nil
	}
	if err := errors.Join(l.active.Sync(), l.active.Close()); err != nil {
		return err
	}
	return l.startSegment(l.segments[len(l.segments)-1].number+1, nil)
}

func (s *segment) mayContainAny(positions map[types.Position]bool) bool {
	for position := range positions {
		if s.filter.mayContain(position) {
			return true
		}
	}
	return false
}

// MayContain reports whether the log may have one of positions, without reading from disk.
func (l *Log) MayContain(positions map[types.Position]bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, records := range [][]byte{l.buffer, l.writing} {
		for record := range slices.Chunk(records, RecordSize) {
			if positions[(*Record)(record).GetTransfer().GetPosition()] {
				return true
			}
		}
	}
	return slices.ContainsFunc(l.segments, func(current *segment) bool { return current.mayContainAny(positions) })
}

// Scan visits every record in the order of Append. A record is valid only during its visit.
func (l *Log) Scan(visit func(*Record)) error {
	return l.scanSegments(func(*segment) bool { return true }, visit)
}

// Find is Scan for the records at positions.
func (l *Log) Find(positions map[types.Position]bool, visit func(*Record)) error {
	if !l.MayContain(positions) {
		return nil
	}
	return l.scanSegments(func(current *segment) bool { return current.mayContainAny(positions) }, func(record *Record) {
		if positions[record.GetTransfer().GetPosition()] {
			visit(record)
		}
	})
}

func (l *Log) scanSegments(isSelected func(*segment) bool, visit func(*Record)) error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if err := l.flush(); err != nil {
		return err
	}
	for _, current := range l.segments {
		if isSelected(current) {
			if err := l.readSegment(current.number, false, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// Compact drops the records that are no longer needed from the closed segments, oldest first. It
// stops at the first segment that is mostly needed.
func (l *Log) Compact(isNeeded func(types.Position) bool) error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	for _, current := range slices.Clone(l.segments[:len(l.segments)-1]) {
		var kept []byte
		size := 0
		err := l.readSegment(current.number, false, func(record *Record) {
			if size += RecordSize; isNeeded(record.GetTransfer().GetPosition()) {
				kept = append(kept, record[:]...)
			}
		})
		switch path := durable.GetSegmentPath(l.directory, current.number); {
		case err != nil || len(kept) > segmentBytes/2:
			return err
		case len(kept) == 0:
			l.mutex.Lock()
			l.segments = slices.DeleteFunc(l.segments, func(other *segment) bool { return other == current })
			l.mutex.Unlock()
			err = os.Remove(path)
		case len(kept) < size/2:
			data, _ := encodeSegment(kept)
			err = durable.ReplaceFile(path, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MeasureFilters returns the bytes of the filters, and their limit.
func (l *Log) MeasureFilters() (size, limit int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(len(l.segments), maxFilters) * filterBytes, maxFilters * filterBytes
}

// Close syncs and closes the active segment.
func (l *Log) Close() error { return errors.Join(l.Sync(), l.active.Close()) }
