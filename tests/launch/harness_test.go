// Package launch_test follows docs/operator/launch.md, governance.md and deployment.md as a user
// would, with the built programs as real processes.
package launch_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// testTimeout only ends a test that hangs.
const testTimeout = 5 * time.Minute

// shell runs the programs in one working directory.
type shell struct {
	*testing.T
	ctx                     context.Context
	binDirectory, directory string
	clients                 []string
}

// newShell uses the programs in PUDDLEWICK_BIN_DIR or else in bin/, and the clients in
// PUDDLEWICK_CLIENTS or else all three.
func newShell(t *testing.T) *shell {
	binDirectory, err := filepath.Abs(cmp.Or(os.Getenv("PUDDLEWICK_BIN_DIR"), "../../bin"))
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	s := &shell{t, ctx, binDirectory, t.TempDir(), strings.Split(cmp.Or(os.Getenv("PUDDLEWICK_CLIENTS"), "heron,coot,teal"), ",")}
	s.must(err)
	for _, name := range append([]string{"puddlewick", "puddlewick-signer"}, s.clients...) {
		if _, err := os.Stat(filepath.Join(binDirectory, name)); err != nil {
			t.Skipf("run `make build` first: %v", err)
		}
	}
	t.Cleanup(s.logProcessOutput)
	return s
}

func (s *shell) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// newCommand splits line at white space.
func (s *shell) newCommand(line string) *exec.Cmd {
	words := strings.Fields(line)
	command := exec.CommandContext(s.ctx, filepath.Join(s.binDirectory, words[0]), words[1:]...)
	command.Dir = s.directory
	return command
}

func (s *shell) try(line string) (output string, err error) {
	var standardOutput, errorOutput bytes.Buffer
	command := s.newCommand("puddlewick " + line)
	command.Stdout, command.Stderr = &standardOutput, &errorOutput
	if err = command.Run(); err != nil {
		standardOutput.Write(errorOutput.Bytes())
	}
	return standardOutput.String(), err
}

func (s *shell) run(line string) string {
	s.Helper()
	output, err := s.try(line)
	s.Logf("$ puddlewick %s\n%.2000s", line, output)
	s.must(err)
	return output
}

func (s *shell) runJSON(line string, target any) {
	s.Helper()
	s.must(json.Unmarshal([]byte(s.run(line+" --json")), target))
}

func (s *shell) expectFailure(line, expected string) {
	s.Helper()
	if output, err := s.try(line); err == nil || !strings.Contains(output, expected) {
		s.Fatalf("puddlewick %s: output=%q and error=%v, expected a failure with %q", line, output, err, expected)
	}
}

// start runs a program in the background until kill is called or the test ends.
func (s *shell) start(logName, line string) (kill func()) {
	logFile, err := os.OpenFile(filepath.Join(s.directory, logName+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	s.must(err)
	defer logFile.Close()
	command := s.newCommand(line)
	command.Stdout, command.Stderr = logFile, logFile
	s.must(command.Start())
	kill = func() {
		_ = command.Process.Kill() // It may have exited.
		_ = command.Wait()
	}
	s.Cleanup(kill)
	return kill
}

func (s *shell) waitUntil(description string, isReached func() bool) {
	s.Helper()
	for !isReached() {
		if sdk.Sleep(s.ctx, sdk.PollInterval) != nil {
			s.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (s *shell) writeFile(name, content string) {
	s.must(os.WriteFile(filepath.Join(s.directory, name), []byte(content), 0o644))
}

func (s *shell) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(s.directory, name))
	s.must(err)
	return string(content)
}

// logProcessOutput shows the end of each log after a failure.
func (s *shell) logProcessOutput() {
	if !s.Failed() {
		return
	}
	_ = filepath.WalkDir(s.directory, func(path string, _ os.DirEntry, _ error) error { // Best effort.
		if filepath.Ext(path) == ".log" && !strings.Contains(path, "data") {
			content, _ := os.ReadFile(path)
			s.Logf("%s:\n%s", path, content[max(len(content)-1500, 0):])
		}
		return nil
	})
}
