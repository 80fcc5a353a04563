package core

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
)

// NODE-STORE-5: a stall of 50 slots has just ended, and the retention period is 16 slots.
func TestClockThatWasAheadNeitherShortensNorExtendsRetention(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.Extend(network.Genesis, 50, false)
	blocks = append(blocks, network.Extend(blocks[49], 2, true)...)
	n, head := newTestNode(t, network, chain.Options{RetainEpochs: 2}, blocks), blocks[51]
	importBlocks := func(count int, clockOffset time.Duration) (earliestSlot uint64) {
		for range count {
			head = network.Extend(head, 1, true)[0]
			network.Clock.UnixMs += clockOffset.Milliseconds()
			n.Chain.Archive.MaintainStorage()
			fixture.Import(t, n.Chain, head)
			network.Clock.UnixMs -= clockOffset.Milliseconds()
		}
		return n.Chain.GetView().Earliest.Header.Slot
	}
	if earliestSlot := importBlocks(8, 24*time.Hour); earliestSlot != 0 {
		t.Errorf("earliest slot=%d while the clock is ahead, expected 0", earliestSlot)
	}
	if earliestSlot := importBlocks(32, 0); earliestSlot < 64 {
		t.Errorf("earliest slot=%d at slot 92, expected at least 64", earliestSlot)
	}
}
