// Package reportpage writes the checker's result as report.json, report.html, memory.svg, CSV files and a text summary.
package reportpage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/internal/testing/checker"
	"puddlewick.example/puddlewick/internal/testing/recording"
)

// WriteFiles writes the reports into directory. There is no balances.csv without a final state.
func WriteFiles(directory string, recorded *recording.History, result *checker.Result) error {
	encoded, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	page, memoryImage, err := renderPage(recorded, result)
	if err != nil {
		return err
	}
	files := map[string][]byte{
		"report.json": append(encoded, '\n'), "report.html": page, "memory.svg": memoryImage,
		"segments.csv": renderSegments(recorded, result), "slow-transfers.csv": renderSlowTransfers(recorded, result),
	}
	if recorded.FinalState != nil {
		var balances bytes.Buffer
		for index, account := range recorded.FinalState.Accounts {
			fmt.Fprintf(&balances, "%d,%d\n", index, account.Balance)
		}
		files["balances.csv"] = balances.Bytes()
	}
	for name, content := range files {
		err = errors.Join(err, renameio.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
	return err
}

// describeCheck returns the verdict on one check in words.
func describeCheck(result *checker.Result, check *checker.CheckOutcome) string {
	isHeld, isPromise := result.Promises[check.Name]
	switch {
	case check.ViolationCount > 0:
		return "FAILED"
	case isPromise && !isHeld:
		return "unproven"
	case !check.IsExercised:
		return "ok, not exercised"
	}
	return "ok"
}

// WriteSummary writes the result for a terminal.
func WriteSummary(output io.Writer, result *checker.Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, check := range result.Checks {
		fmt.Fprintf(table, "%s\t%s\t%s\n", check.Name, describeCheck(result, check), check.Description)
	}
	counts := result.Transfers
	fmt.Fprintf(table, "\ntransfers: %d submitted, %d settled, %d rejected, %d expired, %d unresolved\n",
		counts.Submitted, counts.Settled, counts.Rejected, counts.Expired, counts.Unresolved)
	fmt.Fprintf(table, "seconds to inclusion: p50 %s, p99 %s, max %s\n", result.InclusionLatency.P50, result.InclusionLatency.P99, result.InclusionLatency.Max)
	fmt.Fprintf(table, "seconds to finality: p50 %s, p99 %s, max %s\n", result.FinalityLatency.P50, result.FinalityLatency.P99, result.FinalityLatency.Max)
	fmt.Fprintf(table, "segments: %s a slot, %s view changes\n", result.Measures["segments_per_slot"], result.Measures["view_changes"])
	for _, stage := range result.Stages {
		fmt.Fprintf(table, "seconds from signed to %s: p50 %s, p99 %s, max %s\n", stage.Stage, stage.Seconds.P50, stage.Seconds.P99, stage.Seconds.Max)
	}
	if len(result.JoinSeconds) > 0 {
		fmt.Fprintf(table, "seconds to join: %s to %s for %d nodes\n", slices.Min(result.JoinSeconds), slices.Max(result.JoinSeconds), len(result.JoinSeconds))
	}
	for _, name := range slices.Sorted(maps.Keys(result.Clients)) {
		figures := result.Clients[name]
		fmt.Fprintf(table, "%s: cpu_ms_per_slot=%s cpu_ms_per_segment=%s peak_anonymous_mib=%s peak_rss_mib=%s block_copies=%s disk_bytes_per_transfer=%s\n",
			name, figures.CPUMsPerSlot, figures.CPUMsPerSegment, figures.PeakAnonymousMiB, figures.PeakRSSMiB, figures.BlockCopies, figures.DiskBytesPerTransfer)
	}
	for _, expectation := range result.Expectations {
		fmt.Fprintf(table, "expected that %s: %s", expectation.Description, expectation.Value)
		if latency := expectation.FinalityLatency; latency != nil {
			fmt.Fprintf(table, " (p50 %s, p99 %s, max %s)", latency.P50, latency.P99, latency.Max)
		}
		for _, name := range slices.Sorted(maps.Keys(expectation.Clients)) {
			fmt.Fprintf(table, ", %s %s", name, expectation.Clients[name])
			if heap, exists := expectation.LiveHeaps[name]; exists {
				fmt.Fprintf(table, " (live heap %s MiB, earlier %s)", heap.PeakMiB, heap.EarlierPeakMiB)
			}
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
