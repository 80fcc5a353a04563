package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// runMainVariable makes the test binary run main instead of the tests.
const runMainVariable = "HERON_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	m.Run()
}

// A pipe can be read only once, so nothing may read it before the exec.
func TestConfigFileFromPipeSurvivesExec(t *testing.T) {
	networkDirectory := filepath.Join(t.TempDir(), "missing")
	command := exec.CommandContext(t.Context(), os.Args[0], "--config-file", "/dev/stdin")
	command.Env = []string{runMainVariable + "=1"}
	var configText strings.Builder
	for _, name := range []string{"network-dir", "datadir", "node-key", "credential"} {
		configText.WriteString(name + ": " + networkDirectory + "\n")
	}
	command.Stdin = strings.NewReader(configText.String())
	if output, err := command.CombinedOutput(); !strings.Contains(string(output), networkDirectory) {
		t.Fatalf("output=%q and error=%v, expected a failure to read network-dir=%s", output, err, networkDirectory)
	}
}
