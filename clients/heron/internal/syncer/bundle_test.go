package syncer

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestBundleWithoutThePinnedSetsIsIgnoredOnlyIfItIsOlder(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks, exporter := network.ExtendChain(network.Genesis, 10, true), network.OpenChain(t, vfs.NewMem(), chain.Options{})
	fixture.ImportBlocks(t, exporter, blocks...)
	for pinEpoch, isIgnored := range map[uint64]bool{1: false, 2: true} {
		pinned := &types.BlockHeader{Position: types.NewPlainPosition(8 * pinEpoch), SetsRoot: types.Root{1}}
		c := network.OpenChain(t, vfs.NewMem(), chain.Options{Pin: &store.Pin{Root: pinned.Root(), Epoch: pinEpoch}})
		fetcher := NewFetcher(NewMachine(Options{Chain: c}), nil)
		fetcher.pinnedHeader.Store(pinned)
		err := fetcher.adoptBundle(&Bundle{State: blocks[7].State, block: blocks[7].Block, record: exporter.GetView().Record,
			extension: c.Sets.StartExtension()})
		if headSlot := c.GetView().Head.Header.Position; (err == nil) != isIgnored || headSlot.GetSlot() != 0 {
			t.Errorf("pin_epoch=%d: error=%v with head slot=%d, expected is_ignored=%t with 0", pinEpoch, err, headSlot, isIgnored)
		}
	}
}
