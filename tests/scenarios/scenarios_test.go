// Package scenarios_test runs short scenarios on real processes through the command line.
// The scenarios set no limit on time, so they also pass on a slow machine.
package scenarios_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/tests/shell"
)

func newScenarioCommand(t *testing.T, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), filepath.Join(shell.PrepareBinDirectory(t), "puddlewick"), append([]string{"scenario"}, arguments...)...)
}

func requireSuccess(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := newScenarioCommand(t, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("scenario %v: %v\n%s", arguments, err, output)
	}
}

func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, err := newScenarioCommand(t, arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
		t.Fatalf("scenario %v: err=%v, expected a failure with %q\n%s", arguments, err, expected, output)
	}
}

func readFile(t *testing.T, directory, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

type report struct {
	Promises, Exercised map[string]bool
	Transfers           map[string]int
	JoinSeconds         []float64 `json:"join_seconds"`
	Clients             map[string]map[string]float64
}

func readReport(t *testing.T, directory string) (result report) {
	t.Helper()
	if err := json.Unmarshal([]byte(readFile(t, directory, "report.json")), &result); err != nil {
		t.Fatal(err)
	}
	return result
}

func TestPromisesHoldThroughAStall(t *testing.T) {
	output := t.TempDir()
	requireSuccess(t, "run", "testdata/stall.yaml", "--output", output)
	result := readReport(t, output)
	for _, promise := range []string{"P1", "P2", "P3", "P4", "P5"} {
		if !result.Promises[promise] || !result.Exercised[promise] {
			t.Errorf("%s has held=%t exercised=%t, expected both", promise, result.Promises[promise], result.Exercised[promise])
		}
	}
	for _, client := range []string{"heron", "coot", "teal"} {
		if figures := result.Clients[client]; figures["cpu_ms_per_slot"] <= 0 || figures["peak_rss_mib"] <= 0 {
			t.Errorf("clients.%s=%v, expected its CPU time and memory", client, figures)
		}
	}
	if len(result.JoinSeconds) != 1 || result.JoinSeconds[0] <= 0 {
		t.Errorf("join_seconds=%v, expected one time", result.JoinSeconds)
	}
}

func TestTraceSettlesThroughOneClientsBug(t *testing.T) {
	output := t.TempDir()
	requireSuccess(t, "run", "testdata/one-client-bug.yaml", "--output", output)
	if balances, expected := readFile(t, output, "balances.csv"), "0,1099\n1,1130\n2,750\n3,1021\n"; balances != expected {
		t.Errorf("balances.csv=%q, expected %q", balances, expected)
	}
	if counts := readReport(t, output).Transfers; counts["submitted"] != 9 || counts["settled"] != 8 || counts["rejected"] != 1 {
		t.Errorf("transfers=%v, expected 8 settled and 1 rejected", counts)
	}

	first := readFile(t, output, "report.json")
	requireSuccess(t, "check", output)
	if second := readFile(t, output, "report.json"); second != first {
		t.Errorf("the offline check wrote %s, expected %s", second, first)
	}
	if err := os.Remove(filepath.Join(output, "history/signatures/node-0.jsonl")); err != nil {
		t.Fatal(err)
	}
	requireFailure(t, "in no signature log", "check", output)
	requireFailure(t, "expected an empty or new directory", "run", "testdata/stall.yaml", "--output", output)
}

func TestBackupsContinueTheSlotsOfFailedProposers(t *testing.T) {
	output := t.TempDir()
	requireSuccess(t, "run", "testdata/segments.yaml", "--output", output)
	for client, figures := range readReport(t, output).Clients {
		if figures["cpu_ms_per_segment"] <= 0 {
			t.Errorf("clients.%s=%v, expected its CPU time for a segment", client, figures)
		}
	}
}

// startScenario returns a run that has reached its first slot, and the rest of its standard error.
func startScenario(t *testing.T, path, output string) (*exec.Cmd, io.Reader) {
	command := newScenarioCommand(t, "run", path, "--output", output)
	progress, err := command.StderrPipe()
	err = errors.Join(err, command.Start())
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.HasPrefix(lines.Text(), "slot 1 of"); {
	}
	return command, progress
}

func TestInterruptionStopsEveryProcess(t *testing.T) {
	output := t.TempDir()
	command, progress := startScenario(t, "testdata/stall.yaml", output)
	directory, err := devnetdir.Open(filepath.Join(output, "devnet"))
	err = errors.Join(err, command.Process.Signal(os.Interrupt))
	if err != nil {
		t.Fatal(err)
	}
	rest, _ := io.ReadAll(progress)
	waitErr := command.Wait()
	if waitErr == nil || !strings.Contains(string(rest), "interrupted") {
		t.Fatalf("err=%v output=%q, expected a failure that names the interruption", waitErr, rest)
	}
	for _, node := range directory.Nodes {
		for _, pid := range []*int{node.PID, node.SignerPID} {
			if err := syscall.Kill(*pid, 0); !errors.Is(err, syscall.ESRCH) {
				t.Errorf("pid=%d of node=%d: err=%v, expected that it has exited", *pid, node.Index, err)
			}
		}
	}
	requireFailure(t, "is_complete=false", "check", output)
}

func TestWrongFileIsRefusedWithItsLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wrong.yaml")
	if err := os.WriteFile(path, []byte("slots: 10\nfaults:\n  - {slot: 2, action: kill, nodes: \"9\", duration_slots: 1}\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	requireFailure(t, `wrong.yaml: line 3: nodes has term="9"`, "run", path, "--output", t.TempDir())
}
