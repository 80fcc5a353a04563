package sdk_test

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func omitSyncFields(_ string, body []byte) []byte {
	return regexp.MustCompile(`"(backfill_slot|reached_stake|total_stake)"`).ReplaceAll(body, []byte(`"unknown_field"`))
}

func TestCheckAbsence(t *testing.T) {
	const finalizedSlot = 20
	gaps := []sdk.SlotRange{{FromSlot: 1, EndSlot: 5}}
	for name, test := range map[string]struct {
		behavior             sdktest.Behavior
		hasBlockProof        bool
		ownNodeCount         int
		clockSlot, slotsLate uint64
		gaps                 []sdk.SlotRange
		expected             error
		expectedCure         string
	}{
		"current_proof":        {clockSlot: 20},
		"old_proof":            {clockSlot: 21, expected: sdk.ErrInconclusive, expectedCure: "--own-nodes"},
		"future_proof":         {clockSlot: 19, expected: sdk.ErrInconclusive, expectedCure: "clock"},
		"stall":                {clockSlot: 99, ownNodeCount: 1},
		"recent_block_proof":   {clockSlot: 27, ownNodeCount: 1, hasBlockProof: true, expected: sdk.ErrInconclusive, expectedCure: "next proof"},
		"old_block_proof":      {clockSlot: 28, ownNodeCount: 1, hasBlockProof: true},
		"recent_epoch_proof":   {clockSlot: 27, ownNodeCount: 1, expected: sdk.ErrInconclusive, expectedCure: "next proof"},
		"later_proof":          {clockSlot: 99, ownNodeCount: 1, slotsLate: 1, expected: sdk.ErrStaleProof},
		"syncing_own_node":     {clockSlot: 99, ownNodeCount: 1, behavior: sdktest.Behavior{IsSyncing: true}, expected: sdk.ErrInconclusive},
		"partitioned_own_node": {clockSlot: 99, ownNodeCount: 1, behavior: sdktest.Behavior{IsPartitioned: true}, expected: sdk.ErrInconclusive, expectedCure: "connections"},
		"peers_without_votes":  {clockSlot: 99, ownNodeCount: 1, behavior: sdktest.Behavior{LacksVotes: true}, expected: sdk.ErrInconclusive, expectedCure: "signers"},
		"no_reached_stake":     {clockSlot: 99, ownNodeCount: 1, behavior: sdktest.Behavior{AlterResponse: omitSyncFields}, expected: sdk.ErrInconclusive, expectedCure: "upgrade"},
		"pruned_gap":           {clockSlot: 20, gaps: gaps, behavior: sdktest.Behavior{EarliestSlot: 5}, expected: sdk.ErrHistoryUnavailable, expectedCure: "add a node"},
		"readable_gap":         {clockSlot: 20, gaps: gaps, expected: sdk.ErrInconclusive},
		"backfilling_gap":      {clockSlot: 20, gaps: gaps, behavior: sdktest.Behavior{EarliestSlot: 5, IsBackfilling: true}, expected: sdk.ErrInconclusive, expectedCure: "wait"},
		"no_backfill_slot":     {clockSlot: 20, gaps: gaps, behavior: sdktest.Behavior{EarliestSlot: 5, AlterResponse: omitSyncFields}, expected: sdk.ErrInconclusive, expectedCure: "upgrade"},
		"gap_in_an_outage":     {clockSlot: 20, gaps: gaps, behavior: sdktest.Behavior{IsDown: true}, expected: sdk.ErrInconclusive, expectedCure: "start that node"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := sdktest.NewNetwork(1, 1)
				advanceSlots(network, finalizedSlot)
				if test.hasBlockProof {
					network.FinalizeHead()
				} else {
					network.Advance()
				}
				time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(test.clockSlot))))
				network.Nodes[0].SetBehavior(test.behavior)
				options := sdk.Options{Transport: network, Verifier: network.NewPool(0, network).GetVerifier(), OwnNodeCount: test.ownNodeCount}
				pool, err := sdk.NewPool([]string{network.Nodes[0].URL()}, options)
				requireNoError(t, err)
				err = pool.CheckAbsence(t.Context(), sdk.Coverage{RequestTime: time.Now(), FinalizedSlot: finalizedSlot - test.slotsLate, Gaps: test.gaps})
				if !errors.Is(err, test.expected) || err != nil && !strings.Contains(err.Error(), test.expectedCure) {
					t.Errorf("error=%v, expected %v with %q", err, test.expected, test.expectedCure)
				}
			})
		})
	}
}

func TestFollowFeedOutlastsADelayedBackfill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		advanceSlots(network, 12)
		node := network.Nodes[0]
		node.SetBehavior(sdktest.Behavior{EarliestSlot: 8, IsBackfilling: true})
		defer network.RunSlots(func(count int) {
			node.SetBehavior(sdktest.Behavior{EarliestSlot: 8, IsBackfilling: true, IsDown: 20 < count && count < 40})
			if count >= 60 {
				node.SetBehavior(sdktest.Behavior{})
			}
		})()
		errFound := errors.New("found")
		if err := network.NewPool(0, network).FollowFeed(t.Context(), 1, sdk.Cursor{}, func(sdk.FeedPage) error { return errFound }); !errors.Is(err, errFound) {
			t.Errorf("error=%v, expected a page after the backfill", err)
		}
	})
}

func TestSyncingNodeDoesNotShowThatAMemberIsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := network.NewPool(0, network).FollowFeed(ctx, sdktest.MemberCount, sdk.Cursor{}, nil)
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, sdk.ErrUnknownMember) {
			t.Errorf("error=%v, expected FollowFeed to wait until its timeout", err)
		}
	})
}
