package node

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// importAfter imports an initial segment when delay has passed since the start of its slot.
func (f *streamingFixture) importAfter(delay timing.SlotTimer, parent *testchain.Tip, slot uint64, transfers []types.SignedTransfer) *testchain.Tip {
	block := f.ExtendChain(parent, slot, types.BlockBody{Transfers: transfers})
	f.clock.Set(f.GetSlotStart(int64(slot)).Add(f.GetDuration(delay)))
	f.core.syncer.Step(f.t.Context()) // The node has taken the step of the clock for a pause.
	f.ImportBlocks(f.core.chain, block)
	return block
}

func TestLateInitialSegmentLimitsTheNextBuilds(t *testing.T) {
	const blockLimit = 6000
	f := newStreamingFixture(t, blockLimit)
	f.submitTransfers(signTransfers(f.NewSender(0), blockLimit))
	tip, other := f.Genesis, f.NewSender(1)
	for index, step := range []struct {
		name                         string
		delay                        timing.SlotTimer
		transferCount, expectedCount int
	}{
		{"late small block", 3, 1024, blockLimit},
		{"late block", 2, 3000, 1500},
		{"late block that had room", 1.25, 2500, 1500},
		{"very late block", 4, 2000, 1024},
		{"timely block", 0.8, 0, 1280},
		{"early block", 0.1, 0, 2560},
		{"early block", 0.1, 0, 5120},
		{"early block", 0.1, 0, blockLimit},
	} {
		slot := uint64(10 * (1 + index))
		parent := tip
		tip = f.importAfter(step.delay, parent, slot, signTransfers(other, step.transferCount))
		if step.transferCount == 0 { // A second block of the slot does not raise the limit again.
			f.importAfter(step.delay, parent, slot, signTransfers(f.NewSender(2), 1))
		}
		if block := f.core.BuildBlock(slot+5, f.core.chain.GetHeadSchedule().GetProposer(slot+5).GroupID); len(block.Body.Transfers) != step.expectedCount {
			t.Errorf("FORWARD-6: %s in slot=%d: transfer_count=%d, expected %d", step.name, slot, len(block.Body.Transfers), step.expectedCount)
		}
	}
}

func TestBuildLimitIncludesThePreviews(t *testing.T) {
	for name, isLateBlockFirst := range map[string]bool{"limit before the preview": true, "limit after the preview": false} {
		f := newStreamingFixture(t, 16_384)
		late := f.ExtendChain(f.Genesis, 1, types.BlockBody{Transfers: signTransfers(f.NewSender(1), 3000)})
		f.importInitial(f.Genesis, 2)
		offset := f.GetDuration(0.95)
		f.clock.Set(f.GetSlotStart(2).Add(offset))
		groupID := f.acceptRoute(3, 1).GroupID
		f.attachSigner(groupID)
		f.submitTransfers(signTransfers(f.NewSender(0), minPreviewParts*types.PartTransfers))
		if isLateBlockFirst {
			f.ImportBlocks(f.core.chain, late)
		}
		f.core.proposer.publishPreview(3, offset)
		if !isLateBlockFirst {
			f.ImportBlocks(f.core.chain, late)
		}
		f.clock.advanceTime(f.GetDuration(0.5)) // SEGMENT-SHARE-1 then allows more than the limit.
		const expectedCount = 3000 * 100 / 195
		if count := len(f.core.BuildBlock(3, groupID).Body.Transfers); count != expectedCount || (f.publishedCount == 0) != isLateBlockFirst {
			t.Errorf("FORWARD-6: %s: transfer_count=%d preview_count=%d, expected %d transfers", name, count, f.publishedCount, expectedCount)
		}
	}
}
