package core

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// stallingNode runs requests concurrently. The first peer that gets one of stalledKind answers those until they are cancelled.
type stallingNode struct {
	*testNode
	stalledKind byte
	t           *testing.T
	stalledPeer atomic.Pointer[types.EdKey]
}

func (*stallingNode) RunParallel(workers []func()) {
	var running sync.WaitGroup
	for _, worker := range workers {
		running.Go(worker)
	}
	running.Wait()
}

func (n *stallingNode) Request(ctx context.Context, peer types.EdKey, request wire.Frame, handle func([]byte) error) error {
	if request.Kind != n.stalledKind || !n.stalledPeer.CompareAndSwap(nil, &peer) && *n.stalledPeer.Load() != peer {
		return n.testNode.Request(ctx, peer, request, handle)
	}
	select {
	case <-ctx.Done():
	case <-time.After(30 * time.Second):
		n.t.Errorf("request kind=%d is still open, expected another member to deliver its data", request.Kind)
	}
	return context.Canceled
}

// SYNC-FETCH-3: the anchor block, the chunks and the backfill toward a pin.
func TestJoinIsNotHeldByAnEndlessResponse(t *testing.T) {
	for name, kind := range map[string]byte{"blocks": wire.RequestAncestors, "chunks": wire.RequestChunks} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
			blocks := network.ExtendChain(network.Genesis, 21, true, network.MakeTransfers(1, nil, 1, 5)...)
			server := newTestNode(t, network, chain.Options{}, blocks)
			n := &stallingNode{testNode: &testNode{network: network, peers: []*testNode{server, server}}, stalledKind: kind, t: t}
			n.Core = New(Options{Chain: network.OpenChain(t, vfs.NewMem(), chain.Options{Pin: &store.Pin{Root: blocks[7].Root, Epoch: 1}}), Environment: n})
			if kind == wire.RequestAncestors { // The pinned header is requested in a task, and this test runs those in turn.
				n.stalledKind = 0
				server.onRequest = func(kind byte, payload []byte) []byte {
					if kind == wire.RequestAnchor {
						n.stalledKind = wire.RequestAncestors
					}
					return payload
				}
			}
			n.runSlots(1)
			n.runBackfill()
			n.runUntilSettled()
			n.checkStateAndHead(t, syncer.Ready, blocks[20])
		})
	}
}
