package node

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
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

func newTestCore(t *testing.T, network *testchain.Network, chainStore chain.Store) *core {
	injector := new(faults.Injector)
	network.OpenChain(chainStore, chain.Options{})
	if err := injector.LoadFile(); err != nil {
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
	target, tip := newTestCore(t, network, new(memstore.Store)), network.Genesis
	var imports []func()
	for range 4 * maxQueuedImports {
		tip = network.ExtendChain(tip, tip.Header.GetSlot()+1, types.BlockBody{})
		imports = append(imports, target.QueueImport(tip.Block))
	}
	for _, runImport := range imports {
		runImport()
	}
	if head := target.chain.GetView().Head; head.Root != tip.Root {
		t.Fatalf("head_slot=%d, expected %d", head.Header.Position, tip.Header.Position)
	}
	for range 1000 {
		target.QueueImport(tip.Block)
	}
	if queuedCount := len(target.imports.listHeaders()); queuedCount > 512 {
		t.Fatalf("NODE-MEMORY-1: queued_count=%d, expected at most 512", queuedCount)
	}
}

func TestEvidenceOfAnUnfinalizedBlockIsPooled(t *testing.T) {
	network, disk := testchain.New(t, 4, 1), new(memstore.Store)
	first := network.ExtendChain(network.Genesis, 1, types.BlockBody{})
	second := network.ExtendChain(network.Genesis, 1, types.BlockBody{Transfers: []types.SignedTransfer{network.NewSender(0).SignTransfer(1, 1)}})
	evidence := []types.BlockEvidence{{First: first.GetSignedHeader(), Second: second.GetSignedHeader()}}
	importer := newTestCore(t, network, disk)
	network.ImportBlocks(importer.chain, first, network.ExtendChain(first, 2, types.BlockBody{BlockEvidence: evidence}))
	for name, target := range map[string]*core{"import": importer, "restart": newTestCore(t, network, disk)} {
		if pooled := target.validator.GetBlockCandidates(3).BlockEvidence; !slices.Equal(pooled, evidence) {
			t.Errorf("FC-BUILD-3: evidence_count=%d after the %s, expected the block's", len(pooled), name)
		}
	}
}
