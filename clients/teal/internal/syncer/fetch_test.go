package syncer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

type readyNode struct{ passRecorder }

func (*readyNode) GetSyncState() (State, time.Time)      { return StateReady, time.Time{} }
func (*readyNode) GetTimeMs() int64                      { return 1 << 50 }
func (*readyNode) GetSyncDelay(types.Root) time.Duration { return 0 }

type unresponsivePeers struct {
	fixedStatusPeers
	requestCount atomic.Int64
}

func (p *unresponsivePeers) Request(ctx context.Context, _ types.EdKey, _ uint8, _ any, _ func([]byte) error) error {
	p.requestCount.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func TestSlowMembersAreAskedOneTimeoutApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder := testchain.New(t, 4, 1, 8)
		tree := newGenesisChain(t, builder)
		peers := new(unresponsivePeers)
		syncer := New(&readyNode{passRecorder{tree: tree}}, peers, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler))
		for member := range byte(3) {
			status := wire.PeerStatus{Key: types.EdKey{member}, Member: uint64(member), IsLive: true, ReceivedAt: time.Now()}
			status.Head = types.BlockHeader{Position: types.NewPlainPosition(1), Height: 1}
			syncer.reputation.setSlow(&status, true)
			syncer.reputation.setSlow(&status, false)
			peers.statuses = append(peers.statuses, status)
		}
		for expected := int64(1); expected <= 3; expected++ {
			syncer.followPeers(t.Context())
			synctest.Wait()
			if actual := peers.requestCount.Load(); actual != expected {
				t.Fatalf("request_count=%d, expected %d", actual, expected)
			}
			time.Sleep(syncer.getSlowTimeout())
		}
	})
}

// slowImporter takes a minute for each block.
type slowImporter struct{ readyNode }

func (*slowImporter) ImportFetched(*types.SignedBlock) error {
	time.Sleep(time.Minute)
	return nil
}

// finalizingPeer serves block, and announces a higher horizon from finalizedAt on.
type finalizingPeer struct {
	Peers
	block              *types.SignedBlock
	finalizedAt        time.Time
	recordRequestCount atomic.Int64
}

func (p *finalizingPeer) ListStatuses() []wire.PeerStatus {
	status := wire.PeerStatus{Status: wire.Status{Head: p.block.Header}, IsLive: true, ReceivedAt: p.finalizedAt.Add(-time.Second)}
	if time.Now().After(p.finalizedAt) {
		status.FinalizedHorizon, status.ReceivedAt = types.NewPlainPosition(1), p.finalizedAt
	}
	return []wire.PeerStatus{status}
}

func (p *finalizingPeer) Request(_ context.Context, _ types.EdKey, kind uint8, _ any, receive func([]byte) error) error {
	if kind == wire.RequestRecord {
		p.recordRequestCount.Add(1)
		return wire.ErrUnavailable
	}
	_ = receive(ssz.Encode(p.block))
	return nil
}

func TestReadyNodeRequestsANewRecordDuringALongFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder := testchain.New(t, 4, 1, 8)
		peer := &finalizingPeer{block: builder.Fork().Extend(1, state.Candidates{}, nil), finalizedAt: time.Now().Add(time.Second)}
		node := &slowImporter{readyNode{passRecorder{tree: newGenesisChain(t, builder)}}}
		New(node, peer, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler)).followPeers(t.Context())
		if actual := peer.recordRequestCount.Load(); actual != 1 {
			t.Errorf("record_request_count=%d, expected 1 (SYNC-FETCH-1)", actual)
		}
	})
}

// distantPeer answers no request within a slow timeout, and counts those for blocks.
type distantPeer struct {
	fixedStatusPeers
	blockRequestCount atomic.Int32
}

func (p *distantPeer) Request(ctx context.Context, _ types.EdKey, kind uint8, _ any, _ func([]byte) error) error {
	if kind == wire.RequestBlocksAfter {
		p.blockRequestCount.Add(1)
	}
	sleepUnlessDone(ctx, 2400*time.Millisecond)
	return wire.ErrUnavailable
}

func TestSlowRecordRequestsDoNotStarveTheFetchOfBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder, position := testchain.New(t, 4, 1, 8), types.NewPlainPosition(5)
		status := wire.Status{Head: types.BlockHeader{Position: position, Height: 5}, FinalizedHorizon: position}
		peer := &distantPeer{fixedStatusPeers: fixedStatusPeers{statuses: []wire.PeerStatus{{Status: status, Member: 1, IsLive: true}}}}
		node := &duplicateRejectingNode{passRecorder{tree: newGenesisChain(t, builder)}}
		syncer := New(node, peer, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler))
		for range 2 {
			syncer.runPass(t.Context(), peer.statuses)
			syncer.fetches.Wait()
		}
		if peer.blockRequestCount.Load() == 0 {
			t.Error("two passes requested only records, expected a request for blocks")
		}
	})
}

// advancingPeer answers with blocks, which go beyond the head of its status.
type advancingPeer struct {
	fixedStatusPeers
	blocks []*types.SignedBlock
}

func (p *advancingPeer) Request(_ context.Context, _ types.EdKey, _ uint8, _ any, receive func([]byte) error) error {
	for _, block := range p.blocks {
		if err := receive(ssz.Encode(block)); err != nil {
			break
		}
	}
	return nil
}

type importingNode struct {
	passRecorder
	nowMs int64
}

func (n *importingNode) GetTimeMs() int64 { return n.nowMs }

func (n *importingNode) ImportFetched(block *types.SignedBlock) error {
	return n.tree.Import(block, 1<<50)
}

func TestSyncingNodeReadsPastAnOldStatusUpToTheTransitLimit(t *testing.T) {
	const announcedSlot, clockSlot = 2, 5
	builder, peer := testchain.New(t, 4, 1, 8), &advancingPeer{}
	node := &importingNode{passRecorder{tree: newGenesisChain(t, builder.Fork())}, builder.Verifier.GetSlotStartMs(clockSlot)}
	for range 12 {
		peer.blocks = append(peer.blocks, builder.Extend(1, state.Candidates{}, nil))
	}
	peer.statuses = []wire.PeerStatus{{Status: wire.Status{Head: peer.blocks[announcedSlot-1].Header}, Member: 1, IsLive: true}}
	syncer := New(node, peer, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler))
	syncer.runPass(t.Context(), peer.statuses)
	syncer.fetches.Wait()
	if slot := node.tree.GetHead().Header.GetSlot(); slot != clockSlot+maxTransitSlots {
		t.Errorf("head slot=%d, expected %d", slot, clockSlot+maxTransitSlots)
	}
}
