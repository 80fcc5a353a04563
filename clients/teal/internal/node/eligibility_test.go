package node

import (
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestWeakKeyBlockBecomesTheHeadOnlyOnceCertified(t *testing.T) {
	f := newFixture(t, 3, func(genesis *types.Genesis) {
		genesis.Accounts = append(genesis.Accounts, ssz.Encode(&types.GenesisAccount{PublicKey: types.EdKey{1}, Balance: 1})...)
	})
	// Under the identity point, the signature (identity, 0) verifies for every message.
	transfer := types.SignedTransfer{Transfer: types.Transfer{Sender: 4, Amount: 1, ExpirySlot: types.MaxSlot}, Signature: types.EdSignature{1}}
	blocks := []*types.SignedBlock{f.builder.Extend(1, state.Candidates{}, ssz.Encode(&transfer))}
	rotation := f.builder.SignOperation(types.KindRotateAccountKey, 0, &types.RotateAccountKey{Account: 4, PublicKey: f.builder.NewKey("rotated")})
	blocks = append(blocks, f.builder.Extend(1, state.Candidates{Operations: []types.SignedOperation{rotation}}, nil))
	if count := len(blocks[1].Body.Operations); count != 1 {
		t.Fatalf("operation_count=%d, expected the rotation", count)
	}
	expectHead := func(step string, expectedSlot uint64) {
		if actual := f.GetSnapshot().GetHead().Header.Slot; actual != expectedSlot {
			t.Fatalf("after the %s: head slot=%d, expected %d", step, actual, expectedSlot)
		}
	}
	for _, block := range blocks {
		testchain.Check(t, f.Ledger.ImportFetched(block))
	}
	expectHead("import", 0)
	if need := syncer.GetNeed(f.Network, f.Ledger.GetView(), &wire.Status{Head: blocks[1].Header}, f.GetTimeMs()); need.CallsForFetch() {
		t.Errorf("need=%+v for a head that is in the tree, expected no fetch", need)
	}
	f.restartNode(t)
	expectHead("restart", 0)
	for _, block := range append(blocks, f.builder.Extend(1, state.Candidates{Certificates: f.builder.Certify()}, nil)) {
		testchain.Check(t, f.Ledger.ImportFetched(block))
	}
	expectHead("certificate", 3)
}
