package chain_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// A freed range reads as zeros, so a block is readable exactly while it occupies disk space.
func TestOrphanedAndPrunedBlocksAreFreed(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	orphaned := network.ExtendChain(network.Genesis, 34, false, network.MakeTransfers(1, nil, 3, 5)...)
	winning := network.ExtendChain(network.Genesis, 35, false)
	winning = append(winning, network.ExtendChain(winning[34], 55, true)...)
	for _, retainEpochs := range []uint64{0, 2} {
		network.Clock.UnixMs = network.Rules.Config.SlotStartMs(0)
		c := network.OpenChainIn(t, vfs.Default, t.TempDir(), chain.Options{RetainEpochs: retainEpochs})
		entries := map[types.Root]*store.Entry{}
		for _, block := range slices.Concat(orphaned[:3], winning[:9], orphaned[3:20], winning[9:33], orphaned[20:], winning[33:]) {
			network.Clock.Advance(network.Rules.Config.Slots(max(0, int(block.Header.GetSlot())-int(c.GetClockSlot()))))
			fixture.ImportBlocks(t, c, block)
			entries[block.Root] = c.Store.GetEntry(block.Root)
		}
		for index, block := range slices.Concat(winning, orphaned) {
			isKept := index < len(winning) && (retainEpochs == 0 || block.Header.GetSlot() >= 48)
			if _, err := c.Store.ReadBlock(entries[block.Root]); (err == nil) != isKept {
				t.Fatalf("retain_epochs=%d: block %d at slot=%d has read error=%v, expected is_kept=%t", retainEpochs, index, block.Header.Position,
					err, isKept)
			}
		}
	}
}
