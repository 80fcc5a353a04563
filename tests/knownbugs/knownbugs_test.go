//go:build knownbugs

package knownbugs

import (
	"os"
	"slices"
	"testing"
)

// reproduction is an expected failure.
type reproduction struct {
	bug, name string
	run       func(*testing.T)
}

// defaultReproductions run in parallel, for a few minutes each.
var defaultReproductions = []reproduction{
	{"347", "pruned_pin", testPrunedPin},
	{"528", "site_with_wrong_clock", testSiteWithWrongClock},
	{"539", "restart_across_genesis", testRestartAcrossGenesis},
	{"660", "restored_quorum", testRestoredQuorum},
	{"695", "record_backfill_beside_old_nodes", testRecordBackfillBesideOldNodes},
}

// optInReproductions need an hour or the whole machine, or show their bug only in some runs, so that one
// unexpected pass does not prove a fix. They run sequentially, and only if PUDDLEWICK_BUG selects them.
var optInReproductions = []reproduction{
	{"309", "long_delay", newScenarioTest("scenarios/known-bugs/long-delay.yaml", "finality_p99_seconds")},
	{"401", "ready_with_old_head", testFirstBlockInTransit},
	{"403", "cpu_shortage", restrictToOneCore(newScenarioTest("scenarios/known-bugs/cpu-shortage.yaml", "resume_slots"))},
	{"404", "stall_flat_memory", newScenarioTest("scenarios/stall-flat-memory.yaml", "memory_ratio")},
	{"407", "faulty_members", newScenarioTest("scenarios/faulty-members.yaml", "same_slot_finality_share")},
	{"861", "unread_backlog", testUnreadBacklog},
	{"985", "no_inbound_proposer", newScenarioTest("scenarios/known-bugs/no-inbound-proposer.yaml", "finality_p99_seconds")},
	{"1069", "slow_quorum", newScenarioTest("scenarios/known-bugs/slow-quorum.yaml", "finality_p99_seconds")},
}

func TestKnownBugs(t *testing.T) {
	parallel, sequential := defaultReproductions, []reproduction(nil)
	if bug := os.Getenv("PUDDLEWICK_BUG"); bug != "" {
		parallel, sequential = selectReproductions(defaultReproductions, bug), append(selectReproductions(optInReproductions, bug), listScriptReproductions(bug)...)
		if len(parallel)+len(sequential) == 0 {
			t.Fatalf("PUDDLEWICK_BUG=%s, expected a bug number from the tables in knownbugs_test.go or scripts_test.go", bug)
		}
	}
	for _, row := range sequential {
		t.Run(row.bug+"_"+row.name, row.run)
	}
	for _, row := range parallel {
		t.Run(row.bug+"_"+row.name, func(t *testing.T) {
			t.Parallel()
			row.run(t)
		})
	}
}

func selectReproductions(rows []reproduction, bug string) []reproduction {
	return slices.DeleteFunc(slices.Clone(rows), func(row reproduction) bool { return row.bug != bug })
}
