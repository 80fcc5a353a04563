package generate

import (
	"math"
	"math/big"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// acceptSets is acceptChain for a tip whose set number and pending group ids are as given.
func (n network) acceptSets(name string, tip snapshot, setNumber uint64, pendingIDs ids, rules string) {
	sets := tip.State.Core.Sets
	n.requireEqual(name, sets.SetNumber, setNumber)
	n.requireEqual(name, builder.GetGroupIDs(types.Sets{Active: sets.Pending}), pendingIDs)
	n.acceptChain(name, tip, rules)
}

// extendSignedBy extends parent by one slot, with content and a certificate for parent by the given groups.
func (n network) extendSignedBy(parent snapshot, commitIDs, plainIDs ids, content body) (snapshot, error) {
	content.Certificates = []types.Certificate{n.Certify(parent, commitIDs, plainIDs)}
	return n.TryExtend(parent, parent.Block.Header.Position.GetSlot()+1, content)
}

func addSetChangeCases(s *suite) {
	type change = types.ChangeSet
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	valid := change{Removed: ids{1, 4}, Added: []types.NewGroup{n.Keys.NewGroup(3, 2, 3), n.Keys.NewGroup(0, 7)}}
	accept := func(name string, payload change, pendingIDs ids) snapshot {
		tip := n.applyOperation(first, 0, payload)
		n.acceptSets("set/"+name, tip, 0, pendingIDs, listRules("GOV-SET", 1, 8)+"CRYPTO-BLS-2")
		return tip
	}
	reject := func(name, rule string, edit func(c *change)) {
		payload := ssz.Clone(&valid)
		edit(payload)
		n.rejectOperation("set/"+name, first, 0, payload, rule)
	}
	pending := accept("replace", valid, ids{0, 2, 3, 5, 6, 7})
	accept("remove_all_but_one", change{Removed: ids{0, 1, 2, 3, 5}}, ids{4})
	accept("add_exactly_one_third", change{Added: []types.NewGroup{n.Keys.NewGroup(1, 30)}}, ids{0, 1, 2, 3, 4, 5, 6})

	reject("wrong_set_number", "GOV-SET-1", func(c *change) { c.SetNumber, c.Removed = 1, ids{9} })
	n.rejectOperation("set/number_before_pending", pending, 0, change{SetNumber: 1, Removed: ids{0}}, "GOV-SET-1")
	n.rejectOperation("set/already_pending", pending, 0, change{}, "GOV-SET-2")
	reject("no_change", "GOV-SET-3", func(c *change) { *c = change{} })
	reject("removed_descends", "GOV-SET-3", func(c *change) { c.Removed = ids{4, 1} })
	reject("removed_repeats", "GOV-SET-3", func(c *change) { c.Removed = ids{1, 1} })
	reject("removed_is_being_added", "GOV-SET-3", func(c *change) { c.Removed = ids{1, 6} })
	reject("unknown_member", "GOV-SET-3", func(c *change) { c.Added[1].Member = 4 })
	n.rejectOperation("set/inactive_member", n.applyOperation(first, 0, types.RemoveMember{Member: 3}), 0, valid, "GOV-SET-3")
	reject("group_without_validator", "GOV-SET-3", func(c *change) { c.Added[1].Validators = nil })
	reject("zero_stake", "GOV-SET-3", func(c *change) { c.Added[0].Validators[1].Stake = 0 })
	reject("stake_too_high", "GOV-SET-3", func(c *change) { c.Added[1].Validators[0].Stake = 1<<40 + 1 })
	reject("highest_stake", "GOV-SET-7", func(c *change) { c.Added[1].Validators[0].Stake = 1 << 40 })
	reject("stakes_wrap", "GOV-SET-3", func(c *change) { c.Added[0].Validators[0].Stake = math.MaxUint64 })
	reject("1025_validators", "GOV-SET-3", func(c *change) { c.Added[1].Validators = slices.Repeat(c.Added[1].Validators, 1023) })
	reject("1024_validators", "GOV-SET-5", func(c *change) { c.Added[1].Validators = slices.Repeat(c.Added[1].Validators, 1022) })
	reject("shape_of_last_before_key_of_first", "GOV-SET-3", func(c *change) { c.Added[0].Validators[1], c.Added[1].Member = c.Added[0].Validators[0], 4 })
	reject("key_in_two_new_groups", "GOV-SET-5", func(c *change) { c.Added[1].Validators[0] = c.Added[0].Validators[1] })
	reject("key_of_a_validator_being_removed", "GOV-SET-5", func(c *change) { c.Added[1].Validators[0].PublicKey = first.State.Validators[1].PublicKey })
	reject("key_of_last_before_proof_of_first", "GOV-SET-5", func(c *change) {
		c.Added[0].Validators[0].PossessionProof, c.Added[1].Validators[0].PublicKey = types.BLSSignature{}, first.State.Validators[8].PublicKey
	})
	reject("proofs_swapped", "GOV-SET-6", func(c *change) {
		validators := c.Added[0].Validators
		validators[0].PossessionProof, validators[1].PossessionProof = validators[1].PossessionProof, validators[0].PossessionProof
	})
	key := valid.Added[1].Validators[0].PublicKey
	secret := n.Keys.GetBLSKey(key)
	reject("proof_with_the_signature_tag", "GOV-SET-6", func(c *change) { c.Added[1].Validators[0].PossessionProof = secret.Sign(key[:]) })
	reject("proof_before_liveness", "GOV-SET-6", func(c *change) { c.Added[1].Validators[0] = types.NewValidator{PublicKey: key, Stake: 1000} })
	reject("infinity_key_and_proof", "GOV-SET-6", func(c *change) {
		c.Added[0].Validators[1] = types.NewValidator{PublicKey: types.BLSKey{0xc0}, Stake: 1, PossessionProof: bls.GetInfinitySignature()}
	})
	reject("key_outside_subgroup", "GOV-SET-6", func(c *change) { c.Added[1].Validators[0].PublicKey = sample.AddCofactorKey(key) })
	negated := must(bls.ParseSecretKey(new(big.Int).Sub(sample.GetGroupOrder(), new(big.Int).SetBytes(secret.Bytes())).FillBytes(make([]byte, 32))))
	reject("keys_sum_to_infinity", "GOV-SET-6", func(c *change) {
		c.Added[1].Validators = append(c.Added[1].Validators,
			types.NewValidator{PublicKey: negated.PublicKey(), Stake: 1, PossessionProof: negated.ProvePossession()})
	})
	groupKey := first.State.Core.Groups[1].PublicKey
	accept("validator_with_the_summed_key_of_a_group", change{Added: []types.NewGroup{{Validators: []types.NewValidator{
		{PublicKey: groupKey, Stake: 1, PossessionProof: n.Keys.GetBLSKey(groupKey).ProvePossession()},
	}}}}, ids{0, 1, 2, 3, 4, 5, 6})

	reject("empty_new_set", "GOV-SET-7", func(c *change) { *c = change{Removed: ids{0, 1, 2, 3, 4, 5}} })
	reject("add_more_than_one_third", "GOV-SET-7", func(c *change) { *c = change{Added: []types.NewGroup{n.Keys.NewGroup(1, 31)}} })
	content := withOperations(n.BuildOperation(first.State, 0, change{Removed: ids{0}}))
	n.rejectBody("set/without_certificate", first, content, "GOV-SET-7")
	notLive, _ := n.extendSignedBy(first, ids{0, 1, 2, 3}, nil, content)
	n.rejectBlock("set/removes_a_needed_signer", first, notLive.Block, "GOV-SET-7")
	n.acceptSets("set/plain_signers_count", must(n.extendSignedBy(first, ids{1}, ids{2, 3, 4}, content)), 0, ids{1, 2, 3, 4, 5}, "GOV-SET-7")
	retired := n.extendTo(pending, 6)
	n.rejectOperation("set/removed_is_retired", retired, 0, change{SetNumber: 1, Removed: ids{1}}, "GOV-SET-3")
	n.rejectOperation("set/key_of_an_added_validator", retired, 0, change{SetNumber: 1, Added: valid.Added[1:]}, "GOV-SET-5")
	failed := n.Alter(pending.Block, func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 })
	blocks := []vectors.Bytes{vectors.Encode(first.Block), vectors.Encode(failed), vectors.Encode(pending.Block)}
	n.addFailing("set/keys_of_a_failed_block_stay_free", vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, "STF-POST-2")

	// Group 0 holds two thirds alone, and the other groups repeat one key so that the case stays small.
	n = s.newEditedNetwork(func(g *types.Genesis) {
		g.Validators[0].Stake = 1 << 40
		g.Groups = append(g.Groups, slices.Repeat(g.Groups[5:], types.MaxGroups-7)...)
		g.Validators = append(g.Validators, slices.Repeat(g.Validators[8:], types.MaxGroups-7)...)
	})
	first = n.Extend(n.Origin, 1, body{})
	blocks = n.encodeAncestry(first)
	for _, added := range [][]types.NewGroup{{valid.Added[1], valid.Added[1]}, {n.Keys.NewGroup(0, 1, 1, 1)}} {
		built, _ := n.extendSignedBy(first, ids{0}, nil, withOperations(n.BuildOperation(first.State, 0, change{Added: added})))
		blocks = append(blocks, vectors.Encode(built.Block))
	}
	n.addCase("set/most_groups", vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, "GOV-SET-4", "GOV-SET-4")
}

func addPromotionCases(s *suite) {
	n := s.newNetwork()
	// From slot 2, active is 0 to 5 and pending is 0 and 2 to 6.
	changed := n.replaceGroup(n.Extend(n.Origin, 1, body{}), 1)
	pendingIDs, all := ids{0, 2, 3, 4, 5, 6}, ids{0, 1, 2, 3, 4, 5, 6}
	fifth := n.extendTo(changed, 5)
	promoted := n.extendTo(fifth, 6)
	n.acceptSets("promotion/source_before_the_boundary", fifth, 0, pendingIDs, "STF-CERT-8 SET-1")
	n.acceptSets("promotion/valid", promoted, 1, nil, "STF-CERT-8")
	n.acceptSets("promotion/new_set_proposes_and_votes", n.extendTo(promoted, 20), 1, nil, "SET-3 STF-CERT-8")
	n.acceptSets("promotion/plain_votes_do_not_promote", must(n.extendSignedBy(fifth, nil, all, body{})), 0, pendingIDs, "STF-CERT-8")
	n.acceptSets("promotion/commits_of_the_active_set_only", must(n.extendSignedBy(fifth, ids{0, 1, 2, 3}, ids{6}, body{})), 0, pendingIDs, "SET-2 STF-CERT-8")
	n.acceptSets("promotion/commits_of_the_pending_set_only", must(n.extendSignedBy(fifth, ids{0, 2, 3, 6}, ids{1}, body{})), 0, pendingIDs, "SET-2 STF-CERT-8")
	n.acceptSets("promotion/without_the_added_group", must(n.extendSignedBy(fifth, ids{0, 2, 3, 4}, nil, body{})), 1, nil, "SET-2 STF-CERT-8")
	n.rejectBody("promotion/quorum_of_the_active_set_only", changed, withCertificate(n.Certify(changed, ids{0, 1, 2, 3}, nil)), "STF-CERT-5")
	n.rejectBody("promotion/quorum_of_the_pending_set_only", changed, withCertificate(n.Certify(changed, ids{0, 2, 3, 6}, nil)), "STF-CERT-5")
	activeOnly := types.Sets{Active: changed.State.Core.Sets.Active}
	n.rejectBody("promotion/bits_of_the_active_set_only", changed, withCertificate(n.CertifyData(activeOnly, changed.GetVoteData(), all, nil)), "STF-CERT-4")
	late := n.Extend(fifth, 6, body{})
	n.rejectBody("promotion/certificate_under_the_old_sets", n.Extend(late, 7, withCertificate(n.CertifyAll(fifth))),
		withCertificate(n.CertifyAll(late)), "STF-CERT-3")

	atBoundary := n.replaceGroup(n.extendTo(n.Origin, 3), 1)
	n.acceptSets("promotion/change_at_the_boundary", n.extendTo(atBoundary, 6), 1, nil, "STF-CERT-8")
	afterBoundary := n.replaceGroup(n.extendTo(n.Origin, 4), 1)
	n.acceptSets("promotion/change_after_the_boundary", n.extendTo(afterBoundary, 9), 0, pendingIDs, "STF-CERT-8")
	n.acceptSets("promotion/empty_boundary_slot", n.extendThrough(changed, 5, 6, 7), 1, nil, "STF-CERT-8")
	stalled := n.Extend(n.Extend(changed, 40, body{}), 200, body{})
	n.acceptSets("promotion/after_a_stall", n.extendTo(stalled, 202), 1, nil, "STF-CERT-8")

	// The signers are those of the certificate's committee, by group id, although promotion changes the bit positions.
	next := withOperations(n.BuildOperation(fifth.State, 0, types.ChangeSet{SetNumber: 1, Removed: ids{0, 2, 3}}))
	n.acceptSets("promotion/next_change_in_the_same_block", must(n.extendSignedBy(fifth, ids{0, 1, 2, 5, 6}, nil, next)), 1, ids{4, 5, 6}, "GOV-SET-7 STF-CERT-7")
	notLive, _ := n.extendSignedBy(fifth, ids{0, 1, 2, 3, 4}, nil, next)
	n.rejectBlock("promotion/next_change_without_its_signers", fifth, notLive.Block, "GOV-SET-7")
	n.rejectOperation("promotion/next_change_with_the_old_number", fifth, 0, types.ChangeSet{Removed: ids{0}}, "GOV-SET-1")

	// The proposer of the promoting block still comes from the old set.
	for slot := uint64(6); ; slot++ {
		if proposer := n.GetProposer(&promoted.State.Core, slot); proposer != n.GetProposer(&fifth.State.Core, slot) {
			block := n.Alter(n.extendThrough(fifth, slot).Block, func(b *signedBlock) { b.Header.Proposer = proposer })
			n.rejectBlock("promotion/proposer_of_the_new_set", fifth, block, "STF-HEADER-3")
			break
		}
	}
}

func addRemovalCases(s *suite) {
	const rule = "STF-REMOVE-1"
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	removing := n.ExtendCertified(first, 2, n.withConvictions(first, 4))
	n.acceptSets("removal/in_the_convicting_block", removing, 0, ids{0, 1, 2, 3, 5}, rule)
	removed := n.extendTo(removing, 8)
	n.acceptSets("removal/promoted", removed, 1, nil, rule)
	convicted := n.Extend(first, 2, n.withConvictions(first, 4))
	n.acceptSets("removal/waits_for_a_certificate", convicted, 0, nil, rule)
	notLive := must(n.extendSignedBy(convicted, ids{0, 1, 2, 4}, nil, body{}))
	n.acceptSets("removal/convicted_group_counts_for_the_quorum_only", notLive, 0, nil, rule+" SET-2")
	n.acceptSets("removal/in_a_later_block", must(n.extendSignedBy(notLive, ids{0}, ids{1, 2, 3}, body{})), 0, ids{0, 1, 2, 3, 5}, rule)
	n.acceptSets("removal/everyone_convicted", n.extendTo(n.ExtendCertified(first, 2, n.withConvictions(first, 0, 1, 2, 3, 4, 5)), 4), 0, nil, rule)

	content := n.withConvictions(first, 4)
	content.Operations = []types.SignedOperation{n.BuildOperation(first.State, 0, types.ChangeSet{Removed: ids{0}})}
	both := n.ExtendCertified(first, 2, content)
	n.acceptSets("removal/set_change_comes_first", both, 0, ids{1, 2, 3, 4, 5}, rule+" GOV-SET-7")
	n.acceptSets("removal/in_the_promoting_block", n.extendTo(both, 6), 1, ids{1, 2, 3, 5}, rule)

	changed := n.replaceGroup(first, 1)
	stalled := n.Extend(changed, 50, n.withConvictions(changed, 6, 1))
	tip := n.extendTo(n.Extend(stalled, 121, body{}), 123)
	n.acceptSets("removal/conviction_during_a_set_change_during_a_stall", tip, 1, ids{0, 2, 3, 4, 5}, rule+" STF-EVIDENCE-5")
	retired := n.extendTo(changed, 6)
	_, isInSet := consensus.FindEntry(retired.State.Core.Sets.Active, 1)
	n.requireEqual("removal/retired_offender", isInSet, false)
	n.acceptSets("removal/retired_offender", n.ExtendCertified(retired, 7, n.withConvictions(retired, 1)), 1, nil, rule+" STF-EVIDENCE-2")
	content = changed.Block.Body
	content.VoteEvidence = n.withConvictions(changed, 6).VoteEvidence
	n.rejectBody("removal/offender_added_in_the_same_block", first, content, "STF-EVIDENCE-2")
}
