package differential

import (
	"bytes"
	"log"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/reference/vectors"
)

// faultyOutput is the standard output of a test client. Its fault is selected by the program's name.
type faultyOutput struct{ fault string }

func (f faultyOutput) Write(line []byte) (int, error) {
	edited := line
	switch isMalformed := bytes.Contains(line, []byte("malformed")); {
	case f.fault == "wrong-code":
		edited = bytes.ReplaceAll(line, []byte("wrong_result\""), []byte("wrong_state_root\""))
	case f.fault == "crashing" && isMalformed:
		log.Fatal("planted crash")
	case f.fault == "hanging":
		time.Sleep(time.Hour)
	}
	_, err := os.Stdout.Write(edited)
	return len(line), err
}

// TestMain lets the test binary act as a client that is the executable spec with one fault.
func TestMain(m *testing.M) {
	if slices.Equal(os.Args[1:], []string{"vector-runner"}) {
		if err := vectors.Serve(os.Stdin, faultyOutput{filepath.Base(os.Args[0])}); err != nil {
			log.Fatal(err)
		}
		return
	}
	m.Run()
}

func newOptions(t *testing.T, caseCount uint64, faults ...string) Options {
	options := Options{Seed: 1, CaseCount: caseCount, MaxDivergences: 1000, WorkerCount: 2,
		Timeout: time.Minute, OutputDirectory: filepath.Join(t.TempDir(), "divergences")}
	for _, fault := range faults {
		path := filepath.Join(t.TempDir(), fault)
		if err := os.Symlink(requireValue(os.Executable()), path); err != nil {
			t.Fatal(err)
		}
		options.Clients = append(options.Clients, path)
	}
	return options
}

func runCampaign(t *testing.T, options Options) Report {
	t.Helper()
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCorrectClientHasNoDivergence(t *testing.T) {
	t.Parallel()
	report := runCampaign(t, newOptions(t, 2050, "correct"))
	if len(report.Divergences) != 0 || report.CaseCount != 2050 {
		t.Errorf("divergences=%v in %d cases, expected none in 2050", report.Divergences, report.CaseCount)
	}
	if actual, expected := slices.Sorted(maps.Keys(report.CasesByKind)), slices.Sorted(slices.Values(GetKindNames())); !slices.Equal(actual, expected) {
		t.Errorf("kinds=%v, expected %v", actual, expected)
	}
}

func TestWrongCodeIsSavedAsAVector(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 80, "correct", "wrong-code")
	options.Kinds = []string{"transition"}
	report := runCampaign(t, options)
	if expected := int(report.CasesByFailedRule["STF-TRANSFER-6"]); len(report.Divergences) != expected || expected == 0 {
		t.Fatalf("divergence count=%d, expected %d, one for each case with a wrong result", len(report.Divergences), expected)
	}
	for _, divergence := range report.Divergences {
		if divergence.Client != options.Clients[1] || divergence.Rule != "STF-TRANSFER-6" || divergence.Actual != `"wrong_state_root"` {
			t.Errorf("divergence=%+v, expected the planted one", divergence)
		}
		saved := requireValue(vectors.DecodeFile(bytes.NewReader(requireValue(os.ReadFile(divergence.File)))))
		if blocks := requireValue(saved[0].DecodeInput()).(*vectors.Transition).Blocks; len(blocks) != divergence.Index+1 {
			t.Errorf("saved block count=%d, expected %d", len(blocks), divergence.Index+1)
		}
		for index, client := range options.Clients {
			runner := vectors.NewRunner(client, time.Minute)
			if isExpected := saved[0].FindMismatch(requireValue(runner.Run(t.Context(), saved))[0]) == nil; isExpected != (index == 0) {
				t.Errorf("client=%s passes the saved vector=%t", client, isExpected)
			}
			runner.Close()
		}
	}
}

func TestCrashCostsOnlyItsCase(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 20, "crashing")
	options.Kinds = []string{"ssz"}
	report := runCampaign(t, options)
	if expected := int(report.CasesByFailedRule["SSZ-2"]); len(report.Divergences) != expected || expected == 0 || report.CaseCount != 20 {
		t.Fatalf("divergence count=%d in %d cases, expected %d in 20", len(report.Divergences), report.CaseCount, expected)
	}
	if actual := report.Divergences[0].Actual; !strings.Contains(actual, "planted crash") {
		t.Errorf("actual=%q, expected the client's standard error", actual)
	}
}

func TestHangIsADivergence(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 1, "hanging")
	options.Timeout = 50 * time.Millisecond
	if report := runCampaign(t, options); len(report.Divergences) != 1 || !strings.Contains(report.Divergences[0].Actual, "timeout") {
		t.Errorf("divergences=%v, expected one timeout", report.Divergences)
	}
}

func TestInvalidOptions(t *testing.T) {
	for name, edit := range map[string]func(*Options){
		"no client":      func(o *Options) { o.Clients = nil },
		"missing client": func(o *Options) { o.Clients = []string{filepath.Join(t.TempDir(), "missing")} },
		"no limit":       func(o *Options) { o.CaseCount = 0 },
		"no worker":      func(o *Options) { o.WorkerCount = 0 },
		"unknown kind":   func(o *Options) { o.Kinds = []string{"receipt"} },
	} {
		options := newOptions(t, 1, "correct")
		edit(&options)
		if _, err := Run(t.Context(), options); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestCasesDependOnlyOnSeedAndIndex(t *testing.T) {
	t.Parallel()
	for index := range allKinds {
		first, _ := generateCase(allKinds[index:index+1], 7, 3)
		second, _ := generateCase(allKinds[index:index+1], 7, 3)
		other, _ := generateCase(allKinds[index:index+1], 8, 3)
		if !reflect.DeepEqual(first, second) || bytes.Equal(first.Input, other.Input) {
			t.Errorf("kind=%s: expected equal cases for one seed and different cases for two", first.Kind)
		}
	}
}

func TestGeneratorReachesRareSituations(t *testing.T) {
	t.Parallel()
	missing := []string{
		"conviction_during_set_change_during_stall", "promotion_and_next_change_in_one_block", "reorgs", "finalizations", "nodes_diverged",
		"upgrades", "skipped_proposers", "block_proofs", "cancelling_aggregates", "large_blocks", "large_batches", "grid_certificates", "banned_links",
		"upgrades_to_version_3", "later_segments", "view_changes", "promotions_inside_a_slot", "attendance_certificates",
		"duplicate_references", "unchecked_references", "blocked_transfers",
	}
	kinds := requireValue(selectKinds([]string{"transition", "fork_choice", "grid", "ed25519"}))
	for index := uint64(0); index < 800 && len(missing) > 0; index++ {
		_, events := generateCase(kinds, 1, index)
		missing = slices.DeleteFunc(missing, func(event string) bool { return events[event] > 0 })
	}
	if len(missing) > 0 {
		t.Errorf("800 cases never reached %v", missing)
	}
}
