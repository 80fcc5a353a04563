//go:build knownbugs

package knownbugs

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/checker"
	"puddlewick.example/puddlewick/tests/shell"
)

const repositoryRoot = "../.."

// newScenarioTest expects the scenario at path, relative to repositoryRoot, to miss an expectation on one of
// measures. Its other expectations are only logged, because they may belong to another bug.
func newScenarioTest(path string, measures ...string) func(*testing.T) {
	measurePattern := regexp.MustCompile(`\b(` + strings.Join(measures, "|") + `)\b`)
	return func(t *testing.T) {
		result := runScenario(t, path)
		result.requireNoViolations(t, 0)
		var observations []string
		isBugShown := false
		for _, outcome := range result.Expectations {
			if !measurePattern.MatchString(outcome.Description) {
				continue
			}
			if outcome.Value == "" {
				t.Fatalf("expectation=%q has no measured value", outcome.Description)
			}
			observations = append(observations, outcome.Description+": "+outcome.Value.String())
			isBugShown = isBugShown || !outcome.IsMet
		}
		if len(observations) == 0 {
			t.Fatalf("scenario=%s has no expectation on measures=%v", path, measures)
		}
		ExpectFailure(t, isBugShown, "%s", strings.Join(observations, "; "))
	}
}

// testUnreadBacklog expects the banks not to have every result at the runner's deadline, after a stall of 12 million transfers.
func testUnreadBacklog(t *testing.T) {
	result := runScenario(t, "scenarios/stall-flat-memory.yaml")
	unresolvedCount := result.Transfers.Unresolved
	result.requireNoViolations(t, unresolvedCount)
	ExpectFailure(t, unresolvedCount > 0, "%d transfers have no final result at the deadline, expected 0", unresolvedCount)
}

// requireNoViolations fails the test for any violation but missed expectations and unresolvedCount transfers without a result.
func (r scenarioReport) requireNoViolations(t *testing.T, unresolvedCount int) {
	for _, check := range r.Checks {
		isExpected := check.Name == checker.Expectations || check.Name == checker.Transfers && check.ViolationCount == unresolvedCount
		if check.ViolationCount > 0 && !isExpected {
			t.Fatalf("check=%s has violations=%q, expected none", check.Name, check.Violations)
		}
	}
}

// scenarioReport is a part of report.json. Unlike checker.Result, it distinguishes a null value from 0.
type scenarioReport struct {
	Checks       []checker.CheckOutcome
	Transfers    struct{ Unresolved int }
	Expectations []struct {
		Description string
		Value       json.Number
		IsMet       bool `json:"met"`
	}
}

func runScenario(t *testing.T, path string) (report scenarioReport) {
	outputDirectory := t.TempDir()
	command := exec.CommandContext(t.Context(), filepath.Join(shell.PrepareBinDirectory(t), "puddlewick"),
		"scenario", "run", filepath.Join(repositoryRoot, path), "--output", outputDirectory)
	output, runErr := command.CombinedOutput()
	t.Logf("%s:\n%s", path, output)
	content, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	if err != nil {
		t.Fatalf("scenario=%s ended with error=%v and without a report: %v", path, runErr, err)
	}
	if err := json.Unmarshal(content, &report); err != nil {
		t.Fatal(err)
	}
	return report
}
