package testpeer

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

// buildChain returns 24 certified blocks, of which the third changes the validator set.
func buildChain() *Chain {
	b := builder.New(1, builder.NewSmallLayout())
	chain := NewChain(b)
	for slot := uint64(1); slot <= 24; slot++ {
		var body types.BlockBody
		if slot == 3 {
			body.Operations = []types.SignedOperation{b.BuildOperation(chain.GetHead().State, 0, types.ChangeSet{Removed: []uint64{1}})}
		}
		chain = chain.ExtendCertified(slot, body)
	}
	return chain
}

func TestBundleVerifiesAcrossSetChange(t *testing.T) {
	chain := buildChain()
	anchor, err := proofs.NewVerifier(chain.builder.Chain, chain.Blocks[0].State.Core.Sets.Active).VerifyCheckpoint(chain.BuildBundle())
	if err != nil {
		t.Fatal(err)
	}
	if slot := anchor.Block.Header.Position.GetSlot(); slot != 16 || len(chain.Handoffs.Records) != 1 {
		t.Errorf("anchor slot=%d and handoff count=%d, expected 16 and 1", slot, len(chain.Handoffs.Records))
	}
}

func TestBranchesDoNotChangeEachOther(t *testing.T) {
	parent := buildChain()
	first, second := parent.Extend(25, types.BlockBody{}), parent.Extend(26, types.BlockBody{})
	for expectedSlot, chain := range map[uint64]*Chain{24: parent, 25: first, 26: second} {
		if slot := chain.GetHead().Block.Header.Position.GetSlot(); slot != expectedSlot {
			t.Errorf("head slot=%d, expected %d", slot, expectedSlot)
		}
	}
}

// FuzzBuildResponse checks that no request from a node crashes the peer or exceeds a response's limit.
func FuzzBuildResponse(f *testing.F) {
	chain := buildChain()
	head := chain.GetHead().Block
	for _, frame := range []Frame{
		NewFrame(RequestBlocksAfter, &types.BlocksAfterRequest{Count: 64, Locator: []types.Root{head.Header.ParentRoot}}),
		NewFrame(RequestAncestors, &types.AncestorsRequest{Root: head.Root(), Count: 1 << 63}),
		NewFrame(RequestHandoffs, &types.HandoffsRequest{FirstSetNumber: 1 << 63}),
		NewFrame(RequestChunks, &types.ChunksRequest{StateRoot: head.Header.StateRoot, Indices: []uint64{0, 2}}),
	} {
		f.Add(frame.Kind, frame.Payload)
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		if response, _ := chain.BuildResponse(Frame{kind, payload}); len(response) > maxBlockCount {
			t.Errorf("frame count=%d, expected at most %d", len(response), maxBlockCount)
		}
	})
}
