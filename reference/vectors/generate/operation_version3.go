package generate

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

func addIntervalCases(s *suite) {
	n := s.newNetwork()
	for _, intervalMs := range (ids{1, 1000}) {
		n.acceptOperation(fmt.Sprintf("interval/%d", intervalMs), n.Origin, 0, types.SetSegmentInterval{SegmentIntervalMs: intervalMs}, "GOV-INTERVAL-1")
	}
	for _, intervalMs := range (ids{0, 1001, 1<<32 + 250}) {
		n.rejectOperation(fmt.Sprintf("interval/%d", intervalMs), n.Origin, 0, types.SetSegmentInterval{SegmentIntervalMs: intervalMs}, "GOV-INTERVAL-1")
	}
	// A new interval applies from the next segment, in the same slot too.
	rejectNext := func(name string, parent snapshot) {
		n.rejectAt("interval/"+name, parent, getPosition(parent).GetSuccessor(), n.withParentCertificate(parent, body{}), "STF-HEADER-2")
	}
	rejectNext("shortened_to_6_segments", n.extendSegments(n.applyOperation(n.Origin, 0, types.SetSegmentInterval{SegmentIntervalMs: 143}), 5))
	rejectNext("lengthened_to_1_segment", n.applyOperation(n.Origin, 0, types.SetSegmentInterval{SegmentIntervalMs: 1000}))
	first := n.Extend(n.Origin, 1, body{})
	lengthening := n.withSequence(first, 0, types.SetSegmentInterval{SegmentIntervalMs: 1000})
	n.acceptChain("interval/lengthened_in_a_view_change", n.ExtendAt(first, segmentAt(2, 1, 1), lengthening), "STF-INTERVAL-1")
}

func addSuspensionCases(s *suite) {
	n := s.newNetwork()
	parent := n.applyOperation(n.Origin, 0, types.RemoveMember{Member: 3})
	suspended := n.acceptOperation("suspend/both_directions", parent, 0, types.SuspendMember{Member: 1, Suspension: 3}, "GOV-SUSPEND-1 GOV-SUSPEND-2")
	n.acceptOperation("suspend/member_keeps_its_authority", suspended, 1, types.BlockAccounts{}, "GOV-BLOCK-1")
	for _, member := range (ids{3, 4, 1<<32 + 1}) {
		n.rejectOperation(fmt.Sprintf("suspend/member_%d", member), parent, 0, types.SuspendMember{Member: member, Suspension: 4}, "GOV-SUSPEND-1")
	}
	for _, suspension := range []uint8{4, 255} {
		n.rejectOperation(fmt.Sprintf("suspend/value_%d", suspension), parent, 0, types.SuspendMember{Member: 1, Suspension: suspension}, "GOV-SUSPEND-2")
	}
	n.acceptChain("suspend/new_member", n.Extend(parent, 2, n.withSequence(parent, 4,
		types.AdmitMember{PublicKey: n.Keys.NewEdKey()}, types.SuspendMember{Member: 4, Suspension: 2}, types.BlockAccounts{DebitBlocked: ids{8}})), "GOV-SUSPEND-1")
	n.rejectBody("suspend/by_one_member", parent, withOperations(n.ApproveAs(parent.State, builder.NewOperation(parent.State, 0, types.SuspendMember{}), 0)),
		"GOV-5")

	longest := slices.Repeat(ids{1}, types.MaxBlockedAccounts)
	n.acceptOperation("block/longest_lists", parent, 1, types.BlockAccounts{DebitBlocked: longest, CreditBlocked: longest}, "GOV-BLOCK-1")
	n.rejectOperation("block/inactive_member", parent, 3, types.BlockAccounts{}, "GOV-2")
	tooLong := builder.NewOperation(parent.State, 1, types.BlockAccounts{CreditBlocked: longest})
	tooLong.Payload = append(tooLong.Payload, make([]byte, 8)...)
	n.rejectBody("block/list_too_long", parent, withOperations(n.Approve(parent.State, tooLong)), "GOV-1")
	tooLong.Kind = types.LastKind + 1
	n.rejectBody("kind_16", parent, withOperations(n.Approve(parent.State, tooLong)), "GOV-1")
}

func addNonceStepCases(s *suite) {
	n := s.newNetwork()
	issue, revoke := types.Issue{Account: 1, Amount: 5}, types.RevokeCredential{Serial: 1}
	stepped := n.Extend(n.Origin, 1, n.withSequence(n.Origin, 1, issue, revoke, issue, types.BlockAccounts{}))
	n.acceptChain("nonce/steps", n.applyOperation(stepped, 0, issue), "GOV-3")
	for index, payload := range []types.Payload{issue, types.RevokeCredential{Serial: 2}} {
		operation := builder.NewOperation(stepped.State, 1, payload)
		operation.Nonce = 2
		n.rejectBody("nonce/step_of_one/"+[]string{"consortium", "member"}[index], stepped, withOperations(n.Approve(stepped.State, operation)), "GOV-3")
	}

	expiring := builder.NewOperation(stepped.State, 0, issue)
	expiring.ExpirySlot = 2
	content := withOperations(n.Approve(stepped.State, expiring))
	n.acceptChain("expiry/last_slot", n.ExtendAt(stepped, segmentAt(2, 3, 1), content), "GOV-4")
	n.rejectAt("expiry/next_slot", stepped, segmentAt(3, 0, 1), content, "GOV-4")

	// A key rotation was signed to follow an operation that another one has replaced, so it must never apply.
	abandoned := n.withSequence(n.Origin, 1, revoke, types.RotateAccountKey{Account: 1, PublicKey: n.Keys.NewEdKey()})
	n.acceptChain("nonce/rotation_after_its_predecessor", n.Extend(n.Origin, 1, abandoned), "GOV-3")
	replaced := n.applyOperation(n.Origin, 1, types.RotateAccountKey{Account: 1, PublicKey: n.Keys.NewEdKey()})
	n.rejectBody("nonce/orphaned_rotation", replaced, withOperations(abandoned.Operations[1]), "GOV-3")
	n.addScript("nonce/orphaned_rotation_in_gossip", 1, "GOSSIP-OPERATION-3", func(s script) {
		s.importChain(replaced)
		s.publishMessage("operation", abandoned.Operations[1], "ignore:wrong_operation_nonce")
		s.publishMessage("operation", n.BuildOperation(replaced.State, 1, revoke), "accept")
	})
}
