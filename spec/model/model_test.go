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
	oneSet           = Bounds{HonestCount: 3, Sets: []Set{{0, 1, 2, 3}}, HasRestarts: true}
	withEquivocation = Bounds{HonestCount: 3, Sets: oneSet.Sets, HasRestarts: true, HasEquivocation: true}
	twoSets          = Bounds{HonestCount: 2, Sets: []Set{{0}, {1}}}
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
	for _, test := range []struct {
		name                string
		bounds              Bounds
		version, blockCount int
		checkpointIntervals []uint64
	}{
		{"restarts", oneSet, 1, 7, []uint64{1, 2, 3}},
		{"equivocation", withEquivocation, 1, 6, []uint64{1, 2, 3}},
		{"disjoint_sets", disjointSets, 1, 6, []uint64{1, 2}},
		{"overlapping_sets", overlappingSets, 1, 5, []uint64{1, 2}},
		{"restarts", oneSet, 2, 6, []uint64{1, 2, 3, 32}},
		{"equivocation", withEquivocation, 2, 6, []uint64{1, 2, 3}},
		{"disjoint_sets", disjointSets, 2, 5, []uint64{1, 2}},
		{"overlapping_sets", overlappingSets, 2, 5, []uint64{1, 2}},
	} {
		for _, slotsPerCheckpoint := range test.checkpointIntervals {
			t.Run(fmt.Sprintf("version=%d/%s/K=%d", test.version, test.name, slotsPerCheckpoint), func(t *testing.T) {
				bounds := test.bounds
				bounds.BlockCount, bounds.SlotsPerCheckpoint = test.blockCount+getExtraBlockCount(t), slotsPerCheckpoint
				bounds.HasFinalizeVotes = test.version >= 2
				result := checkBounds(t, bounds)
				t.Logf("%d blocks: %+v", bounds.BlockCount, result)
				if result.Violation != "" {
					t.Fatal(result.Violation)
				}
				hasCheckpoint := slotsPerCheckpoint < uint64(bounds.BlockCount)
				if hasCheckpoint && result.EpochProofTreeCount == 0 || bounds.HasFinalizeVotes && result.BlockProofTreeCount == 0 ||
					len(bounds.Sets) > 1 && result.PromotionTreeCount == 0 {
					t.Fatalf("the check is vacuous: %+v, expected trees with each kind of proof and, with several sets, a promotion", result)
				}
			})
		}
	}
}

func TestEachMutationFinalizesConflictingBlocks(t *testing.T) {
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
			bounds := test.bounds
			bounds.Mutation, bounds.SlotsPerCheckpoint, bounds.Property = test.mutation, test.slotsPerCheckpoint, OrderedProofs
			requireViolation(t, bounds, 8)
		})
	}
}

func TestEachFinalizeMutationIsUnsafe(t *testing.T) {
	for _, test := range []struct {
		mutation Mutation
		bounds   Bounds
		property Property
	}{
		{NoEarlyLock, oneSet, NoConflictingBlocks},
		{EarlyLockLostInRestart, oneSet, NoConflictingBlocks},
		{EarlyLockAfterLaterVote, oneSet, NoConflictingBlocks},
		{OpenNotPruned, oneSet, NoConflictingBlocks},
		{OpenRebuiltAfterRestart, oneSet, NoConflictingBlocks},
		{OpenInferredFromCommit, oneSet, NoConflictingBlocks},
		{FinalizeWithoutVote, oneSet, NoConflictingBlocks},
		{BlockProofOfOneHalf, oneSet, NoConflictingBlocks},
		{BlockProofOfActiveOnly, twoSets, NoConflictingBlocks},
		{BlockProofOfPendingOnly, twoSets, NoConflictingBlocks},
		{OneRound, oneSet, NoConflictingBlocks},
		{HorizonAlwaysRounded, oneSet, OrderedProofs},
		{HorizonNeverRounded, oneSet, OrderedProofs},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			bounds := test.bounds
			bounds.Mutation, bounds.SlotsPerCheckpoint, bounds.HasFinalizeVotes, bounds.Property = test.mutation, 32, true, test.property
			if len(bounds.Sets) > 1 {
				bounds.SlotsPerCheckpoint = 1 // A promotion needs a checkpoint within the tree.
			}
			requireViolation(t, bounds, 5)
		})
	}
}

// requireViolation finds the smallest tree with a violation.
func requireViolation(t *testing.T, bounds Bounds, maxBlockCount int) {
	t.Helper()
	for bounds.BlockCount = 1; bounds.BlockCount <= maxBlockCount; bounds.BlockCount++ {
		if result := checkBounds(t, bounds); result.Violation != "" {
			t.Logf("%d blocks: %s", bounds.BlockCount, result.Violation)
			return
		}
	}
	t.Fatalf("no violation within %d blocks, expected one", maxBlockCount)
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
