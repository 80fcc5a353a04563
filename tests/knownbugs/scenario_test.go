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
// measures. Its other expectations are only logged, because they may belong to another bug. A violation of
// any other check is a real failure.
func newScenarioTest(path string, measures ...string) func(*testing.T) {
	measurePattern := regexp.MustCompile(`\b(` + strings.Join(measures, "|") + `)\b`)
	return func(t *testing.T) {
		result := runScenario(t, path)
		for _, check := range result.Checks {
			if check.Name != checker.Expectations && check.ViolationCount > 0 {
				t.Fatalf("check=%s has violations=%q, expected none", check.Name, check.Violations)
			}
		}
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

// scenarioReport is a part of report.json. Unlike checker.Result, it distinguishes a null value from 0.
type scenarioReport struct {
	Checks       []checker.CheckOutcome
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
