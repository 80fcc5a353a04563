package conformance

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// Tally counts the vectors and black-box cases that cite one rule.
type Tally struct {
	PassedCount int `json:"passed"`
	FailedCount int `json:"failed"`
}

// Result is the outcome of one case. It passed if Failures is empty.
type Result struct {
	Name           string           `json:"name"`
	Rules          map[string]Tally `json:"rules"`
	Failures       []string         `json:"failures"`
	ElapsedSeconds float64          `json:"elapsed_seconds"`
	// MemoryGrowthMiB is what hostile input added to the node's resident memory at its peak.
	MemoryGrowthMiB float64 `json:"memory_growth_mib,omitempty"`
	// LogDirectory has the node logs of a failed case.
	LogDirectory string `json:"log_directory,omitempty"`
}

func (r *Result) countRules(rules []string, hasPassed bool) {
	for _, rule := range rules {
		tally := r.Rules[rule]
		if hasPassed {
			tally.PassedCount++
		} else {
			tally.FailedCount++
		}
		r.Rules[rule] = tally
	}
}

// Report has one result for each selected case, sorted by name.
type Report struct {
	Results []Result `json:"results"`
}

// CountFailedCases returns the number of cases that did not pass.
func (r Report) CountFailedCases() (count int) {
	for _, result := range r.Results {
		if len(result.Failures) > 0 {
			count++
		}
	}
	return count
}

// Write prints the table by rule id, and then each failure.
func (r Report) Write(output io.Writer) error {
	tallies := map[string]Tally{}
	for _, result := range r.Results {
		for rule, tally := range result.Rules {
			tallies[rule] = Tally{tallies[rule].PassedCount + tally.PassedCount, tallies[rule].FailedCount + tally.FailedCount}
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RULE\tPASSED\tFAILED\tRESULT")
	for _, rule := range slices.Sorted(maps.Keys(tallies)) {
		verdict := "pass"
		if tallies[rule].FailedCount > 0 {
			verdict = "FAIL"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", rule, tallies[rule].PassedCount, tallies[rule].FailedCount, verdict)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, result := range r.Results {
		for _, failure := range result.Failures {
			fmt.Fprintf(output, "FAIL %s: %s\n", result.Name, failure)
		}
		if result.LogDirectory != "" {
			fmt.Fprintf(output, "  logs: %s\n", result.LogDirectory)
		}
	}
	_, err := fmt.Fprintf(output, "%d of %d cases passed; %d rules checked\n", len(r.Results)-r.CountFailedCases(), len(r.Results), len(tallies))
	return err
}
