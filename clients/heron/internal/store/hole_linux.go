package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// punchHole deallocates a range of file. A file system without holes keeps the bytes.
func punchHole(file vfs.File, hole byteRange) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	for {
		err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(hole.start), int64(hole.end-hole.start))
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
