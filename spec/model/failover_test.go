package model

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func withAllViews(slotsPerCheckpoint uint64) Bounds {
	bounds := withSegments(withEquivocation, slotsPerCheckpoint, 0)
	bounds.ViewCount = types.ViewCount
	return bounds
}

func TestSafetyClaimHoldsWithAllViews(t *testing.T) {
	segmentCase{"all_views", withAllViews(2), 5}.run(t, AllClaims, func(_ Bounds, result Result) bool { return result.ViewChangeTreeCount > 0 })
}

func TestFailureCostsAtMostItsSlot(t *testing.T) {
	withoutRestarts := withSegments(withEquivocation, 2, 0)
	withoutRestarts.HasRestarts = false
	for _, test := range []segmentCase{{"all_views", withAllViews(2), 2}, {"without_restarts", withoutRestarts, 3}} {
		test.run(t, BoundedFailover, func(_ Bounds, result Result) bool { return result.MaxRecoverySlots == 2 })
	}
}

func TestEachFailoverMutationCostsASlot(t *testing.T) {
	for _, mutation := range []Mutation{NoParentWait, BackupNeedsVoteForParent, BackupRefusesAfterChild} {
		t.Run(string(mutation), func(t *testing.T) {
			bounds := withAllViews(2)
			bounds.Mutation, bounds.Property = mutation, BoundedFailover
			requireViolation(t, bounds, 2)
		})
	}
}
