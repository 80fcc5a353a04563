package scenarios_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// countRelaySockets returns how many TCP sockets of a process have the local address 127.0.0.2.
func countRelaySockets(t *testing.T, pid int) (count int) {
	isOpen := map[string]bool{}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, path := range paths {
		target, _ := os.Readlink(path) // It fails for a descriptor that has just been closed.
		isOpen[target] = true
	}
	for line := range strings.Lines(readFile(t, "/proc/net", "tcp")) {
		const addressColumn, inodeColumn = 1, 9
		if fields := strings.Fields(line); strings.HasPrefix(fields[addressColumn], "0200007F:") && isOpen["socket:["+fields[inodeColumn]+"]"] {
			count++
		}
	}
	return count
}

func TestDelayNeedsNoSocketsInTheRunner(t *testing.T) {
	command, progress := startScenario(t, "testdata/delay.yaml", t.TempDir())
	if count := countRelaySockets(t, command.Process.Pid); count != 0 {
		t.Errorf("the runner has %d of the relay's sockets, expected none", count)
	}
	output, _ := io.ReadAll(progress)
	if err := command.Wait(); err != nil {
		t.Errorf("scenario run: %v\n%s", err, output)
	}
}
