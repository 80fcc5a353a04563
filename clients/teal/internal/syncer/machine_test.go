package syncer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestPassEndsSyncingOnlyUnderSyncRound2(t *testing.T) {
	voters := testchain.New(t, 1, 1, 1).State.GetCommittee()
	withQuarter := func(r *Pass) { r.VouchingMembers = map[uint64]bool{1: true, 9: true} }
	completed := Pass{IsConfigured: true, SampledStake: 2, CompletedMembers: map[uint64]bool{1: true}, VouchingMembers: map[uint64]bool{1: true, 2: true}, Delay: time.Second}
	for name, test := range map[string]struct {
		edit                        func(*Pass)
		headSlot, justifiedSlot     uint64
		hasSynced, isWaiting, exits bool
	}{
		"recent head":                     {headSlot: 98, exits: true},
		"old head on a new node":          {headSlot: 97},
		"old head on a restarted node":    {hasSynced: true, exits: true},
		"uncertified head with a quarter": {edit: withQuarter, headSlot: 100},
		"certified head with a quarter":   {edit: withQuarter, headSlot: 100, justifiedSlot: 96, exits: true},
		"own member adds a quarter":       {edit: withQuarter, hasSynced: true, exits: true},
		"a third is ahead":                {edit: func(r *Pass) { r.AheadMembers = map[uint64]bool{2: true, 3: true} }, hasSynced: true},
		"only the own member vouches":     {edit: func(r *Pass) { r.VouchingMembers = nil }, hasSynced: true},
		"a vouching member is also ahead": {edit: func(r *Pass) { withQuarter(r); r.AheadMembers = r.VouchingMembers }, hasSynced: true},
		"waiting proof":                   {headSlot: 100, isWaiting: true},
		"no peer completed":               {edit: func(r *Pass) { r.CompletedMembers = nil }, headSlot: 100},
		"most heads unusable":             {edit: func(r *Pass) { r.UnusableStake = 2 }, headSlot: 100},
		"most have finalized further":     {edit: func(r *Pass) { r.ReadyHorizons = map[uint64]uint64{1: 99, 2: 99, 3: 0} }, headSlot: 100, justifiedSlot: 99},
		"half have finalized further":     {edit: func(r *Pass) { r.ReadyHorizons = map[uint64]uint64{1: 99, 2: 0} }, headSlot: 100, justifiedSlot: 99, exits: true},
		"higher horizon in an outage":     {edit: func(r *Pass) { r.ReadyHorizons = map[uint64]uint64{1: 99} }, justifiedSlot: 91, hasSynced: true, exits: true},
		"first fetch is open":             {edit: func(r *Pass) { r.HasOpenFirstFetch = true }, hasSynced: true},
		"recent head with an open fetch":  {edit: func(r *Pass) { r.HasOpenFirstFetch = true }, headSlot: 98, exits: true},
		"pass imported":                   {edit: func(r *Pass) { r.HasImported = true }, hasSynced: true},
		"pass within the first slot":      {edit: func(r *Pass) { r.Delay-- }, hasSynced: true},
		"a quarter is ahead":              {edit: func(r *Pass) { r.AheadMembers = map[uint64]bool{3: true} }, hasSynced: true, exits: true},
		"no peer configured":              {edit: func(r *Pass) { *r = Pass{} }, hasSynced: true, exits: true},
	} {
		pass, machine := completed, Machine{HasSynced: test.hasSynced, SlotDuration: time.Second}
		if test.edit != nil {
			test.edit(&pass)
		}
		observation := Observation{ClockSlot: 100, Head: &types.BlockHeader{Slot: test.headSlot, JustifiedSlot: test.justifiedSlot}, IsProofWaiting: test.isWaiting, Voters: voters}
		verdict := machine.HandlePass(pass, observation)
		if actual := verdict == VerdictReady; actual != test.exits {
			t.Errorf("%s: exits=%t, expected %t", name, actual, test.exits)
		}
	}
}

func TestMonitorEndsReadinessOnlyUnderSyncReturn1(t *testing.T) {
	for name, test := range map[string]struct {
		target                    Target
		isolatedSlots, aheadSlots []int
		isInTree                  bool
		// returnSlot is the first slot in which there is a cause, or 0.
		returnSlot int
	}{
		"old head":              {},
		"no current peer":       {isolatedSlots: []int{7}, returnSlot: 7},
		"behind a proof":        {target: Target{Kind: TargetEpochProof, Slot: 11}, returnSlot: 4},
		"behind a block proof":  {target: Target{Kind: TargetBlockProof, Slot: 1}, returnSlot: 4},
		"reached a proof":       {target: Target{Kind: TargetEpochProof, Slot: 10}},
		"behind a certificate":  {target: Target{Kind: TargetCertificate, Slot: 13}, returnSlot: 4},
		"certified side branch": {target: Target{Kind: TargetCertificate, Slot: 13}, isInTree: true},
		"a third stays ahead":   {aheadSlots: []int{1, 2, 4, 5, 6}, returnSlot: 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			monitor, actual := Monitor{SlotDuration: time.Second}, 0
			monitor.AddTarget(test.target)
			monitor.DropImportedTargets(func(types.Root) bool { return test.isInTree })
			for slot := 1; slot <= 10 && actual == 0; slot++ {
				time.Sleep(time.Second)
				if monitor.FindReturnCause(Observation{
					Head: &types.BlockHeader{Slot: 12, JustifiedSlot: 10}, IsIsolated: slices.Contains(test.isolatedSlots, slot), IsThirdAhead: slices.Contains(test.aheadSlots, slot),
				}) != "" {
					actual = slot
				}
			}
			if actual != test.returnSlot {
				t.Errorf("%s: returned in slot=%d, expected %d", name, actual, test.returnSlot)
			}
		})
	}
}
