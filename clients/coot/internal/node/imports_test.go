package node

import (
	"crypto/ed25519"
	"log/slog"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// peerlessEnvironment is the part of an environment that imports use.
type peerlessEnvironment struct{ environment }

func (peerlessEnvironment) BroadcastStatus() {}

func newTestCore(t *testing.T, network *testchain.Network) *core {
	chainStore, injector := new(memstore.Store), new(faults.Injector)
	chain.Initialize(chainStore, network.Config, &network.Genesis.Header, network.Genesis.State)
	if err := injector.Load(); err != nil {
		t.Fatal(err)
	}
	created, err := newCore(coreOptions{
		environment: peerlessEnvironment{}, ctx: t.Context(), clock: network.Clock, logger: slog.New(slog.DiscardHandler), faults: injector,
		privateKey: ed25519.PrivateKey(testchain.GetKey(1)), network: network.Network, heldLog: new(memstore.HeldLog),
		chainOptions: chain.Options{Store: chainStore, LoadGenesis: func() (*state.State, error) { return network.Genesis.State, nil }},
	})
	if err != nil {
		t.Fatal(err)
	}
	return created
}

func TestBurstOfSmallBlocksIsImported(t *testing.T) {
	network := testchain.New(t, 4, 1)
	target, tip := newTestCore(t, network), network.Genesis
	var imports []func()
	for range 4 * maxQueuedImports {
		tip = network.Extend(tip, tip.Header.Slot+1, types.BlockBody{})
		imports = append(imports, target.QueueImport(tip.Block))
	}
	for _, runImport := range imports {
		runImport()
	}
	if head := target.chain.GetView().Head; head.Root != tip.Root {
		t.Fatalf("head_slot=%d, expected %d", head.Header.Slot, tip.Header.Slot)
	}
	for range 1000 {
		target.QueueImport(tip.Block)
	}
	if queuedCount := len(target.imports.listHeaders()); queuedCount > 512 {
		t.Fatalf("NODE-MEMORY-1: queued_count=%d, expected at most 512", queuedCount)
	}
}
