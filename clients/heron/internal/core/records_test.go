package core

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SYNC-BACKFILL-2: the joiner's only peer at first answers record_at with invalid_request.
func TestBackfillFetchesRecordsOnceAPeerServesThem(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 75, true)
	server, older := newTestNode(t, network, chain.Options{}, blocks), new(testNode)
	refusalCount := 0
	older.Core, older.onRequest = server.Core, func(kind byte, payload []byte) []byte {
		if kind != wire.RequestRecordAt {
			return payload
		}
		refusalCount++
		return nil
	}
	n := newTestNode(t, network, chain.Options{}, nil, older)
	n.runUntilSettled()
	n.checkStateAndHead(t, syncer.Ready, blocks[74])
	n.runBackfill()
	n.peers = append(n.peers, server)
	n.runSlots(1)
	n.runBackfill()
	for _, block := range blocks[:73] {
		if slot := n.Chain.Store.FindRecord(block.Header.Position).SourceHeader.Position; slot.GetSlot() > block.Header.GetSlot()+64 {
			t.Fatalf("the record for slot=%d has source slot=%d, expected at most 64 slots later", block.Header.Position, slot)
		}
	}
	if refusalCount != 1 || len(n.banned) > 0 {
		t.Fatalf("refusal count=%d with %d bans, expected 1 with none", refusalCount, len(n.banned))
	}
}

// SYNC-BACKFILL-2 step 4: at first one peer lacks record_at, and the other has no old record.
func TestBackfillOfRecordsIsRepeatedOnceAPeerIsUpgraded(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 75, true)
	older := newTestNode(t, network, chain.Options{}, blocks)
	joiner := &testNode{Core: older.Core}
	n := newTestNode(t, network, chain.Options{}, nil, older, joiner)
	n.runUntilSettled()
	for n.Chain.GetView().Earliest.Header.GetSlot() > 0 && n.Fetcher.RunBackfill(t.Context(), 0) {
	}
	older.requestError, joiner.requestError = newInvalidRequestError("unknown kind"), wire.ErrUnavailable
	n.runBackfill()
	older.requestError = nil
	n.Sync.RemovePeer(types.EdKey{0})
	for elapsedSlots := 1; elapsedSlots <= 16; elapsedSlots++ {
		n.runSlots(2)
		n.runBackfill()
		if slot := n.Chain.Store.FindRecord(types.NewPlainPosition(1)).SourceHeader.Position; (slot.GetSlot() == 1) != (elapsedSlots == 16) {
			t.Fatalf("the first record has source slot=%d after %d slots, expected 1 after 16 slots and no sooner", slot, elapsedSlots)
		}
	}
}
