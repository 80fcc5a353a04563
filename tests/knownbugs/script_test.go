//go:build knownbugs

package knownbugs

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/tests/shell"
)

const (
	repositoryRoot    = "../.."
	findingsDirectory = repositoryRoot + "/../shared/findings"
	scriptTimeout     = 20 * time.Minute
	firstScriptPort   = 28200
	portsPerScript    = 200
	// version1Commit is release 0.1.0.
	version1Commit = "a84a956"
)

var (
	startedScriptCount atomic.Int32
	// bugVerdictPattern distinguishes a script's verdict from a failed import, for which Python also exits with 1.
	bugVerdictPattern = regexp.MustCompile(`(?m)(the bug shows|RESULT: bug shown)$`)
)

func newScriptTest(area, commandLine string) func(*testing.T) {
	return func(t *testing.T) { runScript(t, area, commandLine) }
}

// testSmallOrderKey needs a proposer of release 0.1.0, because later ones refuse the transfer.
func testSmallOrderKey(t *testing.T) {
	runScript(t, "operator-leads", "k12_weak_key_transfer_in_version_1.py", buildVersion1Programs(t))
}

// buildVersion1Programs returns the environment entry that gives a script the programs of version1Commit.
func buildVersion1Programs(t *testing.T) string {
	return "PUDDLEWICK_OLD_BIN=" + buildCommit(t, version1Commit)
}

// runScript runs a script of findingsDirectory, whose README lists the prerequisites. A script exits with 1
// if its bug shows, 0 if it does not, and 2 if its set-up failed.
func runScript(t *testing.T, area, commandLine string, extraEnvironment ...string) {
	output, err := executeScript(t, area, commandLine, extraEnvironment...)
	exitErr, hasExitStatus := errors.AsType[*exec.ExitError](err)
	isBugShown := hasExitStatus && exitErr.ExitCode() == 1 && bugVerdictPattern.Match(output)
	if err != nil && !isBugShown {
		t.Fatalf("set-up of script=%s failed: %v", commandLine, err)
	}
	ExpectFailure(t, isBugShown, "script=%s ended with error=%v", commandLine, err)
}

// testRepeatedReference shows what remains of its script's bug: the gateway refuses the conversion of an
// intact outbox, and exits. The script reports that exit as a failed set-up.
func testRepeatedReference(t *testing.T) {
	output, err := executeScript(t, "outbox-storage", "conversion_stops_account_with_repeated_reference.py", buildVersion1Programs(t))
	isRefused := regexp.MustCompile(`gateway has exited: .* a reference was used twice`).Match(output)
	if err != nil && !isRefused {
		t.Fatalf("error=%v, expected none or a refused conversion", err)
	}
	ExpectFailure(t, isRefused, "the conversion is refused=%t without --allow-history-gap, expected false", isRefused)
}

func executeScript(t *testing.T, area, commandLine string, extraEnvironment ...string) ([]byte, error) {
	sourceDirectory, err := filepath.Abs(repositoryRoot)
	if err != nil {
		t.Fatal(err)
	}
	firstPort := firstScriptPort + (startedScriptCount.Add(1)-1)*portsPerScript
	portRange := fmt.Sprintf("%d-%d", firstPort, firstPort+portsPerScript-1)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", strings.Fields(commandLine)...)
	command.Dir = filepath.Join(findingsDirectory, area, "repro")
	command.Env = append(command.Environ(), "PUDDLEWICK_BIN="+shell.PrepareBinDirectory(t), "PUDDLEWICK_SOURCE="+sourceDirectory,
		"STRESS_DIRECTORY="+t.TempDir(), "STRESS_PORTS="+portRange, "PORT_RANGE="+portRange, "PYTHONDONTWRITEBYTECODE=1")
	command.Env = append(command.Env, extraEnvironment...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // The script then stops its network.
	output, err := command.CombinedOutput()
	t.Logf("%s/repro/%s:\n%s", area, commandLine, output)
	return output, err
}
