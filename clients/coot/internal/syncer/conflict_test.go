package syncer

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/serve"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// newSyncerWithServer returns an empty node whose only peer serves server, except blocks_after.
func newSyncerWithServer(network *testchain.Network, server *chain.Chain) (*Syncer, *pruningPeer) {
	peer := &pruningPeer{server: serve.Server{Chain: server, OpenCheckpointSync: func(types.Root) state.Source { return nil }}}
	peer.status.Status = *server.GetStatus()
	syncer := newSyncer(network, &peer.repeatingPeer)
	syncer.Network, syncer.Chunks, syncer.ChunkRequestCount = peer, memstore.Chunks{}, 1
	return syncer, peer
}

// archivePeers adds peers of archiveCount further members, which have all history and serve no anchor.
type archivePeers struct {
	*pruningPeer
	archiveCount uint64
}

func (p archivePeers) ListStatuses() []wire.PeerStatus {
	statuses := p.pruningPeer.ListStatuses()
	for index := range p.archiveCount {
		archive := p.status
		archive.Key, archive.Member, archive.EarliestSlot = types.EdKey{byte(index + 1)}, index+1, 0
		statuses = append(statuses, archive)
	}
	return statuses
}

func (p archivePeers) SendRequest(ctx context.Context, request *wire.Request) error {
	if request.Kind == wire.RequestAnchor && request.Peer != p.status.Key {
		return wire.ErrUnavailable
	}
	return p.pruningPeer.SendRequest(ctx, request)
}

func TestCheckpointSyncKeepsTheFinalizedBlock(t *testing.T) {
	for name, test := range map[string]struct {
		// The server has sharedCount of the node's 5 blocks, and continues at nextSlot.
		sharedCount            int
		nextSlot, earliestSlot uint64
		isSynced, isFatal      bool
		archiveCount           uint64
	}{
		"near descendant":            {5, 6, 0, true, false, 0},
		"far descendant":             {5, 70, 0, true, false, 0},
		"near conflict":              {1, 3, 8, false, false, 0},
		"far conflict":               {1, 70, 0, false, false, 0},
		"conflict on pruned server":  {1, 70, 70, true, true, 1},
		"conflict known to archives": {1, 70, 70, false, false, 2},
		"descendant with archives":   {5, 70, 70, true, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			network := testchain.New(t, 1, 1)
			own := extendChain(network, network.OpenChain(new(memstore.Store), chain.Options{}), network.Genesis, 5)
			server := network.OpenChain(new(memstore.Store), chain.Options{})
			next := network.ExtendChain(own[test.sharedCount-1], test.nextSlot, types.BlockBody{})
			network.ImportBlocks(server, own[:test.sharedCount]...)
			network.ImportBlocks(server, next)
			extendChain(network, server, next, 8)
			syncer, peer := newSyncerWithServer(network, server)
			peer.status.EarliestSlot = test.earliestSlot
			syncer.Network = archivePeers{peer, test.archiveCount}
			network.ImportBlocks(syncer.Chain, own...)
			finalized := syncer.Chain.GetView().Finalized
			var output strings.Builder
			syncer.Logger = slog.New(slog.NewTextHandler(&output, nil))
			for range 3 {
				syncer.Step(t.Context())
			}
			if isSynced := syncer.Chain.GetView().Finalized.Root != finalized.Root; isSynced != test.isSynced {
				t.Fatalf("SYNC-JUMP-4: is_synced=%t, expected %t", isSynced, test.isSynced)
			}
			if expected := !test.isSynced && test.nextSlot > 64; strings.Contains(output.String(), "damaged copy") != expected {
				t.Fatalf("SYNC-JUMP-4: log=%q, expected names_damage=%t", output.String(), expected)
			}
			syncer.state, syncer.backfill.startAt = Ready, 1
			if _, err := syncer.StepBackfill(t.Context()); errors.Is(err, chain.ErrFinalizedConflict) != test.isFatal {
				t.Fatalf("SYNC-JUMP-4: backfill error=%v, expected is_fatal=%t", err, test.isFatal)
			}
		})
	}
}

// slowArchivePeers never answers member 1.
type slowArchivePeers struct{ archivePeers }

func (p slowArchivePeers) SendRequest(ctx context.Context, request *wire.Request) error {
	if request.Peer == (types.EdKey{1}) {
		<-ctx.Done()
		return ctx.Err()
	}
	return wire.ErrUnavailable
}

// runningClock is the time of a synctest bubble.
type runningClock struct {
	clock.Clock
	start time.Time
}

func (c runningClock) Elapsed() time.Duration { return time.Since(c.start) }

func (runningClock) Wait(signal <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-signal:
		return true
	case <-time.After(timeout):
		return false
	}
}

func TestSlowArchiveDelaysNoOtherMembersAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := testchain.New(t, 4, 1)
		syncer, peer := newSyncerWithServer(network, network.OpenChain(new(memstore.Store), chain.Options{}))
		peer.status.EarliestSlot = 70
		syncer.Network, syncer.Host = slowArchivePeers{archivePeers{peer, 3}}, concurrentHost{}
		syncer.Clock = runningClock{network.Clock, time.Now()}
		isUnknown := syncer.newFetch(t.Context(), peer.status).isUnknownToOverAThird(syncer.Chain.GetView().Finalized, types.Position{})
		if elapsed := syncer.Clock.Elapsed(); !isUnknown || elapsed > 2*syncer.getSlowTimeout() {
			t.Errorf("SYNC-FETCH-3: is_unknown=%t after %s, expected the answer of members 2 and 3 after one slow timeout", isUnknown, elapsed)
		}
	})
}

func TestSlowDownloadEndsOnlyForAnOutdatedAnchor(t *testing.T) {
	for laterBlockCount, isOutdated := range map[int]bool{8: false, 16: true} {
		synctest.Test(t, func(t *testing.T) {
			network := testchain.New(t, 4, 1)
			server := network.OpenChain(new(memstore.Store), chain.Options{})
			tip := extendChain(network, server, network.Genesis, 10)[9]
			anchor, err := server.GetAnchor()
			if err != nil {
				t.Fatal(err)
			}
			extendChain(network, server, tip, laterBlockCount)
			syncer, peer := newSyncerWithServer(network, server)
			syncer.Network, syncer.Host = chunklessPeers{slowArchivePeers{archivePeers{peer, 1}}}, concurrentHost{}
			syncer.Clock = runningClock{network.Clock, time.Now()}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err = syncer.downloadCheckpoint(ctx, &checkpointSync{anchor: anchor, chunks: syncer.Chunks})
			if errors.Is(err, context.DeadlineExceeded) == isOutdated {
				t.Errorf("SYNC-FETCH-3: error=%v with is_outdated=%t", err, isOutdated)
			}
		})
	}
}

// chunklessPeers has member 0 serve its anchor besides.
type chunklessPeers struct{ slowArchivePeers }

func (p chunklessPeers) SendRequest(ctx context.Context, request *wire.Request) error {
	if request.Kind == wire.RequestAnchor {
		return p.archivePeers.SendRequest(ctx, request)
	}
	return p.slowArchivePeers.SendRequest(ctx, request)
}
