package syncer

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestPassEndsSyncingOnlyUnderSyncRound2(t *testing.T) {
	voters := testchain.New(t, 1, 1, 1).State.GetCommittee()
	withoutStake := func(r *Pass) { r.CompletedMembers = map[uint64]bool{9: true} }
	completed := Pass{IsConfigured: true, SampledStake: 2, CompletedMembers: map[uint64]bool{1: true}, Delay: time.Second}
	for name, test := range map[string]struct {
		edit                        func(*Pass)
		headSlot, justifiedSlot     uint64
		hasSynced, isWaiting, exits bool
	}{
		"recent head":                        {headSlot: 98, exits: true},
		"old head on a new node":             {headSlot: 97},
		"old head on a restarted node":       {hasSynced: true, exits: true},
		"uncertified head without a quarter": {edit: withoutStake, headSlot: 100},
		"certified head without a quarter":   {edit: withoutStake, headSlot: 100, justifiedSlot: 96, exits: true},
		"own member is the quarter":          {edit: withoutStake, hasSynced: true, exits: true},
		"a third is ahead":                   {edit: func(r *Pass) { r.AheadStake = 2 }, hasSynced: true},
		"waiting proof":                      {headSlot: 100, isWaiting: true},
		"no peer completed":                  {edit: func(r *Pass) { r.CompletedMembers = nil }, headSlot: 100},
		"most heads unusable":                {edit: func(r *Pass) { r.UnusableStake = 2 }, headSlot: 100},
		"most have finalized further":        {edit: func(r *Pass) { r.ReadyHorizons = map[uint64]uint64{1: 99, 2: 99, 3: 0} }, headSlot: 100, justifiedSlot: 99},
		"half have finalized further":        {edit: func(r *Pass) { r.ReadyHorizons = map[uint64]uint64{1: 99, 2: 0} }, headSlot: 100, justifiedSlot: 99, exits: true},
		"higher horizon in an outage":        {edit: func(r *Pass) { r.ReadyHorizons = map[uint64]uint64{1: 99} }, justifiedSlot: 91, hasSynced: true, exits: true},
		"first fetch is open":                {edit: func(r *Pass) { r.HasOpenFirstFetch = true }, hasSynced: true},
		"recent head with an open fetch":     {edit: func(r *Pass) { r.HasOpenFirstFetch = true }, headSlot: 98, exits: true},
		"pass imported":                      {edit: func(r *Pass) { r.HasImported = true }, hasSynced: true},
		"pass within the first slot":         {edit: func(r *Pass) { r.Delay-- }, hasSynced: true},
		"a quarter is ahead":                 {edit: func(r *Pass) { r.AheadStake = 1 }, hasSynced: true, exits: true},
		"no peer configured":                 {edit: func(r *Pass) { *r = Pass{} }, hasSynced: true, exits: true},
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

func TestTickReturnsToSyncingOnlyUnderSyncReturn1(t *testing.T) {
	for name, test := range map[string]struct {
		observe func(tick int64) Observation
		// returnTick is the first tick after which the node is syncing, or 0.
		returnTick int64
	}{
		"old head":      {func(tick int64) Observation { return Observation{ClockSlot: 4 * tick} }, 0},
		"pause":         {func(tick int64) Observation { return Observation{ClockSlot: tick + tick/3*4} }, 3},
		"backward step": {func(tick int64) Observation { return Observation{ClockSlot: tick - tick/2*6} }, 2},
		"no live peer":  {func(tick int64) Observation { return Observation{ClockSlot: tick, IsIsolated: tick == 7} }, 7},
		"behind a proof": {func(tick int64) Observation {
			return Observation{ClockSlot: tick, ProofSlots: chain.ProofSlots{EpochSource: 11}}
		}, 5},
		"behind a block proof": {func(tick int64) Observation {
			return Observation{ClockSlot: tick, ProofSlots: chain.ProofSlots{BlockHorizon: 1}}
		}, 5},
		"reached a proof": {func(tick int64) Observation {
			return Observation{ClockSlot: tick, ProofSlots: chain.ProofSlots{EpochSource: 10}}
		}, 0},
	} {
		machine, actual := Machine{State: StateReady}, int64(0)
		for tick := int64(1); tick <= 10 && actual == 0; tick++ {
			observation := test.observe(tick)
			observation.Head = &types.BlockHeader{JustifiedSlot: 10}
			machine.HandleTick(observation)
			if machine.State == StateSyncing {
				actual = tick
			}
		}
		if actual != test.returnTick {
			t.Errorf("%s: returned at tick=%d, expected %d", name, actual, test.returnTick)
		}
	}
}
