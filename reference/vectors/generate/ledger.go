package generate

import (
	"math"
	"math/big"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

func addLedgerCases(s *suite) {
	n, pay := s.newNetwork(), builder.NewTransfer
	expireAt := func(slot uint64, transfer types.Transfer) types.Transfer {
		transfer.ExpirySlot = slot
		return transfer
	}
	accept := func(name string, parent snapshot, results []uint8, transfers ...types.Transfer) snapshot {
		tip := n.Extend(parent, parent.Block.Header.Position.GetSlot()+1, body{Transfers: n.ChainTransfers(parent.State, transfers...)})
		n.requireEqual(name, tip.Block.Body.Results, results)
		n.acceptChain("transfer/"+name, tip, listRules("STF-TRANSFER", 1, 7)+"STF-LEDGER-1")
		return tip
	}
	first := accept("settled", n.Origin, []uint8{0}, pay(0, 1, 10))
	accept("chain_across_blocks", first, []uint8{0, 0, 0}, pay(0, 2, 1), pay(1, 0, 2), pay(0, 3, 3))
	accept("whole_balance", n.Origin, []uint8{2, 0, 2, 0}, pay(0, 1, 1001), pay(0, 1, 1000), pay(0, 1, 1), pay(0, 1, 0))
	accept("funds_received_in_the_block", n.Origin, []uint8{2, 0, 0}, pay(1, 2, 1500), pay(0, 1, 500), pay(1, 2, 1500))
	accept("to_oneself", n.Origin, []uint8{0, 2}, pay(0, 0, 1000), pay(0, 0, 1001))
	accept("amount_maximum", n.Origin, []uint8{2, 2}, pay(0, 1, math.MaxUint64), pay(0, 1, 1<<63))
	accept("expiry", first, []uint8{0, 1, 1}, expireAt(2, pay(0, 1, 1)), expireAt(1, pay(0, 1, 1)), expireAt(0, pay(0, 1, 1)))
	accept("unknown_recipient", n.Origin, []uint8{0, 3, 3, 3}, pay(0, 7, 1), pay(0, 8, 1), pay(0, 1<<32, 1), pay(0, math.MaxUint64, 1))
	accept("full_block", n.Origin, make([]uint8, 16), slices.Repeat([]types.Transfer{pay(0, 1, 1), pay(5, 0, 2)}, 8)...)
	withoutMember := n.applyOperation(n.Origin, 0, types.RemoveMember{Member: 3})
	accept("inactive_member", withoutMember, []uint8{4, 4, 4, 4}, pay(3, 0, 1), pay(0, 7, 1), pay(3, 3, 0), pay(3, 7, 1))
	accept("result_precedence", withoutMember, []uint8{1, 3, 4}, expireAt(0, pay(3, 8, 2000)), pay(3, 8, 2000), pay(3, 0, 2000))

	reject := func(name, rule string, edit func(t *types.Transfer)) {
		transfers := n.ChainTransfers(first.State, pay(2, 3, 7), pay(0, 1, 1))
		edit(&transfers[1].Transfer)
		transfers[1] = n.SignTransfer(first.State, transfers[1].Transfer)
		n.rejectBody("transfer/"+name, first, body{Transfers: transfers}, rule)
	}
	n.rejectBody("transfer/too_many", n.Origin,
		body{Transfers: n.ChainTransfers(n.Origin.State, slices.Repeat([]types.Transfer{pay(0, 1, 1)}, 17)...)}, "STF-TRANSFER-1")
	reject("unknown_sender", "STF-TRANSFER-3", func(t *types.Transfer) { t.Sender = 8 })
	reject("sender_wraps_32_bits", "STF-TRANSFER-3", func(t *types.Transfer) { t.Sender = 1 << 32 })
	reject("nonce_reused", "STF-TRANSFER-4", func(t *types.Transfer) { t.Nonce = 0 })
	reject("nonce_gap", "STF-TRANSFER-4", func(t *types.Transfer) { t.Nonce = 2 })
	reject("expired_with_wrong_nonce", "STF-TRANSFER-4", func(t *types.Transfer) { t.Nonce, t.ExpirySlot = 2, 0 })
	reject("zero_previous_hash", "STF-TRANSFER-5", func(t *types.Transfer) { t.PreviousHash = [8]byte{} })
	reject("last_byte_of_previous_hash", "STF-TRANSFER-5", func(t *types.Transfer) { t.PreviousHash[7] ^= 1 })
	n.rejectBody("transfer/replayed", first, first.Block.Body, "STF-TRANSFER-4")
	n.rejectBody("transfer/twice_in_one_block", n.Origin, body{Transfers: slices.Repeat(first.Block.Body.Transfers, 2)}, "STF-TRANSFER-4")

	valid := n.Extend(first, 2, body{Transfers: n.ChainTransfers(first.State, pay(0, 1, 1), pay(0, 1, 5000), expireAt(0, pay(1, 2, 1)))})
	alter := func(name, rule string, edit func(b *body)) {
		n.rejectBlock("transfer/"+name, first, n.Alter(valid.Block, func(b *signedBlock) { edit(&b.Body) }), rule)
	}
	alter("missing_result", "STF-TRANSFER-2", func(b *body) { b.Results = b.Results[:2] })
	alter("results_without_transfers", "STF-TRANSFER-2", func(b *body) { b.Transfers = nil })
	alter("settled_as_rejected", "STF-TRANSFER-6", func(b *body) { b.Results[0] = 2 })
	alter("rejected_as_settled", "STF-TRANSFER-6", func(b *body) { b.Results[1] = 0 })
	alter("other_reason", "STF-TRANSFER-6", func(b *body) { b.Results[1] = 3 })
	alter("undefined_result", "STF-TRANSFER-6", func(b *body) { b.Results[2] = 255 })
	alter("bad_signature", "STF-TRANSFER-7", func(b *body) { b.Transfers[0].Signature = b.Transfers[1].Signature })
	alter("bad_signature_of_rejected", "STF-TRANSFER-7", func(b *body) { b.Transfers[1].Signature[0] ^= 1 })
	alter("bad_signature_of_expired", "STF-TRANSFER-7", func(b *body) { b.Transfers[2].Signature = types.EdSignature{} })
	alter("signature_for_another_chain", "STF-TRANSFER-7", func(b *body) {
		b.Transfers[0].Signature = types.SignEd(n.Keys.GetEdKey(first.State.Accounts[0].PublicKey), b.Transfers[0].Transfer, types.Root{})
	})
	alter("s_plus_order", "STF-TRANSFER-7", func(b *body) {
		b.Transfers[0].Signature = sample.AddToScalar(b.Transfers[0].Signature, sample.GetEdGroupOrder())
	})

	// This signature is first verified in a failed block, under a key that is then replaced.
	payment := n.withPayment(first, 3)
	rotated := n.applyOperation(first, 0, types.RotateAccountKey{Account: 0, PublicKey: n.Keys.NewEdKey()})
	failed := n.Alter(n.Extend(first, 2, payment).Block, func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 })
	blocks := append(n.encodeAncestry(first), vectors.Encode(failed), vectors.Encode(rotated.Block), vectors.Encode(n.buildBlock(rotated, 3, payment)))
	n.addFailing("transfer/signature_verified_under_an_earlier_key", vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, "STF-POST-2 STF-TRANSFER-7")

	n = s.newEditedNetwork(func(g *types.Genesis) {
		g.Accounts[2].PublicKey = sample.GetOffCurveEncoding()
		if s.version == types.Version1 {
			g.Accounts[1].PublicKey = sample.ListSmallOrderEncodings()[13]
		}
	})
	signTrivially := func(sender uint64) body {
		return body{Transfers: []types.SignedTransfer{{Transfer: pay(sender, 0, 1), Signature: types.EdSignature{1}}}}
	}
	if s.version == types.Version1 {
		n.acceptChain("transfer/small_order_key", n.Extend(n.Origin, 1, signTrivially(1)), "CRYPTO-ED-1 STF-TRANSFER-7")
	}
	n.rejectBody("transfer/key_off_curve", n.Origin, signTrivially(2), "STF-TRANSFER-7")

	n = s.newNetwork(func(layout *builder.Layout) { layout.Balances = ids{math.MaxUint64 - 1, 1} })
	accept("balances_above_63_bits", n.Origin, []uint8{0, 0, 0}, pay(0, 1, math.MaxUint64-1), pay(1, 1, math.MaxUint64), pay(1, 0, math.MaxUint64))

	// Accounts on both sides of likely page and chunk boundaries, and results in several chunks.
	n = s.newEditedNetwork(func(g *types.Genesis) {
		g.Accounts, g.Config.MaxTransfersPerBlock = slices.Repeat(g.Accounts, 1025), 100
	})
	var transfers []types.Transfer
	for shift := range 14 {
		transfers = append(transfers, pay(1<<shift-1, 1<<shift, 1), pay(1<<shift, 8199, 2), pay(1<<shift+1, 8200, 3))
	}
	accept("page_boundaries", n.Origin, slices.Repeat([]uint8{0, 0, 3}, 14), transfers...)
}

// addLargeBlockCases has enough signatures for a verifier's multi-scalar or SIMD path, and two parts.
func addLargeBlockCases(s *suite) {
	const transferCount = types.TransfersPerPart + 1
	n := s.newNetwork(func(layout *builder.Layout) { layout.Config.MaxTransfersPerBlock = transferCount })
	var transfers []types.Transfer
	for index := range uint64(transferCount) {
		transfers = append(transfers, builder.NewTransfer(index%3, 7, 1))
	}
	valid := n.Extend(n.Origin, 1, body{Transfers: n.ChainTransfers(n.Origin.State, transfers...)})
	shorter := n.Extend(n.Origin, 1, body{Transfers: valid.Block.Body.Transfers[:sample.LargeBatchSize]})
	forged := n.Alter(shorter.Block, func(b *signedBlock) {
		first, second := &b.Body.Transfers[0], &b.Body.Transfers[300]
		first.Signature, second.Signature = sample.AddToScalar(first.Signature, big.NewInt(1)), sample.AddToScalar(second.Signature, big.NewInt(-1))
	})
	input := vectors.Transition{Genesis: n.encodedGenesis, Blocks: []vectors.Bytes{vectors.Encode(forged), vectors.Encode(valid.Block)}}
	n.addCase("transfer/large_block", input, "STF-TRANSFER-7", "STF-TRANSFER-7 CRYPTO-BATCH-1")
}
