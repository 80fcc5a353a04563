package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openDirectory(directory string) (*Store, error) {
	return Open(Options{FS: vfs.Default, Directory: directory, Fatal: func(err error) { panic(err) }})
}

func openInMemory(t *testing.T, fileSystem vfs.FS) *Store {
	t.Helper()
	s, err := Open(Options{FS: fileSystem, Directory: "/store", Fatal: func(err error) { panic(err) }})
	checkError(t, err)
	t.Cleanup(func() { checkError(t, s.Close()) })
	return s
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// NODE-STORE-3: Pebble alone takes both kinds of damage for a torn final write.
func TestDamageToSyncedWritesIsFatal(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"flipped bit": func(log []byte) []byte { log[1000] ^= 1; return log },
		"truncation":  func(log []byte) []byte { return log[:1000] },
		"none":        func(log []byte) []byte { return log },
	} {
		directory, killed := t.TempDir(), t.TempDir()
		s, err := openDirectory(directory)
		checkError(t, err)
		for index := range byte(50) {
			s.Write(func(batch *Batch) { batch.PutHeld(&Held{Hash: [32]byte{index}}) })
			s.Sync()
		}
		checkError(t, os.CopyFS(killed, os.DirFS(directory)))
		checkError(t, s.Close())
		logs, _ := filepath.Glob(filepath.Join(killed, databaseDirectory, "*.log"))
		log, err := os.ReadFile(logs[0])
		checkError(t, err)
		checkError(t, os.WriteFile(logs[0], damage(log), 0o600))
		for range 2 { // A second start must not get past the damage either.
			s, err = openDirectory(killed)
			if (err == nil) != (name == "none") {
				t.Fatalf("damage=%s: error=%v", name, err)
			} else if err == nil {
				checkError(t, s.Close())
			}
		}
	}
}

// Compactions keep up with a burst of writes. If they did not, the
// writes would block at L0StopWritesThreshold.
func TestCompactionsKeepUpWithWrites(t *testing.T) {
	const flushCount = 500
	s := openInMemory(t, vfs.NewMem())
	for range flushCount {
		s.Write(func(batch *Batch) { batch.PutHeld(&Held{}) })
		checkError(t, s.db.Flush())
	}
	if count := s.db.Metrics().Compact.Count; count < 2 {
		t.Fatalf("compaction count=%d after %d flushes, expected at least 2", count, flushCount)
	}
}

func TestDirectoryOfAnotherClientIsRefused(t *testing.T) {
	directory := t.TempDir()
	checkError(t, os.WriteFile(filepath.Join(directory, "client"), []byte("other\n"), 0o600))
	if _, err := openDirectory(directory); err == nil || !strings.Contains(err.Error(), `"other", expected "heron"`) {
		t.Fatalf("error=%v, expected one that names both clients", err)
	}
}
