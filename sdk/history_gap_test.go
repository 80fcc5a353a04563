package sdk_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// includeInEarliestBlock returns a network whose node lacks every block before the head, which has the transfer.
func includeInEarliestBlock(t *testing.T) (*sdktest.Network, types.TransferID) {
	network := sdktest.NewNetwork(1, 1)
	advanceSlots(network, 9)
	ids := submitTransfers(t, network, network.Nodes[0].NewClient(), 7)
	network.AddBlock()
	network.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 10})
	return network, ids[0]
}

func TestReceiptNeedsNoHeaderBeforeItsBlock(t *testing.T) {
	network, id := includeInEarliestBlock(t)
	verifier := newVerifier(t, network)
	for distance := 1; distance <= types.RecentRootCount+1; distance++ {
		network.AddBlock()
		if distance != 8 && distance < types.RecentRootCount {
			continue
		}
		network.FinalizeHead()
		receipt, _, err := verifier.GetReceipt(t.Context(), network.Nodes[0].NewClient(), id)
		requireNoError(t, err)
		if proven, err := verifier.VerifyReceipt(receipt); err != nil || proven.ID != id || proven.Status != sdk.StatusSettled {
			t.Errorf("distance=%d: proven=%+v error=%v, expected id=%s to be settled", distance, proven, err, id)
		}
	}
}

// The slots from 12 to 74 are empty, so only the recent_roots of slot 11 have the block, and they include deleted ones.
func TestStatusIsProvedWhereNoReceiptCanBeBuilt(t *testing.T) {
	network, id := includeInEarliestBlock(t)
	network.AddBlock()
	network.FinalizeHead()
	for range types.RecentRootCount {
		network.Reorganize()
	}
	advanceSlots(network, 3)
	pool := network.NewPool(0, network)
	if _, _, err := pool.GetVerifier().GetReceipt(t.Context(), pool.GetCurrent(), id); !errors.Is(err, sdk.ErrHistoryUnavailable) {
		t.Errorf("GetReceipt gave error=%v, expected ErrHistoryUnavailable", err)
	}
	if status, err := pool.GetTransferStatus(t.Context(), id); err != nil || status.Status != sdk.StatusSettled || status.BlockSlot != 10 {
		t.Errorf("status=%+v error=%v, expected settled in slot 10", status, err)
	}
}

// In version 3 only a block of the gap could show that the slot before it has no further segment.
func TestHistoryBeforeAGapIsReadable(t *testing.T) {
	for version, creditSlot := range map[uint64]uint64{types.Version2: 19, types.Version3: 18} {
		testHistoryBeforeAGap(t, version, creditSlot)
	}
}

func testHistoryBeforeAGap(t *testing.T, version, creditSlot uint64) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.New(sdktest.Options{ProtocolVersion: version})
		for range creditSlot - 3 {
			network.Reorganize() // With empty slots, a page of one header for each slot reaches into the gap.
		}
		advanceSlots(network, 2)
		submitTransfers(t, network, network.Nodes[0].NewClient(), 7)
		advanceSlots(network, 30)
		network.Nodes[0].SetBehavior(sdktest.Behavior{GapFromSlot: 20, EarliestSlot: 40})
		pool := network.NewPool(0, network)
		changes, err := pool.GetVerifier().ListBalanceChanges(t.Context(), pool.GetCurrent(), 1, types.Position{}, sdk.GetSlotEnd(creditSlot))
		if err != nil || len(changes) != 1 {
			t.Errorf("changes=%+v error=%v, expected the credit of slot=%d", changes, err, creditSlot)
		}
		_, err = pool.GetVerifier().ListBalanceChanges(t.Context(), pool.GetCurrent(), 1, types.Position{}, sdk.GetSlotEnd(creditSlot+1))
		if !errors.Is(err, sdk.ErrHistoryUnavailable) {
			t.Errorf("error=%v for a period that ends in the gap, expected ErrHistoryUnavailable", err)
		}
		items, cursor, err := readWholeFeed(t, pool)
		if len(items) != 1 || cursor.Position != types.NewInitialPosition(version, 19).GetSuccessor() || !errors.Is(err, sdk.ErrHistoryUnavailable) {
			t.Errorf("item_count=%d cursor=%s error=%v, expected 1, the cursor after slot 19 and ErrHistoryUnavailable", len(items), cursor, err)
		}
	})
}
