package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

// hasDirtyPages reports whether a power loss could undo a write to path.
func hasDirtyPages(t *testing.T, path string) bool {
	file, err := os.Open(path)
	testchain.Check(t, err)
	defer file.Close()
	var statistics unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0); err != nil {
		t.Skipf("cachestat is unavailable: %v", err)
	}
	return statistics.Dirty+statistics.Writeback > 0
}

func TestPowerLossDoesNotHideTheLossOfASyncedCommit(t *testing.T) {
	builder := testchain.New(t, 50, 8, 100, testchain.UseVersion3)
	f := newFixture(t, builder)
	for range 4 {
		before, after := t.TempDir(), t.TempDir()
		testchain.Check(t, os.CopyFS(before, os.DirFS(f.directory)))
		f.extendChain(builder, 1, false)
		testchain.Check(t, errors.Join(f.store.Sync(), os.CopyFS(after, os.DirFS(f.directory))))
		// Damage removes the last commit from the write-ahead log, and the power loss undoes what was not flushed.
		for _, name := range []string{"chain.sqlite-wal", "commits.0", "commits.1"} {
			if name == "chain.sqlite-wal" || hasDirtyPages(t, filepath.Join(f.directory, name)) {
				testchain.Check(t, os.Rename(filepath.Join(before, name), filepath.Join(after, name)))
			}
		}
		if _, err := store.Open(after); !errors.Is(err, durable.ErrDamaged) {
			t.Fatalf("error=%v, expected %v", err, durable.ErrDamaged)
		}
	}
}
