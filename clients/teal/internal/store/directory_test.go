package store

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func TestStartSyncsEveryFileAndDirectory(t *testing.T) {
	directory, linked := t.TempDir(), t.TempDir()
	testchain.Check(t, errors.Join(os.WriteFile(directory+"/client", []byte(clientName), 0o600), os.WriteFile(linked+"/file", nil, 0o600),
		os.Symlink(linked, directory+"/held"), os.Mkdir(directory+"/lost+found", 0o500)))
	actual, err := listSyncPaths(directory)
	if expected := []string{directory + "/client", directory + "/held/file", directory + "/held", directory}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("paths=%q and error=%v, expected %q", actual, err, expected)
	}
	// Nothing but the sync at start-up reads this entry.
	testchain.Check(t, os.Symlink(linked+"/loop", linked+"/loop"))
	if _, err := Open(directory); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("error=%v with a file that cannot be synced, expected %v", err, syscall.ELOOP)
	}
}

// SQLite maps that file, and a write to the mapping on a full disk raises SIGBUS.
func TestDatabaseHasAWriteAheadLogAndNoSharedMemoryFile(t *testing.T) {
	directory := t.TempDir()
	for start := range 2 {
		opened, err := Open(directory)
		testchain.Check(t, err)
		testchain.Check(t, errors.Join(opened.PutSetting("test", new(true)), opened.Sync()))
		for suffix, expected := range map[string]error{"-wal": nil, "-shm": os.ErrNotExist} {
			if _, err := os.Stat(directory + "/" + databaseName + suffix); !errors.Is(err, expected) {
				t.Errorf("start=%d, suffix=%s: error=%v, expected %v", start, suffix, err, expected)
			}
		}
		testchain.Check(t, opened.Close())
	}
}
