package signerport

import (
	"log/slog"
	"maps"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// stubNode supports only what Attach and ListSubnets need.
type stubNode struct {
	Node
	port  *Port
	state syncer.State
}

func (n *stubNode) GetState() syncer.State { return n.state }
func (n *stubNode) GetPeerClockMs() uint64 { return 0 }
func (n *stubNode) UpdateSubscriptions()   { n.port.ListSubnets() }

// TestDivergedNodeAddsNoSubnet uses group 0, which is in subnet 0, and group 1, which is in subnet 1.
func TestDivergedNodeAddsNoSubnet(t *testing.T) {
	network, node := testchain.New(t, 1, 1), &stubNode{state: syncer.Ready}
	blockChain := network.Open(new(memstore.Store), chain.Options{})
	node.port = New(blockChain, network.Clock, node, slog.New(slog.DiscardHandler))
	attachSigner := func(groupID uint64) *Session {
		t.Helper()
		session, err := node.port.Attach(types.Encode(&types.Attach{GroupID: groupID}), func(uint8, ...[]byte) {})
		if err != nil {
			t.Fatal(err)
		}
		return session
	}
	expectSubnets := func(step string, expected ...uint64) {
		t.Helper()
		if subnets := slices.Sorted(maps.Keys(node.port.ListSubnets())); !slices.Equal(subnets, expected) {
			t.Fatalf("%s: subnets=%v, expected %v", step, subnets, expected)
		}
	}
	advanceClock := func(slotCount float64) {
		network.Clock.Set(network.Clock.Now().Add(blockChain.Network.GetDuration(slotCount)))
	}

	attachSigner(0)
	node.state = syncer.Diverged
	attachSigner(1).Detach()
	expectSubnets("a signer attached and detached while diverged", 0)
	refused := attachSigner(1)
	advanceClock(2 * subnetHoldoffSlots)
	expectSubnets("both signers stayed attached while diverged", 0)

	node.state = syncer.Ready
	expectSubnets("ready again", 0, 1)
	refused.Detach()
	advanceClock(subnetHoldoffSlots)
	expectSubnets("within the holdoff", 0, 1)
	advanceClock(1)
	expectSubnets("after the holdoff", 0)
}
