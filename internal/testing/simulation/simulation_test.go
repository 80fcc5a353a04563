package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func TestModelPassesEveryProfile(t *testing.T) {
	t.Parallel()
	Test(t, getModelOptions(""))
}

func TestSeedDeterminesRun(t *testing.T) {
	t.Parallel()
	var results [2]Result
	for index := range results {
		var err error
		results[index], err = Run(6, getModelOptions(""))
		if err != nil {
			t.Fatal(err)
		}
	}
	if results[0] != results[1] || results[0].BlockCount == 0 || results[0].TransferCount == 0 || results[0].SetNumber != 1 {
		t.Errorf("results=%+v, expected two equal ones with blocks, transfers and a set change", results)
	}
}

func TestSignersStreamSegmentsAndChangeViewsAmongCrashes(t *testing.T) {
	t.Parallel()
	result, err := Run(3, getModelOptions(""))
	if err != nil || result.Profile != "crashes" || result.ViewChangeCount == 0 || result.LaterSegmentCount <= result.ViewChangeCount {
		t.Errorf("result=%+v error=%v, expected the profile crashes, view changes and other later segments", result, err)
	}
}

func TestUpgradeProfileReachesVersion3(t *testing.T) {
	t.Parallel()
	if result, err := Run(9, getModelOptions("")); err != nil || result.Profile != "upgrade" || result.Version != types.Version3 {
		t.Errorf("result=%+v error=%v, expected the profile upgrade and version 3", result, err)
	}
}

// TestUnsafeFinalizeVotesAreCaught signs directly, on two conflicting blocks of slots 1 and 2.
func TestUnsafeFinalizeVotesAreCaught(t *testing.T) {
	for steps, expected := range map[string]string{
		"finalize1":             "SIGNER-FINALIZE-1",
		"vote1 vote2 finalize1": "SIGNER-FINALIZE-1",
		"vote1 finalize1 vote2": "P3",
	} {
		w, votes := newWorld(1, Options{}, ""), map[string]types.Vote{}
		for _, slot := range []uint64{1, 2} {
			built := w.chain.Extend(w.chain.Origin, slot, types.BlockBody{})
			w.recordBlock(new(built.Block.SignedHeader()))
			votes[fmt.Sprint("vote", slot)] = types.Vote{Data: built.GetVoteData()}
			votes[fmt.Sprint("finalize", slot)] = types.NewFinalizeVote(built.Block.Header).Encode()
		}
		for step := range strings.FieldsSeq(steps) {
			w.recordVote(new(w.chain.SignVote(w.chain.Origin.State, 0, votes[step])))
		}
		expectViolation(t, w.violation, expected, 1)
	}
}

// TestPlantedDefectsAreCaught gives each defect the first seeds of the profile that aims at it.
func TestPlantedDefectsAreCaught(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 8
	for _, testCase := range []struct {
		defect            defect
		profile, expected string
	}{
		{"does not store finality", "crashes", "P1"},
		{"builds with a wrong state root", "mixed", "P2"},
		{"reports another state root", "mixed", "P2"},
		{"is ready after any status", "sync", "P4"},
		{"does not wait a slot", "crashes", "P4"},
		{"offers while syncing", "sync", "P4"},
		{"ignores pauses", "clocks", "P4"},
		{"reports the head as finalized", "mixed", "P5"},
		{"subscribes while syncing", "sync", "SYNC-STATE-1"},
		{"stays ready without peers", "network", "SYNC-RETURN-1"},
		{"does not sync before an offer", "crashes", "NODE-STORE-2"},
		{"does not sync transfers", "crashes", "HOLD-2"},
		{"rejects blocks that it cannot verify yet", "network", "GOSSIP-4"},
		{"bans after a timeout", "network", "NET-SCORE-1"},
		{"serves signers only from the start", "failover", "SIGNER-NODES-1"},
		{"prunes votes only at finality", "stall", "NODE-MEMORY-1"},
		{"does not count stake", "stale", "P4"},
		{"drops finalize votes", "locks", "LATENCY"},
		{"reports the head as certified", "locks", "SERVE-9"},
		{"does not sync the highest certificate", "locks", "NODE-STORE-2"},
		{"does not send an unincluded certificate", "locks", "NET-STATUS-3"},
		{"forwards unverified certificates", "network", "GRID-VERIFY-1"},
		{"bans a link for a valid certificate", "network", "GRID-BAN-1"},
		{"needs a recent block", "crashes", "LIVENESS"},
		{"relays no poll", "backups", "SEGMENT-VIEW-1"},
	} {
		t.Run(string(testCase.defect), func(t *testing.T) {
			t.Parallel()
			for _, seed := range slices.Concat(listSeeds(0, uint64(maxSeedCount*len(profiles))), listSeeds(firstBackupsSeed, maxSeedCount)) {
				if selectProfile(seed).name != testCase.profile {
					continue
				}
				if _, err := Run(seed, getModelOptions(testCase.defect)); err != nil {
					expectViolation(t, err, testCase.expected, seed)
					t.Logf("caught with seed=%d", seed)
					return
				}
			}
			t.Errorf("no violation in %d seeds, expected %s", maxSeedCount, testCase.expected)
		})
	}
}

func expectViolation(t *testing.T, err error, expected string, seed uint64) {
	t.Helper()
	violation, isViolation := errors.AsType[*Violation](err)
	if !isViolation || violation == nil || violation.Check != expected || !strings.Contains(err.Error(), fmt.Sprintf("%s=%d ", SeedVariable, seed)) {
		t.Errorf("error=%v, expected a violation of %s that names seed=%d", err, expected, seed)
	}
}

// TestConflictingSignaturesAreCaught signs directly, because the real signer logic has no such defect.
func TestConflictingSignaturesAreCaught(t *testing.T) {
	for name, testCase := range map[string]struct {
		expected string
		sign     func(w *world, extend func(parent *block, slot uint64) *block, vote func(target *block, commit bool, groupIDs ...uint64))
	}{
		"two blocks": {"P3", func(w *world, extend func(*block, uint64) *block, _ func(*block, bool, ...uint64)) {
			extend(extend(w.history.genesis, 1), 2)
			extend(w.history.genesis, 2)
		}},
		"two votes": {"P3", func(w *world, extend func(*block, uint64) *block, vote func(*block, bool, ...uint64)) {
			target := extend(w.history.genesis, 1)
			vote(target, true, 0)
			vote(target, false, 0)
		}},
		"lowered source": {"P3", func(w *world, extend func(*block, uint64) *block, vote func(*block, bool, ...uint64)) {
			vote(extend(extend(w.history.genesis, 1), 2), false, 0)
			vote(extend(w.history.genesis, 3), false, 0)
		}},
		"conflicting quorums": {"P1", func(w *world, extend func(*block, uint64) *block, vote func(*block, bool, ...uint64)) {
			vote(extend(extend(w.history.genesis, 4), 5), true, 0, 1, 2)
			vote(extend(extend(w.history.genesis, 8), 9), true, 1, 2, 3)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(0, Options{}, "")
			testCase.sign(w, func(parent *block, slot uint64) *block {
				built := w.chain.ExtendCertified(parent.Snapshot, slot, types.BlockBody{}).Block
				w.history.bodies[built.Root()] = built.Body
				w.recordBlock(new(built.SignedHeader()))
				return w.history.blocks[built.Root()]
			}, func(target *block, commit bool, groupIDs ...uint64) {
				for _, groupID := range groupIDs {
					w.recordVote(new(w.chain.SignVote(target.State, groupID, types.Vote{Data: target.GetVoteData(), Commit: commit})))
				}
			})
			expectViolation(t, w.violation, testCase.expected, 0)
		})
	}
}

func TestPanicIsReportedWithItsSeed(t *testing.T) {
	_, err := Run(3, Options{NewNode: func(Environment) (Node, error) { panic("planted") }})
	expectViolation(t, err, "FATAL", 3)
}

func TestMemoryDiskKeepsSyncedDataAndAPrefixOfTheRest(t *testing.T) {
	disk := &MemoryDisk{}
	disk.Append("log", []byte("ab"))
	disk.Write("removed", []byte("x"))
	disk.Sync("")
	disk.Append("log", []byte("cd"))
	disk.Remove("removed")
	disk.Write("replaced", []byte("whole"))
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		snapshot, err := disk.Snapshot(rand.New(rand.NewPCG(seed, 0)))
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"log", "removed", "replaced"} {
			content, _ := snapshot.(*MemoryDisk).Read(name)
			outcomes[name+"="+string(content)] = true
		}
	}
	expected := []string{"log=ab", "log=abc", "log=abcd", "removed=", "removed=x", "replaced=", "replaced=whole"}
	if len(outcomes) != len(expected) || slices.ContainsFunc(expected, func(outcome string) bool { return !outcomes[outcome] }) {
		t.Errorf("outcomes=%v, expected %v", outcomes, expected)
	}
	if names := disk.List(""); !slices.Equal(names, []string{"log", "replaced"}) {
		t.Errorf("the original has files=%v after its snapshots, expected log and replaced", names)
	}
}

func TestDirectoryDiskSnapshotIsIndependent(t *testing.T) {
	disk, err := NewDirectoryDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(disk.Path, "file")
	writeError := os.WriteFile(path, []byte("before"), 0o600)
	snapshot, err := disk.Snapshot(nil)
	if err := errors.Join(writeError, err, os.WriteFile(path, []byte("after"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(filepath.Join(snapshot.(*DirectoryDisk).Path, "file")); err != nil || string(content) != "before" {
		t.Errorf("the snapshot has content=%q error=%v, expected %q", content, err, "before")
	}
}
