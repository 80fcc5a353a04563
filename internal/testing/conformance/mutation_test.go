//go:build faults

package conformance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

// mutant is coot with the defect that a case is meant to find.
type mutant struct {
	// expectedFailure matches the case's failure at the step that tests the defect.
	expectedFailure string
	edits           []sourceEdit
}

// sourceEdit replaces the only occurrence of original in a file under clients/coot/internal.
// In replacement, MUTATED is an expression that is true only in this mutant's process.
type sourceEdit struct{ path, original, replacement string }

func newMutant(expectedFailure string, edits ...sourceEdit) mutant {
	return mutant{expectedFailure, edits}
}

func disableCondition(path, condition string) sourceEdit {
	return sourceEdit{path, condition, "(!MUTATED && " + condition + ")"}
}

func forceCondition(path, condition string) sourceEdit {
	return sourceEdit{path, condition, "(MUTATED || " + condition + ")"}
}

func insertStatement(path, nextStatement, statement string) sourceEdit {
	return sourceEdit{path, nextStatement, "if MUTATED { " + statement + " }; " + nextStatement}
}

func getMutants() map[string]mutant {
	const staysBehind = "the node follows the chain: not within"
	const keepsForgedCheckpoint = staysBehind + ".*HeadSlot:28 .*EarliestSlot:23 "
	noFetchIsSlow := insertStatement("syncer/fetch.go", "return max(s.getDuration(timing.SlowFetch)", "return time.Hour")
	noMemberIsExcluded := insertStatement("syncer/reputation.go", "r.exclusions[peer.Key] = exclusion{", "peer = new(*peer); peer.Member = types.MaxMembers - 1")
	return map[string]mutant{
		"member/silent_heads": newMutant(staysBehind, noFetchIsSlow, noMemberIsExcluded),
		"member/slow_frames":  newMutant(staysBehind, noFetchIsSlow),
		"member/overwritten_address": newMutant("dials the key's own address", insertStatement("addressbook/book.go", "b.confirmationCount++",
			"for member := range uint64(types.MaxMembers) { b.removeKey(member, entry.PublicKey) }")),
		"member/siblings": newMutant("imported block 4 of one slot", disableCondition("syncer/blocks.go", "f.refusesSurplus")),
		// The first forged record is waiting, so the node does not request the second.
		"member/retired_set":          newMutant("the node requests the record", disableCondition("proof/point.go", "config.GetHorizon(data).IsAfter(p.Position)")),
		"member/retired_set_with_pin": newMutant(keepsForgedCheckpoint, insertStatement("proof/point.go", "active := h.genesis", "return nil")),
		"member/own_handoffs_with_pin": newMutant(keepsForgedCheckpoint,
			insertStatement("proof/point.go", "active := h.genesis", "if record.SetNumber > 0 { return nil }")),
		"member/false_horizon":   newMutant(staysBehind, forceCondition("readiness/decision.go", "v.isWithin(v.Head.Justified, maxHorizonAgeSlots)")),
		"member/repeated_blocks": newMutant(staysBehind, noFetchIsSlow, disableCondition("syncer/blocks.go", "!block.Header.Position.IsAfter(f.lastPosition)")),
		"member/first_peer": newMutant("the node announced is_ready",
			forceCondition("readiness/decision.go", "v.hasRecentFinality()")),
		"member/quarter_of_the_stake": newMutant("peers have no stake: state=ready", disableCondition("readiness/decision.go", "!v.IsAssumedSynced"),
			disableCondition("readiness/predicates.go", "v.getStake(v.Member) == 0")),
		"member/false_clocks": newMutant("peer clock offset in NodeStatus=1h", insertStatement("wire/status.go", "return samples",
			"for member, sample := range samples { samples[member] = ClockSample{sample.ClockMs, uint64(len(peerClocks[member]))} }")),
		"member/operation_flood": newMutant(`forwarded \d+ operations of one member`,
			disableCondition("gossip/operation.go", "p.acceptedCounts[getAuthority(&added.Operation)] >= maxAcceptedPerSlot")),
		"member/padding": newMutant("count of forwarded padded messages", disableCondition("p2p/admission.go", "!hasOnlyDataAndTopic(message)")),
		"member/direct_slots": newMutant("the limit for one member.*open connections=260",
			disableCondition("direct/server.go", "len(s.byMember[member]) >= maxConnectionsPerForeignMember")),
		"member/foreign_signers": newMutant("an own signer for another member's group",
			forceCondition("signerport/session.go", "groups[s.groupID].Member == s.origin.Member")),
		"member/stalled_uploads": newMutant("429", insertStatement("api/limits.go", "return budgetKey{member: c.member}", "return budgetKey{}")),
		"member/denied":          newMutant("a denied member's peer", disableCondition("wire/identity.go", "i.IsDenied(member)")),
		"join/unfinalized_pin":   newMutant("a pin that is not finalized: the log has", disableCondition("node/progress.go", "pin != nil")),
	}
}

// mutateSources returns the content of each changed or added file by its absolute path.
func mutateSources(t *testing.T, mutants map[string]mutant) map[string]string {
	t.Helper()
	const selectorSource = `package %s; import ("os"; "path/filepath"); func isMutant(name string) bool { return filepath.Base(os.Args[0]) == name }`
	sources := map[string]string{}
	for name, m := range mutants {
		for _, edit := range m.edits {
			file, err := filepath.Abs("../../../clients/coot/internal/" + edit.path)
			if err != nil {
				t.Fatal(err)
			}
			original := readFiles(t, file)
			if count := strings.Count(original, edit.original); count != 1 {
				t.Fatalf("%s has %q %d times, expected once; update the mutant for case=%s", file, edit.original, count, name)
			}
			if sources[file] == "" {
				sources[file] = original
			}
			replacement := strings.ReplaceAll(edit.replacement, "MUTATED", fmt.Sprintf("isMutant(%q)", path.Base(name)))
			sources[file] = strings.Replace(sources[file], edit.original, replacement, 1)
			sources[filepath.Join(filepath.Dir(file), "mutant.go")] = fmt.Sprintf(selectorSource, path.Dir(edit.path))
		}
	}
	return sources
}

// buildMutants builds one program with every defect, without a change to coot's files. The name under which it runs selects one.
func buildMutants(t *testing.T, mutants map[string]mutant) (program string) {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		file := filepath.Join(directory, name)
		if err := os.WriteFile(file, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return file
	}
	for file, source := range mutateSources(t, mutants) {
		replacements[file] = writeFile(fmt.Sprint(len(replacements), ".go"), []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	program = filepath.Join(directory, "coot")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", writeFile("overlay.json", overlay), "-o", program, "../../../clients/coot")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the mutants: %v\n%s", err, output)
	}
	return program
}

// TestClientsConform shows that each case passes without the defect.
func TestCasesFailOnMutants(t *testing.T) {
	mutants := getMutants()
	program := buildMutants(t, mutants)
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, c := range getMemberCases() {
		if _, hasMutant := mutants[c.name]; !hasMutant {
			t.Errorf("case=%s has no entry in getMutants", c.name)
		}
	}
	for name, m := range mutants {
		// The cases mostly wait, so they run at once whatever -parallel says.
		cases.Go(func() { t.Run(name, func(t *testing.T) { expectMutantFails(t, program, name, m) }) })
	}
}

func expectMutantFails(t *testing.T, program, caseName string, m mutant) {
	link := filepath.Join(t.TempDir(), path.Base(caseName))
	if err := os.Symlink(program, link); err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(), Options{Program: link, Selectors: []string{caseName}, Timeout: DefaultTimeout, WorkerCount: 1, OutputDirectory: t.TempDir()})
	requireAllFailed(t, report, err, 1)
	failures := report.Results[0].Failures
	t.Logf("failures=%q", failures)
	if !slices.ContainsFunc(failures, regexp.MustCompile(m.expectedFailure).MatchString) {
		t.Errorf("expected a failure that matches %q", m.expectedFailure)
	}
}
