package syncer

import (
	"context"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// advancingPeers is a ready server, and from the first fetch of blocks on a restarted peer of another client, which is not ready.
type advancingPeers struct {
	*pruningPeer
	blocks    []*testchain.Tip
	restarted []wire.PeerStatus
	// afterBlocks runs once, at the end of the first fetch of blocks.
	afterBlocks func()
}

func (p *advancingPeers) ListStatuses() []wire.PeerStatus {
	return append(p.pruningPeer.ListStatuses(), p.restarted...)
}

func (p *advancingPeers) SendRequest(ctx context.Context, request *wire.Request) error {
	if request.Kind != wire.RequestBlocksAfter {
		return p.pruningPeer.SendRequest(ctx, request)
	}
	defer runHookOnce(&p.afterBlocks)
	for _, block := range p.blocks {
		if err := request.HandleData(block.Encode()); err != nil {
			return err
		}
	}
	return nil
}

// With a peer of another client that is not ready, the row low_horizon of SYNC-READY-2 does not apply (bug 989).
func TestPassFetchesARecordThatIsAnnouncedDuringItsReplay(t *testing.T) {
	network := testchain.New(t, 1, 1, testchain.UseVersion3)
	server := network.OpenChain(new(memstore.Store), chain.Options{})
	blocks := extendChain(network, server, network.Genesis, 3)
	finalizeBlock := func(block *testchain.Tip) {
		server.HandleCertificate(new(network.FinalizeBlock(block)), block.State.Committee)
	}
	finalizeBlock(blocks[1])
	syncer, peer := newSyncerWithServer(network, server)
	peers := &advancingPeers{pruningPeer: peer, blocks: blocks}
	syncer.Network, peer.status.Member, peer.status.IsEstablished = peers, 1, true
	updateStatus := func() {
		peer.status.Status = *server.GetStatus()
		peer.status.ClockMs, peer.status.IsReady = uint64(network.Clock.Now().UnixMilli()), true
	}
	updateStatus()
	peers.afterBlocks = func() {
		restarted := peer.status
		restarted.Key, restarted.Member, restarted.Client, restarted.IsReady = types.EdKey{2}, 2, "other", false
		peers.restarted = append(peers.restarted, restarted)
		finalizeBlock(blocks[2])
		updateStatus()
	}
	syncer.Step(t.Context())
	if state, horizon := syncer.RefreshState(), syncer.Chain.GetView().Horizon; state != Ready || horizon != blocks[2].Header.Position {
		t.Fatalf("SYNC-ROUND-1: state=%s horizon=%d, expected ready and %d", state, horizon, blocks[2].Header.Position)
	}
}
