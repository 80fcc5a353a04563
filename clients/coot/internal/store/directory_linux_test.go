package store

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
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
	f.close()
	backup := os.DirFS(f.directory)
	f.directory = t.TempDir()
	mustSucceed(t, os.CopyFS(f.directory, backup))
	path := filepath.Join(f.directory, "held", "00000001.log")
	if !hasDelayedExtent(t, path) {
		t.Skip("the file system does not report delayed allocation")
	}
	f.open()
	defer f.close()
	if hasDelayedExtent(t, path) {
		t.Fatalf("NODE-STORE-1: %s is only in the page cache, expected it on disk", path)
	}
}
