package model

import (
	"fmt"
	"os"
	"strconv"
	"testing"
)

// getExtraBlockCount returns PUDDLEWICK_MODEL_EXTRA_BLOCKS. Each extra block costs 20 to 60 times as much.
func getExtraBlockCount(t *testing.T) int {
	value, isSet := os.LookupEnv("PUDDLEWICK_MODEL_EXTRA_BLOCKS")
	if !isSet {
		return 0
	}
	count, err := strconv.Atoi(value)
	if err != nil || count < 0 {
		t.Fatalf("PUDDLEWICK_MODEL_EXTRA_BLOCKS=%q, expected a non-negative integer", value)
	}
	return count
}

var (
	// oneSet has three honest groups and a Byzantine one.
	oneSet = Bounds{HonestCount: 3, Sets: []Set{{0, 1, 2, 3}}, HasRestarts: true}
	// disjointSets share no group, so only the joint quorum connects them.
	disjointSets = Bounds{HonestCount: 3, Sets: []Set{{0}, {1}, {2}}}
	// overlappingSets share one honest group and the Byzantine group 5.
	overlappingSets = Bounds{HonestCount: 5, Sets: []Set{{0, 1, 2, 5}, {2, 3, 4, 5}}, HasRestarts: true}
)

func checkBounds(t *testing.T, bounds Bounds) Result {
	t.Helper()
	result, err := Check(bounds)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestSafetyClaimHolds(t *testing.T) {
	withEquivocation := oneSet
	withEquivocation.HasEquivocation = true
	for _, test := range []struct {
		name                  string
		bounds                Bounds
		blockCount            int
		maxSlotsPerCheckpoint uint64
	}{
		{"restarts", oneSet, 7, 3},
		{"equivocation", withEquivocation, 6, 3},
		{"disjoint_sets", disjointSets, 6, 2},
		{"overlapping_sets", overlappingSets, 5, 2},
	} {
		for slotsPerCheckpoint := uint64(1); slotsPerCheckpoint <= test.maxSlotsPerCheckpoint; slotsPerCheckpoint++ {
			t.Run(fmt.Sprintf("%s/K=%d", test.name, slotsPerCheckpoint), func(t *testing.T) {
				bounds := test.bounds
				bounds.BlockCount, bounds.SlotsPerCheckpoint = test.blockCount+getExtraBlockCount(t), slotsPerCheckpoint
				result := checkBounds(t, bounds)
				t.Logf("%d blocks: %+v", bounds.BlockCount, result)
				if result.Violation != "" {
					t.Fatal(result.Violation)
				}
				if result.ProofTreeCount == 0 || len(bounds.Sets) > 1 && result.PromotionTreeCount == 0 {
					t.Fatalf("the check is vacuous: %+v, expected trees with a finality proof and, with several sets, a promotion", result)
				}
			})
		}
	}
}

func TestEachMutationFinalizesConflictingBlocks(t *testing.T) {
	twoSets := Bounds{HonestCount: 2, Sets: []Set{{0}, {1}}}
	for _, test := range []struct {
		mutation           Mutation
		bounds             Bounds
		slotsPerCheckpoint uint64
	}{
		{NoLock, oneSet, 2},
		{AlwaysCommit, oneSet, 2},
		{BreakSlotForgotten, oneSet, 2},
		{RestartPassesTest, oneSet, 2},
		{DescendantPassesTest, oneSet, 2},
		{CertificateInNonDescendant, oneSet, 2},
		{QuorumOfOneHalf, oneSet, 2},
		{LostLock, oneSet, 2},
		{QuorumOfActiveOnly, twoSets, 1},
		{QuorumOfPendingOnly, twoSets, 1},
		{PromotionOnJustification, twoSets, 1},
		{PromotionOnAnyProof, twoSets, 1},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			const maxBlockCount = 8
			bounds := test.bounds
			bounds.Mutation, bounds.SlotsPerCheckpoint, bounds.IsConflictRequired = test.mutation, test.slotsPerCheckpoint, true
			for bounds.BlockCount = 1; bounds.BlockCount <= maxBlockCount; bounds.BlockCount++ {
				if result := checkBounds(t, bounds); result.Violation != "" {
					t.Logf("%d blocks: %s", bounds.BlockCount, result.Violation)
					return
				}
			}
			t.Fatalf("no conflict within %d blocks, expected one", maxBlockCount)
		})
	}
}

// The trees of up to two blocks can be enumerated directly:
// 1 tree of one block; 3 of two (on genesis, on block 1, on block 1 with its certificate).
func TestTreeCountIsIndependentOfWorkerScheduling(t *testing.T) {
	bounds := oneSet
	bounds.BlockCount, bounds.SlotsPerCheckpoint = 2, 1
	if count := checkBounds(t, bounds).TreeCount; count != 4 {
		t.Fatalf("TreeCount=%d, expected 4", count)
	}
	bounds.BlockCount = 6
	single := newSearch(bounds, &sharedProgress{})
	single.extendTree()
	if parallel := checkBounds(t, bounds); parallel != single.result {
		t.Fatalf("parallel result=%+v, expected the single worker's %+v", parallel, single.result)
	}
}
