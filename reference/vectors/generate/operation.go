package generate

import (
	"fmt"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/reference/vectors"
)

// acceptOperation adds a case in which the block of applyOperation is valid, and returns it.
func (n network) acceptOperation(name string, parent snapshot, member uint64, payload types.Payload, rules string) snapshot {
	tip := n.applyOperation(parent, member, payload)
	n.acceptChain(name, tip, listRules("GOV", 1, 6)+rules)
	return tip
}

// rejectOperation adds a case in which rule rejects a correctly approved operation in a certified block.
func (n network) rejectOperation(name string, parent snapshot, member uint64, payload types.Payload, rule string) {
	content := withOperations(n.BuildOperation(parent.State, member, payload))
	if parent.Block.Header.Position.GetSlot() > 0 {
		content.Certificates = []types.Certificate{n.CertifyAll(parent)}
	}
	n.rejectBody(name, parent, content, rule)
}

// withSequence returns a body with operations of one authority, each approved on the state that the earlier ones leave.
func (n network) withSequence(parent snapshot, member uint64, payloads ...types.Payload) (content body) {
	state, position := parent.State, parent.State.Core.GetInitialPosition(parent.Block.Header.Position.GetSlot()+1)
	for _, payload := range payloads {
		content.Operations = append(content.Operations, n.BuildOperation(state, member, payload))
		partial, _ := transition.CompleteBlock(n.Chain, parent, &signedBlock{Header: types.BlockHeader{Position: position}, Body: content})
		state = partial.State
	}
	return content
}

func addAuthorityCases(s *suite) {
	n := s.newNetwork()
	issue, revoke := types.Issue{Account: 1, Amount: 5}, types.RevokeCredential{Serial: 1}
	parent := n.applyOperation(n.Origin, 0, types.RemoveMember{Member: 3})
	state := parent.State
	build := func(payload types.Payload, edit func(o *types.Operation), members ...uint64) body {
		operation := builder.NewOperation(state, 1, payload)
		edit(&operation)
		return withOperations(n.ApproveAs(state, operation, members...))
	}
	reject := func(name string, content body, rule string) { n.rejectBody("authority/"+name, parent, content, rule) }
	keep := func(*types.Operation) {}
	n.acceptChain("authority/two_of_three_active_members", n.Extend(parent, 2, build(issue, keep, 0, 2)), "GOV-5")
	n.acceptChain("authority/all_members", n.Extend(parent, 2, build(issue, keep, 0, 1, 2)), "GOV-5")
	n.acceptChain("authority/last_slot", n.Extend(parent, 2, build(revoke, func(o *types.Operation) { o.ExpirySlot = 2 }, 1)), "GOV-4")
	n.acceptChain("authority/separate_nonces", n.Extend(parent, 2, withOperations(
		n.BuildOperation(state, 0, revoke), n.BuildOperation(state, 0, issue), n.BuildOperation(state, 1, revoke))), "GOV-3")
	n.acceptChain("authority/four_in_one_block", n.Extend(parent, 2, n.withSequence(parent, 0, issue, issue, issue, issue)), "GOV-3")

	reject("kind_0", build(issue, func(o *types.Operation) { o.Kind = 0 }, 0, 1), "GOV-1")
	reject("kind_10", build(revoke, func(o *types.Operation) { o.Kind = 10 }, 1), "GOV-1")
	reject("kind_16", build(revoke, func(o *types.Operation) { o.Kind = 16 }, 1), "GOV-1")
	for kind := types.KindIssue; kind <= types.LastKind; kind++ {
		reject(fmt.Sprintf("kind_%d_with_trailing_byte", kind),
			build(types.NewPayload(kind), func(o *types.Operation) { o.Payload = append(o.Payload, 0) }, 1), "GOV-1")
	}
	reject("empty_payload", build(types.OpenAccounts{}, func(o *types.Operation) { o.Payload = nil }, 1), "GOV-1")
	reject("consortium_kind_with_member", build(issue, func(o *types.Operation) { o.Member = 1 }, 0, 1), "GOV-2")
	reject("unknown_member", build(revoke, func(o *types.Operation) { o.Member = 4 }, 4), "GOV-2")
	reject("inactive_member", build(revoke, func(o *types.Operation) { o.Member = 3 }, 3), "GOV-2")
	reject("used_governance_nonce", build(issue, func(o *types.Operation) { o.Nonce = 0 }, 0, 1), "GOV-3")
	reject("governance_nonce_for_member_kind", build(revoke, func(o *types.Operation) { o.Nonce = 1 }, 1), "GOV-3")
	reject("twice_in_one_block", body{Operations: slices.Repeat(build(issue, keep, 0, 1).Operations, 2)}, "GOV-3")
	reject("expired", build(issue, func(o *types.Operation) { o.ExpirySlot = 1 }, 0, 1), "GOV-4")
	reject("no_approval", build(issue, keep), "GOV-5")
	reject("one_of_three", build(issue, keep, 0), "GOV-5")
	n.rejectBody("authority/two_of_four", n.Origin, withOperations(n.ApproveAs(state, builder.NewOperation(n.Origin.State, 0, issue), 0, 1)), "GOV-5")
	reject("approvals_descend", build(issue, keep, 1, 0), "GOV-5")
	reject("approval_repeated", build(issue, keep, 0, 1, 1), "GOV-5")
	reject("extra_inactive_approver", build(issue, keep, 0, 1, 3), "GOV-5")
	reject("extra_unknown_approver", build(issue, keep, 0, 1, 1<<32+2), "GOV-5")
	reject("member_kind_without_approval", build(revoke, keep), "GOV-5")
	reject("member_kind_by_another_member", build(revoke, keep, 0), "GOV-5")
	reject("member_kind_with_extra_approval", build(revoke, keep, 1, 2), "GOV-5")
	for _, content := range []body{build(issue, keep, 0, 1, 2), build(revoke, keep, 1)} {
		approvals := content.Operations[0].Approvals
		approvals[len(approvals)-1].Signature[33] ^= 1
		reject(fmt.Sprintf("bad_signature_of_approval_%d", len(approvals)), content, "GOV-6")
	}
}

func addSupplyCases(s *suite) {
	n := s.newNetwork()
	const room = math.MaxUint64 - 8000
	n.acceptOperation("issue/zero", n.Origin, 0, types.Issue{Account: 7}, "GOV-ISSUE-1 GOV-ISSUE-2")
	n.acceptOperation("issue/highest_supply", n.Origin, 0, types.Issue{Account: 2, Amount: room}, "GOV-ISSUE-1 GOV-ISSUE-2")
	n.rejectOperation("issue/unknown_account", n.Origin, 0, types.Issue{Account: 8, Amount: math.MaxUint64}, "GOV-ISSUE-1")
	n.rejectOperation("issue/supply_overflow", n.Origin, 0, types.Issue{Account: 2, Amount: room + 1}, "GOV-ISSUE-2")
	n.acceptOperation("redeem/whole_balance", n.Origin, 0, types.Redeem{Account: 2, Amount: 1000}, "GOV-REDEEM-1 GOV-REDEEM-2")
	n.rejectOperation("redeem/unknown_account", n.Origin, 0, types.Redeem{Account: 1 << 32, Amount: 1001}, "GOV-REDEEM-1")
	n.rejectOperation("redeem/insufficient_funds", n.Origin, 0, types.Redeem{Account: 2, Amount: 1001}, "GOV-REDEEM-2")
	n.acceptChain("redeem/inactive_member", n.Extend(n.Origin, 1, n.withSequence(n.Origin, 0,
		types.RemoveMember{Member: 3}, types.Issue{Account: 3, Amount: 1}, types.Redeem{Account: 3, Amount: 1001})), "GOV-ISSUE-1 GOV-REDEEM-1")

	content := n.withPayment(n.Origin, 1000)
	content.Operations = n.withSequence(n.Origin, 0, types.Redeem{Account: 1, Amount: 2000}).Operations
	n.acceptChain("redeem/after_the_transfers", n.Extend(n.Origin, 1, content), "GOV-REDEEM-2")
	content = n.withPayment(n.Origin, 1001)
	content.Operations = n.withSequence(n.Origin, 0, types.Issue{Account: 0, Amount: 1}).Operations
	n.acceptChain("issue/after_the_transfers", n.Extend(n.Origin, 1, content), "STF-LEDGER-1")
}

func addMemberCases(s *suite) {
	n := s.newNetwork()
	members := n.Origin.State.Core.Members
	admit := types.AdmitMember{PublicKey: n.Keys.NewEdKey(), Name: [32]byte{'N', 'e', 'w', 31: 0xff}}
	admitted := n.acceptOperation("admit/valid", n.Origin, 0, admit, "GOV-ADMIT-1 GOV-ADMIT-2")
	n.acceptOperation("admit/new_member_acts", admitted, 4, types.OpenAccounts{PublicKeys: []types.EdKey{{7}}}, "GOV-OPEN-2")
	n.rejectBody("admit/raises_the_threshold_at_once", n.Origin, withOperations(n.BuildOperation(n.Origin.State, 0, admit),
		n.ApproveAs(admitted.State, builder.NewOperation(admitted.State, 0, types.Issue{}), 0, 1, 2)), "GOV-5")
	removed := n.acceptOperation("remove/valid", n.Origin, 0, types.RemoveMember{Member: 3}, "GOV-REMOVE-1 GOV-REMOVE-2")
	n.rejectOperation("admit/key_of_active_member", n.Origin, 0, types.AdmitMember{PublicKey: members[0].PublicKey}, "GOV-ADMIT-2")
	n.rejectOperation("admit/key_of_inactive_member", removed, 0, types.AdmitMember{PublicKey: members[3].PublicKey}, "GOV-ADMIT-2")
	n.rejectOperation("remove/unknown", n.Origin, 0, types.RemoveMember{Member: 4}, "GOV-REMOVE-1")
	n.rejectOperation("remove/twice", removed, 0, types.RemoveMember{Member: 3}, "GOV-REMOVE-1")
	n.rejectOperation("remove/active_stake", n.Origin, 0, types.RemoveMember{Member: 2}, "GOV-REMOVE-2")
	first := n.Extend(n.Origin, 1, body{})
	joining := n.applyOperation(first, 0, types.ChangeSet{Added: []types.NewGroup{n.Keys.NewGroup(3, 5)}})
	n.rejectOperation("remove/pending_stake", joining, 0, types.RemoveMember{Member: 3}, "GOV-REMOVE-2")
	leaving := n.extendTo(n.applyOperation(first, 0, types.ChangeSet{Removed: ids{2, 5}}), 5)
	n.rejectOperation("remove/before_promotion", n.getAncestor(leaving, 4), 0, types.RemoveMember{Member: 2}, "GOV-REMOVE-2")
	n.acceptOperation("remove/in_the_promoting_block", leaving, 0, types.RemoveMember{Member: 2}, "GOV-REMOVE-2")

	rotate := types.RotateMemberKey{Member: 1, PublicKey: n.Keys.NewEdKey()}
	rotated := n.acceptOperation("member_key/valid", n.Origin, 0, rotate, "GOV-MEMBERKEY-1 GOV-MEMBERKEY-2")
	n.acceptChain("member_key/new_key_at_once", n.Extend(n.Origin, 1, n.withSequence(n.Origin, 0, rotate, types.Issue{})), "GOV-6")
	n.acceptOperation("member_key/old_key_is_free", rotated, 0, types.AdmitMember{PublicKey: members[1].PublicKey}, "GOV-ADMIT-2")
	n.rejectBody("member_key/old_key_at_once", n.Origin,
		withOperations(n.BuildOperation(n.Origin.State, 0, rotate), n.BuildOperation(n.Origin.State, 1, types.RevokeCredential{})), "GOV-6")
	n.rejectOperation("member_key/unknown", n.Origin, 0, types.RotateMemberKey{Member: 4, PublicKey: members[0].PublicKey}, "GOV-MEMBERKEY-1")
	n.rejectOperation("member_key/inactive", removed, 0, types.RotateMemberKey{Member: 3}, "GOV-MEMBERKEY-1")
	n.rejectOperation("member_key/own_key", n.Origin, 0, types.RotateMemberKey{Member: 1, PublicKey: members[1].PublicKey}, "GOV-MEMBERKEY-2")
	n.rejectOperation("member_key/key_of_inactive_member", removed, 0, types.RotateMemberKey{Member: 1, PublicKey: members[3].PublicKey}, "GOV-MEMBERKEY-2")

	n = s.newNetwork(func(layout *builder.Layout) { layout.MemberCount = types.MaxMembers - 1 })
	full := n.applyOperation(n.Origin, 0, types.AdmitMember{PublicKey: n.Keys.NewEdKey()})
	n.rejectOperation("admit/registry_full", full, 0, types.AdmitMember{PublicKey: full.State.Core.Members[0].PublicKey}, "GOV-ADMIT-1")
}

func addAccountCases(s *suite) {
	n := s.newNetwork()
	open := types.OpenAccounts{PublicKeys: []types.EdKey{n.Keys.NewEdKey(), {2}, {2}}}
	opened := n.acceptOperation("open/valid", n.Origin, 2, open, "GOV-OPEN-1 GOV-OPEN-2")
	n.acceptChain("open/new_account_pays",
		n.Extend(opened, 2, body{Transfers: n.ChainTransfers(opened.State, builder.NewTransfer(0, 8, 9), builder.NewTransfer(8, 10, 4))}), "GOV-OPEN-2")
	n.acceptOperation("open/most_accounts", n.Origin, 1, types.OpenAccounts{PublicKeys: slices.Repeat([]types.EdKey{{9}}, types.MaxNewAccounts)}, "GOV-OPEN-2")
	n.rejectOperation("open/empty", n.Origin, 2, types.OpenAccounts{}, "GOV-OPEN-1")
	tooMany := builder.NewOperation(n.Origin.State, 1, types.OpenAccounts{PublicKeys: make([]types.EdKey, types.MaxNewAccounts)})
	tooMany.Payload = append(tooMany.Payload, make([]byte, 32)...)
	n.rejectBody("open/too_many_keys", n.Origin, withOperations(n.Approve(n.Origin.State, tooMany)), "GOV-1")
	content := opened.Block.Body
	content.Transfers = n.ChainTransfers(opened.State, builder.NewTransfer(0, 8, 1))
	n.acceptChain("open/not_a_recipient_in_its_block", n.Extend(n.Origin, 1, content), "STF-LEDGER-1")
	content.Transfers = n.ChainTransfers(opened.State, builder.NewTransfer(8, 0, 0))
	n.rejectBody("open/not_a_sender_in_its_block", n.Origin, content, "STF-TRANSFER-3")
	n.rejectBody("open/undone_by_a_later_fault", n.Origin, n.withSequence(n.Origin, 2, open, types.RevokeCredential{}, types.OpenAccounts{}), "GOV-OPEN-1")

	paid := n.Extend(n.Origin, 1, n.withPayment(n.Origin, 1))
	rotated := n.acceptOperation("account_key/valid", paid, 0,
		types.RotateAccountKey{Account: 0, PublicKey: n.Keys.NewEdKey()}, "GOV-ACCOUNTKEY-1 GOV-ACCOUNTKEY-2")
	n.acceptChain("account_key/new_key_in_the_next_block", n.Extend(rotated, 3, n.withPayment(rotated, 2)), "STF-TRANSFER-7")
	n.rejectBody("account_key/old_key_in_the_next_block", rotated, n.withPayment(paid, 2), "STF-TRANSFER-7")
	content = rotated.Block.Body
	content.Transfers = n.withPayment(paid, 2).Transfers
	n.acceptChain("account_key/old_key_in_its_block", n.Extend(paid, 2, content), "STF-TRANSFER-7")
	content.Transfers = n.withPayment(rotated, 2).Transfers
	n.rejectBody("account_key/new_key_in_its_block", paid, content, "STF-TRANSFER-7")
	n.acceptChain("account_key/of_an_account_just_opened",
		n.Extend(n.Origin, 1, n.withSequence(n.Origin, 2, open, types.RotateAccountKey{Account: 10})), "GOV-ACCOUNTKEY-1")
	n.rejectOperation("account_key/unknown", n.Origin, 0, types.RotateAccountKey{Account: 8}, "GOV-ACCOUNTKEY-1")
	n.rejectOperation("account_key/other_owner", n.Origin, 0, types.RotateAccountKey{Account: 1}, "GOV-ACCOUNTKEY-2")

	revoked := n.acceptOperation("revoke/valid", n.Origin, 2, types.RevokeCredential{Serial: 9}, "GOV-REVOKE-1 GOV-REVOKE-2")
	n.acceptOperation("revoke/same_serial_of_another_member", revoked, 1, types.RevokeCredential{Serial: 9}, "GOV-REVOKE-1")
	n.rejectOperation("revoke/twice", revoked, 2, types.RevokeCredential{Serial: 9}, "GOV-REVOKE-1")
	tip := revoked
	for serial := uint64(0); serial < types.MaxRevocationsPerMember; serial += 4 {
		var payloads []types.Payload
		for offset := range uint64(4) {
			payloads = append(payloads, types.RevokeCredential{Serial: serial + offset})
		}
		tip = n.Extend(tip, tip.Block.Header.Position.GetSlot()+1, n.withSequence(tip, 1, payloads...))
	}
	blocks := n.encodeAncestry(tip)
	for _, attempt := range [][2]uint64{{1, 0}, {1, 256}, {2, 256}} {
		operation := n.BuildOperation(tip.State, attempt[0], types.RevokeCredential{Serial: attempt[1]})
		blocks = append(blocks, vectors.Encode(n.buildBlock(tip, tip.Block.Header.Position.GetSlot()+1, withOperations(operation))))
	}
	n.addCase("revoke/limit_of_one_member", vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, "GOV-REVOKE-1 GOV-REVOKE-2", "GOV-REVOKE-2")
}
