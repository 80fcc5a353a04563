package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
)

func TestLockedDirectoryIsNotClaimed(t *testing.T) {
	directory := t.TempDir()
	lock := flock.New(filepath.Join(directory, "lock"))
	mustSucceed(t, lock.Lock())
	_, openErr := Open(directory, panicWith)
	mustSucceed(t, lock.Unlock())
	if entries, _ := os.ReadDir(directory); openErr == nil || len(entries) != 1 {
		t.Fatalf("NODE-STORE-1: error=%v entries=%v, expected a refusal and only the lock file", openErr, entries)
	}
}

func TestDirectoryWithoutClientFileIsNotChanged(t *testing.T) {
	directory, expected := t.TempDir(), []byte("the held transfers of another client")
	path := filepath.Join(directory, "held", "00000000.log")
	mustSucceed(t, errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, expected, 0o600)))
	_, err := Open(directory, panicWith)
	entries, _ := os.ReadDir(directory)
	if actual, _ := os.ReadFile(path); err == nil || !bytes.Equal(actual, expected) || len(entries) != 2 {
		t.Fatalf("NODE-STORE-1: error=%v content=%q entries=%v, expected a refusal that adds only the lock file", err, actual, entries)
	}
}
