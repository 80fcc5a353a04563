package syncer

import (
	"errors"
	"log/slog"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
)

// extendChain imports blockCount certified blocks after tip, and returns them.
func extendChain(network *testchain.Network, target *chain.Chain, tip *testchain.Tip, blockCount int) (blocks []*testchain.Tip) {
	for range blockCount {
		tip = network.ExtendCertified(tip)
		network.Import(target, tip)
		blocks = append(blocks, tip)
	}
	return blocks
}

func TestBackfilledBlockIsDurableWhenVisible(t *testing.T) {
	network, disk := testchain.New(t, 1, 1), new(memstore.Store)
	server := network.Open(new(memstore.Store), chain.Options{})
	blocks := extendChain(network, server, network.Genesis, 10)
	anchor, err := server.GetAnchor()
	joiner := network.Open(disk, chain.Options{})
	if err := errors.Join(err, joiner.ApplyAnchor(anchor, blocks[7].Block, blocks[7].State)); err != nil {
		t.Fatal(err)
	}
	syncer := New(Options{Chain: joiner, Clock: network.Clock, Network: &repeatingPeer{frame: blocks[6].Encode()}, Logger: slog.New(slog.DiscardHandler), Host: inlineHost{joiner}})
	syncer.state, syncer.backfill.startAt = Ready, 1
	if _, err := syncer.Backfill(t.Context()); err != nil {
		t.Fatal(err)
	}
	visibleSlot, durableSlot := joiner.GetView().Earliest.Header.Slot, network.Open(disk.CopyDurable(), chain.Options{}).GetView().Earliest.Header.Slot
	if visibleSlot != 7 || durableSlot != 7 {
		t.Fatalf("NODE-STORE-2: earliest_slot=%d before a power loss and %d after it, expected 7", visibleSlot, durableSlot)
	}
}
