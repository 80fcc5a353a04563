package model

import (
	"fmt"
	"testing"
)

// After a restart the fence takes three slots, and the block of the fourth is final.
const maxRecoverySlots = 4

func TestNoReachableStateHalts(t *testing.T) {
	for _, test := range []struct {
		name       string
		bounds     Bounds
		blockCount int
	}{
		{"restarts", oneSet, 3},
		{"equivocation", withEquivocation, 3},
		{"two_sets", twoSets, 3},
	} {
		for slotsPerCheckpoint := uint64(1); slotsPerCheckpoint <= 3; slotsPerCheckpoint++ {
			t.Run(fmt.Sprintf("%s/K=%d", test.name, slotsPerCheckpoint), func(t *testing.T) {
				bounds := test.bounds
				bounds.BlockCount, bounds.SlotsPerCheckpoint = test.blockCount+getExtraBlockCount(t), slotsPerCheckpoint
				bounds.HasFinalizeVotes, bounds.Property = true, NoPermanentHalt
				result := checkBounds(t, bounds)
				t.Logf("%d blocks: %+v", bounds.BlockCount, result)
				if result.Violation != "" || result.RecoveryCount == 0 || result.MaxRecoverySlots > maxRecoverySlots {
					t.Fatalf("expected recoveries, each within %d slots", maxRecoverySlots)
				}
			})
		}
	}
}

func TestEachLivenessMutationHalts(t *testing.T) {
	for _, mutation := range []Mutation{
		NoStrandedParent, NoParentExemption, CertificateLostInRestart, CertifiedBlockLostInRestart, LockWithoutCertificate, CertificateDeletedAtFinality,
	} {
		t.Run(string(mutation), func(t *testing.T) {
			bounds := oneSet
			bounds.Mutation, bounds.SlotsPerCheckpoint, bounds.HasFinalizeVotes, bounds.Property = mutation, 2, true, NoPermanentHalt
			requireViolation(t, bounds, 2)
		})
	}
}
