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
	// beforeResponse may be nil.
	beforeResponse func()
}

func (p *repeatingPeer) ListStatuses() []wire.PeerStatus { return []wire.PeerStatus{p.status} }
func (p *repeatingPeer) IsConfigured() bool              { return true }

func (p *repeatingPeer) Request(_ context.Context, request *wire.Request) error {
	p.requestCount++
	if p.requestCount > 100 {
		return wire.ErrUnavailable
	}
	if p.beforeResponse != nil {
		p.beforeResponse()
	}
	return request.HandleData(p.frame)
}

// inlineHost runs each job before StartJob returns.
type inlineHost struct{ chain *chain.Chain }

func (inlineHost) IsArriving(types.Root) bool             { return false }
func (inlineHost) HandleStateChange()                     {}
func (inlineHost) StartJob(job func())                    { job() }
func (inlineHost) Exit(err error)                         { panic(err) }
func (h inlineHost) ImportBlock(block *types.Block) error { return h.chain.Import(block) }

func newSyncer(network *testchain.Network, peer *repeatingPeer) *Syncer {
	peer.status.ReceivedAt = network.Clock.Elapsed()
	blockChain := network.Open(new(memstore.Store), chain.Options{})
	return New(Options{
		Chain: blockChain, Clock: network.Clock, Network: peer, Logger: slog.New(slog.DiscardHandler),
		Host: inlineHost{blockChain},
	})
}

func TestNodeIsReadyBeforeGenesis(t *testing.T) {
	network := testchain.New(t, 1, 1)
	network.Clock.Set(network.GetSlotStart(-5))
	syncer := newSyncer(network, &repeatingPeer{status: wire.PeerStatus{Status: types.Status{Head: network.Genesis.Header}}})
	syncer.Step(t.Context())
	if syncer.GetState() != Ready {
		t.Fatalf("SYNC-ROUND-2: state=%s, expected ready", syncer.GetState())
	}
}

func TestRepeatedKnownBlockEndsTheFetch(t *testing.T) {
	network := testchain.New(t, 1, 1)
	known := network.ExtendCertified(network.Genesis)
	peer := &repeatingPeer{status: wire.PeerStatus{Status: types.Status{Head: types.BlockHeader{Slot: 1, JustifiedSlot: 1 << 39}}}, frame: known.Encode()}
	syncer := newSyncer(network, peer)
	network.Import(syncer.Chain, known)
	syncer.Step(t.Context())
	if peer.requestCount != 2 || syncer.GetState() != Syncing {
		t.Fatalf("SYNC-FETCH-2: request_count=%d state=%s, expected 2 and syncing", peer.requestCount, syncer.GetState())
	}
}

func TestOnlyBlocksKnownBeforeTheFetchTimeOut(t *testing.T) {
	for _, wasKnown := range []bool{false, true} {
		network := testchain.New(t, 1, 1)
		block := network.ExtendCertified(network.Genesis)
		peer := &repeatingPeer{status: wire.PeerStatus{Status: types.Status{Head: types.BlockHeader{Slot: 1, JustifiedSlot: 1 << 39}}}, frame: block.Encode()}
		syncer := newSyncer(network, peer)
		if wasKnown {
			network.Import(syncer.Chain, block)
		}
		peer.beforeResponse = func() {
			peer.beforeResponse = nil
			if !wasKnown {
				network.Import(syncer.Chain, block) // As if gossip had delivered it.
			}
			network.Clock.Set(network.GetSlotStart(4))
		}
		syncer.Step(t.Context())
		if (syncer.exclusions[peer.status.Key].until > 0) != wasKnown {
			t.Errorf("SYNC-ROUND-3: is_timeout=%t with was_known=%t, expected them to be equal", !wasKnown, wasKnown)
		}
	}
}
