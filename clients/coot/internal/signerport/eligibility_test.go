package signerport

import (
	"log/slog"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestWeakKeyBlockIsNeitherHeadNorOfferedUntilCertified(t *testing.T) {
	// The identity point is the key, and with a zero scalar its signature of any message.
	network := testchain.New(t, 2, 1, func(genesis *types.Genesis) {
		genesis.IsExtended, genesis.ProtocolVersion, genesis.Accounts[0].PublicKey = false, 0, types.EdKey{1}
	})
	disk := new(memstore.Store)
	port := New(network.Open(disk, chain.Options{}), network.Clock, new(countingNode), slog.New(slog.DiscardHandler))
	_, connection, err := attachSigner(port, 1)
	if err != nil {
		t.Fatal(err)
	}
	port.Step()
	transfer := network.NewSender(0).Sign(1, 5)
	transfer.Signature = types.EdSignature{1}
	parent := network.Extend(network.Genesis, 1, types.BlockBody{})
	weak := network.Extend(parent, 2, types.BlockBody{Transfers: []types.SignedTransfer{transfer}})
	expectHead := func(expected *testchain.Tip, expectedOfferCount int) {
		t.Helper()
		port.Step()
		head, restoredHead := port.chain.GetView().Head, network.Open(disk.CopyDurable(), chain.Options{}).GetView().Head
		if head.Root != expected.Root || restoredHead.Root != expected.Root || connection.offerCount != expectedOfferCount {
			t.Fatalf("FC-POLICY-2: head_slot=%d, and %d after a restart, with offer_count=%d; expected %d with %d",
				head.Header.Slot, restoredHead.Header.Slot, connection.offerCount, expected.Header.Slot, expectedOfferCount)
		}
	}
	importBlocks := func(blocks ...*testchain.Tip) {
		for _, block := range blocks {
			network.Import(port.chain, block)
			port.HandleUpdate(&chain.Update{Imported: block.Block, ImportedState: block.State})
		}
	}
	importBlocks(parent, weak, network.Extend(weak, 4, types.BlockBody{}))
	expectHead(parent, 1)
	certifying := network.ExtendCertified(weak)
	importBlocks(certifying)
	expectHead(certifying, 2)
}
