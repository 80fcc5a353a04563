package core

import (
	"log/slog"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SYNC-PIN-2: the only peer's history starts at slot 16, and the pinned block has slot 8.
func TestPrunedPinIsReportedUntilAPeerHasIt(t *testing.T) {
	for _, phase := range []string{"header", "backfill"} {
		t.Run(phase, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := network.ExtendChain(network.Genesis, 21, true)
			archive := newTestNode(t, network, chain.Options{}, blocks)
			pruned := newTestNode(t, network, chain.Options{}, nil, archive)
			pruned.runSlots(1)
			n := newTestNode(t, network, chain.Options{Pin: &store.Pin{Root: blocks[7].Root, Epoch: 1}}, nil, archive)
			if phase == "backfill" {
				n.runSlots(1)
			}
			n.peers = []*testNode{pruned}
			var output strings.Builder
			n.Chain.Logger = slog.New(slog.NewTextHandler(&output, nil))
			requestCount := 0
			pruned.onRequest = func(kind byte, payload []byte) []byte {
				if kind == wire.RequestAncestors {
					requestCount++
				}
				return payload
			}
			for range 12 {
				n.runSlots(2)
				n.runBackfill()
			}
			log := output.String()
			if requestCount != 2 || strings.Count(log, "no peer has the pinned block") != 1 ||
				!strings.Contains(log, "earliest_slot=16") || strings.Contains(log, "excluding") {
				t.Fatalf("request count=%d with log=%q, expected 2 with one error about the pin and no exclusion", requestCount, log)
			}
			blocks = network.ExtendChain(blocks[20], 14, true)
			fixture.ImportBlocks(t, archive.Chain, blocks...)
			n.peers = append(n.peers, archive)
			n.runSlots(1)
			for attempt := range 8 {
				n.Fetcher.RunBackfill(t.Context(), attempt)
			}
			n.runUntilSettled()
			n.checkStateAndHead(t, syncer.Ready, blocks[13])
		})
	}
}
