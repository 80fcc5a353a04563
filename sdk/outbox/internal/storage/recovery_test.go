package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func writeTestFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "outbox")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func newQueuedStore(t *testing.T, paymentCount int) *Store {
	s := openTestStore(t, filepath.Join(t.TempDir(), "outbox"))
	putBlock(t, s, 10)
	var payments []Payment
	for number := range paymentCount {
		payments = append(payments, Payment{UETR: newNumberedUETR(uint64(100 + number)), Sender: 1, Amount: 1})
	}
	s.PutPayments(paymentCount, slices.Values(payments))
	requireNoError(t, s.log.flush())
	return s
}

// Version 0.2.0 could publish the offset of a snapshot whose write had failed.
func TestHeaderThatNamesIncompleteSnapshotIsRepaired(t *testing.T) {
	const paymentCount, lastFrameBytes = 8192 + 100, framePrefixBytes + 100*paymentBytes
	original := newQueuedStore(t, paymentCount)
	start := original.log.length
	requireNoError(t, errors.Join(original.WriteSnapshot(), original.log.flush()))
	end := original.log.length
	queueOffset := end - lastFrameBytes - framePrefixBytes - 8192*paymentBytes
	for name, test := range map[string]struct{ syncedLength, size int64 }{
		"before the snapshot":       {start, start + 20},
		"at the snapshot":           {start, original.replayOffset},
		"in the snapshot":           {start, original.replayOffset + 20},
		"in the queue":              {start, queueOffset + 20},
		"after the queue's removal": {start, queueOffset},
		"after a flushed snapshot":  {queueOffset, queueOffset + 20},
		"after flushed payments":    {end - lastFrameBytes, end - 20},
		"at the queue's last frame": {end - lastFrameBytes, end - lastFrameBytes},
	} {
		t.Run(name, func(t *testing.T) {
			header, err := readFileHeader(original.log.file)
			requireNoError(t, err)
			content, err := os.ReadFile(original.log.file.Name())
			requireNoError(t, err)
			header.SyncedLength, header.ReplayOffset = test.syncedLength, original.replayOffset
			path := writeTestFile(t, append(header.encodeHeader(), content[headerBytes:test.size]...))
			var backup bytes.Buffer
			requireNoError(t, Backup(path, &backup))
			for _, path := range []string{path, path, writeTestFile(t, backup.Bytes())} {
				s := openTestStore(t, path)
				putBlock(t, s, 1)
				requireNoError(t, s.log.publishSync(s.log.length, s.replayOffset))
				if records, err := s.FindRecords(newNumberedUETR(0)); err != nil || len(records) != 1 || s.queue.CountPayments() != paymentCount {
					t.Fatalf("%d records, %d queued payments and error=%v, expected 1 and %d", len(records), s.queue.CountPayments(), err, paymentCount)
				}
			}
		})
	}
}

func TestTruncatedBackupOfUnsyncedFramesIsDamage(t *testing.T) {
	var backup bytes.Buffer
	requireNoError(t, Backup(newQueuedStore(t, 10).log.file.Name(), &backup))
	if _, err := Open(writeTestFile(t, backup.Bytes()[:backup.Len()-1]), types.Root{1}, newTestQueue()); !errors.Is(err, ErrDamaged) {
		t.Errorf("error=%v, expected ErrDamaged", err)
	}
}

func TestFileIsCreatedThroughSymbolicLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	target := filepath.Join(t.TempDir(), "outbox")
	requireNoError(t, errors.Join(os.MkdirAll("a/b", 0o700), os.Symlink("a/b", "directory"), os.Symlink("../second", "a/b/first"), os.Symlink(target, "a/second")))
	openTestStore(t, "directory/first")
	if !HasFormat(target) {
		t.Errorf("target=%s is not an outbox file", target)
	}
}
