package store

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// createRestartedStore returns a closed store whose only held transfer is in the table of the manifest's last record.
func createRestartedStore(t *testing.T) (directory string) {
	directory = t.TempDir()
	for startIndex := range 3 {
		s, err := openDirectory(directory)
		checkError(t, err)
		if startIndex == 0 {
			appendNonce(s, 7)
			s.HeldLog.Sync()
		}
		checkError(t, s.Close())
	}
	return directory
}

func checkDamageIsReported(t *testing.T, s *Store, err error) {
	t.Helper()
	if err == nil {
		defer s.Close()
		t.Fatalf("the store opened with held nonces=%v, expected NODE-STORE-3", listIndexedNonces(s))
	}
	if !strings.Contains(err.Error(), "NODE-STORE-3") {
		t.Fatalf("error=%v, expected NODE-STORE-3", err)
	}
}

// Pebble alone takes a damaged last record for a torn write, and deletes the table that it names.
func TestDamagedManifestIsRefusedAndDeletesNothing(t *testing.T) {
	directory := createRestartedStore(t)
	paths, err := filepath.Glob(filepath.Join(directory, databaseDirectory, "MANIFEST-*"))
	checkError(t, err)
	path := slices.Max(paths)
	intact, err := os.ReadFile(path)
	checkError(t, err)
	flipped := slices.Clone(intact)
	flipped[len(flipped)-5] ^= 1
	for _, damaged := range [][]byte{flipped, intact[:len(intact)-5]} {
		checkError(t, os.WriteFile(path, damaged, 0o600))
		s, err := openDirectory(directory)
		checkDamageIsReported(t, s, err)
	}
	checkError(t, os.WriteFile(path, intact, 0o600))
	s, err := openDirectory(directory)
	checkError(t, err)
	defer s.Close()
	if nonces := listIndexedNonces(s); !slices.Equal(nonces, []uint64{7}) {
		t.Fatalf("nonces=%v with the intact manifest, expected [7]", nonces)
	}
}

func TestLossOfHeldBlockFilesAfterPowerLossIsReported(t *testing.T) {
	for _, path := range []string{"/store/held", "/store/held/000000000001"} {
		t.Run(path, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			s := openInMemory(t, fileSystem)
			appendNonce(s, 0)
			s.HeldLog.Sync()
			damaged := fileSystem.CrashClone(vfs.CrashCloneCfg{})
			checkError(t, damaged.RemoveAll(path))
			reopened, err := Open(Options{FS: damaged, Directory: s.Directory, Fatal: s.Fatal})
			checkDamageIsReported(t, reopened, err)
		})
	}
}

// checkFailureCallsFatal opens a store while operations of kind fail on the paths that end in pathSuffix.
// The value of a panic in Pebble would not be the one that Fatal raises.
func checkFailureCallsFatal(t *testing.T, kind errorfs.OpKind, pathSuffix string) {
	type fatalError struct{ error }
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.HasSuffix(operation.Path, pathSuffix) {
			return syscall.EIO
		}
		return nil
	}))
	defer func() {
		value := recover()
		if _, isFatal := value.(fatalError); !isFatal {
			t.Errorf("kind=%v on %s: recovered=%v, expected a call of Fatal", kind, pathSuffix, value)
		}
	}()
	_, err := Open(Options{FS: fileSystem, Directory: "/store", Fatal: func(err error) { panic(fatalError{err}) }})
	panic(err)
}

func TestFailedFsyncOfTheIndexDirectoryCallsFatal(t *testing.T) {
	checkFailureCallsFatal(t, errorfs.OpFileSync, "/store/index")
}

func TestFailedWriteWhileOpeningTheIndexCallsFatal(t *testing.T) {
	checkFailureCallsFatal(t, errorfs.OpCreate, ".log")
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpRename} {
		checkFailureCallsFatal(t, kind, ".dbtmp")
	}
}

// The first memtable is small, so Pebble starts a second log long before its first flush.
func TestLossOfTheOlderOfTwoUnflushedLogsIsReported(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openInMemory(t, fileSystem)
	var logs []string
	for nonce := uint64(0); len(logs) < 2; nonce++ {
		appendNonce(s, nonce)
		releaseBelow(s, 0)
		logs = slices.DeleteFunc(s.listDirectory(databaseDirectory), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	}
	appendNonce(s, 0)
	releaseBelow(s, 0)
	damaged := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	checkError(t, damaged.Remove(s.getPath(databaseDirectory, slices.Min(logs))))
	reopened, err := Open(Options{FS: damaged, Directory: s.Directory, Fatal: s.Fatal})
	checkDamageIsReported(t, reopened, err)
}
