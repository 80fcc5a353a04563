package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestSignatureCacheAcceptsNoOtherSignatureOrKey(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8)
	parent, rotated, options := builder.Fork(), builder.Fork(), state.Options{SignatureCache: state.NewSignatureCache()}
	rotation := rotated.SignOperation(types.KindRotateAccountKey, 1, &types.RotateAccountKey{Account: 1, PublicKey: rotated.NewKey("next")})
	rotated.Extend(1, state.Candidates{Operations: []types.SignedOperation{rotation}}, nil)
	block := builder.Extend(2, state.Candidates{}, builder.SignTransfer(types.Transfer{Sender: 1})[:])
	checkCode := func(current *state.State, expected types.Code) {
		t.Helper()
		for range 2 {
			if _, err := current.Clone().ApplyBlock(builder.Verifier, block, options); types.GetCode(err) != expected {
				t.Fatalf("error=%v, expected code=%q", err, expected)
			}
		}
	}
	checkCode(parent.State, "")
	checkCode(rotated.State, "bad_transfer_signature")
	block.Body.Transfers.Get(0).GetSignature()[32]++
	checkCode(parent.State, "bad_transfer_signature")
}

func BenchmarkCompetingBlock(b *testing.B) {
	builder := testchain.New(b, 100_000, 8, 10_000)
	current := builder.State.Clone()
	block := builder.ExtendRandomly(rand.New(rand.NewPCG(1, 1)), 1, 10_000, false)
	for _, cache := range []*state.SignatureCache{nil, state.NewSignatureCache()} {
		applyAndRevert := func() {
			undo, err := current.ApplyBlock(builder.Verifier, block, state.Options{SignatureCache: cache, ComputeRoot: (*state.State).ComputeRoot})
			testchain.Check(b, err)
			current.Revert(undo, &block.Body)
		}
		applyAndRevert()
		b.Run(fmt.Sprintf("cached=%t", cache != nil), func(b *testing.B) {
			for b.Loop() {
				applyAndRevert()
			}
		})
	}
}

func TestVerifiedPartCountsOnlyUnderTheSameKeys(t *testing.T) {
	builder := testchain.New(t, 2, 1, 8)
	transfers := builder.SignSequence(rand.New(rand.NewPCG(1, 2)), 0)
	transfers.Get(0).GetSignature()[0]++
	block := builder.Fork().Extend(1, state.Candidates{}, transfers)
	for keyAccount, expected := range []types.Code{"", types.CodeBadTransferSignature} {
		cache := state.NewSignatureCache()
		cache.AddVerifiedPart(block.Body.GetPartRoots()[0], builder.State.GetAccount(uint64(keyAccount)).GetKey()[:])
		_, err := builder.State.Clone().ApplyBlock(builder.Verifier, block, state.Options{SignatureCache: cache})
		if types.GetCode(err) != expected {
			t.Errorf("under the key of account=%d: error=%v, expected code %q", keyAccount, err, expected)
		}
	}
}
