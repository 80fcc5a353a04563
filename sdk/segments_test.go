package sdk_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// addSegmentedSlot adds a slot of four segments, the last from a backup proposer. Each pays one amount, from firstAmount on.
func addSegmentedSlot(t *testing.T, network *sdktest.Network, firstAmount uint64) (ids []types.TransferID) {
	for offset, addBlock := range []func(){network.AddBlock, network.AddSegment, network.AddSegment, network.AddViewChange} {
		ids = append(ids, submitTransfers(t, network, network.Nodes[0].NewClient(), firstAmount+uint64(offset))...)
		addBlock()
	}
	return ids
}

func listAmounts(items []sdk.FeedItem) (amounts []uint64) {
	for _, item := range items {
		amounts = append(amounts, item.Amount)
	}
	return amounts
}

// requireFeed reads the feed of member 1 with a new verifier, from the text form of cursor. It returns the items and the next cursor.
func requireFeed(t *testing.T, network *sdktest.Network, cursorText string, expected ...uint64) (items []sdk.FeedItem, cursor sdk.Cursor) {
	t.Helper()
	requireNoError(t, cursor.UnmarshalText([]byte(cursorText)))
	cursor, err := network.NewPool(0, newValidatingTransport(t, network)).ReadFeed(t.Context(), 1, cursor, func(page sdk.FeedPage) error {
		items = append(items, page.Items...)
		return nil
	})
	if amounts := listAmounts(items); err != nil || !slices.Equal(amounts, expected) {
		t.Fatalf("cursor=%s gives amounts=%v and error=%v, expected %v", cursorText, amounts, err, expected)
	}
	return items, cursor
}

func TestFeedBeginsAndEndsInsideASlot(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	addSegmentedSlot(t, network, 1)
	network.Finalize()
	_, cursor := requireFeed(t, network, "0-0", 1, 2, 3)
	addSegmentedSlot(t, network, 5)
	network.FinalizeHead()
	requireFeed(t, network, cursor.String(), 4, 5, 6, 7, 8)

	all := []uint64{1, 2, 3, 4, 5, 6, 7, 8}
	items, _ := requireFeed(t, network, "0-0", all...)
	for index, item := range items {
		requireFeed(t, network, item.GetNextCursor().String(), all[index+1:]...)
		if item.BlockSlot != uint64(1+index/4) {
			t.Errorf("amount=%d has block_slot=%d, expected %d", item.Amount, item.BlockSlot, 1+index/4)
		}
	}
}

// omitHeader makes a node drop the header at position from each list.
func omitHeader(t *testing.T, position types.Position) sdktest.Behavior {
	return sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if path != "/puddlewick/v1/headers" {
			return body
		}
		var list types.Headers
		requireNoError(t, ssz.Unmarshal(body, &list))
		list.Headers = slices.DeleteFunc(list.Headers, func(signed types.SignedBlockHeader) bool { return signed.Header.Position == position })
		return ssz.MarshalUnchecked(&list)
	}}
}

func TestNodeCannotOmitASegment(t *testing.T) {
	for name, test := range map[string]struct{ from, omitted types.Position }{
		"first_of_the_first_slot":   {types.NewPlainPosition(2), types.NewSegmentPosition(2, 0, 1)},
		"first_of_the_latest_slot":  {types.NewPlainPosition(3), types.NewSegmentPosition(3, 0, 1)},
		"at_the_cursor":             {types.NewSegmentPosition(2, 0, 2), types.NewSegmentPosition(2, 0, 2)},
		"last_before_a_view_change": {types.NewSegmentPosition(2, 0, 3), types.NewSegmentPosition(2, 0, 3)},
		"last_of_a_slot":            {types.NewSegmentPosition(2, 0, 4), types.NewSegmentPosition(2, 1, 1)},
		"between_two_others":        {types.NewPlainPosition(2), types.NewSegmentPosition(2, 0, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			network := sdktest.NewNetwork(1, 1)
			network.AddBlock()
			addSegmentedSlot(t, network, 1)
			addSegmentedSlot(t, network, 5)
			network.FinalizeHead()
			client, verifier := network.Nodes[0].NewClient(), newVerifier(t, network)
			page, err := verifier.GetFeedPage(t.Context(), client, 1, verifier.NewCursor(test.from), 99)
			if err != nil || page.Items[0].BlockPosition != test.omitted && name != "between_two_others" {
				t.Fatalf("a correct node gives items=%+v and error=%v, expected a first one at position=%d", page.Items, err, test.omitted)
			}
			network.Nodes[0].SetBehavior(omitHeader(t, test.omitted))
			if page, err := newVerifier(t, network).GetFeedPage(t.Context(), client, 1, verifier.NewCursor(test.from), 99); err == nil {
				t.Errorf("amounts=%v, expected an error", listAmounts(page.Items))
			}
			if changes, err := newVerifier(t, network).ListBalanceChanges(t.Context(), client, 1, test.from, network.GetFinalizedPosition()); err == nil {
				t.Errorf("change count=%d, expected an error", len(changes))
			}
		})
	}
}

func TestAccountAndHistoryFollowSegments(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.SkipToSlot(network.Config.SlotsPerEpoch - 1)
	addSegmentedSlot(t, network, 1) // Its last segment is the epoch's checkpoint.
	addSegmentedSlot(t, network, 5)
	network.Finalize()
	client, verifier, openSlot := network.Nodes[0].NewClient(), newVerifier(t, network), network.Config.SlotsPerEpoch
	history, err := verifier.GetAccountHistory(t.Context(), client, 1, openSlot)
	account, expected := history.Account, types.NewSegmentPosition(openSlot, 0, 3)
	if err != nil || account.Balance != sdktest.InitialBalance+28 || account.Position != expected || account.Height != 7 || len(history.Changes) != 3 {
		t.Errorf("history=%+v and error=%v, expected 28 more at position=%d and height=7, and 3 changes", history, err, expected)
	}
	if changes, err := verifier.ListBalanceChanges(t.Context(), client, 1, types.Position{}, sdk.GetSlotEnd(openSlot)); !errors.Is(err, sdk.ErrInconclusive) {
		t.Errorf("an open slot gives change count=%d and error=%v, expected ErrInconclusive", len(changes), err)
	}
	if changes, err := verifier.ListBalanceChanges(t.Context(), client, 1, types.Position{}, sdk.GetSlotEnd(openSlot-1)); err != nil || len(changes) != 4 {
		t.Errorf("a closed slot gives change count=%d and error=%v, expected 4", len(changes), err)
	}
}

func TestReceiptOfEachSegment(t *testing.T) {
	for name, test := range map[string]struct {
		laterSlotCount int
		isPruned       bool
	}{
		"proof_in_the_same_slot": {}, "proof_in_a_later_slot": {laterSlotCount: 2},
		"roots_from_the_state": {laterSlotCount: 2, isPruned: true}, "roots_from_a_descendant": {types.RecentRootCount + 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := sdktest.NewNetwork(1, 1)
			advanceSlots(network, 2)
			ids := addSegmentedSlot(t, network, 1)
			for range test.laterSlotCount {
				network.AddBlock()
			}
			network.FinalizeHead()
			if test.isPruned {
				network.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 3})
			}
			for index, id := range ids {
				client := network.Nodes[0].NewClient()
				receipt, _, err := newVerifier(t, network).GetReceipt(t.Context(), client, id)
				requireNoError(t, err)
				item, err := newVerifier(t, network).ConfirmReceipt(t.Context(), client, receipt)
				if err != nil || item.ID != id || item.Amount != uint64(1+index) || item.BlockSlot != 3 || item.Status != sdk.StatusSettled {
					t.Errorf("segment=%d gives item=%+v and error=%v, expected id=%s to be settled in slot 3", index, item, err, id)
				}
			}
		})
	}
}

func TestProofOfTheRequestSlotIsNotCurrentInVersion3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		network.AddBlock()
		network.FinalizeHead()
		sleepUntilSlot(network, 1)
		pool, coverage := newSystemClockPool(network), sdk.Coverage{RequestTime: time.Now(), FinalizedPosition: network.GetFinalizedPosition()}
		if err := pool.CheckAbsence(t.Context(), coverage); !errors.Is(err, sdk.ErrInconclusive) {
			t.Errorf("error=%v, expected ErrInconclusive because the node can withhold a later segment of slot 1", err)
		}
		sleepUntilSlot(network, 2)
		network.AddBlock()
		network.FinalizeHead()
		coverage.FinalizedPosition = network.GetFinalizedPosition()
		requireNoError(t, pool.CheckAbsence(t.Context(), coverage))
	})
}

func TestLongRangeOfSegmentsIsListedOnce(t *testing.T) {
	t.Parallel()
	const slotCount, segmentCount = 50, 16
	network := sdktest.NewNetwork(1, 1)
	for range slotCount {
		network.AddBlock()
		for range segmentCount - 1 {
			network.AddSegment()
		}
	}
	network.FinalizeHead()
	var headerCount atomic.Int64
	network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if strings.HasSuffix(path, "/headers") {
			headerCount.Add(int64(len(body) / len(ssz.MarshalUnchecked(types.SignedBlockHeader{}))))
		}
		return body
	}})
	client, verifier := network.Nodes[0].NewClient(), newVerifier(t, network)
	finalized, err := verifier.GetFinalizedHeader(t.Context(), client)
	requireNoError(t, err)
	var listed []sdk.BlockID
	for from := (types.Position{}); !from.IsAfter(finalized.Position); from = listed[len(listed)-1].Position.GetSuccessor() {
		ids, err := verifier.ListFinalizedBlocks(t.Context(), client, finalized, from)
		requireNoError(t, err)
		listed = append(listed, ids...)
	}
	for index, snapshot := range network.GetFinalizedChain()[1:] {
		if listed[index].Root != snapshot.Block.Root() {
			t.Fatalf("block=%d has root=%s, expected %s", index, listed[index].Root, snapshot.Block.Root())
		}
	}
	if limit := int64(5 * slotCount * segmentCount / 2); headerCount.Load() > limit {
		t.Errorf("header count=%d, expected at most %d", headerCount.Load(), limit)
	}
}
