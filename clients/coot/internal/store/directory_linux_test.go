package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

// hasDelayedExtent reports whether the file system has yet to allocate disk space for the start of a file.
func hasDelayedExtent(t *testing.T, path string) bool {
	const ioctlFiemap, extentDelayedAllocation = 0xC020660B, 4
	// The layout is that of struct fiemap with one struct fiemap_extent.
	request := struct {
		_, length         uint64
		_, _, capacity, _ uint32
		_                 [5]uint64
		extentFlags       uint32
		_                 [3]uint32
	}{length: 1, capacity: 1}
	file, err := os.Open(path)
	mustSucceed(t, err)
	defer file.Close()
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), ioctlFiemap, uintptr(unsafe.Pointer(&request)))
	return errno == 0 && request.extentFlags&extentDelayedAllocation != 0
}

func TestRestoredFilesAreSyncedAtOpen(t *testing.T) {
	f := newHeldVolumes(t)
	f.closeStore()
	backup := os.DirFS(f.directory)
	f.directory = t.TempDir()
	mustSucceed(t, os.CopyFS(f.directory, backup))
	path := filepath.Join(f.directory, "held", "00000001.log")
	if !hasDelayedExtent(t, path) {
		t.Skip("the file system does not report delayed allocation")
	}
	f.openStore()
	defer f.closeStore()
	if hasDelayedExtent(t, path) {
		t.Fatalf("NODE-STORE-1: %s is only in the page cache, expected it on disk", path)
	}
}

// countDirtyPages returns the number of a file's pages that a power loss could lose.
func countDirtyPages(t *testing.T, path string) uint64 {
	file, err := os.Open(path)
	mustSucceed(t, err)
	defer file.Close()
	var counts unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &counts, 0); err != nil {
		t.Skipf("the kernel does not report dirty pages: %v", err)
	}
	return counts.Dirty + counts.Writeback
}

func TestCommitIsProvenAfterAPowerLoss(t *testing.T) {
	directory := t.TempDir()
	opened, err := openJournal(directory, false, panicWith)
	mustSucceed(t, err)
	opened.commitRows([]chain.Row{{Key: []byte("k"), Value: []byte("v")}})
	if dirtyCount := countDirtyPages(t, filepath.Join(directory, watermarkName)); dirtyCount > 0 {
		t.Errorf("NODE-STORE-3: the watermark has dirty_count=%d pages after a commit, expected 0", dirtyCount)
	}
	mustSucceed(t, opened.closeJournal())

	// A commit that a crash interrupted before its watermark is reported after the restart, so it needs that evidence too.
	mustSucceed(t, os.Remove(filepath.Join(directory, watermarkName)))
	opened, err = openJournal(directory, true, panicWith)
	mustSucceed(t, err)
	mustSucceed(t, opened.closeJournal())
	mustSucceed(t, os.Truncate(filepath.Join(directory, "journal", "00000001.log"), 0))
	if _, err := openJournal(directory, true, panicWith); !errors.Is(err, pagefile.ErrDamaged) {
		t.Errorf("NODE-STORE-3: error=%v for a journal without its recovered commit, expected damage", err)
	}
}
