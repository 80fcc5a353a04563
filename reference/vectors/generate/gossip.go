package generate

import (
	"math"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

// publishMalformed shows GOSSIP-4 on a topic.
func (s script) publishMalformed(topic string, message any) {
	s.expectProperty("result", s.run.Publish(topic, encodeTruncated(message, 1)), "reject:malformed")
	s.expectProperty("result", s.run.Publish(topic, nil), "reject:malformed")
}

func addBlockTopicCases(s *suite) {
	n := s.newNetwork()
	first := n.extendThrough(n.Origin, 1)
	second := n.extendThrough(first, 2)
	rules := listRules("GOSSIP-BLOCK", 1, 6) + "GOSSIP-4"
	n.addScript("block/checks", 1, rules, func(s script) {
		s.publishMalformed("block", first.Block)
		s.publishMessage("block", second.Block, "ignore:future_slot")
		s.publishMessage("block", n.Origin.Block, "ignore:old_slot")
		s.run.SetClock(n.Config.SlotStartMs(2) - 500)
		s.publishMessage("block", second.Block, "ignore:unknown_parent")
		s.publishMessage("block", first.Block, "accept")
		s.expectHead(first)
		s.publishMessage("block", &signedBlock{Header: first.Block.Header}, "ignore:duplicate")
		s.publishMessage("block", n.buildBlock(first, 1, body{}), "reject:wrong_slot")
		s.publishMessage("block", n.Alter(second.Block, func(b *signedBlock) { b.Header.Proposer ^= 1 }), "reject:wrong_proposer")
		s.publishMessage("block", &signedBlock{Header: second.Block.Header}, "reject:bad_block_signature")
		s.publishMessage("block", &signedBlock{Header: second.Block.Header, Signature: second.Block.Signature}, "reject:wrong_body_root")
		s.publishMessage("block", second.Block, "accept")
		s.expectHead(second)
	})
	n.addScript("block/two_for_one_slot", 1, rules, func(s script) {
		s.importChain(first)
		s.publishMessage("block", first.Block, "accept")
		failed := n.buildFailed(n.Origin, 1)
		s.publishMessage("block", failed.Block, "accept")
		s.publishMessage("block", failed.Block, "ignore:duplicate")
		third := n.Extend(n.Origin, 1, n.withPayment(n.Origin, 1))
		s.publishMessage("block", third.Block, "ignore:duplicate")
		s.importBlock(third.Block, "ok")
	})
	n.addScript("block/failed_when_fetched", 1, rules, func(s script) {
		s.importBlock(n.buildFailed(n.Origin, 1).Block, rule.WrongStateRoot)
		s.publishMessage("block", n.buildFailed(n.Origin, 1).Block, "accept")
		s.expectHead(n.Origin)
	})
	large := s.newNetwork(func(layout *builder.Layout) { layout.Config.MaxTransfersPerBlock = 2000 })
	large.addScript("block/at_most_one_part", 1, rules, func(s script) {
		build := func(slot uint64, transferCount int) *signedBlock {
			return large.buildBlock(large.Origin, slot, body{Transfers: make([]types.SignedTransfer, transferCount)})
		}
		s.publishMessage("block", build(9, types.TransfersPerPart+1), "reject:too_many_transfers")
		s.publishMessage("block", build(1, types.TransfersPerPart), "accept")
	})
	n.addScript("block/old", 34, rules, func(s script) {
		s.publishMessage("block", first.Block, "ignore:old_slot")
		s.importChain(first)
		s.publishMessage("block", second.Block, "accept")
		tip := n.extendTo(second, 6)
		s.importChain(tip)
		s.publishMessage("block", n.getAncestor(tip, 4).Block, "ignore:old_slot")
		s.publishMessage("block", n.getAncestor(tip, 5).Block, "accept")
	})
}

func addRouteTopicCases(s *suite) {
	n := s.newNetwork()
	nodes := []types.RouteNode{{PublicKey: types.EdKey{1}, DirectAddress: []byte("127.0.0.1:9001")}}
	buildRoute := func(head snapshot, slot, sequence uint64) types.SignedRoute {
		return n.SignRoute(head.State, types.Route{GroupID: n.GetProposer(&head.State.Core, slot), Slot: slot, Sequence: sequence, Nodes: nodes})
	}
	rules := listRules("GOSSIP-ROUTE", 1, 4) + "GOSSIP-4"
	n.addScript("route/checks", 5, rules, func(s script) {
		s.publishMalformed("route", types.SignedRoute{})
		s.publishMessage("route", buildRoute(n.Origin, 4, 1), "ignore:wrong_route_slot")
		s.publishMessage("route", buildRoute(n.Origin, 14, 1), "ignore:wrong_route_slot")
		s.publishMessage("route", buildRoute(n.Origin, 5, 0), "accept")
		s.publishMessage("route", buildRoute(n.Origin, 5, 0), "ignore:duplicate")
		s.publishMessage("route", buildRoute(n.Origin, 13, math.MaxUint64), "accept")
		s.publishMessage("route", buildRoute(n.Origin, 13, 1), "ignore:duplicate")
		route := buildRoute(n.Origin, 6, 100).Route
		s.publishMessage("route", types.SignedRoute{Route: route}, "reject:bad_route")
		route.Nodes = nil
		s.publishMessage("route", n.SignRoute(n.Origin.State, route), "reject:bad_route")
		route.GroupID ^= 1
		s.publishMessage("route", n.SignRoute(n.Origin.State, route), "ignore:wrong_proposer")
		for sequence := range uint64(8) {
			s.publishMessage("route", buildRoute(n.Origin, 6, sequence), "accept")
		}
		s.publishMessage("route", types.SignedRoute{Route: buildRoute(n.Origin, 6, 8).Route}, "ignore:duplicate")
	})

	// Promotion finalizes the block that added the group, so only a certificate with a false source leaves it unfinalized.
	changed := n.replaceGroup(n.Extend(n.Origin, 1, body{}), 1)
	falseData := changed.GetVoteData()
	falseData.Source = types.Justified{Position: types.NewPlainPosition(4), Root: types.Root{1}}
	for index, head := range []snapshot{
		n.extendTo(changed, 6),
		n.Extend(changed, 3, withCertificate(n.CertifyData(changed.State.Core.Sets, falseData, ids{0, 2, 3, 4, 5}, nil))),
	} {
		slot := uint64(7)
		for n.GetProposer(&head.State.Core, slot) != 6 {
			slot++
		}
		n.addScript([]string{"route/finalized_new_group", "route/unfinalized_new_group"}[index], slot, rules, func(s script) {
			s.publishMessage("route", buildRoute(head, slot, 1), "ignore:wrong_proposer")
			s.importChain(head)
			s.publishMessage("route", types.SignedRoute{Route: buildRoute(head, slot, 1).Route}, []string{"reject:bad_route", "ignore:bad_route"}[index])
			s.publishMessage("route", buildRoute(head, slot, 1), "accept")
		})
	}
}

func addOperationTopicCases(s *suite) {
	n := s.newNetwork()
	state := n.Origin.State
	build := func(member uint64, payload types.Payload, edit func(o *types.Operation)) types.SignedOperation {
		operation := builder.NewOperation(state, member, payload)
		edit(&operation)
		return n.Approve(state, operation)
	}
	issue := func(amount uint64) types.SignedOperation {
		return n.BuildOperation(state, 0, types.Issue{Amount: amount})
	}
	revoke := func(member uint64) types.SignedOperation {
		return n.BuildOperation(state, member, types.RevokeCredential{})
	}
	rules := listRules("GOSSIP-OPERATION", 1, 5) + "GOSSIP-4"
	n.addScript("operation/checks", 5, rules, func(s script) {
		s.publishMalformed("operation", issue(1))
		s.publishMessage("operation", build(0, types.Issue{}, func(o *types.Operation) { o.Kind = types.KindRemoveMember }), "reject:malformed_operation")
		s.publishMessage("operation", revoke(4), "ignore:wrong_authority")
		s.publishMessage("operation", build(0, types.Issue{}, func(o *types.Operation) { o.Nonce = 1 }), "ignore:wrong_operation_nonce")
		s.publishMessage("operation", build(0, types.Issue{}, func(o *types.Operation) { o.ExpirySlot = 5 }), "ignore:operation_expired")
		s.publishMessage("operation", types.SignedOperation{Operation: issue(1).Operation}, "ignore:wrong_approvals")
		s.publishMessage("operation", types.SignedOperation{Operation: issue(1).Operation, Approvals: issue(2).Approvals}, "ignore:bad_approval_signature")
		s.publishMessage("operation", issue(math.MaxUint64), "ignore:supply_overflow")
		s.publishMessage("operation", issue(1), "accept")
		s.publishMessage("operation", types.SignedOperation{Operation: issue(1).Operation}, "ignore:duplicate")
		s.setSlot(6)
		s.publishMessage("operation", n.BuildOperation(state, 0, types.ChangeSet{Added: []types.NewGroup{n.Keys.NewGroup(0, 1000)}}), "accept")
		s.publishMessage("operation", n.BuildOperation(state, 0, types.ChangeSet{Removed: ids{0, 1, 2, 3, 4, 5}}), "ignore:new_set_not_live")
		s.importChain(n.Extend(n.Origin, 5, withOperations(issue(1))))
	})
	n.addScript("operation/fifth_replaces_the_oldest", 0, rules, func(s script) {
		s.publishMessage("operation", revoke(0), "accept")
		for amount := range uint64(5) {
			s.publishMessage("operation", issue(amount), "accept")
			s.setSlot(amount + 1)
		}
		s.publishMessage("operation", revoke(0), "ignore:duplicate")
		s.publishMessage("operation", issue(1), "ignore:duplicate")
		s.publishMessage("operation", issue(0), "accept")
		s.publishMessage("operation", issue(1), "accept")
	})
	n.addScript("operation/two_in_a_slot", 1, rules, func(s script) {
		for serial, result := range []string{"accept", "accept", "ignore:rate_limited"} {
			s.publishMessage("operation", issue(uint64(serial)), result)
			s.publishMessage("operation", n.BuildOperation(state, 0, types.RevokeCredential{Serial: uint64(serial)}), result)
		}
		s.publishMessage("operation", issue(1), "ignore:duplicate")
		s.publishMessage("operation", issue(math.MaxUint64), "ignore:rate_limited")
		s.publishMessage("operation", revoke(1), "accept")
		s.importChain(n.Extend(n.Origin, 1, withOperations(issue(0))))
		next := n.BuildOperation(s.run.Store.GetHead().State, 0, types.Issue{})
		s.publishMessage("operation", next, "ignore:rate_limited")
		s.setSlot(2)
		s.publishMessage("operation", next, "accept")
	})
	n.addScript("operation/change_after_the_pending_one", 1, rules, func(s script) {
		change := func(setNumber, removedID uint64) types.SignedOperation {
			return n.BuildOperation(s.run.Store.GetHead().State, 0, types.ChangeSet{SetNumber: setNumber, Removed: ids{removedID}})
		}
		s.publishMessage("operation", change(1, 4), "ignore:wrong_set_number")
		s.setSlot(2)
		first := n.Extend(n.Origin, 1, body{})
		s.importChain(first)
		s.importChain(n.ExtendCertified(first, 2, withOperations(change(0, 5))))
		s.publishMessage("operation", change(0, 4), "ignore:set_change_pending")
		s.publishMessage("operation", change(2, 4), "ignore:wrong_set_number")
		s.publishMessage("operation", change(1, 5), "ignore:invalid_set_change")
		s.publishMessage("operation", change(1, 4), "accept")
	})
	n.addScript("operation/expiry", 4, rules, func(s script) {
		expiring := build(0, types.Issue{}, func(o *types.Operation) { o.ExpirySlot = 6 })
		s.publishMessage("operation", expiring, "accept")
		s.setSlot(5)
		s.publishMessage("operation", expiring, "ignore:duplicate")
		s.setSlot(6)
		s.publishMessage("operation", expiring, "ignore:operation_expired")
	})
	n.addScript("operation/reorg_does_not_restore", 4, rules, func(s script) {
		s.publishMessage("operation", issue(1), "accept")
		s.publishMessage("operation", revoke(1), "accept")
		s.importChain(n.Extend(n.Origin, 1, withOperations(issue(2))))
		s.importChain(n.Extend(n.Origin, 2, body{}))
		s.publishMessage("operation", issue(1), "accept")
		s.importChain(n.Extend(n.Origin, 1, withOperations(revoke(1))))
		s.publishMessage("operation", revoke(1), "ignore:duplicate")
		s.importChain(n.Extend(n.Origin, 3, withOperations(revoke(1))))
		s.publishMessage("operation", revoke(1), "ignore:wrong_operation_nonce")
	})
	n.addScript("operation/new_approvals_after_a_key_rotation", 1, "GOSSIP-OPERATION-2", func(s script) {
		rotated := n.applyOperation(n.Origin, 0, types.RotateMemberKey{Member: 1, PublicKey: n.Keys.NewEdKey()})
		stale := n.BuildOperation(n.Origin.State, 1, types.RevokeCredential{})
		renewed, forged := n.Approve(rotated.State, stale.Operation), n.ApproveAs(&types.State{}, stale.Operation, 1)
		s.publishMessage("operation", stale, "accept")
		s.publishMessage("operation", renewed, "ignore:duplicate")
		s.importChain(rotated)
		s.publishMessage("operation", stale, "ignore:duplicate")
		s.publishMessage("operation", forged, "ignore:bad_approval_signature")
		s.publishMessage("operation", renewed, "accept")
		s.publishMessage("operation", stale, "ignore:duplicate")
	})
}

func addEvidenceTopicCases(s *suite) {
	n := s.newNetwork()
	state := n.Origin.State
	blocks, votes := n.BuildBlockEvidence(state, 2, 900), n.BuildVoteEvidence(state, 3, 0)
	rules := listRules("GOSSIP-EVIDENCE", 1, 4) + "GOSSIP-4"
	n.addScript("evidence/checks", 2, rules, func(s script) {
		s.publishMalformed("block_evidence", blocks)
		s.publishMalformed("vote_evidence", votes)
		s.publishMessage("block_evidence", types.BlockEvidence{First: blocks.First, Second: blocks.First}, "reject:not_conflicting")
		s.publishMessage("vote_evidence", types.VoteEvidence{First: votes.First, Second: n.BuildVoteEvidence(state, 9, 0).Second}, "reject:not_conflicting")
		s.publishMessage("block_evidence", n.BuildBlockEvidence(state, 6, 1), "ignore:unknown_group")
		forged := votes
		forged.Second.Signature = votes.First.Signature
		s.publishMessage("vote_evidence", forged, "ignore:bad_evidence_signature")
		s.publishMessage("vote_evidence", votes, "accept")
		s.publishMessage("vote_evidence", forged, "ignore:duplicate")
		s.publishMessage("block_evidence", n.BuildBlockEvidence(state, 3, 1), "ignore:duplicate")
		s.publishMessage("block_evidence", blocks, "accept")
	})
	n.addScript("evidence/pooled_across_a_reorg", 2, rules, func(s script) {
		s.publishMessage("vote_evidence", votes, "accept")
		s.importChain(n.Extend(n.Origin, 1, n.withConvictions(n.Origin, 2, 3)))
		s.publishMessage("vote_evidence", votes, "ignore:already_convicted")
		s.publishMessage("block_evidence", blocks, "ignore:already_convicted")
		s.importChain(n.Extend(n.Origin, 2, body{}))
		s.publishMessage("vote_evidence", votes, "ignore:duplicate")
		s.publishMessage("block_evidence", blocks, "accept")
	})
}
