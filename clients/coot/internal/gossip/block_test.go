package gossip

import (
	"bytes"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// blockHost supports only what the validation of blocks and manifests needs.
type blockHost struct {
	Host
	evidence [][]byte
}

func (*blockHost) WaitForImport(types.Root) {}

func (*blockHost) HandleManifest(*types.BlockManifest) {}

func (*blockHost) QueueImport(*types.Block) func() { return func() {} }

func (h *blockHost) SubmitMessage(_ string, data []byte) { h.evidence = append(h.evidence, data) }

func TestEquivocationAcrossTopicsIsEvidence(t *testing.T) {
	network, host := testchain.New(t, 2, 1), new(blockHost)
	validator := NewValidator(network.OpenChain(new(memstore.Store), chain.Options{}), network.Clock, host)
	makeBlock := func(amount uint64) *types.Block {
		return network.ExtendChain(network.Genesis, 1, types.BlockBody{Transfers: []types.SignedTransfer{network.NewSender(0).SignTransfer(1, amount)}}).Block
	}
	expectAccepted := func(topic string, data []byte) {
		t.Helper()
		if result := validator.ValidateMessage(topic, data); result.Verdict != Accept {
			t.Fatalf("topic=%s: %v", topic, result.Cause)
		} else if result.Effect != nil {
			result.Effect()
		}
	}
	first, second := makeBlock(1), makeBlock(2)
	expectAccepted(TopicBlock, first.Encode())
	expectAccepted(TopicManifest, types.Encode(types.NewManifest(second)))
	expected := types.Encode(&types.BlockEvidence{First: first.GetSignedHeader(), Second: second.GetSignedHeader()})
	if len(host.evidence) != 1 || !bytes.Equal(host.evidence[0], expected) {
		t.Fatalf("evidence=%x, expected %x", host.evidence, expected)
	}
}
