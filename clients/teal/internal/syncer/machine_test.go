package syncer

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestRoundEndsSyncingOnlyUnderSyncRound2(t *testing.T) {
	completed := Round{IsConfigured: true, LiveCount: 2, CompletedCount: 1, Delay: time.Second}
	for name, test := range map[string]struct {
		edit                        func(*Round)
		headSlot                    uint64
		hasSynced, isWaiting, exits bool
	}{
		"recent head":                   {headSlot: 98, exits: true},
		"old head on a new node":        {headSlot: 97},
		"old head on a restarted node":  {hasSynced: true, exits: true},
		"waiting proof":                 {headSlot: 100, isWaiting: true},
		"no peer completed":             {edit: func(r *Round) { r.CompletedCount = 0 }, headSlot: 100},
		"most heads unusable":           {edit: func(r *Round) { r.UnusableCount = 2 }, headSlot: 100},
		"round imported":                {edit: func(r *Round) { r.HasImported = true }, hasSynced: true},
		"round within the first slot":   {edit: func(r *Round) { r.Delay-- }, hasSynced: true},
		"a peer still calls for blocks": {edit: func(r *Round) { r.FetchCount = 1 }, hasSynced: true},
		"no peer configured":            {edit: func(r *Round) { *r = Round{} }, hasSynced: true, exits: true},
	} {
		round, machine := completed, Machine{HasSynced: test.hasSynced, SlotDuration: time.Second}
		if test.edit != nil {
			test.edit(&round)
		}
		observation := Observation{ClockSlot: 100, Head: &types.BlockHeader{Slot: test.headSlot}, IsProofWaiting: test.isWaiting}
		if actual := machine.HandleRound(round, observation); actual != test.exits {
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
		"old head":        {func(tick int64) Observation { return Observation{ClockSlot: 4 * tick} }, 0},
		"pause":           {func(tick int64) Observation { return Observation{ClockSlot: tick + tick/3*4} }, 3},
		"backward step":   {func(tick int64) Observation { return Observation{ClockSlot: tick - tick/2*6} }, 2},
		"no live peer":    {func(tick int64) Observation { return Observation{ClockSlot: tick, IsIsolated: tick == 7} }, 7},
		"behind a proof":  {func(tick int64) Observation { return Observation{ClockSlot: tick, HighestSourceSlot: 11} }, 5},
		"reached a proof": {func(tick int64) Observation { return Observation{ClockSlot: tick, HighestSourceSlot: 10} }, 0},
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
