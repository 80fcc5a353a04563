package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/p2p"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// idlePorts implements every port for a node without a network.
type idlePorts struct{}

func (idlePorts) HasBootNodes() bool                    { return false }
func (idlePorts) ListStatuses() []wire.PeerStatus       { return nil }
func (idlePorts) ListSilentStatuses() []wire.PeerStatus { return nil }
func (idlePorts) PenalizePeer(types.EdKey, int, error)  {}

func (idlePorts) Start() error                 { return nil }
func (idlePorts) Close() error                 { return nil }
func (idlePorts) SetSubscribed(bool) error     { return nil }
func (idlePorts) Publish(string, []byte) error { return nil }
func (idlePorts) BroadcastStatus()             {}
func (idlePorts) SendStatusInRotation()        {}
func (idlePorts) SendMissingStatuses()         {}
func (idlePorts) GetLastBroadcast() time.Time  { return time.Time{} }
func (idlePorts) CountLivePeers() int          { return 0 }
func (idlePorts) CheckPeers(bool, int64)       {}
func (idlePorts) RequestDials(p2p.DialDemand)  {}
func (idlePorts) ListPeers() []p2p.PeerSummary { return nil }
func (idlePorts) GetPeerID() string            { return "" }
func (idlePorts) CountTopics() int             { return 0 }
func (idlePorts) CountBans() int               { return 0 }

func (idlePorts) StartAssembly(*types.BlockManifest, types.Transfers)       {}
func (idlePorts) StopPartRequests(types.Root)                               {}
func (idlePorts) GetSyncDelay(types.Root) time.Duration                     { return 0 }
func (idlePorts) ListAssembling() []types.BlockHeader                       { return nil }
func (idlePorts) FindGrowingPosition(time.Time) types.Position              { return types.Position{} }
func (idlePorts) StartPreview(*wire.Preview, types.Transfers, []types.Root) {}
func (idlePorts) ExpirePreviews(uint64, int64)                              {}
func (idlePorts) FindPart(types.Root) (types.Transfers, []types.Root)       { return nil, nil }
func (idlePorts) MeasureAssemblies(int) (size, limit int)                   { return 0, 0 }

func (idlePorts) Serve()                                     {}
func (idlePorts) CheckConnections(bool, int64)               {}
func (idlePorts) Run(context.Context)                        {}
func (idlePorts) Wake()                                      {}
func (idlePorts) SetMembers([]uint64)                        {}
func (idlePorts) AddRouteNodes(uint64, []wire.RouteNode)     {}
func (idlePorts) StartSlot() *wire.PeerEntry                 { return nil }
func (idlePorts) ServeLink(*direct.Connection, []byte) error { return nil }
func (idlePorts) SetNodes(_, _ []wire.RouteNode)             {}
func (idlePorts) Send([]wire.RouteNode, *pool.Plan)          {}
func (idlePorts) RequestParts(wire.RouteNode, *wire.PartSet) {}

func (idlePorts) HasOnlyOutboundForeignLinks() bool { return false }

func (idlePorts) Dial(context.Context, wire.RouteNode) (*direct.Connection, error) {
	return nil, wire.ErrNotConnected
}

func (idlePorts) Request(context.Context, types.EdKey, uint8, any, func([]byte) error) error {
	return wire.ErrUnavailable
}

// fixture is a syncing node of member 0 with real stores, no network and a clock that the test sets.
type fixture struct {
	*Node
	builder   *testchain.Builder
	clockSlot atomic.Int64
	// clockOrigin, unless it is nil, is when clockSlot started. The clock then runs.
	clockOrigin atomic.Pointer[time.Time]
}

func newFixture(t testing.TB, clockSlot int64, edits ...func(*types.Genesis)) *fixture {
	return openFixture(t, clockSlot, testchain.New(t, 4, 1, 8, edits...))
}

func openFixture(t testing.TB, clockSlot int64, builder *testchain.Builder) *fixture {
	f := &fixture{builder: builder}
	testchain.Check(t, f.openNode(t, f.builder.WriteOptions(t.TempDir()))) // In slot 0, which writes no synced marker.
	f.clockSlot.Store(clockSlot)
	f.lastTickSlot.Store(clockSlot)
	t.Cleanup(func() { testchain.Check(t, f.Close()) })
	return f
}

func (f *fixture) openNode(t testing.TB, settings *options.Options) (err error) {
	f.Node, err = Open(t.Context(), Parameters{
		Options: settings, Faults: new(faults.Injector), Logger: slog.New(slog.DiscardHandler), Exit: func(err error) { panic(err) },
		Clock: f.readClockMs,
		OpenPorts: func(*Node, []wire.PeerEntry) (Ports, error) {
			return Ports{idlePorts{}, idlePorts{}, idlePorts{}, idlePorts{}}, nil
		},
	})
	return err
}

func (f *fixture) readClockMs() int64 {
	startMs := f.builder.Verifier.GetSlotStartMs(f.clockSlot.Load())
	if origin := f.clockOrigin.Load(); origin != nil {
		return startMs + time.Since(*origin).Milliseconds()
	}
	return startMs
}

func (f *fixture) becomeReady() {
	f.Chain.withLockAndPublish(func() { f.Chain.state = syncer.StateReady })
}

// newPass returns a pass of the current period that ends syncing unless it was interrupted.
func (f *fixture) newPass() syncer.Pass {
	defer time.Sleep(time.Millisecond) // A later period has a different StateSince.
	return syncer.Pass{SyncingSince: f.snapshot.Load().StateSince, IsSettled: true}
}
