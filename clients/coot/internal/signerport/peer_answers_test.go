package signerport

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// pingedNode is a syncing node whose pings the test finishes.
type pingedNode struct {
	*countingNode
	pings []func(bool)
}

func (*pingedNode) GetState() syncer.State         { return syncer.Syncing }
func (*pingedNode) GetPeerClockMs() uint64         { return 0 }
func (*pingedNode) GetNodeClock() *types.NodeClock { return new(types.NodeClock) }
func (n *pingedNode) PingPeers(finish func(bool))  { n.pings = append(n.pings, finish) }

func TestPeersAnsweredNeedsRequestsFromAfterAttach(t *testing.T) {
	port, counting := newPort(t)
	node := &pingedNode{countingNode: counting}
	port.node = node
	attach := func() *recordingConnection {
		_, connection, err := attachSigner(port, 1)
		if err != nil {
			t.Fatal(err)
		}
		port.Step()
		return connection
	}
	status := []uint8{direct.KindNodeClock, direct.KindNodeStatus}
	answered := slices.Concat(status, status, []uint8{direct.KindPeersAnswered})
	expectKinds := func(connection *recordingConnection, expected []uint8, pingCount int) {
		t.Helper()
		port.Step()
		if !slices.Equal(connection.kinds, expected) || len(node.pings) != pingCount {
			t.Fatalf("SERVE-12: kinds=%v ping_count=%d, expected %v and %d", connection.kinds, len(node.pings), expected, pingCount)
		}
	}
	first, second, third := attach(), attach(), attach()
	expectKinds(first, status, 1)
	node.pings[0](true)
	expectKinds(first, answered, 2)
	expectKinds(second, status, 2)
	node.pings[1](true)
	for _, connection := range []*recordingConnection{first, second, third} {
		expectKinds(connection, answered, 2)
	}
	timedOut := attach()
	node.pings[2](false)
	expectKinds(timedOut, status, 3)
}
