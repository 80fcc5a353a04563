package wire

import (
	"bytes"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestOversizedFrameIsRefusedBeforeItsPayload(t *testing.T) {
	header := NewFrame(KindStatus, make([]byte, DefaultFrameLimit))[:FrameHeaderSize]
	if _, _, err := ReadFrame(bytes.NewReader(header), GetDefaultLimit); types.GetCode(err) != types.CodeMalformed {
		t.Errorf("error=%v, expected the code malformed", err)
	}
}

func TestGoodbyeNamesTheFirstDifference(t *testing.T) {
	network := types.NewNetwork(types.Config{SlotsPerEpoch: 32}, types.Root{1})
	goodbye := CheckNetwork(network, &Hello{Config: types.Config{SlotsPerEpoch: 8}})
	if expected := "slots_per_epoch=8, expected 32"; goodbye == nil || !strings.Contains(string(goodbye.Message), expected) {
		t.Errorf("goodbye=%v, expected %q", goodbye, expected)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(EncodeFrame(KindStatus, &Status{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if kind, payload, err := ReadFrame(bytes.NewReader(data), GetDefaultLimit); err == nil && !bytes.HasPrefix(data, NewFrame(kind, payload)) {
			t.Fatalf("the frame of kind=%d is not a prefix of %x", kind, data)
		}
	})
}

func TestLargestBlockFitsEveryFrameThatCarriesIt(t *testing.T) {
	const maxGossipBytes = 2 << 20
	for _, transferCount := range []int{types.PartTransfers, maxProposalParts * types.PartTransfers, types.MaxTransfers} {
		block := &types.SignedBlock{Body: types.BlockBody{
			Transfers: make(types.Transfers, transferCount*types.TransferSize), Results: make([]byte, transferCount),
		}}
		// Certificates, evidence and operations can take the rest, and are in the block, its manifest and its proposal alike.
		restBytes, proposal := types.GetMaxBlockBytes(transferCount)-ssz.Measure(block), NewProposal(block)
		gossipedBytes := ssz.Measure(&proposal.Manifest)
		if transferCount <= types.PartTransfers {
			gossipedBytes = ssz.Measure(block)
		}
		for name, frame := range map[string]struct{ size, limit int }{
			"response": {ssz.Measure(block), GetBlockFrameLimit()},
			"build":    {ssz.Measure(&BuildResponse{Proposals: []Proposal{proposal}}), ProposalFrameLimit},
			"gossip":   {gossipedBytes, maxGossipBytes - 1024},
		} {
			if size := 1 + frame.size + restBytes; size > frame.limit {
				t.Errorf("transfer_count=%d: the %s has size=%d, expected at most %d", transferCount, name, size, frame.limit)
			}
		}
	}
}
