package signerport

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// timedNode is a ready node of member 1 with one live peer of each other member. The test gives their answers.
type timedNode struct {
	*countingNode
	open map[uint64]func(*types.Time)
}

func (*timedNode) HandleBackingChange()           {}
func (*timedNode) GetPeerClockMs() uint64         { return 0 }
func (*timedNode) GetNodeClock() *types.NodeClock { return new(types.NodeClock) }

func (*timedNode) ListStatuses() []wire.PeerStatus {
	return []wire.PeerStatus{{Key: types.EdKey{0}}, {Key: types.EdKey{2}, Member: 2}, {Key: types.EdKey{3}, Member: 3}}
}

func (n *timedNode) RequestTime(peer types.EdKey, finish func(*types.Time)) {
	n.open[uint64(peer[0])] = finish
}

type fenceFixture struct {
	*testchain.Network
	t    *testing.T
	node *timedNode
	port *Port
}

func newFenceFixture(t *testing.T) *fenceFixture {
	f := &fenceFixture{Network: testchain.New(t, 1, 1), t: t, node: &timedNode{new(countingNode), map[uint64]func(*types.Time){}}}
	f.Clock.Set(f.GetSlotStart(clockSlot))
	f.port = New(f.OpenChain(new(memstore.Store), chain.Options{}), f.Clock, f.node, 1, slog.New(slog.DiscardHandler))
	return f
}

func (f *fenceFixture) attachSigner() (*Session, *recordingConnection) {
	session, connection, err := attachSigner(f.port, 1)
	if err != nil {
		f.t.Fatal(err)
	}
	f.port.Step()
	return session, connection
}

func (f *fenceFixture) answerTimeRequest(member uint64, slot int64) {
	f.node.open[member](&types.Time{TimeMs: uint64(f.GetSlotStart(slot).UnixMilli())})
}

func (f *fenceFixture) expectAnswered(connection *recordingConnection, slot int64, expected bool) {
	f.t.Helper()
	f.Clock.StepTo(f.GetSlotStart(slot))
	f.port.Step()
	if actual := slices.Contains(connection.kinds, direct.KindPeersAnswered); actual != expected {
		f.t.Fatalf("SERVE-12: is_answered=%t at clock_slot=%d, expected %t", actual, slot, expected)
	}
}

// Bug 706: the signer's earlier process may have signed up to the peers' slot, which this node's clock has yet to reach.
func TestSignerWaitsUntilASlowClockReachesThePeersTime(t *testing.T) {
	f := newFenceFixture(t)
	_, connection := f.attachSigner()
	f.answerTimeRequest(0, clockSlot+8)
	f.answerTimeRequest(2, clockSlot+1000) // Member 3 never answers.
	f.expectAnswered(connection, clockSlot+7, false)
	f.expectAnswered(connection, clockSlot+8, true)
}

func TestSignerWaitsWithoutATimeoutForOverAThirdOfTheStake(t *testing.T) {
	f := newFenceFixture(t)
	_, connection := f.attachSigner()
	f.node.open[0](nil)
	f.expectAnswered(connection, clockSlot+1000, false)
	f.answerTimeRequest(0, clockSlot)
	f.expectAnswered(connection, clockSlot+1000, true)
}

func TestRequestFromBeforeTheAttachDoesNotCount(t *testing.T) {
	f := newFenceFixture(t)
	_, first := f.attachSigner()
	_, second := f.attachSigner()
	f.answerTimeRequest(0, clockSlot)
	f.expectAnswered(first, clockSlot, true)
	f.expectAnswered(second, clockSlot, false)
	f.answerTimeRequest(0, clockSlot)
	f.expectAnswered(second, clockSlot, true)
}

func TestSignerWaitsForTheHighestBlockOfAnyBranch(t *testing.T) {
	f := newFenceFixture(t)
	head := f.ExtendChain(f.Genesis, 1, types.BlockBody{})
	f.ImportBlocks(f.port.chain, head, f.ExtendChain(head, 2, types.BlockBody{}), f.ExtendChain(f.Genesis, clockSlot+5, types.BlockBody{}))
	f.Clock.StepTo(f.GetSlotStart(clockSlot))
	_, connection := f.attachSigner()
	f.answerTimeRequest(0, clockSlot)
	f.expectAnswered(connection, clockSlot+4, false)
	f.expectAnswered(connection, clockSlot+5, true)
}

// Bug 207: the member's signers go on voting through other nodes.
func TestNodeIsBackedOnlyByARecentSignerThatIsNotAhead(t *testing.T) {
	f := newFenceFixture(t)
	if f.port.IsBacked() {
		t.Fatal("SYNC-BACKING-1: is_backed=true without a signer")
	}
	session, _ := f.attachSigner()
	for _, test := range []struct {
		lockSlot, headSlot uint64
		ageSlots           float64
		expected           bool
	}{{2, 2, 2, true}, {3, 0, 0, false}, {0, 3, 0, false}, {0, 0, 2.1, false}} {
		status := &types.SignerStatus{Lock: types.NewSlotPosition(test.lockSlot), Head: types.NewSlotPosition(test.headSlot)}
		_, err := session.HandleFrame(direct.KindSignerStatus, types.Encode(status))
		f.Clock.Set(f.Clock.Now().Add(time.Duration(test.ageSlots * float64(f.GetDuration(1)))))
		if actual := f.port.IsBacked(); err != nil || actual != test.expected {
			t.Errorf("SYNC-BACKING-1: %+v gives is_backed=%t and error=%v", test, actual, err)
		}
	}
}
