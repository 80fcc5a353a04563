package sdk_test

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func omitSyncFields(_ string, body []byte) []byte {
	return regexp.MustCompile(`"(backfill_slot|reached_stake|total_stake)"`).ReplaceAll(body, []byte(`"unknown_field"`))
}

// sleepUntilSlot advances the clock of testing/synctest.
func sleepUntilSlot(network *sdktest.Network, slot uint64) {
	time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(slot))))
}

// newSystemClockPool returns a pool of own nodes that judges proofs by the system clock.
func newSystemClockPool(network *sdktest.Network) *sdk.Pool {
	pool := network.NewPool(0, network)
	pool.GetVerifier().SetClock(nil)
	return pool
}

func TestCheckAbsence(t *testing.T) {
	const closedSlot = 20
	gaps := []sdk.PositionRange{{From: types.NewPlainPosition(1), End: types.NewPlainPosition(5)}}
	for name, test := range map[string]struct {
		behavior            sdktest.Behavior
		clockSlot           uint64
		lacksLastBlock      bool
		gaps                []sdk.PositionRange
		expected            error
		expectedRemediation string
	}{
		"current_proof": {clockSlot: 20},
		"old_proof":     {clockSlot: 21, expected: sdk.ErrInconclusive, expectedRemediation: "wait for finality"},
		"future_proof":  {clockSlot: 19, expected: sdk.ErrInconclusive, expectedRemediation: "clock"},
		// Bugs 870 and 901: the own node is ready, and reports that it reaches all of the stake.
		"stall":        {clockSlot: 99, expected: sdk.ErrInconclusive, expectedRemediation: "wait for finality"},
		"later_proof":  {clockSlot: 99, lacksLastBlock: true, expected: sdk.ErrStaleProof},
		"pruned_gap":   {gaps: gaps, behavior: sdktest.Behavior{EarliestSlot: 5}, expected: sdk.ErrHistoryUnavailable, expectedRemediation: "add a node"},
		"readable_gap": {gaps: gaps, expected: sdk.ErrInconclusive},
		"backfilling_gap": {
			gaps: gaps, behavior: sdktest.Behavior{EarliestSlot: 5, IsBackfilling: true},
			expected: sdk.ErrInconclusive, expectedRemediation: "wait",
		},
		"no_backfill_slot": {
			gaps: gaps, behavior: sdktest.Behavior{EarliestSlot: 5, AlterResponse: omitSyncFields},
			expected: sdk.ErrInconclusive, expectedRemediation: "upgrade",
		},
		"gap_in_an_outage": {gaps: gaps, behavior: sdktest.Behavior{IsDown: true}, expected: sdk.ErrInconclusive, expectedRemediation: "start that node"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := sdktest.NewNetwork(1, 1)
				var previous types.Position
				for network.GetSlotAt(time.Now()) < closedSlot {
					previous = network.GetFinalizedPosition()
					network.AddBlock()
					network.FinalizeHead()
				}
				sleepUntilSlot(network, cmp.Or(test.clockSlot, closedSlot))
				coverage := sdk.Coverage{RequestTime: time.Now(), FinalizedPosition: network.GetFinalizedPosition(), Gaps: test.gaps}
				if test.lacksLastBlock {
					coverage.FinalizedPosition = previous
				}
				network.Nodes[0].SetBehavior(test.behavior)
				err := newSystemClockPool(network).CheckAbsence(t.Context(), coverage)
				if !errors.Is(err, test.expected) || err != nil && !strings.Contains(err.Error(), test.expectedRemediation) {
					t.Errorf("error=%v, expected %v with %q", err, test.expected, test.expectedRemediation)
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
