package gossip

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestOneEquivocationIsAcceptedForEachProposerAndSlot(t *testing.T) {
	network := testchain.New(t, 1, 16, testchain.UseVersion3)
	blockChain := network.OpenChain(new(memstore.Store), chain.Options{})
	validator := NewValidator(blockChain, network.Clock, idleHost{})
	expectVerdict := func(block *testchain.Tip, expected Verdict, isEvidence bool) {
		t.Helper()
		if result := validator.ValidateOwnBlock(TopicBlock, block.Block); result.Verdict != expected || (result.Effect != nil) != isEvidence {
			t.Fatalf("GOSSIP-BLOCK-3: position=%d gives %+v, expected %s with is_evidence=%t", block.Header.Position, result, expected, isEvidence)
		}
	}
	tip := network.ExtendCertified(network.Genesis)
	for number := range 4 {
		expectVerdict(tip, Accept, false)
		network.ImportBlocks(blockChain, tip)
		parent := tip
		tip = network.ExtendSegment(parent)
		if twin := network.ExtendSegment(parent, network.NewSender(0).SignTransfer(0, 1)); number == 3 {
			expectVerdict(tip, Accept, false)
			expectVerdict(twin, Accept, true)
		}
	}
	network.ImportBlocks(blockChain, tip)
	expectVerdict(network.ExtendSegment(tip), Accept, false)
	expectVerdict(network.ExtendSegment(tip, network.NewSender(0).SignTransfer(0, 1)), Ignore, false)
}

type idleHost struct{ Host }

func (idleHost) WaitForImport(types.Root) {}
