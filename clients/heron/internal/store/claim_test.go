package store

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func checkRefusal(t *testing.T, directory string, expectedNames ...string) {
	t.Helper()
	s, err := openDirectory(directory)
	if err == nil {
		checkError(t, s.Close())
	}
	names, listErr := vfs.Default.List(directory)
	checkError(t, listErr)
	slices.Sort(names)
	if err == nil || !strings.Contains(err.Error(), "NODE-STORE-1") || !slices.Equal(names, expectedNames) {
		t.Fatalf("error=%v with entries=%v, expected NODE-STORE-1 with %v", err, names, expectedNames)
	}
}

func TestDirectoryThatAnotherClientHasLockedIsNotClaimed(t *testing.T) {
	directory := t.TempDir()
	lock, err := os.Create(filepath.Join(directory, "lock"))
	checkError(t, err)
	defer lock.Close()
	checkError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	checkRefusal(t, directory, "lock")
}

func TestDirectoryWithContentAndNoClientFileIsNotClaimed(t *testing.T) {
	directory := t.TempDir()
	checkError(t, os.Mkdir(filepath.Join(directory, "held"), 0o700))
	checkRefusal(t, directory, "held", "lock")
}

// copyWithoutSync copies path and everything below it, as the extraction of a backup does.
func copyWithoutSync(t *testing.T, source, target *Store, path string) {
	if names, err := source.FS.List(path); err == nil {
		checkError(t, target.FS.MkdirAll(path, 0o700))
		for _, name := range names {
			copyWithoutSync(t, source, target, path+"/"+name)
		}
		return
	}
	data, err := source.readFile(path, 1<<30)
	checkError(t, err)
	target.writeBytes(path, false, data)
}

func TestRestoredStoreSurvivesPowerLoss(t *testing.T) {
	original := openInMemory(t, vfs.NewMem())
	entry := original.AppendBlock(types.NewBlock(&types.SignedBlock{Header: types.BlockHeader{Position: types.NewPlainPosition(1)}}, nil))
	fileSystem := vfs.NewCrashableMem()
	copyWithoutSync(t, original, &Store{Options: Options{FS: fileSystem, Fatal: original.Fatal}}, original.Directory)
	restored := openInMemory(t, fileSystem)
	appendNonce(restored, 7)
	restored.HeldLog.Sync()
	recovered := openInMemory(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	if _, err := recovered.ReadBlock(entry); err != nil || !slices.Equal(listIndexedNonces(recovered), []uint64{7}) {
		t.Fatalf("block error=%v with held nonces=%v, expected none with [7]", err, listIndexedNonces(recovered))
	}
}
