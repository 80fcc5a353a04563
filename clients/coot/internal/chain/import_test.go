package chain_test

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestFinalRunIsImportedWholeOrNotAtAll(t *testing.T) {
	network := testchain.New(t, 2, 16, testchain.UseVersion3)
	server, sender, tip := network.OpenChain(new(memstore.Store), chain.Options{}), network.NewSender(0), network.Genesis
	for range network.SlotsPerEpoch - 1 {
		tip = network.ExtendCertified(tip)
		network.ImportBlocks(server, tip)
	}
	anchorTip := tip
	var run []*types.Block
	for _, extendTip := range []func(*testchain.Tip, ...types.SignedTransfer) *testchain.Tip{
		network.ExtendCertified, network.ExtendSegment, network.ExtendCertified, network.ExtendSegment,
	} {
		tip = extendTip(tip, sender.SignTransfer(1, 5))
		network.ImportBlocks(server, tip)
		run = append(run, tip.Block)
	}
	server.HandleCertificate(new(network.FinalizeBlock(tip)), tip.State.Committee)
	anchor, err := server.GetAnchor()
	if err != nil {
		t.Fatal(err)
	}
	disk := new(memstore.Store)
	joiner := network.OpenChain(disk, chain.Options{})
	joiner.NoteAnchor(anchor)
	if err := joiner.ApplyAnchor(anchor, anchorTip.Block, anchorTip.State); err != nil {
		t.Fatal(err)
	}
	otherBody := run[1].SignedBlock
	otherBody.Body.Certificates = nil
	for name, blocks := range map[string][]*types.Block{
		"gap":             {run[0], run[2]},
		"wrong signature": {run[0], run[1].WithSignature(run[0].Signature), run[2]},
		"wrong body":      {run[0], decodeBlock(t, types.Encode(&otherBody)), run[2]},
		"not anchored":    append(slices.Clone(run), network.ExtendSegment(tip).Block),
	} {
		if joiner.ImportFinalRun(blocks) || joiner.IsKnown(run[0].Root) {
			t.Errorf("SYNC-JUMP-2: %s: the run is imported, expected no change", name)
		}
	}
	if !joiner.ImportFinalRun(run) {
		t.Fatal("SYNC-JUMP-2: the valid run is refused")
	}
	for name, opened := range map[string]*chain.Chain{"imported": joiner, "restarted": network.OpenChain(disk.CopyDurable(), chain.Options{})} {
		if view := opened.GetView(); view.Finalized.Root != tip.Root || view.FinalizedState.ComputeRoot() != tip.Header.StateRoot || !opened.IsKnown(run[1].Root) {
			t.Errorf("%s: finalized_position=%d, expected %d with its state and its ancestors", name, view.Finalized.Header.Position, tip.Header.Position)
		}
	}
}

func decodeBlock(t *testing.T, encoded []byte) *types.Block {
	block, err := types.DecodeBlock(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return block
}
