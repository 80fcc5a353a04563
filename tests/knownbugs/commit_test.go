//go:build knownbugs

package knownbugs

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// buildCommit builds the programs of a commit of this repository in a temporary directory, and returns their directory.
func buildCommit(t testing.TB, commit string) string {
	t.Helper()
	directory := t.TempDir()
	const script = `cd "$(git rev-parse --show-toplevel)" && git archive --output "$2/source.tar" "$1" && cd "$2" && tar -xf source.tar && make programs`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", commit, directory).CombinedOutput(); err != nil {
		t.Fatalf("build commit=%s: %v\n%s", commit, err, output)
	}
	return filepath.Join(directory, "bin")
}
