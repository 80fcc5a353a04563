package generate

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

type record = types.FinalizedRecord

func addCredentialCases(s *suite) {
	n := s.newNetwork()
	tip := n.Extend(n.Origin, 1, n.withSequence(n.Origin, 0, types.RemoveMember{Member: 3},
		types.RotateMemberKey{Member: 2, PublicKey: n.Keys.NewEdKey()}, types.AdmitMember{PublicKey: n.Keys.NewEdKey()}))
	tip = n.applyOperation(tip, 1, types.RevokeCredential{Serial: 7})
	keySerial := credential.GetKeySerial(0, [32]byte{6}, n.GenesisRoot)
	tip = n.applyOperation(tip, 0, types.RevokeCredential{Serial: keySerial})
	const expiryTime = 1_900_000_000
	add := func(name, failingRule string, signingState *types.State, edit func(c *types.Credential)) {
		credential := types.Credential{Member: 1, Role: types.RoleNode, Subject: [32]byte{5}, Serial: 1, ExpiryTime: expiryTime}
		edit(&credential)
		input := vectors.Credential{
			Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(tip), Credential: vectors.Encode(n.SignCredential(signingState, credential)),
			Role: vectors.Uint(types.RoleNode), Subject: types.Root{5}, NowMs: 1000*expiryTime + 999,
		}
		if failingRule == "SSZ-2" {
			input.Credential = input.Credential[1:]
		}
		if failingRule == "" {
			s.addPassing(name, input, listRules("CRED", 1, 5))
		} else {
			s.addFailing(name, input, failingRule)
		}
	}
	current, old := tip.State, n.Origin.State
	add("last_millisecond", "", current, func(*types.Credential) {})
	add("never_expires", "", current, func(c *types.Credential) { c.ExpiryTime = math.MaxUint64 })
	add("expiry_overflows_in_milliseconds", "", current, func(c *types.Credential) { c.ExpiryTime = 1 << 61 })
	add("admitted_member", "", current, func(c *types.Credential) { c.Member = 4 })
	add("new_member_key", "", current, func(c *types.Credential) { c.Member = 2 })
	add("serial_revoked_by_another_member", "", current, func(c *types.Credential) { c.Member, c.Serial = 0, 7 })
	add("wrong_role", "CRED-1", current, func(c *types.Credential) { c.Role = types.RoleSigner })
	add("wrong_subject_before_expiry", "CRED-1", current, func(c *types.Credential) { c.Subject[31], c.ExpiryTime = 1, 0 })
	add("expired", "CRED-2", current, func(c *types.Credential) { c.ExpiryTime-- })
	add("expired_before_member", "CRED-2", current, func(c *types.Credential) { c.ExpiryTime, c.Member = 0, 9 })
	add("unknown_member", "CRED-3", current, func(c *types.Credential) { c.Member = 5 })
	add("removed_member", "CRED-3", current, func(c *types.Credential) { c.Member = 3 })
	add("old_member_key", "CRED-4", old, func(c *types.Credential) { c.Member = 2 })
	add("signature_before_revocation", "CRED-4", &types.State{}, func(c *types.Credential) { c.Serial = 7 })
	add("revoked", "CRED-5", current, func(c *types.Credential) { c.Serial = 7 })
	add("malformed", "SSZ-2", current, func(*types.Credential) {})

	for _, c := range []struct {
		name, failingRule string
		member            uint64
	}{{"key_serial_revoked", "CRED-5", 0}, {"key_serial_revoked_by_another_member", "", 1}} {
		signed := n.SignCredential(current, types.Credential{Member: c.member, Role: types.RoleNode, Subject: [32]byte{6}, Serial: 1, ExpiryTime: expiryTime})
		s.addCase(c.name, vectors.Credential{
			Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(tip), Credential: vectors.Encode(signed), Role: vectors.Uint(types.RoleNode), Subject: types.Root{6},
		}, c.failingRule, "CRED-4")
	}

	weakened := n.applyOperation(n.Origin, 0, types.RotateMemberKey{Member: 1})
	forged := types.SignedCredential{Credential: types.Credential{Member: 1, Role: types.RoleNode, ExpiryTime: expiryTime}}
	s.addFailing("weak_member_key", vectors.Credential{
		Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(weakened), Credential: vectors.Encode(forged), Role: vectors.Uint(types.RoleNode),
	}, "CRED-4")
}

// buildFullRecord returns the record in which every group commits to target.
func (n network) buildFullRecord(target snapshot) record {
	return n.BuildRecord(target, builder.GetGroupIDs(target.State.Core.Sets))
}

// buildTwoHandoffs returns a chain with a block in each slot up to 18. A replacement is pending in
// slots 2 to 5, and a removal in slots 7 to 9.
func (n network) buildTwoHandoffs() (tip snapshot, handoffs []record) {
	tip = n.extendTo(n.replaceGroup(n.Extend(n.Origin, 1, body{}), 1), 6)
	tip = n.extendTo(n.ExtendCertified(tip, 7, n.withConvictions(tip, 3)), 18)
	return tip, []record{n.buildFullRecord(n.getAncestor(tip, 5)), n.buildFullRecord(n.getAncestor(tip, 9))}
}

func addRecordCases(s *suite) {
	n := s.newNetwork()
	tip, handoffs := n.buildTwoHandoffs()
	recordAt := func(slot uint64) record { return n.buildFullRecord(n.getAncestor(tip, slot)) }
	newInput := func(r record, handoffs ...record) vectors.Record {
		return vectors.Record{Genesis: n.encodedGenesis, Handoffs: vectors.Encode(types.Handoffs{Records: handoffs}), Record: vectors.Encode(r)}
	}
	rules := listRules("PROOF", 1, 7)
	s.addPassing("source_is_genesis", newInput(recordAt(1)), rules)
	s.addPassing("pending_set", newInput(recordAt(3)), rules)
	s.addPassing("exactly_two_thirds_of_both_sets", newInput(n.BuildRecord(n.getAncestor(tip, 5), ids{0, 1, 2, 3, 6})), rules)
	s.addPassing("one_handoff", newInput(recordAt(6), handoffs[0]), rules+"PROOF-HANDOFF-1")
	s.addPassing("two_handoffs", newInput(recordAt(18), handoffs...), rules+"PROOF-HANDOFF-1")
	s.addPassing("extra_handoffs", newInput(recordAt(1), handoffs...), rules+"PROOF-HANDOFF-1")

	edit := func(original record, change func(r *record)) record {
		edited := ssz.Clone(&original)
		change(edited)
		return *edited
	}
	reject := func(name, rule string, change func(r *record)) {
		s.addFailing(name, newInput(edit(handoffs[0], change)), rule)
	}
	s.addFailing("missing_handoff", newInput(recordAt(18), handoffs[0]), "PROOF-1")
	reject("set_number_maximum", "PROOF-1", func(r *record) { r.SetNumber = math.MaxUint64 })
	reject("removed_is_unknown", "PROOF-2", func(r *record) { r.Delta.Removed = ids{1, 6} })
	reject("removed_descends", "PROOF-2", func(r *record) { r.Delta.Removed = ids{2, 1} })
	reject("removed_repeats", "PROOF-2", func(r *record) { r.Delta.Removed = ids{1, 1} })
	reject("added_id_of_a_removed_group", "PROOF-2", func(r *record) { r.Delta.Removed, r.Delta.Added[0].GroupID = ids{5}, 5 })
	reject("added_repeats", "PROOF-2", func(r *record) { r.Delta.Added = slices.Repeat(r.Delta.Added, 2) })
	reject("added_zero_stake", "PROOF-2", func(r *record) { r.Delta.Added[0].Stake = 0 })
	reject("added_stake_too_high", "PROOF-2", func(r *record) { r.Delta.Added[0].Stake = 1<<50 + 1 })
	reject("added_lowest_stake", "PROOF-3", func(r *record) { r.Delta.Added[0].Stake = 1 })
	reject("added_highest_stake", "PROOF-3", func(r *record) { r.Delta.Added[0].Stake = 1 << 50 })
	reject("empty_pending", "PROOF-2", func(r *record) { r.Delta = types.SetDelta{Removed: ids{0, 1, 2, 3, 4, 5}} })
	reject("delta_omitted", "PROOF-3", func(r *record) { r.Delta = types.SetDelta{} })
	reject("sets_before_source", "PROOF-3", func(r *record) { r.Delta.Added[0].Member, r.SourceHeader.Height = 2, 9 })
	reject("wrong_source_header", "PROOF-4", func(r *record) { r.SourceHeader.StateRoot[0] ^= 1 })
	reject("source_before_bits", "PROOF-4", func(r *record) { r.SourceHeader.Position, r.Proof.Commit.Bits = types.NewPlainPosition(9), nil })
	reject("bits_too_short", "PROOF-5", func(r *record) { r.Proof.Commit.Bits = r.Proof.Commit.Bits[:6] })
	reject("bits_too_long", "PROOF-5", func(r *record) { r.Proof.Commit.Bits = append(r.Proof.Commit.Bits, false) })
	fifth := n.getAncestor(tip, 5)
	reject("no_signers", "PROOF-6", func(r *record) { *r = n.BuildRecord(fifth, nil) })
	reject("quorum_of_the_active_set_only", "PROOF-6", func(r *record) { *r = n.BuildRecord(fifth, ids{0, 1, 2, 3}) })
	reject("quorum_of_the_pending_set_only", "PROOF-6", func(r *record) { *r = n.BuildRecord(fifth, ids{0, 2, 3, 6}) })
	reject("plain_votes", "PROOF-7", func(r *record) { r.Proof.Commit = n.Certify(fifth, nil, ids{0, 1, 2, 3, 4, 5, 6}).Plain })
	reject("other_source_slot", "PROOF-7", func(r *record) {
		r.Proof.Data.Source.Position = types.DecodePosition(r.Proof.Data.Source.Position.Encode() + 4)
	})

	const handoffRule = "PROOF-HANDOFF-1"
	s.addFailing("handoff/skipped", newInput(recordAt(1), handoffs[1]), handoffRule)
	s.addFailing("handoff/repeated", newInput(recordAt(1), handoffs[0], handoffs[0]), handoffRule)
	s.addFailing("handoff/without_a_change", newInput(recordAt(1), recordAt(1)), handoffRule)
	s.addFailing("handoff/source_precedes_the_change", newInput(recordAt(6), recordAt(3)), handoffRule)
	unsigned := edit(handoffs[1], func(r *record) { r.Proof.Commit.Signature = handoffs[0].Proof.Commit.Signature })
	s.addFailing("handoff/extra_one_is_invalid", newInput(recordAt(1), handoffs[0], unsigned), "PROOF-7")
	malformed := newInput(recordAt(1), handoffs[1])
	malformed.Record = malformed.Record[:100]
	s.addFailing("malformed_before_handoffs", malformed, "SSZ-2")
}

func (n network) buildBundle(target snapshot, handoffs ...record) *types.CheckpointBundle {
	return must(proofs.BuildCheckpoint(n.Config, types.Handoffs{Records: handoffs}, n.buildFullRecord(target), n.GetSnapshot))
}

func addBundleCases(s *suite) {
	type bundle = types.CheckpointBundle
	n := s.newNetwork()
	accept := func(name string, valid *bundle, headerCount int) {
		s.requireEqual(name, len(valid.Anchor.Headers), headerCount)
		s.addPassing(name, vectors.Bundle{Genesis: n.encodedGenesis, Bundle: vectors.Encode(valid)}, listRules("CHECKPOINT", 1, 4)+"CHECKPOINT-CHUNK-1 FC-FINAL-4")
	}
	tip, handoffs := n.buildTwoHandoffs()
	valid := n.buildBundle(n.getAncestor(tip, 14), handoffs...)
	reject := func(name, rule string, edit func(b *bundle)) {
		edited := ssz.Clone(valid)
		edit(edited)
		s.addFailing(name, vectors.Bundle{Genesis: n.encodedGenesis, Bundle: vectors.Encode(edited)}, rule)
	}
	accept("source_after_the_anchor", valid, 4)
	accept("source_is_the_anchor", n.buildBundle(tip, handoffs...), 0)
	accept("anchor_is_genesis", n.buildBundle(n.getAncestor(tip, 5)), 4)
	accept("empty_epoch", n.buildBundle(n.extendThrough(n.Origin, 1, 3, 19, 21, 22)), 1)
	unsignedGenesis := n.buildBundle(n.getAncestor(tip, 1))
	unsignedGenesis.Block.Signature[0] = 1
	accept("genesis_signature_is_not_checked", unsignedGenesis, 0)

	reject("version_2", "SSZ-2", func(b *bundle) { b.Version, b.Handoffs.Records = 2, nil })
	reject("missing_handoff", "PROOF-1", func(b *bundle) { b.Handoffs.Records, b.Anchor.Headers = handoffs[:1], nil })
	reject("no_headers", "CHECKPOINT-1", func(b *bundle) { b.Anchor.Headers = nil })
	reject("headers_stop_early", "CHECKPOINT-1", func(b *bundle) { b.Anchor.Headers = b.Anchor.Headers[:3] })
	reject("headers_go_too_far", "CHECKPOINT-1", func(b *bundle) { b.Anchor.Headers = append(b.Anchor.Headers, n.getAncestor(tip, 7).Block.Header) })
	reject("headers_skip_a_block", "CHECKPOINT-1", func(b *bundle) { b.Anchor.Headers = b.Anchor.Headers[1:] })
	reject("wrong_core", "CHECKPOINT-2", func(b *bundle) { b.Anchor.Manifest.Core.TotalSupply++ })
	reject("wrong_account_count", "CHECKPOINT-2", func(b *bundle) { b.Anchor.Manifest.AccountCount++ })
	reject("validator_count_maximum", "CHECKPOINT-2", func(b *bundle) {
		b.Anchor.Manifest.ValidatorCount, b.Anchor.Manifest.ValidatorChunkRoots = math.MaxUint64, nil
	})
	reject("wrong_chunk_root", "CHECKPOINT-2", func(b *bundle) { b.Anchor.Manifest.ValidatorChunkRoots[0][0] ^= 1 })
	reject("extra_padding_chunk_root", "CHECKPOINT-2", func(b *bundle) {
		b.Anchor.Manifest.AccountChunkRoots = append(b.Anchor.Manifest.AccountChunkRoots, ssz.Merkleize(nil, 12))
	})
	reject("wrong_balance", "CHECKPOINT-3", func(b *bundle) { b.Chunks[1][32] ^= 1 })
	reject("wrong_stake_before_block", "CHECKPOINT-3", func(b *bundle) { b.Chunks[0][48], b.Block.Header.Position = 99, types.NewPlainPosition(0) })
	reject("chunk_with_trailing_byte", "CHECKPOINT-3", func(b *bundle) { b.Chunks[1] = append(b.Chunks[1], 0) })
	reject("chunk_with_extra_zero_account", "CHECKPOINT-3", func(b *bundle) { b.Chunks[1] = append(b.Chunks[1], make([]byte, 64)...) })
	reject("chunks_swapped", "CHECKPOINT-3", func(b *bundle) { slices.Reverse(b.Chunks) })
	reject("missing_chunk", "CHECKPOINT-3", func(b *bundle) { b.Chunks = b.Chunks[:1] })
	reject("extra_empty_chunk", "CHECKPOINT-3", func(b *bundle) { b.Chunks = append(b.Chunks, nil) })
	reject("other_block", "CHECKPOINT-4", func(b *bundle) { b.Block = *n.getAncestor(tip, 12).Block })
	reject("wrong_body", "CHECKPOINT-4", func(b *bundle) { b.Block.Body.Certificates = nil })
	reject("wrong_block_signature", "CHECKPOINT-4", func(b *bundle) { b.Block.Signature = tip.Block.Signature })
	meant := n.extendThrough(n.Origin, 8)
	valid = n.buildBundle(n.extendThrough(n.Remember(n.Alter(meant.Block, func(b *signedBlock) { b.Header.Proposer = 6 }), meant.State), 9))
	reject("unknown_proposer", "CHECKPOINT-4", func(*bundle) {})

	for _, size := range []struct {
		name                           string
		accountCopies, extraValidators int
	}{{"no_accounts", 0, 0}, {"exactly_one_chunk_each", 512, 4087}, {"several_chunks", 1025, 4088}} {
		n = s.newEditedNetwork(func(g *types.Genesis) {
			g.Accounts, g.Validators = slices.Repeat(g.Accounts, size.accountCopies), append(g.Validators, slices.Repeat(g.Validators[:1], size.extraValidators)...)
			g.Groups[5].ValidatorCount += uint64(size.extraValidators)
		})
		valid = n.buildBundle(n.extendThrough(n.Origin, 8, 9))
		accept(size.name, valid, 0)
	}
	reject("wrong_last_of_several_chunks", "CHECKPOINT-3", func(b *bundle) { b.Chunks[4][40] ^= 1 })
}

func addReceiptCases(s *suite) {
	type receipt = types.Receipt
	n := s.newNetwork(func(layout *builder.Layout) { layout.Config.MaxTransfersPerBlock = 40 })
	paying := n.Extend(n.Origin, 3, body{Transfers: n.ChainTransfers(n.Origin.State, slices.Repeat([]types.Transfer{builder.NewTransfer(0, 1, 30)}, 35)...)})
	build := func(name string, target snapshot, index, linkCount int, handoffs ...record) *receipt {
		built := must(proofs.BuildReceipt(n.Chain, types.Handoffs{Records: handoffs}, n.buildFullRecord(target), paying.Block, index, n.GetHeader))
		s.requireEqual(name, len(built.Links), linkCount)
		s.addPassing(name, vectors.Receipt{Genesis: n.encodedGenesis, Receipt: vectors.Encode(built)}, listRules("RECEIPT", 1, 4))
		return built
	}
	build("in_the_source_block", n.extendThrough(paying, 5, 6), 0, 0)
	valid := build("rejected_in_the_second_chunk", n.extendThrough(paying, 4, 8, 9), 34, 1)
	build("source_64_slots_later", n.extendThrough(n.Extend(n.Extend(paying, 4, body{}), 67, body{}), 69, 70), 32, 1)
	build("source_65_slots_later", n.extendThrough(n.Extend(n.Extend(paying, 4, body{}), 68, body{}), 69), 32, 2)
	build("after_a_stall", n.extendThrough(n.Extend(n.Extend(n.Extend(paying, 100, body{}), 130, body{}), 300, body{}), 301), 31, 2)
	changed := n.extendTo(n.replaceGroup(paying, 1), 9)
	build("after_a_handoff", changed, 1, 1, n.buildFullRecord(n.getAncestor(changed, 5)))

	reject := func(name, rule string, edit func(r *receipt)) {
		edited := ssz.Clone(valid)
		edit(edited)
		s.addFailing(name, vectors.Receipt{Genesis: n.encodedGenesis, Receipt: vectors.Encode(edited)}, rule)
	}
	reject("version_2", "RECEIPT-1", func(r *receipt) { r.Version = 2 })
	reject("other_chain", "RECEIPT-1", func(r *receipt) { r.GenesisRoot[0] ^= 1 })
	reject("forged_proof", "PROOF-7", func(r *receipt) { r.Record.Proof.Commit.Bits[0] = false })
	reject("link_index_wraps", "RECEIPT-2", func(r *receipt) { r.Links[0].Index += 64 })
	reject("link_index_64", "RECEIPT-2", func(r *receipt) {
		proof := must(ssz.Prove(&must(n.GetSnapshot(r.Record.SourceHeader.Root())).State.Core.RecentRoots, 0))
		r.Links[0] = types.AncestorLink{Header: n.Origin.Block.Header, Index: 64, Branch: [6]types.Root(proof.Branch)}
	})
	reject("link_to_another_header", "RECEIPT-2", func(r *receipt) {
		r.Links[0].Header.Position = r.Links[0].Header.Position.GetSuccessor()
	})
	reject("link_omitted", "RECEIPT-3", func(r *receipt) { r.Links = nil })
	reject("other_amount", "RECEIPT-3", func(r *receipt) { r.Transfer.Transfer.Amount++ })
	reject("other_signature", "RECEIPT-3", func(r *receipt) { r.Transfer.Signature[0] ^= 1 })
	reject("other_index", "RECEIPT-3", func(r *receipt) { r.TransferIndex = 32 })
	reject("index_wraps", "RECEIPT-3", func(r *receipt) { r.TransferIndex += 1 << 23 })
	reject("other_result", "RECEIPT-4", func(r *receipt) { r.ResultsChunk[2] = types.ResultSettled })
	reject("chunk_of_other_transfers", "RECEIPT-4", func(r *receipt) {
		proof := must(ssz.Prove(&paying.Block.Body, "results", 2))
		r.ResultsChunk, r.ResultsBranch = proof.Leaf, [18]types.Root(proof.Branch)
	})
	s.addFailing("malformed", vectors.Receipt{Genesis: n.encodedGenesis, Receipt: encodeTruncated(valid, 1)}, "SSZ-2")
}
