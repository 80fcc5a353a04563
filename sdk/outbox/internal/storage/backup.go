package storage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
)

// maxComparedBytes at the end of a backup show whether the outbox continues it. Two copies that were used apart
// have other frames from then on, whose checksums and index nodes also cover their offsets.
const maxComparedBytes = 4 << 20

// ErrNotPrefix reports a file that is not an earlier backup of the outbox as it is now.
var ErrNotPrefix = errors.New("the outbox does not continue the backup")

// Backup writes a copy of the outbox file at path to output, and verifies every checksum. It is safe
// while the outbox is in use, and does not delay it. The copy has every payment that was enqueued before the call.
func Backup(path string, output io.Writer) error {
	return visitBackupSource(path, func(log *logFile, header fileHeader) error {
		if _, err := output.Write(header.encodeHeader()); err != nil {
			return err
		}
		return log.copyFrames(headerBytes, output)
	})
}

// ExtendBackup is Backup for the frames that the backup at backupPath lacks. It reads none of the earlier ones
// but the last maxComparedBytes. After a crash that backup has at least its previous content. With ErrNotPrefix it is unchanged.
func ExtendBackup(path, backupPath string) error {
	file, err := os.OpenFile(backupPath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	backup := &logFile{file: file}
	if err := backup.lock(); err != nil {
		return fmt.Errorf("backup %s: %w", backupPath, err)
	}
	return visitBackupSource(path, func(log *logFile, header fileHeader) error {
		length, err := findCommonLength(log, backup)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNotPrefix, err)
		}
		output := bufio.NewWriterSize(io.NewOffsetWriter(file, length), maxBufferBytes)
		// The header may cover only frames that are durable.
		for _, step := range []func() error{
			func() error { return log.copyFrames(length, output) }, output.Flush, file.Sync,
			func() error { return backup.writeHeader(header) }, file.Sync,
		} {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	})
}

// findCommonLength returns the length that the header of backup covers, if log continues that file.
func findCommonLength(log, backup *logFile) (int64, error) {
	header, err := readFileHeader(backup.file)
	if err != nil {
		return 0, err
	}
	info, err := backup.file.Stat()
	if err != nil {
		return 0, err
	}
	if header.Salt != log.salt || header.SyncedLength < headerBytes || max(header.SyncedLength, info.Size()) > log.length {
		return 0, fmt.Errorf("it is of another outbox, or its %d bytes exceed the outbox's %d", info.Size(), log.length)
	}
	offset := max(header.SyncedLength-maxComparedBytes, headerBytes)
	expected, actual := make([]byte, header.SyncedLength-offset), make([]byte, header.SyncedLength-offset)
	_, logError := log.file.ReadAt(expected, offset)
	_, backupError := backup.file.ReadAt(actual, offset)
	if err := errors.Join(logError, backupError); err != nil {
		return 0, err
	}
	if !bytes.Equal(actual, expected) {
		return 0, fmt.Errorf("they differ before offset=%d", header.SyncedLength)
	}
	return header.SyncedLength, nil
}

// visitBackupSource passes the outbox, limited to its complete frames, and the header of their copy to visit.
func visitBackupSource(path string, visit func(*logFile, fileHeader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	log := &logFile{file: file}
	header, err := log.prepareBackup()
	if err == nil {
		err = visit(log, header)
	}
	if err != nil {
		return fmt.Errorf("outbox %s: %w", path, err)
	}
	return nil
}

func (l *logFile) prepareBackup() (header fileHeader, err error) {
	if err := l.lock(); err != nil {
		return header, err
	}
	header, err = readFileHeader(l.file)
	if errors.Is(err, ErrUnknownFormat) {
		return header, fmt.Errorf("%w; if it has format version 1, open it once, as `puddlewick transfer resume` does", err)
	}
	if err != nil {
		return header, err
	}
	info, err := l.file.Stat()
	if err != nil {
		return header, err
	}
	if err := l.unlock(); err != nil {
		return header, err
	}
	l.salt, l.length = header.Salt, info.Size()
	if l.length < header.SyncedLength {
		return header, DescribeDamage("it has %d bytes, expected at least %d", l.length, header.SyncedLength)
	}
	header.ReplayOffset, err = l.findReplayOffset(header)
	if err != nil {
		return header, err
	}
	// The copy's header covers all its frames, so that the loss of any is reported as damage.
	header.SyncedLength, err = l.visitFrames(header.SyncedLength, header.SyncedLength, func(int64, frame) error { return nil })
	l.length = header.SyncedLength
	return header, err
}

// copyFrames verifies the frames from offset on, and writes them to output.
func (l *logFile) copyFrames(offset int64, output io.Writer) error {
	_, err := l.visitFrames(offset, l.length, func(_ int64, f frame) error {
		_, err := output.Write(f)
		return err
	})
	return err
}
