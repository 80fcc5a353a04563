package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

var (
	testOwner  = Owner{GenesisRoot: types.Root{1}, GroupKey: types.BLSKey{2}}
	testRecord = protection.Record{LastBlockSlot: 7, LastVoteSlot: 9, LockPosition: types.NewPlainPosition(8)}
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, directory string) *Store {
	t.Helper()
	store, err := Open(directory, testOwner)
	requireNoError(t, err)
	return store
}

func TestRecordSurvivesReopeningAndNeverDecreases(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "data")
	store := openStore(t, directory)
	if record := store.GetRecord(); record != (protection.Record{}) {
		t.Fatalf("a missing record is %+v, expected zero", record)
	}
	requireNoError(t, errors.Join(store.Save(testRecord), store.Save(protection.Record{LastBlockSlot: 10}), store.Close()))
	store = openStore(t, directory)
	defer store.Close()
	if record, expected := store.GetRecord(),
		(protection.Record{LastBlockSlot: 10, LastVoteSlot: 9, LockPosition: types.NewPlainPosition(8)}); record != expected {
		t.Fatalf("record=%+v, expected %+v", record, expected)
	}
}

func TestOnlyOneOfManyConcurrentOpensSucceeds(t *testing.T) {
	directory, results := t.TempDir(), make([]error, 16)
	var openers sync.WaitGroup
	for index := range results {
		openers.Go(func() {
			var store *Store
			store, results[index] = Open(directory, testOwner)
			if store != nil {
				t.Cleanup(func() { store.Close() })
			}
		})
	}
	openers.Wait()
	lockedCount := 0
	for _, err := range results {
		if errors.Is(err, ErrLocked) {
			lockedCount++
		} else {
			requireNoError(t, err)
		}
	}
	if lockedCount != len(results)-1 {
		t.Fatalf("%d opens were refused, expected %d", lockedCount, len(results)-1)
	}
}

func TestTornTruncatedAndFlippedRecordsAreRefused(t *testing.T) {
	older, newer := encodeRecord(testOwner, protection.Record{}), encodeRecord(testOwner, testRecord)
	for offset := range newer {
		flipped := bytes.Clone(newer)
		flipped[offset] ^= 1
		torn := append(bytes.Clone(newer[:offset]), older[offset:]...)
		for _, content := range [][]byte{newer[:offset], flipped, torn} {
			if _, err := decodeRecord(content, testOwner); err == nil && !bytes.Equal(content, older) && !bytes.Equal(content, newer) {
				t.Fatalf("damage at offset %d was accepted: %x", offset, content)
			}
		}
	}
	if len(newer) != 144 {
		t.Fatalf("the record has %d bytes, expected 144, within one sector", len(newer))
	}
}

func TestUnusableRecordIsFatalAndLeftUnchanged(t *testing.T) {
	valid := encodeRecord(testOwner, testRecord)
	for expectedText, content := range map[string][]byte{
		"corrupt":          {},
		"checksum":         append(bytes.Clone(valid), 0),
		"genesis_root":     encodeRecord(Owner{GroupKey: testOwner.GroupKey}, testRecord),
		"group key":        encodeRecord(Owner{GenesisRoot: testOwner.GenesisRoot}, testRecord),
		"format_version=2": appendChecksum([]byte{2, 0, 0, 0, 0, 0, 0, 0, 1}),
	} {
		path := filepath.Join(t.TempDir(), RecordFileName)
		requireNoError(t, os.WriteFile(path, content, 0o600))
		for range 2 { // The second attempt shows that the first released the lock.
			if _, err := Open(filepath.Dir(path), testOwner); err == nil || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("err=%v, expected it to contain %q", err, expectedText)
			}
		}
		if after, err := os.ReadFile(path); err != nil || !bytes.Equal(after, content) {
			t.Errorf("%s: the file changed: err=%v", expectedText, err)
		}
	}
}

func TestCrashDuringCreationLeavesNoRecord(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, RecordFileName+".new"), make([]byte, 300), 0o600))
	requireNoError(t, openStore(t, directory).Close())
	requireNoError(t, openStore(t, directory).Close())
}

func TestFailedWriteIsPermanent(t *testing.T) {
	store := openStore(t, t.TempDir())
	defer store.Close()
	writable := store.file
	readOnly, err := os.Open(store.lock.Path())
	requireNoError(t, err)
	defer readOnly.Close()
	store.file = readOnly
	firstErr := store.Save(testRecord)
	store.file = writable
	secondErr := store.Save(testRecord)
	if firstErr == nil || secondErr == nil || store.GetRecord() == testRecord {
		t.Fatalf("errors=%v and %v, record=%+v; expected two errors and the old record", firstErr, secondErr, store.GetRecord())
	}
}

func TestSignatureLogRemovesOnlyIncompleteLastLine(t *testing.T) {
	const line = `{"time_ms":"5","kind":"vote","group_id":"7","slot":"9","position":"9","message":"0x01",` +
		`"nodes":["0x0300000000000000000000000000000000000000000000000000000000000000"]}` + "\n"
	for _, tail := range []string{"", line[:1], line[:40], line[:len(line)-1], "\x00\x00" + line[2:30], line[:3] + "\x00\x00"} {
		for _, complete := range []string{"", line} {
			path := filepath.Join(t.TempDir(), "log")
			requireNoError(t, os.WriteFile(path, []byte(complete+tail), 0o600))
			log, err := OpenSignatureLog(path)
			requireNoError(t, err)
			requireNoError(t, log.Append(LogEntry{TimeMs: 5, Kind: "vote", GroupID: 7, Slot: 9,
				Position: types.NewPlainPosition(9), Message: "0x01", Nodes: []types.EdKey{{3}}}))
			requireNoError(t, log.Close())
			if content, err := os.ReadFile(path); err != nil || string(content) != complete+line {
				t.Fatalf("tail %q: content=%q err=%v, expected %q", tail, content, err, complete+line)
			}
		}
	}
	path := filepath.Join(t.TempDir(), "password")
	for _, content := range []string{"another file", "another file\n", line + "another file"} {
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		if _, err := OpenSignatureLog(path); err == nil {
			t.Errorf("a file with content=%q was opened as a signature log", content)
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(encodeRecord(testOwner, testRecord)[:112])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, content := range [][]byte{encoded, appendChecksum(encoded)} {
			if record, err := decodeRecord(content, testOwner); err == nil && !bytes.Equal(encodeRecord(testOwner, record), content) {
				t.Fatalf("accepted the non-canonical record %x", content)
			}
		}
	})
}

// BenchmarkSave compares Save with replacing the file by a rename. One operation is one slot, in
// which every signer on the disk saves at the same moment (journal/signer-record.md).
func BenchmarkSave(b *testing.B) {
	saveByRename := func(store *Store) error {
		directory := filepath.Dir(store.lock.Path())
		file, err := createRecordFile(filepath.Join(directory, RecordFileName), encodeRecord(testOwner, testRecord))
		if err != nil {
			return err
		}
		return errors.Join(file.Close(), keys.SyncDirectory(directory))
	}
	for _, signerCount := range []int{1, 600} {
		for name, save := range map[string]func(*Store) error{"in_place": func(s *Store) error { return s.Save(testRecord) }, "rename": saveByRename} {
			b.Run(fmt.Sprintf("%s/signers=%d", name, signerCount), func(b *testing.B) {
				stores := make([]*Store, signerCount)
				for index := range stores {
					stores[index] = openStore(b, b.TempDir())
					defer stores[index].Close()
				}
				for b.Loop() {
					var savers sync.WaitGroup
					for _, store := range stores {
						savers.Go(func() {
							if err := save(store); err != nil {
								b.Error(err)
							}
						})
					}
					savers.Wait()
				}
			})
		}
	}
}
