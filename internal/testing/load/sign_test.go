package load_test

import (
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newSigner() *load.Signer {
	return &load.Signer{GenesisRoot: types.Root{1}, GetAccountKey: devnetdir.DefaultSeed.DeriveAccountKey, ExpirySlot: 9}
}

func TestSignerChainsTransfersAndSignsAsTheSDK(t *testing.T) {
	signer := newSigner()
	signer.Accounts = []types.Account{{}, {Nonce: 7, PreviousHash: [8]byte{3}}}
	transfers, ids := signer.SignRows([]traffic.Row{{Sender: 1, Amount: 5}, {Sender: 0, Amount: 6}, {Sender: 1, Amount: 5}})
	for index, expected := range []types.Account{signer.Accounts[1], {}, {Nonce: 8, PreviousHash: ids[0].NextPreviousHash()}} {
		transfer := transfers[index].Transfer
		if transfer.Nonce != expected.Nonce || transfer.PreviousHash != expected.PreviousHash || transfer.ID() != ids[index] {
			t.Errorf("index=%d: transfer=%+v and id=%s, expected nonce=%d and previous_hash=%x", index, transfer, ids[index], expected.Nonce, expected.PreviousHash)
		}
		if expected := sdk.SignTransfer(signer.GetAccountKey(transfer.Sender), transfer, signer.GenesisRoot); transfers[index] != expected {
			t.Errorf("index=%d: signature=%x, expected %x", index, transfers[index].Signature, expected.Signature)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	signer := newSigner()
	key := signer.GetAccountKey(0)
	b.Run("signer", func(b *testing.B) {
		for b.Loop() {
			signer.SignRows([]traffic.Row{{}})
		}
	})
	b.Run("sdk", func(b *testing.B) {
		for b.Loop() {
			sdk.SignTransfer(key, types.Transfer{PreviousHash: types.Transfer{}.ID().NextPreviousHash()}, signer.GenesisRoot)
		}
	})
}
