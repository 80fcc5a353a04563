// Package shell lets a test build the programs and run them as a user would, as real processes.
package shell

import (
	"bytes"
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

// Shell runs the programs in one working directory.
type Shell struct {
	*testing.T
	Ctx                     context.Context
	binDirectory, Directory string
	Clients                 []string
}

// New uses the programs of PrepareBinDirectory and the clients of GetClients.
func New(t *testing.T) *Shell { return NewWithPrograms(t, PrepareBinDirectory(t), testTimeout) }

// NewWithPrograms uses the programs in binDirectory, an absolute path. A missing program fails the test.
func NewWithPrograms(t *testing.T, binDirectory string, timeout time.Duration) *Shell {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	t.Cleanup(cancel)
	s := &Shell{t, ctx, binDirectory, t.TempDir(), GetClients()}
	for _, name := range append([]string{"puddlewick", "puddlewick-signer"}, s.Clients...) {
		if _, err := os.Stat(filepath.Join(binDirectory, name)); err != nil {
			t.Fatalf("program=%s is missing: %v", name, err)
		}
	}
	t.Cleanup(s.logProcessOutput)
	return s
}

// Must ends the test if err is not nil.
func (s *Shell) Must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// NewCommand splits line at white space.
func (s *Shell) NewCommand(line string) *exec.Cmd {
	words := strings.Fields(line)
	command := exec.CommandContext(s.Ctx, filepath.Join(s.binDirectory, words[0]), words[1:]...)
	command.Dir = s.Directory
	return command
}

// Try runs puddlewick and returns its standard output, followed after a failure by its standard error.
func (s *Shell) Try(line string) (output string, err error) {
	var standardOutput, errorOutput bytes.Buffer
	command := s.NewCommand("puddlewick " + line)
	command.Stdout, command.Stderr = &standardOutput, &errorOutput
	err = command.Run()
	if err != nil {
		standardOutput.Write(errorOutput.Bytes())
	}
	return standardOutput.String(), err
}

// Run is Try for a command that must succeed.
func (s *Shell) Run(line string) string {
	s.Helper()
	output, err := s.Try(line)
	s.Logf("$ puddlewick %s\n%.2000s", line, output)
	s.Must(err)
	return output
}

// RunJSON adds --json and decodes the output into target.
func (s *Shell) RunJSON(line string, target any) {
	s.Helper()
	s.Must(json.Unmarshal([]byte(s.Run(line+" --json")), target))
}

// ExpectFailure runs a command that must fail with a message that contains expected.
func (s *Shell) ExpectFailure(line, expected string) {
	s.Helper()
	output, err := s.Try(line)
	if err == nil || !strings.Contains(output, expected) {
		s.Fatalf("puddlewick %s: output=%q and error=%v, expected a failure with %q", line, output, err, expected)
	}
}

// RunAtCleanup also runs after the test has timed out.
func (s *Shell) RunAtCleanup(line string) {
	s.Cleanup(func() {
		s.Ctx = context.Background()
		s.Run(line)
	})
}

// Start runs a program in the background until kill is called or the test ends.
func (s *Shell) Start(logName, line string) (kill func()) {
	logFile, err := os.OpenFile(filepath.Join(s.Directory, logName+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	s.Must(err)
	defer logFile.Close()
	command := s.NewCommand(line)
	command.Stdout, command.Stderr = logFile, logFile
	s.Must(command.Start())
	kill = func() {
		_ = command.Process.Kill() // It may have exited.
		_ = command.Wait()
	}
	s.Cleanup(kill)
	return kill
}

// WaitUntil polls isReached until the test times out.
func (s *Shell) WaitUntil(description string, isReached func() bool) {
	s.Helper()
	for !isReached() {
		if sdk.Sleep(s.Ctx, sdk.PollInterval) != nil {
			s.Fatalf("timed out waiting until %s", description)
		}
	}
}

// WriteFile writes a file in the working directory.
func (s *Shell) WriteFile(name, content string) {
	s.Must(os.WriteFile(filepath.Join(s.Directory, name), []byte(content), 0o644))
}

// ReadFile reads a file in the working directory.
func (s *Shell) ReadFile(name string) string {
	content, err := os.ReadFile(filepath.Join(s.Directory, name))
	s.Must(err)
	return string(content)
}

// logProcessOutput shows the end of each log after a failure.
func (s *Shell) logProcessOutput() {
	if !s.Failed() {
		return
	}
	_ = filepath.WalkDir(s.Directory, func(path string, _ os.DirEntry, _ error) error { // Best effort.
		if filepath.Ext(path) == ".log" && !strings.Contains(path, "data") {
			content, _ := os.ReadFile(path)
			s.Logf("%s:\n%s", path, content[max(len(content)-1500, 0):])
		}
		return nil
	})
}
