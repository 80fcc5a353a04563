package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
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

// Format 2 has no manifest, and one copy of the watermark, which may be in a deleted volume.
func TestFormat2HeldLogIsMigrated(t *testing.T) {
	f := newHeldVolumes(t)
	f.closeStore()
	for _, name := range []string{"held/manifest", "held/00000002.log", "chain/watermark"} {
		mustSucceed(t, os.Remove(filepath.Join(f.directory, name)))
	}
	for name, value := range map[string]uint64{"format": 2, "held/watermark": uint64(recordlog.GetVolumeStart(2)) + 1} {
		mustSucceed(t, pagefile.Create(filepath.Join(f.directory, name), func(writer io.Writer) error { return binary.Write(writer, binary.LittleEndian, value) }))
	}
	f.openStore()
	volumes := f.store.Held.ListVolumes()
	f.closeStore()
	if !slices.Equal(volumes, []uint32{1, 3}) {
		t.Fatalf("volumes=%v, expected [1 3]", volumes)
	}
	mustSucceed(t, os.Remove(filepath.Join(f.directory, "held", "00000001.log")))
	expectRefusal(t, f.directory)
}
