package syncer

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestPrunedPinIsReportedAndExcludesNoPeer(t *testing.T) {
	for earliestSlot, isPruned := range map[uint64]bool{1: false, 9: true} {
		network := testchain.New(t, 1, 1)
		server := network.OpenChain(new(memstore.Store), chain.Options{})
		extendChain(network, server, network.Genesis, 12)
		syncer, peer := newSyncerWithServer(network, server)
		var log bytes.Buffer
		syncer.Chain = network.OpenChain(new(memstore.Store), chain.Options{Pin: &chain.Pin{Root: types.Root{1}, Epoch: 1}})
		syncer.Logger, peer.status.EarliestSlot = slog.New(slog.NewTextHandler(&log, nil)), earliestSlot
		for slot := range int64(4) {
			network.Clock.Set(network.GetSlotStart(12 + slot))
			syncer.Step(t.Context())
			if _, err := syncer.StepBackfill(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		isLogged := strings.Count(log.String(), "no peer has the pinned block") == 1
		if syncer.IsPinUnavailable() != isPruned || isLogged != isPruned || syncer.reputation.isExcluded(peer.status.Key) == isPruned {
			t.Errorf("SYNC-PIN-2: is_pin_unavailable=%t with earliest_slot=%d, expected %t and either one error or an exclusion: %s",
				syncer.IsPinUnavailable(), earliestSlot, isPruned, &log)
		}
	}
}
