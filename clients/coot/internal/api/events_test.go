package api

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// eventObserver passes a chain's updates to events.
type eventObserver struct {
	chain.Observer
	events  Events
	chain   *chain.Chain
	isReady bool
}

func (o *eventObserver) HandleUpdate(update *chain.Update) {
	o.events.HandleUpdate(o.chain, update, o.isReady)
}

func TestReorgWhileSyncingIsPublishedOnce(t *testing.T) {
	network, observer, queue := testchain.New(t, 1, 1), &eventObserver{isReady: true}, make(chan *[]byte, 8)
	observer.chain = network.OpenChain(new(memstore.Store), chain.Options{Observer: observer})
	observer.events.addSubscriber(&subscriber{topics: []string{"chain_reorg"}, queue: queue})
	orphan, tip := network.ExtendChain(network.Genesis, 1, types.BlockBody{}), network.Genesis
	network.ImportBlocks(observer.chain, orphan)
	for slot := uint64(2); slot < 6; slot++ {
		tip, observer.isReady = network.ExtendChain(tip, slot, types.BlockBody{}), slot%2 == 1
		network.ImportBlocks(observer.chain, tip)
	}
	if len(queue) != 1 {
		t.Fatalf("event_count=%d, expected 1", len(queue))
	}
	if event := string(*<-queue); !strings.Contains(event, `"depth":"1"`) || !strings.Contains(event, `"old_head_block":"`+orphan.Root.String()) {
		t.Fatalf("event=%q, expected depth 1 and old_head_block=%s", event, orphan.Root)
	}
}

func TestCheckpointSyncEndsHeadStreamsWithoutAReorg(t *testing.T) {
	network, observer := testchain.New(t, 1, 1), &eventObserver{isReady: true}
	observer.chain = network.OpenChain(new(memstore.Store), chain.Options{Observer: observer})
	server, tip := network.OpenChain(new(memstore.Store), chain.Options{}), network.ExtendCertified(network.Genesis)
	network.ImportBlocks(observer.chain, tip)
	for server.GetView().Finalized.Header.GetSlot() < 2*network.SlotsPerEpoch {
		network.ImportBlocks(server, tip)
		tip = network.ExtendCertified(tip)
	}
	queues := map[string]chan *[]byte{}
	for _, topic := range []string{"head", "chain_reorg", "block"} {
		queues[topic] = make(chan *[]byte, 8)
		observer.events.addSubscriber(&subscriber{topics: []string{topic}, queue: queues[topic]})
	}
	view, anchor := server.GetView(), network.Genesis
	for anchor.Root != view.Finalized.Root {
		anchor = network.ExtendCertified(anchor)
	}
	observer.isReady = false
	if err := observer.chain.ApplyAnchor(&types.CheckpointAnchor{Record: *view.Record}, anchor.Block, anchor.State); err != nil {
		t.Fatal(err)
	}
	observer.isReady = true
	network.ImportBlocks(observer.chain, network.ExtendCertified(anchor))
	if len(queues["block"]) != 1 {
		t.Errorf("block_event_count=%d, expected 1", len(queues["block"]))
	}
	for _, topic := range []string{"head", "chain_reorg"} {
		select {
		case event, isOpen := <-queues[topic]:
			if isOpen {
				t.Errorf("event=%q, expected the end of the stream", *event)
			}
		default:
			t.Errorf("the stream of topic=%s is open, expected its end", topic)
		}
	}
}
