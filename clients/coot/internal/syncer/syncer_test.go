package syncer

import (
	"context"
	"log/slog"
	"slices"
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
	payloads     [][]byte
	// beforeResponse may be nil.
	beforeResponse func()
}

func (p *repeatingPeer) ListStatuses() []wire.PeerStatus     { return []wire.PeerStatus{p.status} }
func (*repeatingPeer) ListSilentStatuses() []wire.PeerStatus { return nil }
func (p *repeatingPeer) IsConfigured() bool                  { return true }

func (p *repeatingPeer) SendRequest(_ context.Context, request *wire.Request) error {
	p.requestCount++
	p.payloads = append(p.payloads, request.Payload)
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
func (inlineHost) IsBacked() bool                         { return true }
func (inlineHost) HandleStateChange()                     {}
func (inlineHost) StartJob(job func())                    { job() }
func (inlineHost) Exit(err error)                         { panic(err) }
func (h inlineHost) ImportBlock(block *types.Block) error { return h.chain.ImportBlock(block) }

func newSyncer(network *testchain.Network, peer *repeatingPeer) *Syncer {
	peer.status.ReceivedAt, peer.status.ClockMs = network.Clock.Elapsed(), uint64(network.Clock.Now().UnixMilli())
	blockChain := network.OpenChain(new(memstore.Store), chain.Options{})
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
	if syncer.RefreshState() != Ready {
		t.Fatalf("SYNC-READY-2: state=%s, expected ready", syncer.RefreshState())
	}
}

func TestRepeatedKnownBlockEndsTheFetch(t *testing.T) {
	network := testchain.New(t, 1, 1)
	known := network.ExtendCertified(network.Genesis)
	peer := &repeatingPeer{status: wire.PeerStatus{Status: types.Status{Head: types.BlockHeader{Position: types.NewSlotPosition(1),
		JustifiedPosition: types.NewSlotPosition(1 << 38)}}}, frame: known.Encode()}
	syncer := newSyncer(network, peer)
	network.ImportBlocks(syncer.Chain, known)
	syncer.Step(t.Context())
	if peer.requestCount != 2 || syncer.RefreshState() != Syncing {
		t.Fatalf("SYNC-FETCH-2: request_count=%d state=%s, expected 2 and syncing", peer.requestCount, syncer.RefreshState())
	}
}

func TestKnownBlockIsProgressAndTheNextFetchResumesAfterIt(t *testing.T) {
	network := testchain.New(t, 1, 1)
	known := network.ExtendCertified(network.Genesis)
	peer := &repeatingPeer{status: wire.PeerStatus{Status: types.Status{Head: types.BlockHeader{Position: types.NewSlotPosition(1),
		JustifiedPosition: types.NewSlotPosition(1 << 38)}}}, frame: known.Encode()}
	syncer := newSyncer(network, peer)
	network.ImportBlocks(syncer.Chain, known, network.ExtendChain(known, 2, types.BlockBody{}))
	peer.beforeResponse = func() { network.Clock.Set(network.GetSlotStart(5)) }
	syncer.Step(t.Context())
	if syncer.reputation.exclusions[peer.status.Key].until > 0 {
		t.Error("REQ-LIMIT-3: the peer is excluded, expected its known block to count as a frame")
	}
	syncer.Step(t.Context())
	if len(peer.payloads) < 3 {
		t.Fatalf("request_count=%d, expected a second fetch", len(peer.payloads))
	}
	if request, err := types.Decode[types.BlocksAfterRequest](peer.payloads[2]); err != nil || request.Locator[0] != known.Root {
		t.Errorf("SYNC-FETCH-2: request=%+v error=%v, expected a locator that starts with %s", request, err, known.Root)
	}
}

func TestLocatorHasTheOldestBlockOfAPruningPeer(t *testing.T) {
	const earliestSlot = 15
	network := testchain.New(t, 1, 1)
	network.Clock.Set(network.GetSlotStart(40))
	peer := &repeatingPeer{status: wire.PeerStatus{Status: types.Status{Head: types.BlockHeader{Position: types.NewSlotPosition(40),
		JustifiedPosition: types.NewSlotPosition(39)}, EarliestSlot: earliestSlot}}}
	syncer, blocks := newSyncer(network, peer), []*testchain.Tip{network.Genesis}
	for slot := range uint64(40) {
		blocks = append(blocks, network.ExtendChain(blocks[slot], slot+1, types.BlockBody{}))
	}
	network.ImportBlocks(syncer.Chain, blocks[1:]...)
	syncer.Step(t.Context())
	if request, err := types.Decode[types.BlocksAfterRequest](peer.payloads[0]); err != nil || !slices.Contains(request.Locator, blocks[earliestSlot].Root) {
		t.Fatalf("SYNC-FETCH-2: error=%v, expected a locator with the block at slot=%d", err, earliestSlot)
	}
}
