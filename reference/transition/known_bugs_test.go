package transition_test

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bug 340 remains in version 1: anyone can sign for an account with a small-order key.
func TestVersion1BlockCannotSpendFromASmallOrderKey(t *testing.T) {
	keys := builder.NewKeyring(1)
	genesis := keys.NewGenesis(builder.NewSmallLayout())
	genesis.Accounts[1].PublicKey = sample.ListSmallOrderEncodings()[13]
	b := builder.NewForGenesis(keys, genesis)
	forged := types.SignedTransfer{Transfer: builder.NewTransfer(1, 0, 1), Signature: types.EdSignature{1}}
	tip, err := b.TryExtend(b.Origin, 1, types.BlockBody{Transfers: []types.SignedTransfer{forged}})
	if err == nil {
		tip, err = transition.ApplyBlock(b.Chain, b.Origin, tip.Block)
	}
	knownbugs.ExpectFailure(t, err == nil && tip.Block.Body.Results[0] == types.ResultSettled, "error=%v, expected a refusal by STF-TRANSFER-7", err)
}
