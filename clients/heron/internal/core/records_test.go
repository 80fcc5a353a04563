package core

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SYNC-BACKFILL-2: the joiner's only peer at first answers record_at with invalid_request.
func TestBackfillFetchesRecordsOnceAPeerServesThem(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.Extend(network.Genesis, 75, true)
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
	n.runSlots(1)
	n.check(t, syncer.Ready, blocks[74])
	n.backfill()
	n.peers = append(n.peers, server)
	n.runSlots(1)
	n.backfill()
	for _, block := range blocks[:73] {
		if slot := n.Chain.Store.FindRecord(block.Header.Slot).SourceHeader.Slot; slot > block.Header.Slot+64 {
			t.Fatalf("the record for slot=%d has source slot=%d, expected at most 64 slots later", block.Header.Slot, slot)
		}
	}
	if refusalCount != 1 || len(n.banned) > 0 {
		t.Fatalf("refusal count=%d with %d bans, expected 1 with none", refusalCount, len(n.banned))
	}
}
