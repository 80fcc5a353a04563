package direct

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// linkerTest is a ready node of member 0 without loops.
type linkerTest struct {
	core.Environment
	*Server
	t       *testing.T
	network *fixture.Network
	// address has a listener that never answers.
	address []byte
}

func (*linkerTest) GetPeerSources() (hasBootNode, hasBookEntry bool) { return false, false }
func (*linkerTest) SetVoteTimer(time.Duration)                       {}
func (*linkerTest) BanOrigin(grid.Origin, error)                     {}
func (*linkerTest) OnVoteActions(*grid.Actions)                      {}

func newLinkerTest(t *testing.T) *linkerTest {
	config := fixture.NewConfig()
	config.SlotDurationMs = 60_000 // No dial times out, and no backoff ends.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	fixture.CheckError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	l := &linkerTest{t: t, network: fixture.NewNetwork(t, config, 1), address: []byte(listener.Addr().String())}
	opened := l.network.OpenChain(t, vfs.NewMem(), chain.Options{})
	own := &identity.Identity{Options: identity.Options{Chain: opened.Reader, PrivateKey: l.network.GetKey("node", 0), AdvertiseHost: "127.0.0.1"}}
	l.Server, err = Listen(Options{
		Core: core.New(core.Options{Chain: opened, Environment: l, IsSyncAssumed: true}), Identity: own, Book: addressbook.New(own.PublicKey, 0, nil),
		Logger: slog.New(slog.DiscardHandler), Faults: new(faults.Injector), ListenAddress: "127.0.0.1:0",
	})
	fixture.CheckError(t, err)
	fixture.CheckError(t, l.listener.Close())
	l.Core.Sync.NextTask()
	return l
}

// runFailingDials returns the nodes that one step of the linker dials, after those dials have failed.
func (l *linkerTest) runFailingDials() map[grid.Origin]bool {
	listDials := func() map[grid.Origin]bool {
		l.Links.mutex.Lock()
		defer l.Links.mutex.Unlock()
		return maps.Clone(l.Links.dialing)
	}
	ctx, cancel := context.WithCancel(l.t.Context())
	l.Links.adjustLinks(ctx)
	dials := listDials()
	cancel()
	if !wake.WaitUntil(&l.Links.changed, time.Minute, func() bool { return len(listDials()) == 0 }) {
		l.t.Fatal("a cancelled dial is still open")
	}
	return dials
}

// GRID-LINK-1 item 2: member 2 chooses false keys of member 1 that sort before the true one.
func TestFalseKeysOfOneReporterDelayALinkByOneDial(t *testing.T) {
	l, expected := newLinkerTest(t), grid.Origin{Key: types.EdKey{1}, Member: 1}
	computeRank := func(key types.EdKey) []byte {
		rank := sha256.Sum256(slices.Concat(l.Identity.PublicKey[:], key[:]))
		return rank[:]
	}
	report := func(key types.EdKey, reporter uint64) {
		l.Book.AddUnconfirmed(wire.PeerEntry{PublicKey: key, Member: 1, PeerAddress: l.address, DirectAddress: l.address}, reporter)
	}
	for index := range 256 {
		if key := (types.EdKey{2, byte(index)}); slices.Compare(computeRank(key), computeRank(expected.Key)) < 0 {
			report(key, 2)
		}
	}
	report(expected.Key, 3)
	failedCount := 0
	for failedCount < 256 && !l.runFailingDials()[expected] {
		failedCount++
	}
	if failedCount != 1 {
		t.Fatalf("%d dials failed before that of the true key, expected 1", failedCount)
	}
}

// NET-PEERS-1 step 2: member 2 reports a new false address before each dial.
func TestFalseAddressOfOneReporterDoesNotHideAnothers(t *testing.T) {
	for _, reporter := range []uint64{1, 3} {
		l := newLinkerTest(t)
		entry := wire.PeerEntry{PublicKey: types.EdKey{1}, Member: 1, PeerAddress: l.address, DirectAddress: l.address}
		l.Book.AddUnconfirmed(entry, reporter)
		var dialledAddresses []string
		for index := range 2 {
			entry.PeerAddress = []byte{'0' + byte(index)}
			l.Book.AddUnconfirmed(entry, 2)
			dialledAddresses = append(dialledAddresses, string(l.Links.listDialableEntries(1)[0].PeerAddress))
			l.runFailingDials()
			l.Links.policy.resetBackoff(getEntryOrigin(&entry))
		}
		if !slices.Contains(dialledAddresses, string(l.address)) {
			t.Errorf("dialled addresses=%q, expected reporter=%d's %s among them", dialledAddresses, reporter, l.address)
		}
	}
}

// GRID-LINK-1 item 3.
func TestNodeWithoutInboundLinksDialsTheNodesOfRoutes(t *testing.T) {
	for _, hasInboundLink := range []bool{false, true} {
		l, named := newLinkerTest(t), grid.Origin{Key: types.EdKey{1}, Member: 1}
		l.Links.links[types.EdKey{2}] = &link{member: 2, connections: []*connection{{isOutbound: !hasInboundLink}}}
		route := wire.Route{GroupID: 1, Slot: 1, Nodes: []wire.RouteNode{{PublicKey: named.Key, DirectAddress: l.address}}}
		signature := fixture.SignAsGroup(1, l.network.Rules.Domains.Route.ComputeMessage(ssz.Root(&route)))
		fixture.CheckError(t, l.Core.Gossip.Routes.AddWithoutProposerCheck(&wire.SignedRoute{Route: route, Signature: signature}))
		if isDialled := l.runFailingDials()[named]; isDialled == hasInboundLink {
			t.Errorf("is_dialled=%t with has_inbound_link=%t, expected them to differ", isDialled, hasInboundLink)
		}
		if l.runFailingDials()[named] {
			t.Error("the node was dialled during its backoff")
		}
	}
}
