//go:build knownbugs

package knownbugs

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"puddlewick.example/puddlewick/tests/shell"
)

// restrictToOneCore makes the processes that run starts share one core. They inherit its thread's affinity.
func restrictToOneCore(run func(*testing.T)) func(*testing.T) {
	return func(t *testing.T) {
		shell.PrepareBinDirectory(t) // The build uses every core.
		runtime.LockOSThread()       // The thread ends with the test's goroutine.
		var cores unix.CPUSet
		if err := unix.SchedGetaffinity(0, &cores); err != nil {
			t.Fatal(err)
		}
		for core := 0; cores.Count() > 1; core++ {
			cores.Clear(core)
		}
		if err := unix.SchedSetaffinity(0, &cores); err != nil {
			t.Fatal(err)
		}
		run(t)
	}
}
