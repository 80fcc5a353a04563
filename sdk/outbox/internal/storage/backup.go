package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// Backup writes a copy of the outbox file at path to output, and verifies every checksum. It is safe
// while the outbox is in use, and does not delay it. The copy has every payment that was enqueued before the call.
func Backup(path string, output io.Writer) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := copyFrames(&logFile{file: file}, output); err != nil {
		return fmt.Errorf("outbox %s: %w", path, err)
	}
	return nil
}

func copyFrames(log *logFile, output io.Writer) error {
	if err := log.lock(); err != nil {
		return err
	}
	header, err := readFileHeader(log.file)
	if errors.Is(err, ErrUnknownFormat) {
		return fmt.Errorf("%w; if it has format version 1, open it once, as `puddlewick transfer resume` does", err)
	}
	if err != nil {
		return err
	}
	info, err := log.file.Stat()
	if err != nil {
		return err
	}
	if err := log.unlock(); err != nil {
		return err
	}
	log.salt, log.length = header.Salt, info.Size()
	header.ReplayOffset, err = log.findReplayOffset(header)
	if err != nil {
		return err
	}
	// The copy's header covers all its frames, so that the loss of any is reported as damage.
	header.SyncedLength, err = log.visitFrames(header.SyncedLength, header.SyncedLength, func(int64, frame) error { return nil })
	if err != nil {
		return err
	}
	log.length = min(log.length, header.SyncedLength)
	if _, err := output.Write(header.encode()); err != nil {
		return err
	}
	_, err = log.visitFrames(headerBytes, header.SyncedLength, func(_ int64, f frame) error {
		_, err := output.Write(f)
		return err
	})
	return err
}
