package links

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// testNode is a direct port with a manager. It accepts every credential.
type testNode struct {
	*Manager
	hello wire.Hello
	entry wire.PeerEntry

	mutex   sync.Mutex
	origins []*grid.Origin
}

func (n *testNode) GetHello() *wire.Hello                                       { return &n.hello }
func (*testNode) IsBlocked(types.EdKey) bool                                    { return false }
func (*testNode) HandleDuplicate([]byte)                                        {}
func (*testNode) CheckCredential(*wire.SignedCredential, uint8, [32]byte) error { return nil }
func (*testNode) GetLinkState() *wire.LinkState                                 { return &wire.LinkState{CollectorPeriod: 1} }
func (*testNode) HandleLinkFrame(*grid.Origin, uint8, []byte)                   {}

func (n *testNode) ServeDirect(connection *direct.Connection) error {
	_, payload, err := connection.ReadFrame()
	if err != nil {
		return err
	}
	return n.ServeLink(connection, payload)
}

func (n *testNode) OpenLink(origin *grid.Origin) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.origins = append(n.origins, origin)
}

func (n *testNode) CloseLink(origin *grid.Origin) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.origins = slices.DeleteFunc(n.origins, func(other *grid.Origin) bool { return other == origin })
}

func (n *testNode) listOrigins() []*grid.Origin {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.origins)
}

func startNode(t *testing.T, member uint64, client string, stakedMembers ...uint64) *testNode {
	publicKey, key, err := ed25519.GenerateKey(nil)
	testchain.Check(t, err)
	n := &testNode{hello: wire.Hello{Config: types.Config{SlotDurationMs: 60_000, SlotsPerEpoch: 32}, Client: []byte(client), PeerAddress: []byte("unused:1")}}
	n.hello.Credential.Credential.Member = member
	port, err := direct.Listen("127.0.0.1:0", key, types.NewNetwork(n.hello.Config, types.Root{}), n, slog.New(slog.DiscardHandler))
	testchain.Check(t, err)
	t.Cleanup(func() { _ = port.Close() })
	n.hello.DirectAddress = []byte(port.GetAddress())
	n.entry = n.hello.ToPeerEntry(types.EdKey(publicKey))
	n.Manager = New(Parameters{Config: &n.hello.Config, OwnMember: member,
		Book: addressbook.New(n.entry.PublicKey, member, addressbook.Saved{}), Port: port, Handler: n})
	n.SetMembers(stakedMembers)
	go port.Serve()
	go n.Run(t.Context())
	return n
}

func TestTwoClientsOfAMemberAreLinkedAndABannedOneIsReplaced(t *testing.T) {
	dialer := startNode(t, 0, "a")
	for _, client := range []string{"a", "a", "a", "b"} {
		dialer.Book.AddFromHello(startNode(t, 1, client, 1).entry)
	}
	dialer.SetMembers([]uint64{1})
	testchain.WaitUntil(t, "two links are open", func() bool { return len(dialer.listOrigins()) == 2 })
	first := dialer.listOrigins()
	if slices.Equal(first[0].Entry.Client, first[1].Entry.Client) {
		t.Errorf("both links are to client=%s, expected two clients", first[0].Entry.Client)
	}
	first[0].Endpoint.Ban(errors.New("test"))
	testchain.WaitUntil(t, "another node replaces the banned one", func() bool {
		origins := dialer.listOrigins()
		return len(origins) == 2 && !slices.ContainsFunc(origins, func(origin *grid.Origin) bool { return origin.Entry.PublicKey == first[0].Entry.PublicKey })
	})
	dialer.SetMembers(nil)
	if count := len(dialer.listOrigins()); count != 0 {
		t.Errorf("links=%d on a node that is not ready, expected 0", count)
	}
}

func TestOpenLinksAreReplacedOnlyByAStableSelection(t *testing.T) {
	dialer := startNode(t, 0, "a")
	for range foreignLinkCount {
		dialer.Book.AddFromHello(startNode(t, 1, "a", 1).entry)
	}
	dialer.SetMembers([]uint64{1})
	testchain.WaitUntil(t, "two links are open", func() bool { return len(dialer.listOrigins()) == 2 })
	preferred := startNode(t, 1, "b", 1)
	dialer.Book.AddFromHello(preferred.entry)
	dialer.maintainLinks(t.Context())

	dialer.Manager.mutex.Lock()
	if dialer.remotes[preferred.entry.GetID()] != nil {
		t.Error("the new selection was dialled at once")
	}
	dialer.selections[1] = selection{keys: dialer.selections[1].keys, changedAt: time.Now().Add(-dialer.slotDuration)}
	dialer.Manager.mutex.Unlock()
	dialer.StartSlot()
	testchain.WaitUntil(t, "the preferred node has a link", func() bool { return len(preferred.listOrigins()) == 1 })
}

func TestRotationSkipsANodeThatHasBannedTheDialer(t *testing.T) {
	dialer, server := startNode(t, 0, "a"), startNode(t, 1, "a", 1)
	dialer.Book.AddFromHello(server.entry)
	dialer.SetMembers([]uint64{1})
	testchain.WaitUntil(t, "the link is open", func() bool { return len(dialer.listOrigins()) == 1 && len(server.listOrigins()) == 1 })
	server.listOrigins()[0].Endpoint.Ban(errors.New("test"))
	testchain.WaitUntil(t, "the link is closed", func() bool { return len(dialer.listOrigins()) == 0 })
	dialer.Manager.mutex.Lock()
	defer dialer.Manager.mutex.Unlock()
	if entries := dialer.takeNextInRotation(1); len(entries) != 0 {
		t.Errorf("entries=%d in rotation, expected 0", len(entries))
	}
}

func TestLinkOpensBesideIdleConnections(t *testing.T) {
	dialer, server := startNode(t, 0, "a"), startNode(t, 1, "a", 1)
	for range 1100 {
		connection, err := net.Dial("tcp", server.Port.GetAddress())
		testchain.Check(t, err)
		defer connection.Close()
	}
	dialer.Book.AddFromHello(server.entry)
	dialer.SetMembers([]uint64{1})
	testchain.WaitUntil(t, "the link is open", func() bool { return len(dialer.listOrigins()) == 1 })
}

func TestEachReportedAddressOfAKeyIsDialled(t *testing.T) {
	for _, faultyReporter := range []uint64{2, 4} {
		dialer, server := startNode(t, 0, "a"), startNode(t, 1, "a", 1)
		falseEntry := server.entry
		falseEntry.DirectAddress = dialer.entry.DirectAddress
		dialer.Book.AddUnconfirmed(3, []wire.PeerEntry{server.entry})
		dialer.Book.AddUnconfirmed(faultyReporter, []wire.PeerEntry{falseEntry})
		dialer.SetMembers([]uint64{1})
		testchain.WaitUntil(t, "the link is open", func() bool {
			dialer.StartSlot()
			return len(dialer.listOrigins()) == 1
		})
	}
}

func (*testNode) GetSegmentLimit() int { return 1 }
