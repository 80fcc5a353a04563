//go:build knownbugs

package knownbugs

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/tests/shell"
)

// scriptBugs are the open bugs that a finder's script shows. They run only if PUDDLEWICK_BUG is their number or "scripts".
var scriptBugs = []string{"1140", "1161", "1280", "1281", "1282", "1285", "1287", "1340"}

func listScriptReproductions(bug string) (rows []reproduction) {
	for _, number := range scriptBugs {
		if bug == number || bug == "scripts" {
			rows = append(rows, reproduction{number, "script", func(t *testing.T) { runScript(t, number) }})
		}
	}
	return rows
}

// runScript runs the script of a bug through run.py in the directory PUDDLEWICK_FINDINGS, which gives it a network namespace.
func runScript(t *testing.T, bug string) {
	directory := os.Getenv("PUDDLEWICK_FINDINGS")
	if directory == "" {
		t.Fatal("PUDDLEWICK_FINDINGS is not set, expected the directory of the finders' scripts")
	}
	command := exec.CommandContext(t.Context(), "python3", filepath.Join(directory, "run.py"), bug)
	command.Dir, command.Env = "../..", append(os.Environ(), "PUDDLEWICK_BIN="+shell.PrepareBinDirectory(t))
	output, err := command.CombinedOutput()
	isBugShown := strings.HasPrefix(string(output), "BUG SHOWS")
	if err != nil && !isBugShown {
		t.Fatalf("run.py %s: %v, expected a complete run; its log is in output/findings\n%s", bug, err, output)
	}
	ExpectFailure(t, isBugShown, "%s", output)
}
