package scenario

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// failFileWrites makes every later write of a process to a file fail, as on a full disk. It sets the
// file size limit to 0, which needs no privilege; the error is EFBIG rather than ENOSPC.
func failFileWrites(pid int) error {
	err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil)
	if err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("limit the file size of pid=%d: %w", pid, err)
	}
	return nil
}
