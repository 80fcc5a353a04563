package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// servingPorts has one live peer, which server answers for.
type servingPorts struct {
	idlePorts
	server *fixture
}

func (p servingPorts) ListStatuses() []wire.PeerStatus {
	return []wire.PeerStatus{{Status: *newPeerHandler(p.server.Node).GetStatus(), Member: 1, IsLive: true, ReceivedAt: time.Now()}}
}

func (p servingPorts) Request(_ context.Context, _ types.EdKey, kind uint8, request any, receive func([]byte) error) error {
	var payload []byte
	if request != nil {
		payload = ssz.Encode(request)
	}
	err := newPeerHandler(p.server.Node).ServeRequest(kind, payload, func(source io.Reader, _ int) error {
		frame, err := io.ReadAll(source)
		return cmp.Or(err, receive(frame))
	})
	if errors.Is(err, wire.ErrStopReading) {
		return nil
	}
	return err
}

func TestNodeThatMissedAPostponedUpgradeSyncsFromAPrunedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, returning := newFixture(t, 2, testchain.UseVersion3), newFixture(t, 2, testchain.UseVersion3)
		for index, epoch := range []uint64{3, 100} {
			upgrade := server.builder.SignOperation(types.KindScheduleUpgrade, 0, &types.ScheduleUpgrade{Version: types.LatestVersion + 1, Epoch: epoch})
			block := server.builder.Extend(1, state.Candidates{Operations: []types.SignedOperation{upgrade}}, nil)
			for _, f := range []*fixture{returning, server}[index:] {
				testchain.Check(t, f.Chain.ImportFetched(block))
			}
		}
		server.importBlocks(t, 40, true)
		testchain.Check(t, server.store.Prune(types.NewPlainPosition(16)))
		returning.clockSlot.Store(server.GetClockSlot())
		returning.restartNode(t)
		if actual := returning.EvaluateSnapshot().State; actual != syncer.StateUpgradeRequired {
			t.Fatalf("state=%s at the start, expected upgrade_required", actual)
		}
		ctx, cancel := context.WithTimeout(t.Context(), server.Network.GetDuration(8))
		defer cancel()
		syncer.New(returning.Chain, servingPorts{server: server}, syncer.SystemClock{}, returning.store, returning.verifier, returning.Logger).Run(ctx)
		if head := returning.EvaluateSnapshot().GetHead().Header; head != server.builder.Block.Header {
			t.Errorf("head slot=%d, expected %d", head.Position, server.builder.Block.Header.Position)
		}
	})
}

func TestBundleThatFailsThePinIsIgnoredOnlyIfItIsOlder(t *testing.T) {
	server := newFixture(t, 1)
	server.importBlocks(t, 12, true)
	anchor, err := server.EvaluateSnapshot().GetAnchor()
	testchain.Check(t, err)
	block, err := server.store.GetBlock(anchor.GetAnchorHeader().ComputeRoot())
	testchain.Check(t, err)
	bundle := &types.CheckpointBundle{Version: 1, Anchor: *anchor, Block: *block}
	for index := range anchor.Manifest.GetChunkCount() {
		chunk, err := server.ReadCheckpointChunk(block.Header.StateRoot, index)
		testchain.Check(t, err)
		bundle.Chunks = append(bundle.Chunks, chunk)
	}
	joiner := newFixture(t, 20)
	for epoch, expected := range map[uint64]types.Code{1: types.CodeWrongSetsRoot, 2: ""} {
		joiner.pin = &options.Pin{Epoch: epoch}
		err := joiner.Chain.adoptBundle(bundle, new(types.BlockHeader))
		if slot := joiner.EvaluateSnapshot().GetHead().Header.GetSlot(); types.GetCode(err) != expected || slot != 0 {
			t.Errorf("pin epoch=%d: error=%v and head slot=%d, expected code=%q and 0", epoch, err, slot, expected)
		}
	}
}

func TestBackfillFetchesARecordNearEachBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, joiner := newFixture(t, 1), newFixture(t, 90)
		server.importBlocks(t, 90, true)
		joiner.setPeerPort(servingPorts{server: server})
		joiner.runSyncer(t, 10)
		for slot := uint64(1); slot <= 80; slot++ {
			record, err := joiner.store.GetRecord(types.NewPlainPosition(slot))
			testchain.Check(t, err)
			if actual := record.SourceHeader.GetSlot(); actual > slot+64 {
				t.Fatalf("slot=%d: source slot=%d, expected at most %d", slot, actual, slot+64)
			}
		}
	})
}

// interceptingPorts calls afterRequest when a request has been served.
type interceptingPorts struct {
	servingPorts
	afterRequest func(kind uint8)
}

func (p interceptingPorts) Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func([]byte) error) error {
	defer p.afterRequest(kind)
	return p.servingPorts.Request(ctx, key, kind, request, receive)
}

// passObserver calls observe instead of evaluating readiness.
type passObserver struct {
	*ChainService
	observe func()
}

func (o passObserver) FinishPass(syncer.Pass) readiness.Decision {
	o.observe()
	return readiness.Decision{}
}

// SYNC-ROUND-1.1
func TestPassEndsWithTheRecordThatAPeerFinalizedDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, joiner := newStreamingFixture(t, 100), newFixture(t, 1, testchain.UseVersion3, func(genesis *types.Genesis) {
			genesis.Config.MaxTransfersPerBlock = 100
		})
		ports := interceptingPorts{servingPorts{server: server}, func(kind uint8) {
			if kind == wire.RequestBlocksAfter && server.builder.Block.Header.Position.IsInitial() {
				testchain.Check(t, server.Chain.ImportFetched(server.builder.ExtendSlot(nil)))
				server.finalizeHead()
			}
		}}
		ctx, cancel := context.WithCancel(t.Context())
		observer := passObserver{joiner.Chain, cancel}
		syncer.New(observer, ports, syncer.SystemClock{}, joiner.store, joiner.verifier, joiner.Logger).Run(ctx)
		if actual, expected := joiner.EvaluateSnapshot().GetFinalized().Header, server.builder.Block.Header; actual != expected {
			t.Errorf("after one pass: finalized position=%d, expected %d", actual.Position, expected.Position)
		}
	})
}
