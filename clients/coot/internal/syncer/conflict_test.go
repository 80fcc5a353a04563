package syncer

import (
	"errors"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/serve"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// newSyncerWithServer returns an empty node whose only peer serves server, except blocks_after.
func newSyncerWithServer(network *testchain.Network, server *chain.Chain) (*Syncer, *pruningPeer) {
	peer := &pruningPeer{server: serve.Server{Chain: server, OpenCheckpointSync: func(types.Root) state.Source { return nil }}}
	peer.status.Status = *server.GetStatus()
	syncer := newSyncer(network, &peer.repeatingPeer)
	syncer.Network, syncer.Chunks, syncer.ChunkRequestCount = peer, memstore.Chunks{}, 1
	return syncer, peer
}

func TestCheckpointSyncKeepsTheFinalizedBlock(t *testing.T) {
	for name, test := range map[string]struct {
		// The server has sharedCount of the node's 5 blocks, and continues at nextSlot.
		sharedCount            int
		nextSlot, earliestSlot uint64
		isSynced, isFatal      bool
	}{
		"near descendant":           {5, 6, 0, true, false},
		"far descendant":            {5, 70, 0, true, false},
		"near conflict":             {1, 3, 8, false, false},
		"far conflict":              {1, 70, 0, false, false},
		"conflict on pruned server": {1, 70, 70, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			network := testchain.New(t, 1, 1)
			own := extendChain(network, network.Open(new(memstore.Store), chain.Options{}), network.Genesis, 5)
			server := network.Open(new(memstore.Store), chain.Options{})
			next := network.Extend(own[test.sharedCount-1], test.nextSlot, types.BlockBody{})
			network.Import(server, own[:test.sharedCount]...)
			network.Import(server, next)
			extendChain(network, server, next, 8)
			syncer, peer := newSyncerWithServer(network, server)
			peer.status.EarliestSlot = test.earliestSlot
			network.Import(syncer.Chain, own...)
			finalized := syncer.Chain.GetView().Finalized
			for range 3 {
				syncer.Step(t.Context())
			}
			if isSynced := syncer.Chain.GetView().Finalized.Root != finalized.Root; isSynced != test.isSynced {
				t.Fatalf("SYNC-JUMP-4: is_synced=%t, expected %t", isSynced, test.isSynced)
			}
			syncer.state, syncer.backfill.startAt = Ready, 1
			if _, err := syncer.Backfill(t.Context()); errors.Is(err, chain.ErrFinalizedConflict) != test.isFatal {
				t.Fatalf("SYNC-JUMP-4: backfill error=%v, expected is_fatal=%t", err, test.isFatal)
			}
		})
	}
}
