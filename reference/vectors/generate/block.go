package generate

import (
	"fmt"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

type signedBlock = types.SignedBlock

// acceptChain adds a case in which every block up to tip is valid.
func (n network) acceptChain(name string, tip snapshot, rules string) {
	n.addPassing(name, vectors.Transition{Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(tip)}, rules)
}

// rejectBlock adds a case in which rule rejects block. A valid sibling follows, which shows that the rejection changed nothing.
func (n network) rejectBlock(name string, parent snapshot, block *signedBlock, rule string) {
	sibling := n.Extend(parent, parent.Block.Header.Position.GetSlot()+1, n.withPayment(parent, 1))
	blocks := append(n.encodeAncestry(parent), vectors.Encode(block), vectors.Encode(sibling.Block))
	n.addFailing(name, vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, rule)
}

// buildBlock returns a correctly signed block whose body may be invalid.
func (n network) buildBlock(parent snapshot, slot uint64, content body) *signedBlock {
	built, _ := n.TryExtend(parent, slot, content)
	return built.Block
}

// rejectAt is rejectBlock for a correctly signed block at position.
func (n network) rejectAt(name string, parent snapshot, position types.Position, content body, rule string) {
	built, _ := n.TryExtendAt(parent, position, content)
	n.rejectBlock(name, parent, built.Block, rule)
}

// rejectBody is rejectBlock for a correctly signed block in the slot after parent.
func (n network) rejectBody(name string, parent snapshot, content body, rule string) {
	n.rejectBlock(name, parent, n.buildBlock(parent, parent.Block.Header.Position.GetSlot()+1, content), rule)
}

func addHeaderCases(s *suite) {
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	second := n.ExtendCertified(first, 2, n.withPayment(first, 5))
	n.addPassing("header/no_blocks", vectors.Transition{Genesis: n.encodedGenesis, Blocks: []vectors.Bytes{}, IncludeState: true}, "GEN-STATE-1")
	n.addPassing("header/first_blocks", vectors.Transition{Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(second), IncludeState: true},
		listRules("STF-HEADER", 1, 6)+"STF-SLOT-1 STF-POST-1 STF-POST-2 SIGN-1 SET-3")
	tip := n.Extend(n.Origin, 5, body{})
	for _, gap := range []uint64{1, 2, 63, 64, 65, 1, 1000} {
		tip = n.Extend(tip, tip.Block.Header.Position.GetSlot()+gap, body{})
	}
	n.acceptChain("header/empty_slots", tip, "STF-SLOT-1")
	n.acceptChain("header/first_block_after_64_slots", n.Extend(n.Origin, 70, body{}), "STF-SLOT-1")
	n.acceptChain("header/highest_slot", n.Extend(first, types.SegmentBase-1, body{}), "STF-HEADER-2 STF-SLOT-1")
	n.rejectAt("header/segment_before_version_3", first, types.NewSegmentPosition(2, 0, 1), body{}, "STF-HEADER-2")
	n.rejectAt("header/segment_base", first, types.DecodePosition(types.SegmentBase), body{}, "STF-HEADER-2")
	n.rejectAt("header/last_segment_position", first, types.DecodePosition(types.MaxSlot-1), body{}, "STF-HEADER-2")
	n.rejectBody("header/two_certificates", second, body{Certificates: []types.Certificate{n.CertifyAll(second), n.CertifyAll(first)}}, "STF-HEADER-6")
	n.acceptChain("header/recent_roots_wrap", n.extendThrough(n.Origin, 30, 60, 62, 63, 64, 65, 66, 97, 128, 129), "STF-SLOT-1 STF-CERT-2 STF-CERT-7")

	alter := func(name, rule string, edit func(b *signedBlock)) {
		n.rejectBlock("header/"+name, first, n.Alter(second.Block, edit), rule)
	}
	alter("wrong_parent", "STF-HEADER-1", func(b *signedBlock) { b.Header.ParentRoot = n.GenesisRoot })
	n.rejectBlock("header/parent_repeated", first, first.Block, "STF-HEADER-1")
	n.rejectBlock("header/genesis_block", n.Origin, n.Origin.Block, "STF-HEADER-1")
	n.rejectBlock("header/slot_of_parent", first, n.buildBlock(first, 1, body{}), "STF-HEADER-2")
	n.rejectBlock("header/slot_zero", n.Origin, n.buildBlock(n.Origin, 0, body{}), "STF-HEADER-2")
	n.rejectBlock("header/slot_too_high", first, n.buildBlock(first, types.MaxSlot, body{}), "STF-HEADER-2")
	n.rejectBlock("header/slot_maximum", first, n.buildBlock(first, math.MaxUint64, body{}), "STF-HEADER-2")
	alter("wrong_proposer", "STF-HEADER-3", func(b *signedBlock) { b.Header.Proposer = (b.Header.Proposer + 1) % 6 })
	alter("unknown_proposer", "STF-HEADER-3", func(b *signedBlock) { b.Header.Proposer += 1 << 32 })
	alter("wrong_body_root", "STF-HEADER-5", func(b *signedBlock) { b.Header.BodyRoot[0] ^= 1 })
	alter("wrong_height", "STF-POST-1", func(b *signedBlock) { b.Header.Height++ })
	alter("wrong_justified_slot", "STF-POST-1", func(b *signedBlock) {
		b.Header.JustifiedPosition = types.Position{}
	})
	alter("wrong_sets_root", "STF-POST-1", func(b *signedBlock) { b.Header.SetsRoot[0] ^= 1 })
	alter("wrong_recent_roots_root", "STF-POST-1", func(b *signedBlock) { b.Header.RecentRootsRoot = first.Block.Header.RecentRootsRoot })
	alter("wrong_state_root", "STF-POST-2", func(b *signedBlock) { b.Header.StateRoot[31] ^= 1 })

	header := second.Block.Header
	proposerKey := n.Keys.GetBLSKey(first.State.Core.Groups[header.Proposer].PublicKey)
	for _, variant := range append(sample.ListInvalidSignatures(second.Block.Signature),
		sample.Variant[types.BLSSignature]{Name: "other_group", Value: n.SignAsGroup(first.State, (header.Proposer+1)%6, header)},
		sample.Variant[types.BLSSignature]{Name: "other_chain", Value: types.SignBLS(proposerKey, header, types.Root{})},
	) {
		n.rejectBlock("header/signature/"+variant.Name, first, &signedBlock{Header: header, Signature: variant.Value, Body: second.Block.Body}, "STF-HEADER-4")
	}
	n.addFailing("header/malformed", vectors.Transition{Genesis: n.encodedGenesis,
		Blocks: []vectors.Bytes{vectors.Encode(first.Block), encodeTruncated(second.Block, 2), vectors.Encode(second.Block)}}, "SSZ-2")

	// Group 0 has an invalid key (GEN-KEYS-1), so its blocks and votes never verify.
	n = s.newEditedNetwork(func(g *types.Genesis) { g.Groups[0].PublicKey = types.BLSKey{0xc0} })
	findSlot := func(after uint64, isInvalid bool) uint64 {
		for after++; (n.GetProposer(&n.Origin.State.Core, after) == 0) != isInvalid; {
			after++
		}
		return after
	}
	first = n.Extend(n.Origin, findSlot(0, false), body{})
	forged := n.buildBlock(first, findSlot(first.Block.Header.Position.GetSlot(), true), body{})
	forged.Signature = bls.GetInfinitySignature()
	certificate := n.Certify(first, ids{1, 2, 3, 4}, nil)
	valid := n.Extend(first, findSlot(first.Block.Header.Position.GetSlot(), false), withCertificate(certificate))
	withInvalidSigner := n.Alter(valid.Block, func(b *signedBlock) { b.Body.Certificates[0].Commit.Bits[0] = true })
	blocks := []vectors.Bytes{vectors.Encode(first.Block), vectors.Encode(forged), vectors.Encode(withInvalidSigner), vectors.Encode(valid.Block)}
	n.addFailing("header/invalid_genesis_key", vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, "STF-HEADER-4 STF-CERT-6")
}

func addCertificateCases(s *suite) {
	n := s.newNetwork()
	all := ids{0, 1, 2, 3, 4, 5}
	first := n.Extend(n.Origin, 1, body{})
	accept := func(name string, commitIDs, plainIDs ids) {
		n.acceptChain("certificate/"+name, n.Extend(first, 2, withCertificate(n.Certify(first, commitIDs, plainIDs))),
			listRules("STF-CERT", 1, 7)+"SET-1 SET-2 SET-4 STF-VOTE-1")
	}
	accept("all_commit", all, nil)
	accept("all_plain", nil, all)
	accept("exactly_two_thirds", ids{1, 5}, ids{0, 3})
	n.acceptChain("certificate/three_epochs", n.extendTo(n.Origin, 25), "STF-CERT-7")
	n.acceptChain("certificate/empty_boundary_slots", n.extendThrough(n.Origin, 2, 3, 5, 6, 13, 14, 16, 17), "STF-CERT-7")
	n.acceptChain("certificate/oldest", n.Extend(first, 33, withCertificate(n.CertifyAll(first))), "STF-CERT-1")
	third := n.Extend(n.Extend(first, 2, body{}), 3, body{})
	n.acceptChain("certificate/for_an_earlier_ancestor", n.Extend(third, 4, withCertificate(n.CertifyAll(first))), "STF-CERT-2")

	certifyEdited := func(target snapshot, edit func(data *types.VoteData)) body {
		data := target.GetVoteData()
		edit(&data)
		return withCertificate(n.CertifyData(target.State.Core.Sets, data, all, nil))
	}
	n.acceptChain("certificate/source_is_not_checked", n.Extend(first, 2, certifyEdited(first, func(d *types.VoteData) {
		d.Source = types.Justified{Position: types.DecodePosition(math.MaxUint64), Root: types.Root{9}}
	})), "STF-CERT-7")

	second := n.extendThrough(first, 2)
	n.rejectBody("certificate/for_genesis", n.Origin, certifyEdited(n.Origin, func(*types.VoteData) {}), "STF-CERT-1")
	n.rejectBody("certificate/already_justified", second, withCertificate(n.CertifyAll(first)), "STF-CERT-1")
	n.rejectBody("certificate/block_proof", first, withCertificate(n.Finalize(first, all)), "STF-CERT-1")
	n.rejectBody("certificate/own_slot", first, certifyEdited(first, func(d *types.VoteData) { d.Position = types.NewPlainPosition(2) }), "STF-CERT-1")
	n.rejectBody("certificate/slot_maximum", first, certifyEdited(first, func(d *types.VoteData) { d.Position = types.DecodePosition(math.MaxUint64) }),
		"STF-CERT-1")
	if s.version == types.Version1 {
		n.rejectBlock("certificate/too_old", first, n.buildBlock(first, 34, withCertificate(n.CertifyAll(first))), "STF-CERT-1")
	}
	n.rejectBody("certificate/other_branch", first, withCertificate(n.CertifyAll(n.Extend(n.Origin, 1, n.withPayment(n.Origin, 1)))), "STF-CERT-2")
	n.rejectBlock("certificate/empty_slot", first, n.buildBlock(first, 4,
		certifyEdited(first, func(d *types.VoteData) { d.Position = types.NewPlainPosition(2) })), "STF-CERT-2")
	n.rejectBlock("certificate/genesis_in_an_empty_slot", n.Origin,
		n.buildBlock(n.Origin, 2, certifyEdited(n.Origin, func(d *types.VoteData) { d.Position = types.NewPlainPosition(1) })), "STF-CERT-2")
	n.rejectBody("certificate/wrong_sets_root", first, certifyEdited(first, func(d *types.VoteData) { d.SetsRoot[0] ^= 1 }), "STF-CERT-3")

	reject := func(name, rule string, commitIDs, plainIDs ids, edit func(c *types.Certificate)) {
		certificate := n.Certify(first, commitIDs, plainIDs)
		edit(&certificate)
		n.rejectBody("certificate/"+name, first, withCertificate(certificate), rule)
	}
	keep := func(*types.Certificate) {}
	reject("commit_bits_too_short", "STF-CERT-4", all[:5], nil, func(c *types.Certificate) { c.Commit.Bits = c.Commit.Bits[:5] })
	reject("commit_bits_too_long", "STF-CERT-4", all, nil, func(c *types.Certificate) { c.Commit.Bits = append(c.Commit.Bits, false) })
	reject("plain_without_bits", "STF-CERT-4", all, nil, func(c *types.Certificate) { c.Plain.Bits = nil })
	reject("overlap", "STF-CERT-4", all, ids{5}, keep)
	reject("overlap_before_quorum", "STF-CERT-4", ids{0, 1}, ids{0, 1}, keep)
	reject("half", "STF-CERT-5", ids{0, 1}, ids{2}, keep)
	reject("no_signers", "STF-CERT-5", nil, nil, keep)
	reject("quorum_before_signature", "STF-CERT-5", ids{0}, nil, func(c *types.Certificate) { c.Commit.Signature = types.BLSSignature{} })
	reject("extra_commit_bit", "STF-CERT-6", all[:4], nil, func(c *types.Certificate) { c.Commit.Bits[5] = true })
	reject("extra_plain_bit", "STF-CERT-6", all[:4], nil, func(c *types.Certificate) { c.Plain.Bits[5] = true })
	reject("aggregates_swapped", "STF-CERT-6", nil, all, func(c *types.Certificate) { c.Commit, c.Plain = c.Plain, c.Commit })
	reject("signatures_swapped", "STF-CERT-6", all[:3], all[3:], func(c *types.Certificate) {
		c.Commit.Signature, c.Plain.Signature = c.Plain.Signature, c.Commit.Signature
	})
	reject("empty_plain_with_zero_signature", "STF-CERT-6", all, nil, func(c *types.Certificate) { c.Plain.Signature = types.BLSSignature{} })
	reject("empty_commit_with_a_signature", "STF-CERT-6", nil, all, func(c *types.Certificate) { c.Commit.Signature = c.Plain.Signature })
	reject("other_source", "STF-CERT-6", all, nil, func(c *types.Certificate) {
		c.Data.Source.Position = c.Data.Source.Position.GetSuccessor()
	})

	// Stake decides, not the number of groups. The total is 100, of which 67 is a quorum and 66 is not.
	n = s.newNetwork(func(layout *builder.Layout) { layout.Stakes = [][]uint64{{66}, {1}, {11}, {11}, {11}} })
	first = n.Extend(n.Origin, 1, body{})
	accept("uneven_stake", ids{0}, ids{1})
	reject("one_unit_short", "STF-CERT-5", ids{0}, nil, keep)
	reject("most_groups_without_most_stake", "STF-CERT-5", ids{1, 2, 3, 4}, nil, keep)

	n = s.newNetwork(func(layout *builder.Layout) { layout.Config.SlotsPerCheckpoint = 1 })
	n.acceptChain("certificate/checkpoint_in_every_slot", n.extendThrough(n.Origin, 1, 2, 3, 5, 6), "STF-CERT-7")
	n = s.newNetwork(func(layout *builder.Layout) { layout.Config.SlotsPerEpoch, layout.Config.SlotsPerCheckpoint = 32, 32 })
	n.acceptChain("certificate/boundary_63_slots_back", n.extendThrough(n.Origin, 31, 32, 33, 63, 95), "STF-CERT-7")
}

func addEvidenceCases(s *suite) {
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	state := first.State
	withBlocks := func(evidence ...types.BlockEvidence) body { return body{BlockEvidence: evidence} }
	withVotes := func(evidence ...types.VoteEvidence) body { return body{VoteEvidence: evidence} }
	blocks, votes := n.BuildBlockEvidence(state, 4, 7), n.BuildVoteEvidence(state, 1, 7)
	accept := func(name string, content body) {
		n.acceptChain("evidence/"+name, n.Extend(first, 2, content), listRules("STF-EVIDENCE", 1, 5))
	}
	accept("blocks", withBlocks(blocks))
	accept("votes_with_different_commit", withVotes(votes))
	accept("votes_with_different_source", withVotes(types.VoteEvidence{First: votes.First, Second: n.SignVote(state, 1,
		types.Vote{Data: types.VoteData{Position: types.NewPlainPosition(7), Source: types.Justified{Position: types.NewPlainPosition(1)}}})}))
	accept("any_slot", body{BlockEvidence: []types.BlockEvidence{n.BuildBlockEvidence(state, 0, 0)},
		VoteEvidence: []types.VoteEvidence{n.BuildVoteEvidence(state, 5, math.MaxUint64)}})
	signFinalizeVote := func(root types.Root) types.SignedVote {
		return n.SignVote(state, 1, types.FinalizeVote{Position: types.NewPlainPosition(7), BlockRoot: root}.Encode())
	}
	accept("two_finalize_votes", withVotes(types.VoteEvidence{First: signFinalizeVote(types.Root{1}), Second: signFinalizeVote(types.Root{2})}))
	accept("own_proposer", n.withConvictions(first, n.GetProposer(&state.Core, 2)))

	reject := func(name string, content body, rule string) { n.rejectBody("evidence/"+name, first, content, rule) }
	resigned := blocks.First
	resigned.Signature = blocks.Second.Signature
	reject("same_header", withBlocks(types.BlockEvidence{First: blocks.First, Second: blocks.First}), "STF-EVIDENCE-1")
	reject("same_header_with_another_signature", withBlocks(types.BlockEvidence{First: blocks.First, Second: resigned}), "STF-EVIDENCE-1")
	reject("headers_of_two_slots", withBlocks(types.BlockEvidence{First: blocks.First, Second: n.BuildBlockEvidence(state, 4, 8).Second}), "STF-EVIDENCE-1")
	reject("headers_of_two_groups", withBlocks(types.BlockEvidence{First: blocks.First, Second: n.BuildBlockEvidence(state, 9, 7).Second}), "STF-EVIDENCE-1")
	reject("same_vote", withVotes(types.VoteEvidence{First: votes.First, Second: votes.First}), "STF-EVIDENCE-1")
	reject("votes_of_two_slots", withVotes(types.VoteEvidence{First: votes.First, Second: n.BuildVoteEvidence(state, 1, 8).Second}), "STF-EVIDENCE-1")
	reject("votes_of_two_groups", withVotes(types.VoteEvidence{First: votes.First, Second: n.BuildVoteEvidence(state, 2, 7).Second}), "STF-EVIDENCE-1")
	reject("block_vote_and_finalize_vote", withVotes(types.VoteEvidence{First: votes.First, Second: signFinalizeVote(types.Root{1})}), "STF-EVIDENCE-1")
	reject("unknown_proposer", withBlocks(n.BuildBlockEvidence(state, 6, 7)), "STF-EVIDENCE-2")
	reject("unknown_voter", n.withConvictions(first, 1<<32+1), "STF-EVIDENCE-2")
	reject("twice_in_one_block", withVotes(votes, votes), "STF-EVIDENCE-3")
	reject("both_kinds_in_one_block", body{BlockEvidence: []types.BlockEvidence{blocks}, VoteEvidence: n.withConvictions(first, 4).VoteEvidence}, "STF-EVIDENCE-3")
	n.rejectBody("evidence/convicted_earlier", n.Extend(first, 2, withBlocks(blocks)), withBlocks(blocks), "STF-EVIDENCE-3")
	reject("bad_first_header_signature", withBlocks(types.BlockEvidence{First: resigned, Second: blocks.Second}), "STF-EVIDENCE-4")
	swapped, badSecond := votes, votes
	swapped.First.Signature, swapped.Second.Signature = votes.Second.Signature, votes.First.Signature
	badSecond.Second.Signature = votes.First.Signature
	reject("bad_second_vote_signature", withVotes(badSecond), "STF-EVIDENCE-4")
	reject("signatures_swapped", withVotes(swapped), "STF-EVIDENCE-4")
	reject("convicted_before_signature", withVotes(votes, badSecond), "STF-EVIDENCE-3")
	reject("first_item_before_second", withVotes(badSecond, n.BuildVoteEvidence(state, 9, 1)), "STF-EVIDENCE-4")
}

// addPrecedenceCases starts from a block with a fault in every step, and repairs one step after another.
func addPrecedenceCases(s *suite) {
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	valid := n.ExtendCertified(first, 2, body{
		BlockEvidence: []types.BlockEvidence{n.BuildBlockEvidence(first.State, 4, 1)},
		VoteEvidence:  n.withConvictions(first, 1).VoteEvidence,
		Transfers:     n.ChainTransfers(first.State, builder.NewTransfer(0, 1, 5), builder.NewTransfer(2, 3, 5)),
		Operations: []types.SignedOperation{
			n.BuildOperation(first.State, 1, types.OpenAccounts{PublicKeys: []types.EdKey{{3}}}),
			n.BuildOperation(first.State, 0, types.ChangeSet{Added: []types.NewGroup{n.Keys.NewGroup(1, 5)}}),
		},
	})
	n.acceptChain("precedence/no_fault", valid, "STF-POST-2")
	type fault struct {
		rule string
		edit func(b *signedBlock)
	}
	faults := []fault{
		{"STF-HEADER-1", func(b *signedBlock) { b.Header.ParentRoot[0] ^= 1 }},
		{"STF-HEADER-2", func(b *signedBlock) { b.Header.Position = types.NewPlainPosition(1) }},
		{"STF-HEADER-3", func(b *signedBlock) { b.Header.Proposer = 77 }},
		{"STF-HEADER-4", func(*signedBlock) {}},
		{"STF-HEADER-5", func(b *signedBlock) { b.Header.BodyRoot[0] ^= 1 }},
		{"STF-CERT-1", func(b *signedBlock) { b.Body.Certificates[0].Data.Position = types.NewPlainPosition(2) }},
		{"STF-CERT-2", func(b *signedBlock) { b.Body.Certificates[0].Data.BlockRoot[0] ^= 1 }},
		{"STF-CERT-3", func(b *signedBlock) { b.Body.Certificates[0].Data.SetsRoot[0] ^= 1 }},
		{"STF-CERT-4", func(b *signedBlock) { b.Body.Certificates[0].Plain.Bits = nil }},
		{"STF-CERT-5", func(b *signedBlock) { clear(b.Body.Certificates[0].Commit.Bits[:3]) }},
		{"STF-CERT-6", func(b *signedBlock) { b.Body.Certificates[0].Commit.Bits[5] = false }},
		{"STF-EVIDENCE-4", func(b *signedBlock) { b.Body.BlockEvidence[0].Second.Header.Height++ }},
		{"STF-EVIDENCE-1", func(b *signedBlock) { b.Body.VoteEvidence[0].Second.GroupID++ }},
		{"STF-TRANSFER-1", func(b *signedBlock) { b.Body.Transfers = slices.Repeat(b.Body.Transfers, 9) }},
		{"STF-TRANSFER-2", func(b *signedBlock) { b.Body.Results = append(b.Body.Results, 0) }},
		{"STF-TRANSFER-6", func(b *signedBlock) { b.Body.Results[0] = 1 }},
		{"STF-TRANSFER-3", func(b *signedBlock) { b.Body.Transfers[1].Transfer.Sender = 8 }},
		{"STF-TRANSFER-4", func(b *signedBlock) { b.Body.Transfers[1].Transfer.Nonce++ }},
		{"STF-TRANSFER-5", func(b *signedBlock) { b.Body.Transfers[1].Transfer.PreviousHash[7]++ }},
		{"STF-TRANSFER-6", func(b *signedBlock) { b.Body.Results[1] = 2 }},
		{"STF-TRANSFER-7", func(b *signedBlock) { b.Body.Transfers[0].Signature[40] ^= 1 }},
		{"GOV-6", func(b *signedBlock) { b.Body.Operations[0].Approvals[0].Signature[40] ^= 1 }},
		{"GOV-1", func(b *signedBlock) { b.Body.Operations[1].Operation.Kind = 13 }},
		{"GOV-2", func(b *signedBlock) { b.Body.Operations[1].Operation.Member = 1 }},
		{"GOV-3", func(b *signedBlock) { b.Body.Operations[1].Operation.Nonce++ }},
		{"GOV-4", func(b *signedBlock) { b.Body.Operations[1].Operation.ExpirySlot = 1 }},
		{"GOV-5", func(b *signedBlock) { b.Body.Operations[1].Approvals = b.Body.Operations[1].Approvals[:2] }},
		{"GOV-6", func(b *signedBlock) { b.Body.Operations[1].Operation.Payload[0]++ }},
		{"STF-POST-1", func(b *signedBlock) { b.Header.Height++ }},
		{"STF-POST-2", func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 }},
	}
	for index := range faults {
		block := n.Alter(valid.Block, func(b *signedBlock) {
			for _, remaining := range slices.Backward(faults[index:]) {
				remaining.edit(b)
			}
		})
		if slices.ContainsFunc(faults[index:], func(f fault) bool { return f.rule == "STF-HEADER-4" }) {
			block.Signature = valid.Block.Signature
		}
		n.rejectBlock(fmt.Sprintf("precedence/%02d_%s", index, faults[index].rule), first, block, faults[index].rule)
	}
}

// newCancellingNetwork returns the small network in which the keys of groupIDs sum to infinity.
func (s *suite) newCancellingNetwork(groupIDs ...uint64) network {
	keys := builder.NewKeyring(1)
	genesis := keys.NewGenesis(s.newLayout())
	var otherKeys []types.BLSKey
	for _, groupID := range groupIDs[1:] {
		otherKeys = append(otherKeys, genesis.Groups[groupID].PublicKey)
	}
	keys.SetGroupKey(genesis, groupIDs[0], keys.NewOppositeBLSKey(otherKeys...))
	return s.wrapBuilder(builder.NewForGenesis(keys, genesis))
}

func addCancellingKeyCases(s *suite) {
	for _, c := range []struct {
		name                    string
		cancellingIDs, otherIDs ids
	}{
		{"two_members", ids{4, 5}, ids{0, 1, 2, 3}}, {"one_member", ids{2, 5}, ids{0, 1, 3, 4}},
		{"three_keys", ids{3, 4, 5}, ids{0, 1}}, {"quorum", ids{0, 1, 2, 3}, ids{4}},
	} {
		n, name := s.newCancellingNetwork(c.cancellingIDs...), "cancelling_keys/"+c.name+"/"
		first := n.Extend(n.Origin, 1, body{})
		tip := must(n.extendSignedBy(first, c.otherIDs, c.cancellingIDs, body{}))
		tip = must(n.extendSignedBy(tip, c.cancellingIDs, c.otherIDs, body{}))
		n.acceptChain(name+"valid", n.extendThrough(tip, 4), "SET-4 STF-CERT-6")
		for _, variant := range []sample.Variant[types.BLSSignature]{
			{Name: "zero_bytes"}, {Name: "infinity_with_sign", Value: types.BLSSignature{0xe0}},
			{Name: "infinity_with_coordinate", Value: types.BLSSignature{0xc0, 95: 1}},
			{Name: "one_vote", Value: n.Certify(first, nil, c.cancellingIDs[:1]).Plain.Signature},
		} {
			certificate := n.Certify(first, c.otherIDs, c.cancellingIDs)
			certificate.Plain.Signature = variant.Value
			n.rejectBody(name+variant.Name, first, withCertificate(certificate), "STF-CERT-6")
		}
		certificate := n.Certify(first, c.otherIDs, c.cancellingIDs)
		certificate.Plain.Bits[c.cancellingIDs[0]] = false
		n.rejectBody(name+"infinity_without_one_key", first, withCertificate(certificate), "STF-CERT-6")
	}

	// Groups 0, 2, 3 and 4 are a quorum of both sets, but their commit aggregate is no finality proof.
	n := s.newCancellingNetwork(0, 2, 3, 4)
	fifth := n.extendTo(n.replaceGroup(n.Extend(n.Origin, 1, body{}), 1), 5)
	n.acceptSets("cancelling_keys/quorum/does_not_promote", must(n.extendSignedBy(fifth, ids{0, 2, 3, 4}, nil, body{})),
		0, ids{0, 2, 3, 4, 5, 6}, "SET-6 STF-CERT-8")

	// These keys sum to infinity, but neither is valid.
	n = s.newEditedNetwork(func(g *types.Genesis) {
		g.Groups[3].PublicKey = sample.AddCofactorKey(g.Groups[3].PublicKey)
		g.Groups[5].PublicKey = sample.NegateKey(g.Groups[3].PublicKey)
		g.Validators[0].Stake = 1 << 40
	})
	first := n.Extend(n.Origin, 1, body{})
	certificate := n.Certify(first, ids{0}, nil)
	certificate.Plain.Bits[3], certificate.Plain.Bits[5] = true, true
	n.rejectBody("cancelling_keys/invalid_keys", first, withCertificate(certificate), "STF-CERT-6")
}
