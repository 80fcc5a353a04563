package storage

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/protocol/types"
)

// createFile gives path a file with only a header, unless another process does so first. The name
// appears after the header is durable, so an empty file is always one that has lost its content.
func createFile(path string, genesisRoot types.Root) error {
	directory, name := filepath.Split(path) // Dir and Join would remove a ".." that follows a linked directory.
	if target, err := os.Readlink(path); err == nil {
		if !filepath.IsAbs(target) {
			target = directory + target
		}
		return createFile(target, genesisRoot)
	}
	file, err := os.CreateTemp(directory+".", "."+name)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(EncodeEmptyFile(genesisRoot))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// loadFrames reads the file for the first time. The caller holds the lock.
func (s *Store) loadFrames(size int64) error {
	header, err := readFileHeader(s.log.file)
	if err != nil {
		return err
	}
	s.log.length, s.hasPolicy = size, header.hasPolicy()
	if err := s.log.rewriteTail(header.SyncedLength); err != nil {
		return err
	}
	offset, err := s.log.findReplayOffset(header)
	if err != nil {
		return err
	}
	s.replayOffset, s.snapshotOffset = offset, offset
	if err := s.applyFrames(offset, header.SyncedLength); err != nil {
		return err
	}
	s.isLoaded = true
	if offset == header.ReplayOffset {
		return nil
	}
	header.ReplayOffset, s.snapshotOffset = offset, offset // After a long replay, the first commit writes a snapshot.
	return s.log.writeHeader(header)
}

// rewriteTail writes the bytes from offset on again. After a failed fsync of an earlier process they
// are readable from the page cache, but marked clean, so that no fsync would store them.
func (l *logFile) rewriteTail(offset int64) error {
	_, err := io.Copy(io.NewOffsetWriter(l.file, offset), io.NewSectionReader(l.file, offset, max(l.length-offset, 0)))
	return err
}

// findReplayOffset returns header.ReplayOffset if a complete snapshot is there, and otherwise
// the offset of the first frame, from which a replay is slower but always right.
func (l *logFile) findReplayOffset(header fileHeader) (int64, error) {
	isComplete, err := l.hasCompleteSnapshot(header)
	if err != nil && !errors.Is(err, ErrDamaged) { // The replay reports real damage.
		return 0, err
	}
	if !isComplete {
		return headerBytes, nil
	}
	return header.ReplayOffset, nil
}

// hasCompleteSnapshot detects a header in which version 0.2.0 has published a snapshot whose write had failed.
// Its SyncedLength is the start of that write, which is before the snapshot or before a frame of its queue.
func (l *logFile) hasCompleteSnapshot(header fileHeader) (bool, error) {
	payload, err := l.readPayload(header.ReplayOffset, snapshotFrame)
	if errors.Is(err, ErrDamaged) {
		payload, err = l.readPayload(header.ReplayOffset, snapshotV2Frame)
	}
	if err != nil {
		return false, err
	}
	offset := header.ReplayOffset + int64(framePrefixBytes+len(payload))
	if offset == header.SyncedLength && offset == l.length { // The queue was empty.
		return true, nil
	}
	for offset <= header.SyncedLength {
		f, err := l.readFrame(offset)
		if err != nil || f.getKind() != paymentsFrame {
			return err == nil, err
		}
		offset += int64(len(f))
		if len(f.getPayload()) != snapshotFramePayments*paymentBytes { // It is the queue's last frame.
			return offset <= header.SyncedLength, nil
		}
	}
	return false, nil
}
