package syncer

import (
	"context"
	"errors"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func TestProbeEndsReadinessOnlyWithAValidRecord(t *testing.T) {
	for isValid, expected := range map[bool]State{true: Syncing, false: Ready} {
		network := testchain.New(t, 1, 1)
		server := network.OpenChain(new(memstore.Store), chain.Options{})
		extendChain(network, server, network.Genesis, 5)
		record := *server.GetView().Record
		if !isValid {
			record.Proof.Data.BlockRoot[0] ^= 1
		}
		peer := &repeatingPeer{frame: types.Encode(&record)}
		peer.status.Status = *server.GetStatus()
		syncer := newSyncer(network, peer)
		syncer.Network, syncer.state = stoppingPeer{peer}, Ready
		if hasRecord := syncer.ProbePeer(t.Context(), peer.status); hasRecord != isValid || syncer.state != expected {
			t.Errorf("NET-SESSION-5: has_record=%t state=%s, expected %t and %s", hasRecord, syncer.state, isValid, expected)
		}
	}
}

// stoppingPeer treats wire.ErrStop as success, like the real network.
type stoppingPeer struct{ *repeatingPeer }

func (p stoppingPeer) SendRequest(ctx context.Context, request *wire.Request) error {
	if err := p.repeatingPeer.SendRequest(ctx, request); !errors.Is(err, wire.ErrStop) {
		return err
	}
	return nil
}
