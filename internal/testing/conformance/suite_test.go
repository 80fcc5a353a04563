package conformance

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func runScript(ctx context.Context, t *testing.T, script string, selectors ...string) (Report, error) {
	t.Helper()
	program := filepath.Join(t.TempDir(), "client")
	if err := os.WriteFile(program, []byte("#!/bin/sh\n"+script+"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	return Run(ctx, Options{Program: program, Selectors: selectors, Timeout: time.Minute, WorkerCount: 2, OutputDirectory: t.TempDir()})
}

func requireAllFailed(t *testing.T, report Report, err error, expectedCount int) {
	t.Helper()
	if err != nil || len(report.Results) != expectedCount || report.CountFailedCases() != expectedCount {
		t.Fatalf("error=%v, %d of %d cases failed; expected all of %d", err, report.CountFailedCases(), len(report.Results), expectedCount)
	}
}

func TestUnsupportedVectorsFail(t *testing.T) {
	report, err := runScript(t.Context(), t, `while read -r line; do echo '{"unsupported": true}'; done`, "vectors/clock")
	requireAllFailed(t, report, err, 1)
	var table strings.Builder
	if err := report.Write(&table); err != nil || !regexp.MustCompile(`(?m)^CLOCK-1 +0 +\d+ +FAIL$`).MatchString(table.String()) {
		t.Errorf("error=%v table=%s, expected a failed row for CLOCK-1", err, &table)
	}
}

func TestProgramThatExitsFailsWithItsLog(t *testing.T) {
	report, err := runScript(t.Context(), t, "echo no such flag >&2", "api/node")
	requireAllFailed(t, report, err, 1)
	if failures := strings.Join(report.Results[0].Failures, "\n"); !strings.Contains(failures, "no such flag") {
		t.Errorf("failures=%q, expected the program's log", failures)
	}
}

func TestCasesThatDidNotRunFail(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	report, err := runScript(ctx, t, "")
	requireAllFailed(t, report, err, len(GetCaseNames()))
}

func TestUnknownCaseIsAnError(t *testing.T) {
	if _, err := runScript(t.Context(), t, "", "api", "api/no"); err == nil || !strings.Contains(err.Error(), "api/no") {
		t.Errorf("error=%v, expected it to name the selector", err)
	}
}

func readFiles(t *testing.T, pattern string) (text string) {
	t.Helper()
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		text += string(content)
	}
	return text
}

func TestCasesHaveUniqueNamesAndCiteExistingRules(t *testing.T) {
	if names := GetCaseNames(); len(slices.Compact(slices.Clone(names))) != len(names) {
		t.Errorf("names=%q, expected no duplicate", names)
	}
	chapters := readFiles(t, "../../../spec/*.md")
	for _, c := range getCases() {
		for rule := range strings.FieldsSeq(c.rules) {
			if !strings.Contains(chapters, "**"+rule+"**") {
				t.Errorf("case=%s cites rule=%s, which the specification lacks", c.name, rule)
			}
		}
	}
}

func TestDocumentsNameExistingCases(t *testing.T) {
	documents := readFiles(t, "../../../docs/implementer/conformance.md") + readFiles(t, "../../../docs/implementer/incidents.md")
	const groups = "api|broadcast|direct|gossip|grid|hostile|join|ledger|member|version|polls|program|request|segments|session|sync|transfers|vectors"
	matches := regexp.MustCompile("`((?:"+groups+")/[a-z_0-9]+)`").FindAllStringSubmatch(documents, -1)
	if len(matches) == 0 {
		t.Fatal("the documents name no case")
	}
	for _, match := range matches {
		if !slices.Contains(GetCaseNames(), match[1]) {
			t.Errorf("case=%s is documented but does not exist", match[1])
		}
	}
}
