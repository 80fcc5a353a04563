package conformance

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// The node is a script that keeps a FIFO open, so the reader gets the end of the file once that process has ended.
func TestNodeEndsWithKilledHarness(t *testing.T) {
	const scriptVariable = "PUDDLEWICK_CONFORMANCE_SCRIPT"
	if script := os.Getenv(scriptVariable); script != "" {
		_, err := runScript(t.Context(), t, script, "api/node")
		t.Fatalf("the harness ended with error=%v, expected it to be killed", err)
	}
	directory := t.TempDir()
	fifoPath := filepath.Join(directory, "fifo")
	if err := syscall.Mkfifo(fifoPath, 0o600); err != nil {
		t.Fatal(err)
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), "TMPDIR="+directory, fmt.Sprintf("%s=exec >'%s'; echo $$; exec sleep 600", scriptVariable, fifoPath))
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	fifo, err := os.Open(fifoPath)
	if err != nil {
		t.Fatal(err)
	}
	defer fifo.Close()
	var nodePID int
	if _, err := fmt.Fscanln(fifo, &nodePID); err != nil {
		t.Fatal(err)
	}
	if err := parent.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = parent.Wait() // It reports the signal.
	if err := fifo.SetReadDeadline(time.Now().Add(30 * time.Second)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(fifo); err != nil {
		_ = syscall.Kill(nodePID, syscall.SIGKILL)
		t.Fatalf("the node with pid=%d outlived the harness: %v", nodePID, err)
	}
}
