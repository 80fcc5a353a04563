// Package recordlog is an append-only log of records in numbered page files, called volumes.
// A record is a 4-byte length and a payload. It starts on a page boundary, so an append never rewrites an earlier record's sector.
package recordlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

const (
	lengthBytes  = 4
	volumeFormat = "%08d.log"
)

// Position is a volume number in the upper 32 bits and a page index in the lower. Volumes start at 1.
type Position uint64

// GetVolumeStart returns the position of a volume's first record.
func GetVolumeStart(volume uint32) Position { return Position(volume) << 32 }

// GetVolume returns the position's volume number.
func (p Position) GetVolume() uint32 { return uint32(p >> 32) }

// Advance returns the position after a record at p.
func (p Position) Advance(payloadBytes int64) Position {
	return p + Position(pagefile.CountPages(lengthBytes+payloadBytes))
}

func (p Position) getPage() int64 { return int64(uint32(p)) }

// Log is safe for concurrent use. It latches the first error of a write or an fsync and returns it from every later
// Append, Rotate and Sync: Linux reports a failed writeback once, so a second fsync would succeed although the data is lost.
type Log struct {
	directory   string
	volumePages int64

	mutex   sync.Mutex
	volumes []uint32
	// closedEnds has the end of each volume but the active one.
	closedEnds map[uint32]Position
	active     *os.File
	end        Position
	failure    error

	// syncMutex is taken before mutex. It makes concurrent callers of Sync share one fsync, and keeps active open during it.
	syncMutex sync.Mutex
	synced    Position
}

// Open opens or creates a log, which must not end before durable. It removes a torn tail after that position.
// The volume of each of requiredEnds must be present up to that position.
func Open(directory string, volumeBytes int64, durable Position, requiredEnds ...Position) (*Log, error) {
	names, err := pagefile.OpenDirectory(directory)
	if err != nil {
		return nil, err
	}
	log := &Log{directory: directory, volumePages: volumeBytes / pagefile.PageBytes, closedEnds: map[uint32]Position{}}
	for _, name := range names {
		var volume uint32
		if _, err := fmt.Sscanf(name, volumeFormat, &volume); err == nil {
			log.volumes = append(log.volumes, volume)
		}
	}
	if durable > 0 && (len(log.volumes) == 0 || slices.Max(log.volumes) <= durable.GetVolume()) {
		requiredEnds = append(slices.Clip(requiredEnds), durable)
	}
	for _, end := range requiredEnds {
		if err := log.checkPresent(end); err != nil {
			return nil, err
		}
	}
	if len(log.volumes) == 0 {
		return log, log.createVolume(1)
	}
	for _, volume := range log.volumes[:len(log.volumes)-1] {
		log.closedEnds[volume], err = log.readFileEnd(volume)
		if err != nil {
			return nil, err
		}
	}
	// Earlier volumes were fsynced before their successor was created.
	last := log.volumes[len(log.volumes)-1]
	log.active, err = os.OpenFile(log.getPath(last), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if err := log.recoverTail(max(durable, GetVolumeStart(last))); err != nil {
		return nil, errors.Join(err, log.active.Close())
	}
	return log, nil
}

// readFileEnd returns the position after the last page of a volume's file. A partial page counts, and reads as damaged.
func (l *Log) readFileEnd(volume uint32) (Position, error) {
	info, err := os.Stat(l.getPath(volume))
	if err != nil {
		return 0, err
	}
	return GetVolumeStart(volume) + Position((info.Size()+pagefile.PageBytes-1)/pagefile.PageBytes), nil
}

// checkPresent returns ErrDamaged unless the file of end's volume reaches end.
func (l *Log) checkPresent(end Position) error {
	path := l.getPath(end.GetVolume())
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s is missing: %w", path, pagefile.ErrDamaged)
	}
	if expected := end.getPage() * pagefile.PageBytes; err == nil && info.Size() < expected {
		return fmt.Errorf("%s has %d bytes, expected at least %d: %w", path, info.Size(), expected, pagefile.ErrDamaged)
	}
	return err
}

// recoverTail keeps the intact records after durable, and makes them durable.
func (l *Log) recoverTail(durable Position) (err error) {
	l.end, err = l.scanVolume(durable, ^Position(0), func(_ Position, record *io.SectionReader) error {
		_, err := io.Copy(io.Discard, record)
		return err
	})
	if err != nil && !errors.Is(err, pagefile.ErrDamaged) {
		return err
	}
	l.synced = l.end
	endOffset := l.end.getPage() * pagefile.PageBytes
	return errors.Join(l.active.Truncate(endOffset), pagefile.RewriteRange(l.active, durable.getPage()*pagefile.PageBytes, endOffset))
}

func (l *Log) getPath(volume uint32) string {
	return filepath.Join(l.directory, fmt.Sprintf(volumeFormat, volume))
}

func (l *Log) createVolume(volume uint32) (err error) {
	l.active, err = os.OpenFile(l.getPath(volume), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	l.volumes, l.end, l.synced = append(l.volumes, volume), GetVolumeStart(volume), GetVolumeStart(volume)
	return pagefile.SyncDirectory(l.directory)
}

// Rotate starts a new volume unless the active one is empty.
func (l *Log) Rotate() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil || l.end.getPage() == 0 {
		return l.failure
	}

	if l.synced < l.end {
		l.failure = l.active.Sync()
	}
	l.failure = errors.Join(l.failure, l.active.Close())
	if l.failure == nil {
		l.closedEnds[l.end.GetVolume()] = l.end
		l.failure = l.createVolume(l.end.GetVolume() + 1)
	}
	return l.failure
}

// Append writes the concatenated parts as one record. It is durable after Sync.
func (l *Log) Append(parts ...[]byte) (Position, error) {
	if l.GetEnd().getPage() >= l.volumePages {
		if err := l.Rotate(); err != nil {
			return 0, err
		}
	}
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return 0, l.failure
	}

	position := l.end
	writer := pagefile.NewWriter(l.active, position.getPage())
	_, err := writer.Write(binary.LittleEndian.AppendUint32(nil, uint32(length)))
	for _, part := range parts {
		if err == nil {
			_, err = writer.Write(part)
		}
	}
	nextPage, finishErr := writer.Finish()
	l.failure = errors.Join(err, finishErr)
	if l.failure == nil {
		l.end = GetVolumeStart(position.GetVolume()) + Position(nextPage)
	}
	return position, l.failure
}

// GetEnd returns a position above every record so far, and not above the next one.
func (l *Log) GetEnd() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// Sync makes all earlier appends durable and returns the durable end.
func (l *Log) Sync() (Position, error) {
	required := l.GetEnd()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	end, err := l.latchFailure(nil)
	if err != nil || l.synced >= required {
		return l.synced, err
	}
	_, err = l.latchFailure(l.active.Sync())
	if err == nil {
		l.synced = end
	}
	return l.synced, err
}

// latchFailure records err unless there is an earlier failure. It returns the log's end and its first failure.
func (l *Log) latchFailure(err error) (Position, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failure = cmp.Or(l.failure, err)
	return l.end, l.failure
}

func openRecord(reader *pagefile.Reader, position Position) (*io.SectionReader, error) {
	var length [lengthBytes]byte
	offset := position.getPage() * pagefile.PayloadBytes
	_, err := reader.ReadAt(length[:], offset)
	return io.NewSectionReader(reader, offset+lengthBytes, int64(binary.LittleEndian.Uint32(length[:]))), err
}

// Read passes the record at a position to use. The error wraps os.ErrNotExist if its volume is deleted before a read.
func (l *Log) Read(position Position, use func(record *io.SectionReader) error) error {
	record, err := openRecord(pagefile.NewReader(pagefile.Path(l.getPath(position.GetVolume()))), position)
	if err != nil {
		return err
	}
	return use(record)
}

// Visitor receives a record, which is valid during the call.
type Visitor func(position Position, record *io.SectionReader) error

// scanVolume visits the records of start's volume below end, and returns the position after the last that succeeded.
// A file that ends before end gives ErrDamaged.
func (l *Log) scanVolume(start, end Position, visit Visitor) (Position, error) {
	file, err := os.Open(l.getPath(start.GetVolume()))
	if err != nil {
		return start, err
	}
	defer file.Close()
	reader := pagefile.NewReader(file)
	for err == nil && start < end {
		var record *io.SectionReader
		record, err = openRecord(reader, start)
		if err == nil {
			err = visit(start, record)
		}
		if err == nil {
			start = start.Advance(record.Size())
		}
	}
	return start, err
}

// ScanError is the failure to read or visit the record at Position.
type ScanError struct {
	Position Position
	cause    error
}

func (e *ScanError) Error() string { return e.cause.Error() }

func (e *ScanError) Unwrap() error { return e.cause }

// Scan visits the records with positions in [start, end) that were appended before the call, in order. Its error is a *ScanError.
func (l *Log) Scan(start, end Position, visit Visitor) error {
	for _, volumeEnd := range l.ListVolumeEnds() {
		volume := volumeEnd.GetVolume()
		if volume < start.GetVolume() || GetVolumeStart(volume) >= end {
			continue
		}
		position, err := l.scanVolume(max(start, GetVolumeStart(volume)), min(end, volumeEnd), visit)
		if err != nil && slices.Contains(l.ListVolumes(), volume) {
			return &ScanError{position, err}
		}
	}
	return nil
}

// ListVolumes returns the ascending volume numbers. The last is the active one.
func (l *Log) ListVolumes() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.volumes)
}

// ListVolumeEnds returns the end of each volume, in ascending order. The last is the active one's.
func (l *Log) ListVolumeEnds() []Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ends := make([]Position, 0, len(l.volumes))
	for _, volume := range l.volumes[:len(l.volumes)-1] {
		ends = append(ends, l.closedEnds[volume])
	}
	return append(ends, l.end)
}

// DeleteVolume deletes a volume, unless it is the active one or already gone.
func (l *Log) DeleteVolume(volume uint32) error {
	l.mutex.Lock()
	index := slices.Index(l.volumes[:len(l.volumes)-1], volume)
	if index >= 0 {
		l.volumes = slices.Delete(l.volumes, index, index+1)
		delete(l.closedEnds, volume)
	}
	l.mutex.Unlock()
	if index < 0 {
		return nil
	}
	return os.Remove(l.getPath(volume))
}

// Close closes the log without an fsync.
func (l *Log) Close() error { return l.active.Close() }

// DeallocateRecord frees the disk space of a durable record, except its first page, if the file system can. The rest then reads as damaged.
func (l *Log) DeallocateRecord(position Position, payloadBytes int64) error {
	file, err := os.OpenFile(l.getPath(position.GetVolume()), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	start, end := (position.getPage()+1)*pagefile.PageBytes, position.Advance(payloadBytes).getPage()*pagefile.PageBytes
	err = punchHole(file, start, end-start)
	if errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, file.Close())
}
