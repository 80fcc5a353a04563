package core

import (
	"bytes"
	"os"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// fenceTest is a ready node of member 0 with a peer of each of members 1 to 5. It needs the answers of two of them.
type fenceTest struct {
	*testNode
	t *testing.T
}

func newFenceTest(t *testing.T) fenceTest {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 6, GroupCount: 6, AccountCount: 1, Version: 3})
	blocks := network.ExtendChain(network.Genesis, 2, true)
	var peers []*testNode
	for range 5 {
		peers = append(peers, newTestNode(t, network, chain.Options{}, blocks))
	}
	f := fenceTest{newTestNode(t, network, chain.Options{}, blocks, peers...), t}
	f.advanceSlots(0)
	f.checkStateAndHead(t, syncer.Ready, blocks[1])
	return f
}

// advanceSlots moves the clock, and delivers a status of each peer.
func (f fenceTest) advanceSlots(slotCount int) {
	f.network.Clock.Advance(f.Config.Slots(slotCount))
	for index, peer := range f.peers {
		f.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{byte(index)}, Member: uint64(index + 1)}, peer.BuildStatus())
	}
	f.Sync.Tick()
	f.runTasks()
}

// runRequests runs the due requests to the first count peers, and leaves the others open.
func (f fenceTest) runRequests(count int) {
	requests := f.Fence.TakeDueRequests()
	for _, request := range requests[:min(count, len(requests))] {
		request(f.t.Context())
	}
}

func (f fenceTest) checkPeersAnswered(signer *testSigner, expectedCount int) {
	f.t.Helper()
	f.Signers.UpdateSigners()
	if count := bytes.Count(signer.kinds, []byte{wire.KindPeersAnswered}); count != expectedCount {
		f.t.Fatalf("the signer has received PeersAnswered %d times, expected %d", count, expectedCount)
	}
}

// Bug 706: a disconnection, a timeout or an error used to count as an answer.
func TestFenceCountsOnlyAnswers(t *testing.T) {
	f := newFenceTest(t)
	signer := attachSigner(t, f.testNode, 0, 0)
	for index, err := range []error{nil, wire.ErrDisconnected, os.ErrDeadlineExceeded, wire.ErrServerError, wire.ErrUnavailable} {
		f.peers[index].requestError = err
	}
	for range 8 {
		f.runRequests(5)
		f.checkPeersAnswered(signer, 0)
		f.advanceSlots(1)
	}
	f.peers[1].requestError = newInvalidRequestError("an earlier release lacks the request")
	f.runRequests(5)
	f.checkPeersAnswered(signer, 1)
	f.checkPeersAnswered(signer, 1)
}

func TestHungPeersDoNotDelayTheFence(t *testing.T) {
	f := newFenceTest(t)
	signer := attachSigner(t, f.testNode, 0, 0)
	f.runRequests(2)
	f.checkPeersAnswered(signer, 1)
	if expected := []byte{wire.KindNodeClock, wire.KindNodeStatus, wire.KindPeersAnswered}; !bytes.Contains(signer.kinds, expected) {
		t.Fatalf("kinds=%v, expected them to include %v", signer.kinds, expected)
	}
}

func TestAnswerToARequestFromBeforeTheAttachDoesNotCount(t *testing.T) {
	f := newFenceTest(t)
	early := attachSigner(t, f.testNode, 0, 0)
	requests := f.Fence.TakeDueRequests()
	late := attachSigner(t, f.testNode, 0, 0)
	for _, request := range requests {
		request(t.Context())
	}
	f.checkPeersAnswered(early, 1)
	f.checkPeersAnswered(late, 0)
	f.runRequests(5)
	f.checkPeersAnswered(late, 1)
}

// Bug 706: every clock has stepped back by 3 slots, and only a side branch of the peers shows the later slot.
func TestFenceWaitsUntilTheClockReachesThePeersHighestBlock(t *testing.T) {
	f := newFenceTest(t)
	nowMs := f.network.Clock.UnixMs
	side := f.network.ProposeBlock(f.network.Genesis, 5, transition.Proposal{})
	for _, peer := range f.peers {
		fixture.ImportBlocks(t, peer.Chain, side)
	}
	f.network.Clock.UnixMs = nowMs
	signer := attachSigner(t, f.testNode, 0, 0)
	for range 3 {
		f.runRequests(5)
		f.checkPeersAnswered(signer, 0)
		f.advanceSlots(1)
	}
	f.checkPeersAnswered(signer, 1)
}

// Bugs 207, 401 and 538: the node's signer votes through other nodes, which this one cannot reach.
func TestNodeIsBackedOnlyWhileItsSignerSeesNothingLater(t *testing.T) {
	f := newFenceTest(t)
	if f.Signers.IsBacked() {
		t.Fatal("the node is backed without a signer")
	}
	signer := attachSigner(t, f.testNode, 0, 0)
	for _, test := range []struct {
		lockSlot, headSlot uint64
		ageSlots           int
		isExpected         bool
	}{{3, 4, 2, true}, {4, 4, 0, false}, {3, 5, 0, false}, {1, 2, 3, false}} {
		status := &wire.SignerStatus{LockPosition: types.NewSlotEnd(test.lockSlot), HeadPosition: types.NewSlotEnd(test.headSlot)}
		_, err := signer.HandleFrame(wire.KindSignerStatus, ssz.Marshal(status))
		fixture.CheckError(t, err)
		f.advanceSlots(test.ageSlots)
		if f.Signers.IsBacked() != test.isExpected {
			t.Errorf("IsBacked=%t for %+v", !test.isExpected, test)
		}
	}
}
