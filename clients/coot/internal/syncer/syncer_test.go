package syncer

import (
	"context"
	"log/slog"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// repeatingPeer is one live peer that answers every request with the same frame.
type repeatingPeer struct {
	status       wire.PeerStatus
	frame        []byte
	requestCount int
}

func (p *repeatingPeer) ListStatuses() []wire.PeerStatus { return []wire.PeerStatus{p.status} }
func (p *repeatingPeer) IsConfigured() bool              { return true }

func (p *repeatingPeer) Request(_ context.Context, _ types.EdKey, _ uint8, _ []byte, handle func([]byte) error) error {
	if p.requestCount++; p.requestCount > 100 {
		return wire.ErrUnavailable
	}
	return handle(p.frame)
}

func newSyncer(network *testchain.Network, peer *repeatingPeer) *Syncer {
	peer.status.ReceivedAt = network.Clock.Elapsed()
	return New(Options{
		Chain: network.Open(new(memstore.Store), chain.Options{}), Clock: network.Clock, Network: peer, Logger: slog.New(slog.DiscardHandler),
		NotifyChange: func() {},
	})
}

func TestNodeIsReadyBeforeGenesis(t *testing.T) {
	network := testchain.New(t, 1, 1)
	network.Clock.Set(network.GetSlotStart(-5))
	syncer := newSyncer(network, &repeatingPeer{status: wire.PeerStatus{Status: types.Status{Head: network.Genesis.Header}}})
	if syncer.Step(t.Context()); syncer.GetState() != Ready {
		t.Fatalf("SYNC-ROUND-2: state=%s, expected ready", syncer.GetState())
	}
}

func TestRepeatedKnownBlockEndsTheFetch(t *testing.T) {
	network := testchain.New(t, 1, 1)
	known := network.ExtendCertified(network.Genesis)
	peer := &repeatingPeer{status: wire.PeerStatus{Status: types.Status{Head: types.BlockHeader{Slot: 1, JustifiedSlot: 1 << 39}}}, frame: known.Encoded}
	syncer := newSyncer(network, peer)
	network.Import(syncer.Chain, known)
	if syncer.Step(t.Context()); peer.requestCount != 2 || syncer.GetState() != Syncing {
		t.Fatalf("SYNC-FETCH-2: request_count=%d state=%s, expected 2 and syncing", peer.requestCount, syncer.GetState())
	}
}
