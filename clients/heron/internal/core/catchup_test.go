package core

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
)

// runCatchUp makes a node with 8 blocks and 2 queued transfers fetch a branch of 16 blocks, and calls
// checkMidway after the third of them.
func runCatchUp(t *testing.T, checkMidway func(n *testNode, minority []*fixture.Node, lastFetched *fixture.Node)) *testNode {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	minority := network.ExtendChain(network.Genesis, 8, false)
	majority := network.ExtendChain(network.Genesis, 16, false, network.MakeTransfers(2, nil, 1, 5)...)
	n := newTestNode(t, network, chain.Options{}, minority, newTestNode(t, network, chain.Options{}, majority))
	n.Pool.Submit(network.MakeTransfers(1, nil, 2, 5))
	frameCount := 0
	n.onResponseFrame = func() {
		frameCount++
		if frameCount == 3 {
			checkMidway(n, minority, majority[2])
		}
	}
	n.runSlots(1)
	if head := n.Chain.GetView().Head; head.Root != majority[15].Root || frameCount != len(majority) {
		t.Fatalf("head slot=%d after %d frames, expected 16 and 16", head.Header.Position, frameCount)
	}
	return n
}

func checkBuiltTransferCount(t *testing.T, n *testNode, expectedCount int) {
	t.Helper()
	slot := uint64(n.Chain.GetClockSlot()) + 1
	groupID := n.Chain.GetView().HeadState.GetSchedule().GetProposer(n.network.Genesis.Root, slot)
	block := n.Builder.buildInitialBlock(slot, groupID)
	if len(block.Body.Transfers) != expectedCount {
		t.Fatalf("the built block has %d transfers, expected %d", len(block.Body.Transfers), expectedCount)
	}
}

func TestCatchUpEmptiesBuiltBlocksButSkipsNoImport(t *testing.T) {
	n := runCatchUp(t, func(n *testNode, minority []*fixture.Node, _ *fixture.Node) {
		gossiped := n.network.ProposeBlock(minority[7], 9, transition.Proposal{})
		checkBuiltTransferCount(t, n, 0)
		n.ImportAccepted(gossiped.Block)
		if n.Chain.IsMissing(gossiped.Root) {
			t.Fatal("a block that outranks the head was skipped for an unverified announcement")
		}
		n.network.Clock.Advance(n.Config.Slots(1))
		checkBuiltTransferCount(t, n, 2)
	})
	checkBuiltTransferCount(t, n, 2)
}

func TestForksDoNotEvictTheStateOfAFetchedBranch(t *testing.T) {
	runCatchUp(t, func(n *testNode, minority []*fixture.Node, lastFetched *fixture.Node) {
		for slot := uint64(9); slot <= 11; slot++ {
			fixture.ImportBlocks(t, n.Chain, n.network.ProposeBlock(minority[7], slot, transition.Proposal{}))
		}
		checkStateIsCached(t, n, lastFetched)
	})
}

func checkStateIsCached(t *testing.T, n *testNode, lastFetched *fixture.Node) {
	t.Helper()
	source := n.Chain.States.OpenState(n.Chain.FindInTree(lastFetched.Root))
	if source == nil {
		t.Fatal("the latest fetched block's state was evicted, so its child needs a replay")
	}
	source.Close()
}

// A node that is short of CPU time imports several blocks of its own branch between two of a fetch.
func TestGrowthOfTheHeadDoesNotEvictTheStateOfAFetchedBranch(t *testing.T) {
	runCatchUp(t, func(n *testNode, minority []*fixture.Node, lastFetched *fixture.Node) {
		fixture.ImportBlocks(t, n.Chain, n.network.ExtendChain(minority[7], 6, false)...)
		checkStateIsCached(t, n, lastFetched)
	})
}

// Its gossip is late too, so it also fetches the recent blocks of its own side.
func TestOtherFetchesDoNotEvictTheStateOfAnOlderFetchedBranch(t *testing.T) {
	runCatchUp(t, func(n *testNode, minority []*fixture.Node, lastFetched *fixture.Node) {
		for slot := uint64(9); slot <= 11; slot++ {
			block := n.network.ProposeBlock(minority[7], slot, transition.Proposal{})
			fixture.ImportBlocks(t, n.Chain, block)
			n.Chain.States.KeepFetched(block.Root)
		}
		checkStateIsCached(t, n, lastFetched)
	})
}

func TestProofThatIsAnnouncedDuringAFetchIsRequestedAtOnce(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	blocks := network.ExtendChain(network.Genesis, 2, true)
	peer := newTestNode(t, network, chain.Options{}, blocks)
	n := newTestNode(t, network, chain.Options{}, blocks, peer)
	n.runSlots(1)
	later := network.ExtendChain(blocks[1], 4, false)
	fixture.ImportBlocks(t, peer.Chain, later...)
	announce := func() { n.Sync.RecordStatus(syncer.Peer{}, peer.BuildStatus()) }
	announce()
	hadWaitingProof := false
	n.onResponseFrame = func() {
		hadWaitingProof = hadWaitingProof || n.Chain.GetView().Waiting != nil
		peer.Chain.AddCertificate(network.MakeBlockProof(later[3]), later[3].State.Committee)
		announce()
	}
	network.Clock.Advance(n.Config.Slots(1) / 2)
	n.runTasks()
	if !hadWaitingProof {
		t.Fatal("the node had no proof until the fetch of blocks had ended")
	}
}
