package syncer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// extendChain imports blockCount certified blocks after tip, and returns them.
func extendChain(network *testchain.Network, target *chain.Chain, tip *testchain.Tip, blockCount int) (blocks []*testchain.Tip) {
	for range blockCount {
		tip = network.ExtendCertified(tip)
		network.ImportBlocks(target, tip)
		blocks = append(blocks, tip)
	}
	return blocks
}

func TestBackfilledBlockIsDurableWhenVisible(t *testing.T) {
	network, disk := testchain.New(t, 1, 1), new(memstore.Store)
	server := network.OpenChain(new(memstore.Store), chain.Options{})
	blocks := extendChain(network, server, network.Genesis, 10)
	anchor, err := server.GetAnchor()
	joiner := network.OpenChain(disk, chain.Options{})
	if err := errors.Join(err, joiner.ApplyAnchor(anchor, blocks[7].Block, blocks[7].State)); err != nil {
		t.Fatal(err)
	}
	syncer := New(Options{Chain: joiner, Clock: network.Clock, Network: &repeatingPeer{frame: blocks[6].Encode()},
		Logger: slog.New(slog.DiscardHandler), Host: inlineHost{joiner}})
	syncer.state, syncer.backfill.startAt = Ready, 1
	if _, err := syncer.StepBackfill(t.Context()); err != nil {
		t.Fatal(err)
	}
	restarted := network.OpenChain(disk.CopyDurable(), chain.Options{})
	visibleSlot, durableSlot := joiner.GetView().Earliest.Header.Position, restarted.GetView().Earliest.Header.Position
	if visibleSlot.GetSlot() != 7 || durableSlot.GetSlot() != 7 {
		t.Fatalf("NODE-STORE-2: earliest_slot=%d before a power loss and %d after it, expected 7", visibleSlot, durableSlot)
	}
}

func TestBackfillFetchesRecordsAndPassesAStall(t *testing.T) {
	network := testchain.New(t, 1, 1)
	server := network.OpenChain(new(memstore.Store), chain.Options{})
	tip := extendChain(network, server, network.Genesis, 5)[4]
	for _, slot := range []uint64{10, 80, 160} {
		tip = network.ExtendChain(tip, slot, types.BlockBody{})
		network.ImportBlocks(server, tip)
		if slot > 10 { // No record covers the block at slot 10.
			tip = extendChain(network, server, tip, 4)[3]
		}
	}
	syncer, _ := newSyncerWithServer(network, server)
	syncer.Step(t.Context())
	syncer.state, syncer.backfill.startAt = Ready, 1
	horizon := syncer.Chain.GetView().Horizon
	for range 32 {
		if _, err := syncer.StepBackfill(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	for _, slot := range []uint64{1, 4, 80, 83} {
		if !bytes.Equal(syncer.Chain.Tree.FindRecord(types.NewSlotPosition(slot)), server.Tree.FindRecord(types.NewSlotPosition(slot))) {
			t.Errorf("SYNC-BACKFILL-2: slot=%d has a record at slot %d, expected the server's", slot, syncer.Chain.Tree.FindRecordSource(types.NewSlotPosition(slot)))
		}
	}
	if !syncer.backfill.records.isDone || syncer.Chain.GetView().Horizon != horizon {
		t.Errorf("SYNC-BACKFILL-2: progress=%+v horizon=%d, expected the end and %d", syncer.backfill.records, syncer.Chain.GetView().Horizon, horizon)
	}
}

// upgradedPeers adds a peer without records to one that lacks record_at until it has reconnected.
type upgradedPeers struct{ *pruningPeer }

func (p upgradedPeers) ListStatuses() []wire.PeerStatus {
	joiner := p.status
	joiner.Key, joiner.ConnectedAt = types.EdKey{1}, 0
	return []wire.PeerStatus{p.status, joiner}
}

func (p upgradedPeers) SendRequest(ctx context.Context, request *wire.Request) error {
	switch {
	case request.Peer != p.status.Key:
		return wire.ErrUnavailable
	case p.status.ConnectedAt == 0:
		return wire.ErrInvalidRequest
	}
	return p.pruningPeer.SendRequest(ctx, request)
}

func TestRecordBackfillIsRepeatedAfterAPeerUpgrade(t *testing.T) {
	network := testchain.New(t, 1, 1)
	server := network.OpenChain(new(memstore.Store), chain.Options{})
	blocks := extendChain(network, server, network.Genesis, 84)
	syncer, peer := newSyncerWithServer(network, server)
	syncer.Step(t.Context())
	syncer.Network = upgradedPeers{peer}
	expectCovered := func(clockSlot int64, expected bool) {
		t.Helper()
		network.Clock.Set(network.GetSlotStart(clockSlot))
		for range 8 {
			syncer.backfillRecord(t.Context())
		}
		if slot := syncer.Chain.Tree.FindRecordSource(types.NewSlotPosition(1)).GetSlot(); (slot == 1) != expected {
			t.Fatalf("SYNC-BACKFILL-2: clock_slot=%d first_record_slot=%d, expected is_covered=%t", clockSlot, slot, expected)
		}
	}
	for _, block := range slices.Backward(blocks) {
		if err := syncer.Chain.AddAncestors(block.Block); err != nil {
			t.Fatal(err)
		}
	}
	expectCovered(84, false)
	peer.status.ConnectedAt = 1
	expectCovered(84+15, false)
	expectCovered(84+16, true)
}

// The stall begins after slot 44, in epoch 5, and finality resumes in epoch 14. Four epochs with finality must remain.
func TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall(t *testing.T) {
	for name, test := range map[string]struct {
		stallSlots     []uint64
		certifiedSlot  uint64
		certifiedCount int
		expectedSlot   uint64
	}{
		"no certificate in the stall":       {[]uint64{45, 64, 95, 96, 97, 104, 105, 114}, 0, 3, 24},
		"a certificate in the stall":        {[]uint64{45, 64, 95, 96, 97, 104, 105, 114}, 96, 3, 24},
		"three epochs of finality after it": {[]uint64{45, 64, 112, 114}, 0, 17, 40},
		"four epochs of finality after it":  {[]uint64{45, 64, 112, 114}, 0, 27, 112},
		"regular certificates from slot 45": {nil, 0, 80, 96},
	} {
		t.Run(name, func(t *testing.T) {
			network, disk, options := testchain.New(t, 1, 1), new(memstore.Store), chain.Options{RetainEpochs: 1}
			server := network.OpenChain(new(memstore.Store), options)
			tip := extendChain(network, server, network.Genesis, 44)[43]
			for _, slot := range test.stallSlots {
				var body types.BlockBody
				if slot == test.certifiedSlot {
					body.Certificates = []types.Certificate{network.CertifyBlock(tip)}
				}
				tip = network.ExtendChain(tip, slot, body)
				network.ImportBlocks(server, tip)
			}
			extendChain(network, server, tip, test.certifiedCount)
			syncer, _ := newSyncerWithServer(network, server)
			joiner := network.OpenChain(disk, options)
			syncer.Chain, syncer.Host = joiner, inlineHost{joiner}
			syncer.Step(t.Context())
			syncer.state, syncer.backfill.startAt = Ready, 1
			for range 32 {
				if view := joiner.GetView(); view.GetEarliestSlot() > test.expectedSlot && view.GetEarliestSlot() <= joiner.GetRetentionLimit(view) {
					t.Fatalf("API-SYNC-1: the backfill ended at earliest_slot=%d, expected %d", view.GetEarliestSlot(), test.expectedSlot)
				}
				if _, err := syncer.StepBackfill(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			for _, opened := range []*chain.Chain{joiner, network.OpenChain(disk.CopyDurable(), options)} {
				if view := opened.GetView(); view.GetEarliestSlot() > test.expectedSlot || opened.GetRetentionLimit(view) != test.expectedSlot {
					t.Errorf("NODE-STORE-5: earliest_slot=%d backfill_slot=%d, expected %d", view.GetEarliestSlot(), opened.GetRetentionLimit(view), test.expectedSlot)
				}
			}
		})
	}
}
