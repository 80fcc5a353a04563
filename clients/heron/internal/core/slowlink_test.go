package core

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// fullFrameSteps is a frame of 3.2 MB in units of wire.MinProgressBytes.
	fullFrameSteps = 100
	// slowStepDuration is the time for wire.MinProgressBytes at 2 Mbit/s.
	slowStepDuration = 131 * time.Millisecond
)

// slowLinkNode receives each frame of slowKind as fullFrameSteps over a modelled link, in the virtual time of synctest.
type slowLinkNode struct {
	stallingNode
	slowKind byte
	// getStepDuration returns the time that a peer's uplink needs for one step.
	getStepDuration func(peerIndex byte) time.Duration
	// All responses share the downlink, which needs downlinkStepDuration for one step.
	downlink                chan struct{}
	downlinkStepDuration    time.Duration
	stepCount, requestCount atomic.Int64
}

func newSlowLinkNode(t *testing.T, network *fixture.Network, slowKind byte, peers ...*testNode) *slowLinkNode {
	n := &slowLinkNode{slowKind: slowKind, downlink: make(chan struct{}, 1), getStepDuration: func(byte) time.Duration { return time.Millisecond }}
	n.testNode = &testNode{network: network, peers: peers}
	n.Core = New(Options{Chain: network.OpenChain(t, vfs.NewMem(), chain.Options{}), Environment: n})
	return n
}

func (n *slowLinkNode) Request(ctx context.Context, peer types.EdKey, request wire.Frame, handle func([]byte) error) error {
	if request.Kind == n.slowKind {
		n.requestCount.Add(1)
	}
	return n.testNode.Request(ctx, peer, request, func(data []byte) error {
		for step := 0; request.Kind == n.slowKind && step < fullFrameSteps; step++ {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(n.getStepDuration(peer[0])):
			}
			n.downlink <- struct{}{}
			time.Sleep(n.downlinkStepDuration)
			<-n.downlink
			n.stepCount.Add(1)
			wire.ReportProgress(ctx)
		}
		return handle(data)
	})
}

// setSlowFirstPeer gives peer 0 an uplink of 2 Mbit/s.
func (n *slowLinkNode) setSlowFirstPeer() {
	n.getStepDuration = func(peerIndex byte) time.Duration {
		if peerIndex == 0 {
			return slowStepDuration
		}
		return time.Millisecond
	}
}

func (n *slowLinkNode) announcePeer(index byte) {
	n.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{index}, Member: uint64(index)}, n.peers[index].BuildStatus())
}

// checkJoinThroughFirstPeer starts a join with peer 0 alone, announces the others 2 s later, and expects a checkpoint by 5 s.
func (n *slowLinkNode) checkJoinThroughFirstPeer(t *testing.T) {
	t.Helper()
	n.setSlowFirstPeer()
	n.announcePeer(0)
	defer time.AfterFunc(2*time.Second, func() {
		for index := 1; index < len(n.peers); index++ {
			n.announcePeer(byte(index))
		}
	}).Stop()
	startedAt := time.Now()
	task, _ := n.Sync.NextTask()
	n.Sync.CompleteTask(task, n.Fetcher.RunTask(t.Context(), task))
	if elapsed, slot := time.Since(startedAt), n.Chain.GetView().Finalized.Header.GetSlot(); elapsed > 5*time.Second || slot == 0 {
		t.Fatalf("finalized slot=%d after %s, expected a checkpoint from the fast peers within 5s", slot, elapsed)
	}
}

// SYNC-FETCH-3, step 6: the anchor block, and the blocks of the backfill.
func TestSlowDownlinkCarriesAboutOneCopyOfABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
		blocks := network.ExtendChain(network.Genesis, 21, true)
		server := newTestNode(t, network, chain.Options{}, blocks)
		n := newSlowLinkNode(t, network, wire.RequestAncestors, server, server, server, server)
		n.downlinkStepDuration = slowStepDuration
		checkStepCount := func(blockCount uint64) {
			t.Helper()
			if actual, limit := n.stepCount.Swap(0), int64(blockCount)*fullFrameSteps*5/4; actual == 0 || actual > limit {
				t.Fatalf("%d blocks took %d steps of the link, expected 1 to %d", blockCount, actual, limit)
			}
		}
		n.runUntilSettled()
		n.checkStateAndHead(t, syncer.Ready, blocks[20])
		checkStepCount(1)
		if count := n.requestCount.Load(); count != 2 {
			t.Fatalf("the anchor block was requested %d times, expected 2: the first request, and the one that step 5 requires", count)
		}
		missingCount := n.Chain.GetView().GetEarliestSlot()
		n.runBackfill()
		checkStepCount(missingCount - n.Chain.GetView().GetEarliestSlot())
	})
}

func TestAnchorBlockIsRequestedFromPeersThatConnectLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
		server := newTestNode(t, network, chain.Options{}, network.ExtendChain(network.Genesis, 21, true))
		newSlowLinkNode(t, network, wire.RequestAncestors, server, server).checkJoinThroughFirstPeer(t)
	})
}

func TestChunksAreRequestedFromPeersThatConnectLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
		server := newTestNode(t, network, chain.Options{}, network.ExtendChain(network.Genesis, 21, true, network.MakeTransfers(1, nil, 1, 5)...))
		newSlowLinkNode(t, network, wire.RequestChunks, server, server).checkJoinThroughFirstPeer(t)
	})
}

// SYNC-FETCH-3, step 6: a cancelled request has used the link for nothing.
func TestLaterPeersCancelNoChunksOnASlowDownlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
		server := newTestNode(t, network, chain.Options{}, network.ExtendChain(network.Genesis, 21, true, network.MakeTransfers(1, nil, 1, 5)...))
		var stepCounts []int64
		for _, laterPeerCount := range []byte{0, 3} {
			n := newSlowLinkNode(t, network, wire.RequestChunks, server, server, server, server)
			n.downlinkStepDuration = slowStepDuration
			n.announcePeer(0)
			for index := range laterPeerCount {
				time.AfterFunc(time.Duration(index+1)*4*time.Second, func() { n.announcePeer(index + 1) })
			}
			task, _ := n.Sync.NextTask()
			n.Sync.CompleteTask(task, n.Fetcher.RunTask(t.Context(), task))
			if n.Chain.GetView().Finalized.Header.GetSlot() == 0 {
				t.Fatalf("no checkpoint with %d later peers", laterPeerCount)
			}
			stepCounts = append(stepCounts, n.stepCount.Load())
		}
		t.Log(stepCounts)
		if 4*stepCounts[1] > 5*stepCounts[0] {
			t.Fatalf("the link carried %d steps with later peers, expected at most a quarter more than the %d without", stepCounts[1], stepCounts[0])
		}
	})
}

// SYNC-FETCH-3, step 6: only the slow peer has the block and the state of its anchor.
func TestSlowDownloadChangesToALaterAnchor(t *testing.T) {
	for name, kind := range map[string]byte{"block": wire.RequestAncestors, "chunks": wire.RequestChunks} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
				blocks := network.ExtendChain(network.Genesis, 61, true, network.MakeTransfers(1, nil, 1, 5)...)
				outdated, current := newTestNode(t, network, chain.Options{}, blocks[:21]), newTestNode(t, network, chain.Options{RetainEpochs: 1}, blocks)
				n := newSlowLinkNode(t, network, kind, outdated, current)
				n.checkJoinThroughFirstPeer(t)
				if actual, expected := n.Chain.GetView().Finalized.Root, current.Chain.GetView().Checkpoint.Root; actual != expected {
					t.Fatalf("finalized root=%s, expected the later checkpoint %s", actual, expected)
				}
			})
		})
	}
}

// NODE-STORE-3: the block takes longer than the repair's timeout, and is too recent for the backfill.
func TestDamagedBlockIsRepairedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
		blocks := network.ExtendChain(network.Genesis, 5, true, network.MakeTransfers(1, nil, 1, 5)...)
		n := newSlowLinkNode(t, network, wire.RequestAncestors, newTestNode(t, network, chain.Options{}, blocks))
		n.downlinkStepDuration = n.Config.Slots(20) / fullFrameSteps
		fixture.ImportBlocks(t, n.Chain, blocks...)
		database := n.Chain.Store
		zeroFirstBlock(t, database)
		readBlock := func() error {
			_, err := database.ReadBlock(database.GetEntry(blocks[0].Root))
			return err
		}
		if readBlock() == nil {
			t.Fatal("the block is readable, expected damage")
		}
		for attempt := 0; !database.IsBlockUnavailable(blocks[0].Root); attempt++ {
			if attempt == 2 {
				t.Fatal("the block is not marked as unavailable after two timeouts")
			}
			n.runSlots(9)
			n.Fetcher.RepairBlocks(t.Context(), attempt)
		}
		n.Fetcher.RepairBlocks(t.Context(), 0)
		if err := readBlock(); err != nil {
			t.Fatalf("error=%v for the block, expected a repair", err)
		}
	})
}
