package pool

import (
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// In a stall, every sender since its start has held transfers. Loading a sender's queue allocates, so the
// allocations count those that a reorg visits. The minimum over several reorgs leaves out Pebble's background work.
func TestReorgVisitsOnlyTheSendersThatItAffects(t *testing.T) {
	const idleSenderCount = 500
	config := fixture.NewConfig()
	config.MaxTransfersPerBlock = idleSenderCount
	network := fixture.NewNetwork(t, config, idleSenderCount+2)
	var included []types.SignedTransfer
	for sender := range uint64(idleSenderCount + 2) {
		if sender != 100 && sender != 200 {
			included = append(included, network.MakeTransfers(sender, nil, 1, 5)...)
		}
	}
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	p, orphaned := New(c, 0), network.MakeTransfers(100, nil, 2, 5)
	p.Submit(included)
	p.Submit(orphaned)
	p.Submit(network.MakeTransfers(200, nil, 1, 5))
	head := network.ExtendChain(network.Genesis, 1, false, included...)[0]
	fixture.ImportBlocks(t, c, head)
	minAllocationCount := uint64(math.MaxUint64)
	for range 8 {
		fixture.ImportBlocks(t, c, network.ExtendChain(head, 1, false, orphaned...)...)
		p.FollowChain()
		head = network.ProposeBlock(head, head.Header.GetSlot()+2, transition.Proposal{})
		fixture.ImportBlocks(t, c, head)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		queuedCount := p.GetQueuedCount()
		runtime.ReadMemStats(&after)
		minAllocationCount = min(minAllocationCount, after.Mallocs-before.Mallocs)
		if queuedCount != 3 {
			t.Fatalf("queued count=%d after a reorg, expected 2 orphaned transfers and 1 that was never included", queuedCount)
		}
	}
	if minAllocationCount >= idleSenderCount {
		t.Fatalf("a reorg made %d allocations, expected fewer than one for each of %d idle senders", minAllocationCount, idleSenderCount)
	}
}

// A reorg under load must not copy the whole log to Pebble, nor must a lookup of a transfer that is not in memory.
func TestOnlyAReorgsSendersAreIndexed(t *testing.T) {
	p := newTestPool(t, 100)
	orphaned, waiting := p.MakeTransfers(1, nil, 2, 5), p.MakeTransfers(2, nil, 40, 5)
	p.Submit(slices.Concat(orphaned, waiting))
	fixture.ImportBlocks(t, p.chain, p.ExtendChain(p.Genesis, 1, false, orphaned[0])...)
	p.FollowChain()
	fixture.ImportBlocks(t, p.chain, p.ExtendChain(p.Genesis, 2, false)...)
	if !slices.Equal(p.ListQueue(1, 0, 100), orphaned) || !slices.Equal(p.ListQueue(2, 0, 100), waiting) {
		t.Fatal("the queues differ from the submitted transfers")
	}
	if senders := p.chain.Store.HeldLog.ListSenders(); !slices.Equal(senders, []uint64{2}) {
		t.Fatalf("unindexed senders=%v, expected only 2", senders)
	}
}
