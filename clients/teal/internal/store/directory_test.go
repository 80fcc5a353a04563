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
