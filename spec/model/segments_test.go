package model

import (
	"fmt"
	"testing"
)

// withSegments returns bounds at version 3, with two views.
func withSegments(bounds Bounds, slotsPerCheckpoint, upgradeSlot uint64) Bounds {
	bounds.HasFinalizeVotes, bounds.ViewCount, bounds.SlotsPerCheckpoint, bounds.UpgradeSlot = true, 2, slotsPerCheckpoint, upgradeSlot
	return bounds
}

type segmentCase struct {
	name       string
	bounds     Bounds
	blockCount int
}

func (c segmentCase) run(t *testing.T, property Property, isSatisfying func(Bounds, Result) bool) {
	t.Run(fmt.Sprintf("%s/K=%d/upgrade_slot=%d", c.name, c.bounds.SlotsPerCheckpoint, c.bounds.UpgradeSlot), func(t *testing.T) {
		bounds := c.bounds
		bounds.BlockCount, bounds.Property = c.blockCount+getExtraBlockCount(t), property
		result := checkBounds(t, bounds)
		t.Logf("%d blocks: %+v", bounds.BlockCount, result)
		if result.Violation != "" || !isSatisfying(bounds, result) {
			t.Fatalf("result=%+v, expected no violation and a check that is not vacuous", result)
		}
	})
}

func TestSafetyClaimHoldsWithSegments(t *testing.T) {
	for _, test := range []segmentCase{
		{"equivocation", withSegments(withEquivocation, 1, 0), 6},
		{"equivocation", withSegments(withEquivocation, 2, 0), 6},
		{"equivocation", withSegments(withEquivocation, 3, 0), 6},
		{"equivocation", withSegments(withEquivocation, 1, 2), 6},
		{"equivocation", withSegments(withEquivocation, 2, 2), 6},
		{"disjoint_sets", withSegments(disjointSets, 1, 0), 5},
		{"disjoint_sets", withSegments(disjointSets, 1, 2), 5},
		{"overlapping_sets", withSegments(overlappingSets, 1, 0), 5},
	} {
		test.run(t, AllClaims, func(bounds Bounds, result Result) bool {
			return result.EpochProofTreeCount > 0 && result.ViewChangeTreeCount > 0 && (len(bounds.Sets) == 1 || result.PromotionTreeCount > 0)
		})
	}
}

func TestOneGroupsSignaturesAreConsistent(t *testing.T) {
	for _, upgradeSlot := range []uint64{0, 2} {
		test := segmentCase{"equivocation", withSegments(withEquivocation, 2, upgradeSlot), 5}
		test.run(t, ConsistentSignatures, func(_ Bounds, result Result) bool { return result.TreeCount > 0 })
	}
}

func TestNoReachableStateHaltsWithSegments(t *testing.T) {
	for _, test := range []segmentCase{
		{"equivocation", withSegments(withEquivocation, 1, 0), 3},
		{"equivocation", withSegments(withEquivocation, 2, 0), 3},
		{"equivocation", withSegments(withEquivocation, 2, 2), 3},
		{"two_sets", withSegments(twoSets, 1, 0), 3},
	} {
		test.run(t, NoPermanentHalt, func(_ Bounds, result Result) bool {
			return result.RecoveryCount > 0 && result.MaxRecoverySlots <= maxRecoverySlots
		})
	}
}

func TestEachSegmentMutationFails(t *testing.T) {
	bounds := withSegments(withEquivocation, 2, 0)
	for _, test := range []struct {
		mutation      Mutation
		bounds        Bounds
		property      Property
		maxBlockCount int
	}{
		{RestartResumesSlot, bounds, NoConflictingBlocks, 5},
		{BreakAtRestartSlot, bounds, ConsistentSignatures, 5},
		{LockComparedBySlot, bounds, NoConflictingBlocks, 5},
		{LockComparedAsInteger, withSegments(withEquivocation, 2, 2), NoConflictingBlocks, 5},
		{LockStoredOncePerSlot, bounds, NoConflictingBlocks, 5},
		{BlockVoteLockNotStored, bounds, NoConflictingBlocks, 5},
		{OpenMatchedBySlot, bounds, NoConflictingBlocks, 5},
		{FinalizeVoteBySlot, bounds, NoConflictingBlocks, 5},
		{CertificateMatchedBySlot, bounds, NoConflictingBlocks, 5},
		{PromotionComparedBySlot, withSegments(twoSets, 1, 0), NoConflictingBlocks, 5},
		{CheckpointInBoundarySlot, bounds, OrderedProofs, 5},
		{HorizonAtSlotEnd, bounds, OrderedProofs, 5},
		{NoChainRule, bounds, ConsistentSignatures, 4},
		{NoChainRuleForBlocks, bounds, ConsistentSignatures, 4},
		{RestartResumesSlotForBlocks, bounds, ConsistentSignatures, 4},
		{FenceLockAtSlotEnd, bounds, NoPermanentHalt, 3},
		{StrandedComparedBySlot, bounds, NoPermanentHalt, 4},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			test.bounds.Mutation, test.bounds.Property = test.mutation, test.property
			requireViolation(t, test.bounds, test.maxBlockCount)
		})
	}
}
