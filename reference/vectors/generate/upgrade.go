package generate

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

// upgradeSlot is the first slot of epoch 2, the earliest date that a block of epoch 0 can schedule.
const upgradeSlot = 16

func newUpgrade(version, epoch uint64) types.ScheduleUpgrade {
	return types.ScheduleUpgrade{Version: version, Epoch: epoch}
}

func addUpgradeCases(s *suite) {
	const rules = "GOV-UPGRADE-1 GOV-UPGRADE-2 STF-EXTEND-1 STF-VERSION-1 STF-VERSION-2"
	n := s.newNetwork()
	scheduled := n.applyOperation(n.Origin, 0, newUpgrade(2, 2))
	n.addPassing("schedule/valid", vectors.Transition{Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(scheduled), IncludeState: true}, rules)
	for _, version := range (ids{0, 1, 3, 1<<32 + 2}) {
		n.rejectOperation(fmt.Sprintf("schedule/version_%d", version), n.Origin, 0, newUpgrade(version, 0), "GOV-UPGRADE-1")
	}
	for _, epoch := range (ids{0, 1, types.MaxSlot / 8, 1<<61 + 2}) {
		n.rejectOperation(fmt.Sprintf("schedule/epoch_%d", epoch), n.Origin, 0, newUpgrade(2, epoch), "GOV-UPGRADE-2")
	}
	n.acceptOperation("schedule/last_epoch", n.Origin, 0, newUpgrade(2, types.MaxSlot/8-1), rules)
	n.acceptOperation("schedule/in_the_last_slot_of_an_epoch", n.Extend(n.Origin, 6, body{}), 0, newUpgrade(2, 2), rules)
	n.rejectOperation("schedule/in_the_first_slot_of_an_epoch", n.Extend(n.Origin, 7, body{}), 0, newUpgrade(2, 2), "GOV-UPGRADE-2")
	n.rejectBody("schedule/undone_by_a_later_fault", n.Origin, n.withSequence(n.Origin, 0, newUpgrade(2, 2), types.SetBlockLimit{BlockLimit: 1}), "GOV-7")
	content := n.withSequence(n.Origin, 0, types.SetAccountAllowance{})
	content.Operations[0].Operation.Member = 1
	n.rejectBody("schedule/version_before_authority", n.Origin, content, "GOV-7")

	lastOld := n.Extend(scheduled, upgradeSlot-2, body{})
	postponed := n.acceptOperation("schedule/postponed_in_the_last_slot", lastOld, 0, newUpgrade(2, 3), rules)
	n.rejectOperation("schedule/old_date_after_postponing", postponed, 0, types.SetBlockLimit{BlockLimit: 1}, "GOV-7")
	advanced := n.applyOperation(n.applyOperation(n.Origin, 0, newUpgrade(2, 9)), 0, newUpgrade(2, 2))
	n.acceptOperation("schedule/brought_forward", n.Extend(advanced, upgradeSlot-1, body{}), 0, types.SetBlockLimit{BlockLimit: 1}, rules)
	n.rejectOperation("schedule/version_3_before_version_2", lastOld, 0, newUpgrade(3, 9), "GOV-UPGRADE-1")
	beforeBoundary := n.Extend(scheduled, upgradeSlot-1, body{})
	n.rejectOperation("schedule/version_2_again", beforeBoundary, 0, newUpgrade(2, 9), "GOV-UPGRADE-1")

	// Scheduling version 3 keeps the parameters, and version 2's rules until its date.
	next := n.Extend(beforeBoundary, upgradeSlot,
		n.withSequence(beforeBoundary, 1, types.SetBlockLimit{BlockLimit: 5}, newOpenAccounts(1), newUpgrade(3, 4), newOpenAccounts(1)))
	n.acceptChain("version_3/after_version_2", n.extendTo(n.applyOperation(n.Extend(next, 30, body{}), 0, types.SetBlockLimit{BlockLimit: 6}), 34),
		rules+" STF-EXTEND-2")

	grown := n.applyOperation(n.replaceGroup(scheduled, 1), 0, types.AdmitMember{PublicKey: n.Keys.NewEdKey()})
	grown = n.applyOperation(grown, 4, newOpenAccounts(2))
	n.requireEqual("extend", grown.State.Core.AccountAllowances, slices.Repeat(ids{types.DefaultAccountAllowance}, 5))
	n.acceptChain("extend/registry_grows_before_the_date", n.extendTo(grown, upgradeSlot+2), rules)
	first := n.Extend(n.Origin, 1, body{})
	n.acceptChain("extend/during_a_set_change", n.extendThrough(n.applyOperation(n.replaceGroup(first, 1), 0, newUpgrade(2, 2)), 15, 16, 17, 18), rules)
	n.acceptChain("extend/between_two_admissions", n.Extend(first, 2, n.withSequence(first, 0,
		types.AdmitMember{PublicKey: n.Keys.NewEdKey()}, newUpgrade(2, 2), types.AdmitMember{PublicKey: n.Keys.NewEdKey()})), rules)
}

// newWeakNetwork returns a network in which account 1 and member 3 have the zero key.
func (s *suite) newWeakNetwork() network {
	return s.newEditedNetwork(func(g *types.Genesis) {
		g.Accounts[1].PublicKey, g.Members[3].PublicKey = types.EdKey{}, types.EdKey{}
	})
}

// forgeRevocation returns an operation of member 3 with the signature that verifies under the zero key.
func forgeRevocation(state *types.State) types.SignedOperation {
	return types.SignedOperation{Operation: builder.NewOperation(state, 3, types.RevokeCredential{}), Approvals: []types.Approval{{Member: 3}}}
}

// addBoundaryCases puts one body in the last slot of version 1, and in two slots of version 2.
func addBoundaryCases(s *suite) {
	n := s.newWeakNetwork()
	scheduled := n.applyOperation(n.Origin, 0, newUpgrade(2, 2))
	add := func(name string, content body, version1Rule, version2Rule string) {
		for index, failingRule := range []string{version1Rule, version2Rule, version2Rule} {
			slot := ids{upgradeSlot - 1, upgradeSlot, upgradeSlot + 100}[index]
			caseName := fmt.Sprintf("boundary/%s/slot_%d", name, slot)
			if failingRule == "" {
				n.acceptChain(caseName, n.Extend(scheduled, slot, content), "STF-VERSION-1")
			} else {
				n.rejectBlock(caseName, scheduled, n.buildBlock(scheduled, slot, content), failingRule)
			}
		}
	}
	add("transfer_under_a_weak_key", body{Transfers: []types.SignedTransfer{{Transfer: builder.NewTransfer(1, 0, 5)}}}, "", "STF-TRANSFER-7")
	add("transfer_to_a_weak_key", n.withPayment(scheduled, 5), "", "")
	add("approval_under_a_weak_key", withOperations(forgeRevocation(scheduled.State)), "", "GOV-6")
	add("storing_a_weak_key", n.withSequence(scheduled, 0, types.RotateAccountKey{Account: 4}), "", "GOV-8")
	add("replacing_a_weak_key", n.withSequence(scheduled, 1, types.RotateAccountKey{Account: 1, PublicKey: n.Keys.NewEdKey()}), "", "")
	add("opening_accounts", n.withSequence(scheduled, 1, newOpenAccounts(2)), "", "")
	add("block_limit", n.withSequence(scheduled, 0, types.SetBlockLimit{BlockLimit: 9}), "GOV-7", "")
	add("allowance", n.withSequence(scheduled, 0, types.SetAccountAllowance{}), "GOV-7", "")

	// A signature that was verified in a failed block of version 1 does not count in version 2.
	forged := body{Transfers: []types.SignedTransfer{{Transfer: builder.NewTransfer(1, 0, 5)}}}
	failed := n.Alter(n.buildBlock(scheduled, 2, forged), func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 })
	blocks := append(n.encodeAncestry(scheduled), vectors.Encode(failed), vectors.Encode(n.buildBlock(scheduled, upgradeSlot, forged)))
	n.addFailing("boundary/signature_verified_in_version_1", vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, "STF-POST-2 STF-TRANSFER-7")

	tip := n.extendWithSigners(n.Extend(scheduled, 10, body{}), 7, 0, 1, 2, 3)
	n.requireEqual("boundary/missed", tip.State.Core.Missed, []uint8{0, 0, 0, 0, 2, 2})
	n.acceptChain("boundary/missed_counts_from_the_first_block", n.extendWithSigners(tip, 12, 0, 1, 2, 3), "STF-CERT-7")
	n.addProposers("boundary/proposers", tip)

	late := n.applyOperation(n.Origin, 0, newUpgrade(2, 10))
	n.rejectBlock("boundary/old_parent_certificate/slot_79", late, n.buildBlock(late, 79, withCertificate(n.CertifyAll(late))), "STF-CERT-1")
	n.acceptChain("boundary/old_parent_certificate/slot_80", n.extendThrough(late, 80), "STF-CERT-1")

	n = s.newNetwork(func(layout *builder.Layout) { layout.Stakes = [][]uint64{{33}, {33}, {34}} })
	scheduled = n.applyOperation(n.Origin, 0, newUpgrade(2, 2))
	add("approvals_without_the_stake", n.withApprovers(scheduled, 0, 1, 3), "", "GOV-5")
}

func addUpgradeScriptCases(s *suite) {
	n := s.newWeakNetwork()
	scheduled := n.applyOperation(n.Origin, 0, newUpgrade(2, 2))
	n.addScript("fork_choice/highest_certificate_starts_with_version_2", 17, "FC-CERT-2", func(s script) {
		tip := n.extendThrough(scheduled, 14, 15, 16)
		s.importChain(tip)
		s.addQuorum(n.getAncestor(tip, 15), true)
		s.expectHighest(0)
		s.addQuorum(tip, true)
		s.expectHighest(16)
		s.addBlockProof(tip)
		s.expectFinalized(tip, 16, tip)
	})
	n.addScript("fork_choice/reorg_between_shapes", 40, "FC-HEAD-1 STF-EXTEND-1", func(s script) {
		base, extended := n.Extend(n.Origin, 2, body{}), scheduled
		for slot := uint64(12); slot < 22; slot += 2 {
			extended = n.Extend(extended, slot, n.withSequence(extended, 1, newOpenAccounts(1)))
			base = n.Extend(base, slot+1, n.withSequence(base, 1, types.OpenAccounts{PublicKeys: []types.EdKey{{}}}))
			for _, tip := range []snapshot{extended, base} {
				s.importChain(tip)
				s.expectHead(tip)
			}
		}
	})
	n.addScript("gossip/policy_in_version_1", 2, "FC-POLICY-1", func(s script) {
		weakening := n.BuildOperation(n.Origin.State, 0, types.RotateAccountKey{Account: 4})
		s.publishMessage("operation", weakening, "ignore:weak_key")
		s.publishMessage("operation", forgeRevocation(n.Origin.State), "ignore:bad_approval_signature")
		s.importChain(n.Extend(n.Origin, 1, withOperations(weakening, forgeRevocation(n.Origin.State))))
	})
	n.addScript("gossip/operation_for_the_next_slot", upgradeSlot-2, "GOSSIP-OPERATION-3", func(s script) {
		operation := n.BuildOperation(scheduled.State, 0, types.SetBlockLimit{BlockLimit: 9})
		s.importChain(scheduled)
		s.publishMessage("operation", operation, "ignore:wrong_version")
		s.setSlot(upgradeSlot - 1)
		s.publishMessage("operation", operation, "accept")
	})

	crowded := s.newEditedNetwork(func(g *types.Genesis) {
		g.Accounts = append(g.Accounts, slices.Repeat(g.Accounts[1:2], 4*types.DefaultAccountAllowance-4)...)
	})
	crowded.addScript("gossip/account_policy_in_version_1", 1, "FC-POLICY-1", func(s script) {
		excessive := s.BuildOperation(s.Origin.State, 1, newOpenAccounts(3))
		s.publishMessage("operation", excessive, "ignore:allowance_exceeded")
		s.publishMessage("operation", s.BuildOperation(s.Origin.State, 1, newOpenAccounts(2)), "accept")
		s.publishMessage("operation", s.BuildOperation(s.Origin.State, 2, newOpenAccounts(3)), "accept")
		s.importChain(s.Extend(s.Origin, 1, withOperations(excessive)))
	})
}
