//go:build interop

package gateway_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/tests/shell"
)

// readManualBlocks returns the fenced blocks of the manual's page that have the language.
func readManualBlocks(s *shell.Shell, language string) string {
	page, err := os.ReadFile("../../docs/bank/example-banks.md")
	s.Must(err)
	var blocks strings.Builder
	for _, match := range regexp.MustCompile("(?s)```([a-z]*)\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if match[1] == language {
			blocks.WriteString(match[2])
		}
	}
	return blocks.String()
}

// listEvents sorts the lines, because the two banks print concurrently, and removes the latencies.
func listEvents(output string) []string {
	output = regexp.MustCompile(`(?m) after [0-9]+ ms$|^Starting .*\n`).ReplaceAllString(output, "")
	return slices.Sorted(strings.Lines(output))
}

func TestExampleBanksPrintWhatTheManualShows(t *testing.T) {
	s := shell.New(t)
	command := exec.CommandContext(s.Ctx, "node", "client/build/example/main.js", filepath.Join(shell.PrepareBinDirectory(t), "puddlewick"))
	command.Stderr, command.Cancel = t.Output(), func() error { return command.Process.Signal(syscall.SIGTERM) }
	output, err := command.Output()
	expected := readManualBlocks(s, "")
	if err != nil || !strings.Contains(expected, "RJCT AC04") || !slices.Equal(listEvents(string(output)), listEvents(expected)) {
		t.Fatalf("error=%v and output:\n%s\nexpected:\n%s", err, output, expected)
	}
}

func TestManualsCurlCommandsPayRefuseAndReturn(t *testing.T) {
	s := shell.New(t)
	placements, err := devnet.PlaceOnLoopback(1)
	s.Must(err)
	port := placements[0].FirstPort
	script := strings.NewReplacer(":5080", fmt.Sprint(":", port), ":5081", fmt.Sprint(":", port+1)).Replace(readManualBlocks(s, "sh"))
	s.RunAtCleanup("devnet down --dir banks")
	command := exec.CommandContext(s.Ctx, "bash", "-e", "-c", script)
	command.Dir, command.Env = s.Directory, append(os.Environ(), "PATH="+shell.PrepareBinDirectory(t)+":"+os.Getenv("PATH"))
	// After a failure, the script's gateways are left in its process group.
	command.SysProcAttr, command.Stderr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, t.Output(), 5*time.Second
	output, err := command.Output()
	if command.Process != nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails if the group is empty.
	}
	results := regexp.MustCompile(`<TxSts>[A-Z]+|<Cd>AC04|"credits":"1000","debits":"1250"`).FindAllString(string(output), -1)
	const expected = `<TxSts>ACSC <TxSts>ACSC <TxSts>RJCT <Cd>AC04 <TxSts>ACSC <TxSts>ACSC "credits":"1000","debits":"1250"`
	if err != nil || strings.Join(results, " ") != expected {
		t.Fatalf("error=%v results=%q, expected %s in:\n%s", err, results, expected, output)
	}
	t.Run("schema", func(t *testing.T) {
		vectorsPath := os.Getenv("PUDDLEWICK_PUBLIC_VECTORS")
		if vectorsPath == "" {
			t.Skip("PUDDLEWICK_PUBLIC_VECTORS is unset")
		}
		schemaPath := filepath.Join(vectorsPath, "iso20022/xsd/pacs.008.001.08.xsd")
		if output, err := exec.Command("xmllint", "--noout", "--schema", schemaPath, filepath.Join(s.Directory, "payment.xml")).CombinedOutput(); err != nil {
			t.Errorf("the manual's pacs.008 is invalid: %v\n%s", err, output)
		}
	})
}
