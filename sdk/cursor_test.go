package sdk_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Bug 903. The chain has payments in slots 1 and 9, and is finalized up to slot 20. Slots 2 to 8 are empty.
func TestCursorOfAnotherChainIsRefused(t *testing.T) {
	otherChain := sdk.NewChainID(sdktest.NewNetwork(2, 1).GenesisRoot)
	for name, test := range map[string]struct {
		version uint64
		cursor  string
	}{
		"bound_to_another_chain":    {types.Version2, "10-0-" + otherChain.String()},
		"start_of_another_chain":    {types.Version3, "0-0-" + otherChain.String()},
		"in_the_future":             {types.Version2, "31-0"},
		"segment_in_the_future":     {types.Version3, fmt.Sprint(types.NewSegmentPosition(31, 0, 2), "-0")},
		"index_in_an_empty_slot":    {types.Version2, "5-1"},
		"index_beyond_the_block":    {types.Version2, "9-2"},
		"slot_on_a_segmented_chain": {types.Version3, "10-0"},
		"slot_at_the_segmented_end": {types.Version3, "21-0"},
		"segment_on_a_plain_chain":  {types.Version2, fmt.Sprint(types.NewSegmentPosition(10, 0, 2), "-0")},
		"segment_without_a_parent":  {types.Version3, fmt.Sprint(types.NewSegmentPosition(10, 0, 7), "-0")},
		"position_out_of_range":     {types.Version3, "18446744073709551615-0"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := sdktest.New(sdktest.Options{ProtocolVersion: test.version})
				for _, slot := range []uint64{1, 9} {
					network.SkipToSlot(slot)
					submitTransfers(t, network, network.Nodes[0].NewClient(), slot)
					network.AddBlock()
				}
				advanceSlots(network, 12)
				var cursor sdk.Cursor
				requireNoError(t, cursor.UnmarshalText([]byte(test.cursor)))
				err := network.NewPool(0, network).FollowFeed(t.Context(), 1, cursor, func(page sdk.FeedPage) error {
					return fmt.Errorf("a page with is_complete=%t", page.IsComplete)
				})
				if !errors.Is(err, sdk.ErrForeignCursor) || !sdk.IsPermanent(err) {
					t.Errorf("error=%v, expected a permanent ErrForeignCursor", err)
				}
				requireFeed(t, network, "0-0", 1, 9)
			})
		})
	}
}

// The texts are those that a released program has stored, at a time when their slot was the last finalized one.
func TestStoredCursorsAndReceiptsOutlastTheUpgrade(t *testing.T) {
	network := sdktest.New(sdktest.Options{ProtocolVersion: types.Version2})
	client := network.Nodes[0].NewClient()
	ids := submitTransfers(t, network, client, 1, 2)
	advanceSlots(network, 2)
	receipt, _, err := newVerifier(t, network).GetReceipt(t.Context(), client, ids[0])
	requireNoError(t, err)
	firstSlot := network.ScheduleUpgrade(types.Version3)
	network.SkipToSlot(firstSlot - 1)
	submitTransfers(t, network, client, 3)
	network.AddBlock()
	submitTransfers(t, network, client, 4)
	network.AddBlock()
	network.ApplyOperation(0, types.SetSegmentInterval{SegmentIntervalMs: 100})
	addSegmentedSlot(t, network, 5)
	network.FinalizeHead()

	requireFeed(t, network, "1-1", 2, 3, 4, 5, 6, 7, 8)
	requireFeed(t, network, "1-2", 3, 4, 5, 6, 7, 8)
	requireFeed(t, network, "4-0", 3, 4, 5, 6, 7, 8)
	requireFeed(t, network, fmt.Sprint(firstSlot-1, "-1"), 4, 5, 6, 7, 8)
	items, cursor := requireFeed(t, network, fmt.Sprint(firstSlot, "-0"), 4, 5, 6, 7, 8)
	if expected := sdk.NewChainID(network.GenesisRoot); cursor.ChainID != expected || items[0].GetNextCursor().ChainID != expected {
		t.Errorf("cursors %s and %s, expected chain=%s in both", items[0].GetNextCursor(), cursor, expected)
	}
	if item, err := newVerifier(t, network).ConfirmReceipt(t.Context(), client, receipt); err != nil || item.ID != ids[0] {
		t.Errorf("item=%+v and error=%v, expected id=%s", item, err, ids[0])
	}
}

func TestCursorAheadOfANodeIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.New(sdktest.Options{ProtocolVersion: types.Version2})
		advanceSlots(network, 3)
		sleepUntilSlot(network, 9)
		pool := newSystemClockPool(network)
		if _, err := pool.GetFeedPage(t.Context(), 1, sdk.Cursor{Position: types.NewPlainPosition(8)}, 9); !errors.Is(err, sdk.ErrInconclusive) {
			t.Errorf("an unbound cursor gives error=%v, expected ErrInconclusive", err)
		}
		cursor := pool.GetVerifier().NewCursor(types.NewPlainPosition(8))
		if page, err := pool.GetFeedPage(t.Context(), 1, cursor, 9); err != nil || page.NextCursor != cursor || page.IsCurrent || page.FinalizedSlot != 2 {
			t.Errorf("a bound cursor gives page=%+v and error=%v, expected the same cursor as of slot 2, not current", page, err)
		}
	})
}

func TestSlowClockDoesNotMakeABoundCursorForeign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		advanceSlots(network, 3)
		sleepUntilSlot(network, 3)
		pool := newSystemClockPool(network)
		_, err := pool.GetFeedPage(t.Context(), 1, pool.GetVerifier().NewCursor(types.NewSegmentPosition(99, 0, 2)), 9)
		if !errors.Is(err, sdk.ErrInconclusive) || errors.Is(err, sdk.ErrForeignCursor) || sdk.IsPermanent(err) {
			t.Errorf("error=%v, expected only ErrInconclusive", err)
		}
	})
}
