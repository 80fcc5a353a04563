package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// An outbox file is a header followed by frames, which are only ever appended. Every
// prefix of it is therefore an earlier outbox, and safe to use (journal/outbox-store.md).
const (
	fileMagic     = "puddlewickoutbox"
	formatVersion = 4
	// policyFormatVersion differs only in that no process without a policy may send from the file.
	policyFormatVersion = 5
	// headerBytes is one sector, which a disk writes atomically.
	headerBytes = 512
	// A frame starts with a checksum (4 bytes), the length of its payload (4) and its kind (1).
	framePrefixBytes = 9
	// readAheadBytes is enough for most frames, and maxBufferBytes bounds the write buffer that is kept.
	readAheadBytes = 4096
	maxBufferBytes = 1 << 20

	// LockTimeout bounds the wait for another process's transaction where the caller has no context.
	LockTimeout      = time.Minute
	lockPollInterval = time.Millisecond
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type frameKind uint8

const (
	paymentsFrame   frameKind = iota + 1 // Payments that are queued.
	recordsFrame                         // Finalized transfers of one block.
	metadataV2Frame                      // Those of format version 2 are only read.
	snapshotV2Frame
	indexFrame        // A node of the index.
	metadataFrame     // Changes of the metadata.
	snapshotFrame     // All the metadata. The whole queue follows, in frames of payments.
	confirmedGapFrame // A member, and its outgoing gap that every node has pruned. Those of a snapshot follow its queue.
	stampsFrame       // A Stamp, and the queued payments that have it. Those of a snapshot follow its queue.
	removalFrame      // A payment that has left the queue without a record.
)

// ErrDamaged reports a wrong checksum or a truncated file.
var ErrDamaged = errors.New("the file is damaged")

// DescribeDamage returns an error that wraps ErrDamaged, and names the remedy.
func DescribeDamage(format string, values ...any) error {
	return fmt.Errorf("%w: %s; restore a backup, or move the file away and send its unfinalized payments again", ErrDamaged, fmt.Sprintf(format, values...))
}

// File is the part of os.File that an outbox uses.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Fd() uintptr
	Name() string
	Stat() (os.FileInfo, error)
	Sync() error
	Truncate(size int64) error
}

// logFile reads and appends frames. It is not safe for concurrent use.
type logFile struct {
	file File
	salt [16]byte
	// length is the end of the readable frames. buffer has appended frames that are not written yet.
	length int64
	buffer []byte
	// writeError is the first failure to write, which every later flush returns.
	writeError error
	// readBuffer has the bytes at readOffset that the last read returned.
	readBuffer []byte
	readOffset int64
	// isQueueComplete is written to the header by the next publishSync.
	isQueueComplete bool
}

// ErrLocked is the cause of a timeout of Store.Lock.
var ErrLocked = errors.New("another process has held its lock")

// lock excludes other processes.
func (l *logFile) lock() error {
	ctx, cancel := context.WithTimeoutCause(context.Background(), LockTimeout, fmt.Errorf("%w for %s", ErrLocked, LockTimeout))
	defer cancel()
	return l.waitForLock(ctx)
}

func (l *logFile) waitForLock(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(lockPollInterval) {
		err := unix.Flock(int(l.file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
	}
	return context.Cause(ctx)
}

func (l *logFile) unlock() error { return unix.Flock(int(l.file.Fd()), unix.LOCK_UN) }

// getEnd returns the offset of the next frame.
func (l *logFile) getEnd() int64 { return l.length + int64(len(l.buffer)) }

// computeChecksum covers the salt and the offset, so that a frame is valid only where it was written.
func (l *logFile) computeChecksum(offset int64, frame []byte) uint32 {
	prefix := binary.LittleEndian.AppendUint64(l.salt[:], uint64(offset))
	return crc32.Update(crc32.Checksum(prefix, checksumTable), checksumTable, frame[crc32.Size:])
}

func (l *logFile) reserveBytes(count int) { l.buffer = slices.Grow(l.buffer, count) }

// appendFrame buffers a frame with the payloadBytes bytes that appendPayload appends, and returns its offset.
func (l *logFile) appendFrame(kind frameKind, payloadBytes int, appendPayload func([]byte) []byte) int64 {
	offset, start := l.getEnd(), len(l.buffer)
	l.reserveBytes(framePrefixBytes + payloadBytes)
	l.buffer = appendPayload(l.buffer[:start+framePrefixBytes])
	frame := l.buffer[start:]
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-framePrefixBytes))
	frame[8] = byte(kind)
	binary.LittleEndian.PutUint32(frame, l.computeChecksum(offset, frame))
	return offset
}

// flush writes the buffered frames, without an fsync.
func (l *logFile) flush() error {
	if len(l.buffer) > 0 && l.writeError == nil {
		_, l.writeError = l.file.WriteAt(l.buffer, l.length)
	}
	if l.writeError != nil {
		return l.writeError
	}
	l.length, l.buffer = l.getEnd(), l.buffer[:0]
	if cap(l.buffer) > maxBufferBytes {
		l.buffer = nil
	}
	return nil
}

// flushLargeBuffer bounds the buffer. No command calls it: a caller cannot abandon a command that hangs in a write.
func (l *logFile) flushLargeBuffer() {
	if len(l.buffer) > maxBufferBytes/2 {
		_ = l.flush() // The flush that ends the transaction returns writeError.
	}
}

// truncate removes an interrupted write.
func (l *logFile) truncate(length int64) error {
	l.length, l.readBuffer = length, nil
	return l.file.Truncate(length)
}

// readBytes returns bytes that are valid until its next call, or the next flush.
func (l *logFile) readBytes(offset, count int64) ([]byte, error) {
	if offset >= l.length && offset+count <= l.getEnd() {
		return l.buffer[offset-l.length:][:count], nil
	}
	if offset < headerBytes || offset+count > l.length {
		return nil, DescribeDamage("the frame at offset=%d has %d bytes, but the file has %d", offset, count, l.length)
	}
	if offset < l.readOffset || offset+count > l.readOffset+int64(len(l.readBuffer)) {
		readCount := int(min(max(count, readAheadBytes), l.length-offset))
		buffer := l.readBuffer
		if cap(buffer) < readCount || cap(buffer) > maxBufferBytes {
			buffer = make([]byte, readCount)
		}
		l.readBuffer = nil
		if _, err := l.file.ReadAt(buffer[:readCount], offset); err != nil {
			return nil, err
		}
		l.readBuffer, l.readOffset = buffer[:readCount], offset
	}
	return l.readBuffer[offset-l.readOffset:][:count], nil
}

// frame is a verified frame with its prefix.
type frame []byte

func (f frame) getKind() frameKind { return frameKind(f[8]) }
func (f frame) getPayload() []byte { return f[framePrefixBytes:] }
func (f frame) isSnapshot() bool {
	return f.getKind() == snapshotFrame || f.getKind() == snapshotV2Frame
}

// readFrame returns a frame that is valid until its next call.
func (l *logFile) readFrame(offset int64) (frame, error) {
	prefix, err := l.readBytes(offset, framePrefixBytes)
	if err != nil {
		return nil, err
	}
	encoded, err := l.readBytes(offset, framePrefixBytes+int64(binary.LittleEndian.Uint32(prefix[4:])))
	if err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(encoded) != l.computeChecksum(offset, encoded) {
		return nil, DescribeDamage("the frame at offset=%d has a wrong checksum", offset)
	}
	return encoded, nil
}

func (l *logFile) readPayload(offset int64, expected frameKind) ([]byte, error) {
	f, err := l.readFrame(offset)
	if err != nil {
		return nil, err
	}
	if f.getKind() != expected {
		return nil, DescribeDamage("the frame at offset=%d has kind=%d, expected %d", offset, f.getKind(), expected)
	}
	return f.getPayload(), nil
}

// visitFrames passes the frames from offset on to visit. It returns the end of the last one,
// which is before the end of the file if a write was interrupted.
func (l *logFile) visitFrames(offset, syncedLength int64, visit func(offset int64, f frame) error) (int64, error) {
	for offset < max(l.length, syncedLength) {
		f, err := l.readFrame(offset)
		if errors.Is(err, ErrDamaged) && offset >= syncedLength {
			break
		}
		if err == nil {
			err = visit(offset, f)
		}
		if err != nil {
			return 0, err
		}
		offset += int64(len(f))
	}
	return offset, nil
}
