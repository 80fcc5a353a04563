package generate

import (
	"crypto/sha512"
	"encoding/binary"
	"math"
	"slices"

	"filippo.io/edwards25519"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

// newReferenced returns a transfer of one unit to account 2 whose reference is a number. Number 0 is the zero reference.
func newReferenced(sender uint64, number, writer, checkedHeight uint32) types.Transfer {
	transfer := types.Transfer{Sender: sender, Recipient: 2, Amount: 1, ExpirySlot: math.MaxUint64, Writer: writer, CheckedHeight: checkedHeight}
	binary.BigEndian.PutUint32(transfer.Reference[12:], number)
	return transfer
}

func editTransfer(transfer types.Transfer, edit func(*types.Transfer)) types.Transfer {
	edit(&transfer)
	return transfer
}

// extendWithResults adds a block with transfers in the slot after parent, and requires their results.
func (n network) extendWithResults(name string, parent snapshot, results []uint8, transfers ...types.Transfer) snapshot {
	tip := n.Extend(parent, getPosition(parent).GetSlot()+1, body{Transfers: n.ChainTransfers(parent.State, transfers...)})
	n.requireEqual(name, tip.Block.Body.Results, results)
	return tip
}

func (n network) acceptResults(name string, parent snapshot, results []uint8, transfers ...types.Transfer) snapshot {
	tip := n.extendWithResults(name, parent, results, transfers...)
	n.acceptChain(name, tip, "STF-LEDGER-1 STF-LEDGER-2 STF-LEDGER-3 SIGN-WORDS-1")
	return tip
}

func addReferenceCases(s *suite) {
	n, pay := s.newNetwork(), newReferenced
	expire := func(t *types.Transfer) { t.ExpirySlot = 0 }
	overdraw := func(t *types.Transfer) { t.Amount = 5000 }
	misdirect := func(t *types.Transfer) { t.Recipient = 8 }
	first := n.acceptResults("reference/recorded", n.Origin, []uint8{0}, pay(0, 1, 7, 0))
	n.acceptResults("reference/highest_words", n.Origin, []uint8{0, 3}, pay(0, 1, math.MaxUint32, math.MaxUint32),
		editTransfer(pay(0, 2, 1, 1), func(t *types.Transfer) { t.Recipient = types.MaxAccountIndex }))
	n.acceptResults("reference/repeated_in_one_block", n.Origin, []uint8{0, 5, 0}, pay(0, 1, 7, 0), pay(0, 1, 7, 0), pay(0, 2, 7, 0))
	n.acceptResults("reference/repeated_by_another_account_and_writer", first, []uint8{5}, pay(4, 1, 8, 9))
	n.acceptResults("reference/repeated_by_another_member", first, []uint8{0, 5}, pay(1, 1, 7, 0), pay(5, 1, 7, 0))
	n.acceptResults("reference/differs_in_one_byte", first, []uint8{0, 0},
		editTransfer(pay(0, 1, 7, 0), func(t *types.Transfer) { t.Reference[0] = 1 }), editTransfer(pay(0, 1, 7, 0), func(t *types.Transfer) { t.Reference[8] = 1 }))
	zero := n.acceptResults("reference/zero", n.Origin, []uint8{0, 0}, pay(0, 0, 7, 0), pay(0, 0, 7, 0))
	n.requireEqual("reference/zero", zero.State.Core.Ledgers[0].ReferenceCount, 0)
	n.acceptResults("reference/every_other_result_decides", n.Origin, []uint8{1, 2, 3, 5, 5, 5},
		editTransfer(pay(0, 1, 7, 0), expire), editTransfer(pay(0, 2, 7, 0), overdraw), editTransfer(pay(0, 3, 7, 0), misdirect),
		pay(0, 1, 7, 0), pay(0, 2, 7, 0), pay(0, 3, 7, 0))
	n.acceptResults("reference/duplicate_before_other_results", first, []uint8{5, 5, 5},
		editTransfer(pay(0, 1, 7, 0), expire), editTransfer(pay(0, 1, 7, 0), overdraw), editTransfer(pay(0, 1, 7, 0), misdirect))
	n.acceptResults("reference/inactive_member", n.applyOperation(n.Origin, 0, types.RemoveMember{Member: 3}), []uint8{4, 5}, pay(3, 1, 7, 0), pay(7, 1, 7, 0))

	admitted := n.applyOperation(first, 0, types.AdmitMember{PublicKey: n.Keys.NewEdKey()})
	opened := n.applyOperation(admitted, 4, types.OpenAccounts{PublicKeys: []types.EdKey{n.Keys.NewEdKey()}})
	n.acceptResults("reference/new_member", opened, []uint8{2, 5}, pay(8, 1, 7, 0), pay(8, 1, 7, 0))

	lastSlot := editTransfer(pay(0, 2, 7, 0), func(t *types.Transfer) { t.ExpirySlot = 1 })
	later := n.ExtendAt(first, segmentAt(1, 3, 1), body{Transfers: n.ChainTransfers(first.State, pay(0, 1, 7, 0), lastSlot)})
	n.requireEqual("reference/in_a_later_segment", later.Block.Body.Results, []uint8{5, 0})
	n.acceptChain("reference/in_a_later_segment", later, "STF-LEDGER-1 STF-LEDGER-2")

	for _, result := range []uint8{types.ResultSettled, types.ResultUnchecked} {
		forged := n.Alter(later.Block, func(b *signedBlock) { b.Body.Results[0] = result })
		status, _ := types.DescribeResult(result)
		n.rejectBlock("reference/duplicate_as_"+status, first, forged, "STF-TRANSFER-6")
	}
	n.rejectBlock("reference/duplicate_with_a_bad_signature", first, n.Alter(later.Block, func(b *signedBlock) { b.Body.Transfers[0].Signature[0] ^= 1 }),
		"STF-TRANSFER-7")
	n.rejectBody("reference/unknown_sender_with_a_writer", first, body{Transfers: n.ChainTransfers(first.State, pay(8, 2, 7, 0))}, "STF-TRANSFER-3")
	unsigned := n.ChainTransfers(first.State, pay(0, 2, 7, 0))
	unsigned[0].Transfer.CheckedHeight++
	n.rejectBody("reference/checked_height_is_signed", first, body{Transfers: unsigned}, "STF-TRANSFER-7")
}

func addBlockingCases(s *suite) {
	n, pay := s.newNetwork(), builder.NewTransfer
	// Accounts 1 and 5 are member 1's. Account 2 is not, so its entries have no effect.
	blocked := n.applyOperation(n.Origin, 1, types.BlockAccounts{DebitBlocked: ids{2, 1, 1, 1<<32 + 5}, CreditBlocked: ids{5, 2, math.MaxUint64}})
	n.acceptResults("blocked/accounts", blocked, []uint8{7, 0, 0, 7, 0, 0, 7}, pay(1, 0, 1), pay(0, 1, 1), pay(5, 0, 1), pay(0, 5, 1), pay(2, 0, 1),
		pay(0, 2, 1), pay(5, 5, 0))
	n.acceptResults("blocked/decides_the_reference", blocked, []uint8{7, 5}, newReferenced(1, 1, 7, 0), newReferenced(5, 1, 7, 0))
	withoutMember := n.applyOperation(blocked, 0, types.RemoveMember{Member: 3})
	expired := editTransfer(pay(1, 0, 1), func(t *types.Transfer) { t.ExpirySlot = 0 })
	n.acceptResults("blocked/precedence", withoutMember, []uint8{1, 3, 4, 7}, expired, pay(1, 8, 1), pay(1, 3, 1), pay(1, 0, 5000))
	replaced := n.applyOperation(blocked, 1, types.BlockAccounts{CreditBlocked: ids{1}})
	n.acceptResults("blocked/lists_replaced", replaced, []uint8{0, 7, 0}, pay(1, 0, 1), pay(0, 1, 1), pay(0, 5, 1))

	content := n.withSequence(n.Origin, 1, types.BlockAccounts{DebitBlocked: ids{1}})
	content.Transfers = n.ChainTransfers(n.Origin.State, pay(1, 0, 1))
	blocking := n.Extend(n.Origin, 1, content)
	next := n.ExtendSegment(blocking, body{Transfers: n.ChainTransfers(blocking.State, pay(1, 0, 1))})
	n.requireEqual("blocked/from_the_next_segment", slices.Concat(blocking.Block.Body.Results, next.Block.Body.Results), []uint8{0, 7})
	n.acceptChain("blocked/from_the_next_segment", next, "GOV-BLOCK-1 STF-LEDGER-3")

	tip := n.Origin
	for index, results := range [][]uint8{{7, 0, 7, 0}, {0, 7, 7, 0}, {7, 7, 7, 0}, {0, 0, 0, 0}} {
		tip = n.applyOperation(tip, 0, types.SuspendMember{Member: 1, Suspension: uint8(index+1) % 4})
		tip = n.extendWithResults("blocked/suspensions", tip, results, pay(1, 0, 1), pay(0, 5, 1), pay(1, 5, 1), pay(0, 2, 1))
	}
	n.acceptChain("blocked/suspensions", tip, "STF-LEDGER-3 GOV-SUSPEND-2")
}

func (s *suite) newWindowNetwork() network {
	return s.newNetwork(func(layout *builder.Layout) { layout.Config.MaxTransfersPerBlock, layout.Balances[0] = 5000, 10_000 })
}

// buildFullWindow returns a chain after which member 0 has references 1 to 4,095. They begin, as (writer, height),
// with (1, 1), (1, 1), (2, 2), (1, 3) and (3, 4), and the others have (3, 5).
func (n network) buildFullWindow() snapshot {
	pay, tip := newReferenced, n.Origin
	for _, transfers := range [][]types.Transfer{{pay(0, 1, 1, 0), pay(4, 2, 1, 0)}, {pay(0, 3, 2, 0)}, {pay(0, 4, 1, 0)}, {pay(0, 5, 3, 0)}} {
		tip = n.extendWithResults("window", tip, make([]uint8, len(transfers)), transfers...)
	}
	var transfers []types.Transfer
	for number := uint32(6); number < types.ReferenceWindow; number++ {
		transfers = append(transfers, pay(0, number, 3, 0))
	}
	signed := n.ChainTransfers(tip.State, transfers...)
	for index := range signed {
		signed[index].Signature = n.signWithFixedNonce(tip.State.Accounts[0].PublicKey, signed[index].Transfer)
	}
	return n.Extend(tip, 5, body{Transfers: signed})
}

// signWithFixedNonce returns a valid signature whose R is the base point. That reveals the test key, and halves the compressed vector.
func (n network) signWithFixedNonce(key types.EdKey, transfer types.Transfer) types.EdSignature {
	expanded, point := sha512.Sum512(n.Keys.GetEdKey(key).Seed()), edwards25519.NewGeneratorPoint().Bytes()
	signingRoot := types.ComputeSigningRoot(transfer, n.GenesisRoot)
	digest := sha512.Sum512(slices.Concat(point, key[:], signingRoot[:]))
	secret := must(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32]))
	challenge := must(edwards25519.NewScalar().SetUniformBytes(digest[:]))
	one := must(edwards25519.NewScalar().SetCanonicalBytes((&[32]byte{1})[:]))
	return types.EdSignature(slices.Concat(point, edwards25519.NewScalar().MultiplyAdd(challenge, secret, one).Bytes()))
}

// addWindowCases has one case, because each needs 4,096 signatures.
func addWindowCases(s *suite) {
	const name = "window/evictions"
	n, pay := s.newWindowNetwork(), newReferenced
	tip := n.buildFullWindow()
	blocks := n.encodeAncestry(tip)
	// extend requires (evicted_writer, evicted_height, other_height). A failed copy precedes each block, whose evictions a client must undo.
	extend := func(ledger ids, results []uint8, transfers ...types.Transfer) {
		tip = n.extendWithResults(name, tip, results, transfers...)
		actual := tip.State.Core.Ledgers[0]
		n.requireEqual(name, ids{actual.EvictedWriter, actual.EvictedHeight, actual.OtherHeight}, ledger)
		blocks = append(blocks, vectors.Encode(n.Alter(tip.Block, func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 })), vectors.Encode(tip.Block))
	}
	// Entry 4,096 evicts nothing.
	extend(ids{0, 0, 0}, []uint8{0, 5}, pay(0, 4096, 2, 0), pay(0, 1, 2, 0))
	// Entry 4,097 evicts reference 1. A duplicate is reported as such even if it is unchecked too.
	extend(ids{1, 1, 0}, []uint8{0, 6, 6, 5}, pay(0, 4097, 2, 0), pay(0, 5000, 2, 0), pay(4, 1, 0, 0), pay(0, 2, 2, 0))
	// The evicted writer needs no height. An unchecked reference stays undecided, and an evicted one can be decided again.
	extend(ids{2, 2, 1}, []uint8{0, 0}, pay(0, 5000, 1, 0), pay(0, 1, 2, 1))
	// Neither the zero reference nor another member is checked.
	extend(ids{2, 2, 1}, []uint8{6, 6, 6, 0, 0}, pay(0, 5001, 2, 0), pay(0, 5001, 1, 1), pay(0, 5001, 3, 1), pay(0, 0, 1, 0), pay(1, 5001, 1, 0))
	extend(ids{1, 3, 2}, []uint8{0, 6, 6}, pay(0, 5001, 2, 1), pay(0, 5002, 1, 1), pay(0, 5002, 3, 2))
	expire := func(t *types.Transfer) { t.ExpirySlot = 0 }
	extend(ids{3, 4, 3}, []uint8{6, 1, 6}, editTransfer(pay(0, 5002, 1, 1), expire), editTransfer(pay(0, 5002, 1, 2), expire), pay(0, 5003, 3, 2))
	// Evictions of one writer leave other_height as it is.
	extend(ids{3, 5, 3}, []uint8{0, 6, 0, 0, 5}, pay(0, 5003, 3, 3), pay(0, 5004, 1, 4), pay(0, 5004, 1, math.MaxUint32), pay(0, 5005, 3, 3), pay(0, 9, 3, 3))
	n.addCase(name, vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, "STF-POST-2", "STF-LEDGER-2")
}

func addReferenceReorgCases(s *suite) {
	n, pay := s.newWindowNetwork(), newReferenced
	const rules = "FC-HEAD-1 FC-IMPORT-5 STF-LEDGER-2"
	importHeads := func(s script, tips ...snapshot) {
		for _, tip := range tips {
			s.importChain(tip)
			s.expectHead(tip)
		}
	}
	n.addScript("reorg/repeated_reference", 9, rules, func(s script) {
		common := n.extendWithResults(s.caseName, n.Origin, []uint8{0}, pay(0, 1, 7, 0))
		left := n.extendWithResults(s.caseName, common, []uint8{0}, pay(0, 2, 7, 0))
		right := n.extendWithResults(s.caseName, n.Extend(common, 3, body{}), []uint8{5, 0, 0}, pay(4, 1, 8, 0), pay(4, 2, 8, 0), pay(4, 3, 8, 0))
		returned := n.extendWithResults(s.caseName, n.Extend(left, 5, body{}), []uint8{5, 0}, pay(4, 2, 8, 0), pay(4, 3, 8, 0))
		importHeads(s, left, right, returned)
	})
	n.addScript("reorg/evicted_reference", 12, rules, func(s script) {
		common := n.buildFullWindow()
		left := n.extendWithResults(s.caseName, common, []uint8{0, 0, 0}, pay(0, 4096, 1, 0), pay(0, 4097, 1, 0), pay(0, 4098, 1, 0))
		right := n.extendWithResults(s.caseName, n.Extend(common, 7, body{}), []uint8{5, 5, 0}, pay(0, 1, 2, 9), pay(0, 2, 2, 9), pay(0, 4097, 2, 0))
		returned := n.extendWithResults(s.caseName, n.Extend(left, 9, body{}), []uint8{6, 0, 5}, pay(0, 1, 2, 0), pay(0, 1, 2, 1), pay(0, 4096, 2, 9))
		importHeads(s, left, right, returned)
	})
	n.addScript("reorg/ledger_operations", 9, rules+" GOV-BLOCK-1", func(s script) {
		content := n.withSequence(n.Origin, 0, types.BlockAccounts{DebitBlocked: ids{0}}, types.SuspendMember{Member: 1, Suspension: 3},
			types.SetSegmentInterval{SegmentIntervalMs: 1000}, types.AdmitMember{PublicKey: n.Keys.NewEdKey()})
		left := n.Extend(n.Origin, 1, content)
		s.importBlock(n.Alter(left.Block, func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 }), rule.WrongStateRoot)
		right := n.extendWithResults(s.caseName, n.Extend(n.Origin, 2, body{}), []uint8{0, 0}, pay(0, 1, 7, 0), pay(1, 1, 7, 0))
		returned := n.extendWithResults(s.caseName, n.extendThrough(left, 4, 5), []uint8{7, 7}, pay(0, 1, 7, 0), pay(1, 1, 7, 0))
		importHeads(s, left, n.extendSegments(right, 1), returned)
	})
}
