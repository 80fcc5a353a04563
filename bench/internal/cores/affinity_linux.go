package cores

import (
	"errors"

	"golang.org/x/sys/unix"
)

func setAffinity(threadID int, list []int) error {
	var set unix.CPUSet
	for _, core := range list {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(threadID, &set); !errors.Is(err, unix.ESRCH) { // ESRCH: the thread has exited.
		return err
	}
	return nil
}
