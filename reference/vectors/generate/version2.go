package generate

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

func addParentCertificateCases(s *suite) {
	n := s.newNetwork()
	for _, parentSlot := range (ids{3, 4, 6}) {
		parent := n.extendTo(n.Origin, parentSlot)
		for _, age := range (ids{32, 33, 61, 63, 64, 65, 1000}) {
			name := fmt.Sprintf("parent_certificate/slot_%d_at_age_%d", parentSlot, age)
			tip := n.extendThrough(parent, parentSlot+age)
			n.requireEqual(name, tip.State.Core.Justified.Root, n.getAncestor(parent, n.Config.Boundary(parentSlot)).Block.Root())
			n.acceptChain(name, n.extendThrough(tip, parentSlot+age+1), "STF-CERT-1 STF-CERT-2 STF-CERT-7")
		}
	}
	first := n.Extend(n.Origin, 1, body{})
	second := n.Extend(first, 2, body{})
	reject := func(name string, parent snapshot, data types.VoteData, rule string) {
		certificate := n.CertifyData(first.State.Core.Sets, data, ids{0, 1, 2, 3}, nil)
		n.rejectBlock("parent_certificate/"+name, parent, n.buildBlock(parent, 40, withCertificate(certificate)), rule)
	}
	reject("grandparent", second, first.GetVoteData(), "STF-CERT-1")
	reject("genesis", n.Origin, n.Origin.GetVoteData(), "STF-CERT-1")
	reject("sibling_of_the_parent", second, n.Extend(n.Origin, 2, body{}).GetVoteData(), "STF-CERT-1")
	data := second.GetVoteData()
	data.Position = types.NewPlainPosition(3)
	reject("root_of_the_parent_in_an_old_slot", second, data, "STF-CERT-1")
	data.Position = types.NewPlainPosition(39)
	reject("root_of_the_parent_in_a_recent_slot", second, data, "STF-CERT-2")
	n.acceptSets("parent_certificate/promotes_after_a_stall", n.extendThrough(n.extendTo(n.replaceGroup(first, 1), 5), 200), 1, nil, "STF-CERT-8")
}

// extendWithSigners adds count blocks in consecutive slots, each with a certificate in which only groupIDs vote, without commit.
func (n network) extendWithSigners(tip snapshot, count int, groupIDs ...uint64) snapshot {
	for range count {
		tip = must(n.extendSignedBy(tip, nil, groupIDs, body{}))
	}
	return tip
}

// getFirstDraw returns the proposer that slot would have if no group were skipped.
func (n network) getFirstDraw(parent snapshot, slot uint64) uint64 {
	return n.GetPossibleProposers(&parent.State.Core, slot)[0]
}

// findFirstDraw returns the lowest slot from firstSlot on whose first draw is groupID.
func (n network) findFirstDraw(parent snapshot, firstSlot, groupID uint64) uint64 {
	for n.getFirstDraw(parent, firstSlot) != groupID {
		firstSlot++
	}
	return firstSlot
}

func (n network) addProposers(name string, tip snapshot) {
	input := vectors.Proposers{Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(tip)}
	for offset := range uint64(48) {
		input.Slots = append(input.Slots, vectors.Uint(tip.Block.Header.Position.GetSlot()+offset))
	}
	n.addPassing(name, input, "SET-3 SET-5")
}

func addScheduleCases(s *suite) {
	n := s.newNetwork()
	accept := func(name string, tip snapshot, missed ...uint8) snapshot {
		n.requireEqual(name, tip.State.Core.Missed, missed)
		n.acceptChain("missed/"+name, tip, "STF-CERT-7 SET-3")
		n.addProposers("proposers/"+name, tip)
		return tip
	}
	first := n.Extend(n.Origin, 1, body{})
	third := accept("three_certificates", n.extendWithSigners(first, 3, 0, 1, 2, 3), 0, 0, 0, 0, 3, 3)
	accept("blocks_without_a_certificate", n.Extend(n.Extend(third, 5, body{}), 6, body{}), 0, 0, 0, 0, 3, 3)
	absent := accept("four_certificates", n.extendWithSigners(third, 1, 0, 1, 2, 3), 0, 0, 0, 0, 4, 4)
	accept("at_most_four", n.extendWithSigners(absent, 12, 0, 1, 2, 3), 0, 0, 0, 0, 4, 4)
	accept("one_vote_resets", n.extendWithSigners(absent, 1, 1, 2, 3, 4), 1, 0, 0, 0, 0, 4)
	changed := n.replaceGroup(first, 1)
	accept("both_sets_count", n.extendWithSigners(changed, 2, 0, 2, 3, 4, 5), 0, 2, 0, 0, 0, 0, 2)
	promoted := must(n.extendSignedBy(n.extendTo(changed, 5), ids{0, 2, 3, 4, 5}, nil, body{}))
	accept("a_retired_group_does_not_count", n.extendTo(promoted, 8), 0, 1, 0, 0, 0, 0, 0)

	slot := n.findFirstDraw(absent, 6, 5)
	skipping := n.Extend(absent, slot, body{})
	n.acceptChain("schedule/absent_group_is_skipped", skipping, "SET-3 STF-HEADER-3")
	n.rejectBlock("schedule/absent_group_proposes", absent, n.Alter(skipping.Block, func(b *signedBlock) { b.Header.Proposer = 5 }), "STF-HEADER-3")
	slot = n.findFirstDraw(absent, 40, 5)
	for _, age := range (ids{types.MaxCertificateAge, types.MaxCertificateAge + 1}) {
		name := fmt.Sprintf("schedule/%d_slots_after_the_justified_slot", age)
		tip := n.Extend(n.extendWithSigners(n.Extend(absent, slot-age, body{}), 1, 0, 1, 2, 3), slot, body{})
		n.requireEqual(name, tip.Block.Header.Proposer == 5, age > types.MaxCertificateAge)
		n.acceptChain(name, tip, "SET-3")
	}

	n = s.newNetwork(func(layout *builder.Layout) { layout.Stakes = [][]uint64{{67}, {11}, {11}, {11}} })
	accept("uneven_stakes", n.extendWithSigners(n.Extend(n.Origin, 1, body{}), 4, 0), 0, 4, 4, 4)
}

func addWeakKeyCases(s *suite) {
	n := s.newNetwork()
	listPayloads := func(key types.EdKey) []types.Payload {
		return []types.Payload{
			types.AdmitMember{PublicKey: key}, types.RotateMemberKey{Member: 1, PublicKey: key},
			types.OpenAccounts{PublicKeys: []types.EdKey{{3}, key}}, types.RotateAccountKey{Account: 1, PublicKey: key},
		}
	}
	smallOrder := sample.ListSmallOrderEncodings()
	for index, key := range append(smallOrder, sample.GetOffCurveEncoding()) {
		input := vectors.Transition{Genesis: n.encodedGenesis}
		for _, payload := range listPayloads(key) {
			built, err := n.TryExtend(n.Origin, 1, n.withSequence(n.Origin, 1, payload))
			n.requireEqual("weak_key", err != nil, true)
			input.Blocks = append(input.Blocks, vectors.Encode(built.Block))
		}
		n.addFailing(fmt.Sprintf("weak_key/%d", index), input, "GOV-8")
	}
	for _, key := range []sample.Variant[types.EdKey]{
		{Name: "mixed_order", Value: sample.NewRandom(1, 0).NewEdSigner(sample.PointShape{Torsion: smallOrder[1]}).PublicKey},
		{Name: "not_canonical", Value: types.EdKey(slices.Concat([]byte{0xf0}, slices.Repeat([]byte{0xff}, 31)))},
	} {
		for _, payload := range listPayloads(key.Value) {
			n.acceptOperation(fmt.Sprintf("weak_key/%s_in_kind_%d", key.Name, payload.Kind()), n.Origin, 1, payload, "GOV-8 CRYPTO-ED-2")
		}
	}
	n.rejectOperation("weak_key/before_the_checks_of_the_kind", n.Origin, 1, types.RotateAccountKey{Account: 99}, "GOV-8")
	content := n.withSequence(n.Origin, 1, types.RotateAccountKey{Account: 1})
	content.Operations[0].Approvals[0].Signature[33] ^= 1
	n.rejectBody("weak_key/after_the_signatures", n.Origin, content, "GOV-6")
}

func newOpenAccounts(count int) types.OpenAccounts {
	return types.OpenAccounts{PublicKeys: slices.Repeat([]types.EdKey{{3}}, count)}
}

// withPayments returns a body with count transfers.
func (n network) withPayments(parent snapshot, count int) body {
	return body{Transfers: n.ChainTransfers(parent.State, slices.Repeat([]types.Transfer{builder.NewTransfer(0, 1, 1)}, count)...)}
}

func addParameterCases(s *suite) {
	type allowance = types.SetAccountAllowance
	n := s.newNetwork()
	const allowanceRules = "GOV-7 GOV-ALLOWANCE-1 GOV-ALLOWANCE-2"
	limited := n.acceptOperation("allowance/three", n.Origin, 0, allowance{Member: 1, Allowance: 3}, allowanceRules)
	n.acceptOperation("allowance/highest", n.Origin, 0, allowance{Member: 3, Allowance: types.MaxAccounts}, allowanceRules)
	n.rejectOperation("allowance/too_high", n.Origin, 0, allowance{Allowance: types.MaxAccounts + 1}, "GOV-ALLOWANCE-2")
	n.rejectOperation("allowance/unknown_member", n.Origin, 0, allowance{Member: 4, Allowance: 1 << 40}, "GOV-ALLOWANCE-1")
	n.rejectOperation("allowance/inactive_member", n.applyOperation(n.Origin, 0, types.RemoveMember{Member: 3}), 0, allowance{Member: 3}, "GOV-ALLOWANCE-1")
	exhausted := n.acceptOperation("allowance/used_up", limited, 1, newOpenAccounts(3), "GOV-OPEN-3")
	n.rejectOperation("allowance/exceeded", limited, 1, newOpenAccounts(4), "GOV-OPEN-3")
	n.rejectOperation("allowance/none_left", exhausted, 1, newOpenAccounts(1), "GOV-OPEN-3")
	n.acceptOperation("allowance/of_another_member", exhausted, 2, newOpenAccounts(4), "GOV-OPEN-3")
	n.rejectBody("allowance/exceeded_by_two_operations", limited, n.withSequence(limited, 1, newOpenAccounts(2), newOpenAccounts(2)), "GOV-OPEN-3")
	n.acceptChain("allowance/raised_in_the_same_block",
		n.Extend(exhausted, 3, n.withSequence(exhausted, 1, allowance{Member: 1, Allowance: 1}, newOpenAccounts(1))), "GOV-OPEN-3")
	n.rejectBody("allowance/zero_in_the_same_block", n.Origin, n.withSequence(n.Origin, 1, allowance{Member: 1}, newOpenAccounts(1)), "GOV-OPEN-3")
	admitted := n.applyOperation(n.Origin, 0, types.AdmitMember{PublicKey: n.Keys.NewEdKey()})
	full := n.Extend(admitted, 2, n.withSequence(admitted, 4, slices.Repeat([]types.Payload{newOpenAccounts(types.MaxNewAccounts)}, 4)...))
	n.rejectOperation("allowance/default_of_a_new_member", full, 4, newOpenAccounts(1), "GOV-OPEN-3")

	const limitRules = "GOV-7 GOV-LIMIT-1 STF-LIMIT-1"
	n.acceptOperation("block_limit/highest", n.Origin, 0, types.SetBlockLimit{BlockLimit: types.MaxTransfers}, limitRules)
	n.rejectOperation("block_limit/too_high", n.Origin, 0, types.SetBlockLimit{BlockLimit: types.MaxTransfers + 1}, "GOV-LIMIT-1")
	n.rejectOperation("block_limit/zero", n.Origin, 0, types.SetBlockLimit{}, "GOV-LIMIT-1")
	for _, limit := range []int{1, 20} {
		name := fmt.Sprintf("block_limit/%d/", limit)
		content := n.withSequence(n.Origin, 0, types.SetBlockLimit{BlockLimit: uint64(limit)})
		content.Transfers = n.withPayments(n.Origin, 17).Transfers
		n.rejectBody(name+"not_for_its_own_block", n.Origin, content, "STF-TRANSFER-1")
		content.Transfers = content.Transfers[:16]
		changed := n.Extend(n.Origin, 1, content)
		n.acceptChain(name+"reached", n.Extend(changed, 2, n.withPayments(changed, limit)), limitRules)
		n.rejectBody(name+"exceeded", changed, n.withPayments(changed, limit+1), "STF-TRANSFER-1")
	}

	// Members 0, 1 and 2 have stakes of 33, 33 and 34, and member 3 has none.
	n = s.newNetwork(func(layout *builder.Layout) { layout.Stakes = [][]uint64{{30}, {33}, {34}, {3}} })
	n.acceptChain("stake/67_of_100_approve", n.Extend(n.Origin, 1, n.withApprovers(n.Origin, 0, 2, 3)), "GOV-5")
	n.rejectBody("stake/66_of_100_approve", n.Origin, n.withApprovers(n.Origin, 0, 1, 3), "GOV-5")
	n.rejectBody("stake/too_few_members", n.Origin, n.withApprovers(n.Origin, 1, 2), "GOV-5")
	first := n.Extend(n.Origin, 1, body{})
	convicted := n.Extend(first, 2, n.withConvictions(first, 2))
	n.acceptChain("stake/convicted_entry_counts", n.Extend(convicted, 3, n.withApprovers(convicted, 0, 2, 3)), "GOV-5")
	fifth := n.extendTo(n.applyOperation(first, 0, types.ChangeSet{Added: []types.NewGroup{n.Keys.NewGroup(3, 10)}}), 5)
	n.rejectBody("stake/pending_entry_does_not_count", fifth, n.withApprovers(fifth, 0, 1, 3), "GOV-5")
	n.acceptChain("stake/entry_counts_in_the_promoting_block", n.ExtendCertified(fifth, 6, n.withApprovers(fifth, 0, 1, 3)), "GOV-5")
}

// withApprovers returns a body with a consortium operation that exactly these members approve.
func (n network) withApprovers(parent snapshot, members ...uint64) body {
	return withOperations(n.ApproveAs(parent.State, builder.NewOperation(parent.State, 0, types.Issue{Amount: 1}), members...))
}
