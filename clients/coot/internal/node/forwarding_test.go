package node

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestTransferIsLeftOutOfAConnectionsNextSlot(t *testing.T) {
	f := newStreamingFixture(t, 16)
	logs, transfers := f.addRoutes(), signTransfers(f.NewSender(0), 5)
	f.submitTransfers(transfers[:3])
	f.expectForwarded("first slot", logs, [5]int{3, 3, 3, 3, 0})
	logs[4].isClosed = true
	f.clock.Set(f.GetSlotStart(2))
	f.submitTransfers(transfers[3:])
	f.expectForwarded("second slot, with two new connections", logs, [5]int{0, 2, 2, 5, 5})
	f.clock.Set(f.GetSlotStart(3))
	f.expectForwarded("third slot", logs, [5]int{0, 0, 3, 0, 0})
	f.clock.Set(f.GetSlotStart(4))
	f.expectForwarded("fourth slot", logs, [5]int{0, 0, 0, 5, 5})
}

func TestOrphanedTransferIsNotLeftOutOfTheNextSlot(t *testing.T) {
	f := newStreamingFixture(t, 16)
	logs, transfers := f.addRoutes(), signTransfers(f.NewSender(0), 3)
	f.submitTransfers(transfers)
	f.expectForwarded("accepted", logs, [5]int{3, 3, 3, 3, 0})
	f.importInitial(f.Genesis, 1, transfers[:2]...)
	f.expectForwarded("included", logs, [5]int{})
	f.importInitial(f.Genesis, 2)
	f.expectForwarded("orphaned", logs, [5]int{0, 2, 2, 2, 3})
}

func TestViewChangeProposerGetsWhatWasLeftOut(t *testing.T) {
	f := newStreamingFixture(t, 16)
	logs := f.addRoutes()
	f.submitTransfers(signTransfers(f.NewSender(0), 3))
	f.expectForwarded("first slot", logs, [5]int{3, 3, 3, 3, 0})
	parent := f.importInitial(f.Genesis, 2)
	f.expectForwarded("second slot", logs, [5]int{0, 0, 0, 0, 3})
	f.ImportBlocks(f.core.chain, f.ExtendAt(parent, types.NewSegmentPosition(2, 1, 1), types.BlockBody{Certificates: []types.Certificate{f.CertifyBlock(parent)}}))
	f.expectForwarded("view change", logs, [5]int{0, 0, 3, 0, 0})
}

func TestBatchesAreShortAndCountAsSentOnlyOnceBegun(t *testing.T) {
	f := newStreamingFixture(t, 4096)
	logs, transfers := f.addRoutes(), signTransfers(f.NewSender(0), 1000)
	expectBatches := func(name string, expected []types.SignedTransfer) {
		t.Helper()
		f.core.forwarder.Step()
		var actual []types.SignedTransfer
		for _, batch := range takeMessages[types.TransferBatch](logs[2], direct.KindTransferBatch) {
			actual = append(actual, batch.Transfers...)
			if len(batch.Transfers) > 256 {
				t.Errorf("FORWARD-3: %s: batch_length=%d, expected at most 256", name, len(batch.Transfers))
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("FORWARD-3: %s: transfer_count=%d, expected the last %d", name, len(actual), len(expected))
		}
	}
	f.submitTransfers(transfers)
	expectBatches("first slot", transfers)
	logs[2].discardedCount = 2
	f.clock.Set(f.GetSlotStart(2))
	expectBatches("after two batches were discarded", transfers[512:])
}

func TestNodeThatIsNotStreamingSendsMoreWithEachHead(t *testing.T) {
	f := newStreamingFixture(t, 1000)
	transfers := signTransfers(f.NewSender(0), 1000)
	f.submitTransfers(transfers)
	tip := f.Genesis
	for slot := uint64(2); slot <= 4; slot++ {
		tip = f.importInitial(tip, slot)
		f.core.forwarder.Step()
	}
	f.clock.Set(f.GetSlotStart(9).Add(f.GetDuration(timing.ResendOffset)))
	logs := map[uint64]*frameLog{1: f.ensureLog(f.acceptRoute(10, 99).Nodes[0].PublicKey)}
	f.expectForwarded("backlog", logs, [5]int{256})
	f.importInitial(tip, 8, transfers[:200]...)
	f.expectForwarded("new head", logs, [5]int{2*200 - 256})
}

func TestSlotWithoutANewHeadCountsTowardABacklogOnlyUnderABuildLimit(t *testing.T) {
	for name, test := range map[string]struct{ lateCount, expectedCount int }{"absent proposers": {0, 1000}, "late block": {2000, 256}} {
		f := newStreamingFixture(t, 4096)
		f.submitTransfers(signTransfers(f.NewSender(0), 1000))
		f.importAfter(2, f.Genesis, 1, signTransfers(f.NewSender(1), test.lateCount))
		f.core.forwarder.Step()
		f.clock.Set(f.GetSlotStart(9).Add(f.GetDuration(timing.ResendOffset)))
		f.expectForwarded(name, map[uint64]*frameLog{1: f.ensureLog(f.acceptRoute(10, 99).Nodes[0].PublicKey)}, [5]int{test.expectedCount})
	}
}
