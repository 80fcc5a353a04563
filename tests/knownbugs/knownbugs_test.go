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
	{"105", "simultaneous_payments", newScriptTest("outbox", "known_k4_two_sending_accounts.py")},
	{"340", "small_order_key", testSmallOrderKey},
	{"341", "repeated_reference", testRepeatedReference},
	{"347", "pruned_pin", newScriptTest("procedures", "switch_with_old_pin_never_joins.py")},
	{"528", "site_with_wrong_clock", testSiteWithWrongClock},
	{"539", "restart_across_genesis", testRestartAcrossGenesis},
	{"660", "restored_quorum", testRestoredQuorum},
	{"695", "record_backfill_beside_old_nodes", testRecordBackfillBesideOldNodes},
}

// optInReproductions need an hour or the whole machine, or show their bug only in some runs, so that one
// unexpected pass does not prove a fix. They run sequentially, and only if PUDDLEWICK_BUG selects them.
var optInReproductions = []reproduction{
	{"207", "slow_link", newScriptTest("sync", "slow_link_stays_ready.py")},
	{"309", "long_delay", newScriptTest("consensus", "long_delay_skips_epochs.py")},
	{"401", "ready_with_old_head", newScriptTest("node-leads", "scenario_7204_old_head.py")},
	// --rate must almost fill one core. 1500 suits a busy machine; raise it on an idle one.
	{"403", "cpu_shortage", newScriptTest("sync", "cpu_shortage_after_partition.py --rate 1500")},
	{"404", "stall_flat_memory", newScenarioTest("scenarios/stall-flat-memory.yaml", "memory_ratio")},
	{"407", "faulty_members", newScenarioTest("scenarios/faulty-members.yaml", "same_slot_finality_share")},
	{"412", "no_inbound_member", newScenarioTest("scenarios/finality/no-inbound-member.yaml", "correct_missed_certificates")},
	{"538", "slow_clock_in_stall", testSlowClockInStall},
}

func TestKnownBugs(t *testing.T) {
	parallel, sequential := defaultReproductions, []reproduction(nil)
	if bug := os.Getenv("PUDDLEWICK_BUG"); bug != "" {
		parallel, sequential = selectReproductions(defaultReproductions, bug), selectReproductions(optInReproductions, bug)
		if len(parallel)+len(sequential) == 0 {
			t.Fatalf("PUDDLEWICK_BUG=%s, expected a bug number from the tables in knownbugs_test.go", bug)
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
