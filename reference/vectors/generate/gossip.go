package generate

import (
	"math"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

// publishMalformed shows GOSSIP-4 on a topic.
func (s script) publishMalformed(topic string, message any) {
	s.expect("result", s.run.Publish(topic, encodeTruncated(message, 1)), "reject:malformed")
	s.expect("result", s.run.Publish(topic, nil), "reject:malformed")
}

func addBlockTopicCases(s *suite) {
	n := s.newNetwork()
	first := n.extendThrough(n.Origin, 1)
	second := n.extendThrough(first, 2)
	rules := listRules("GOSSIP-BLOCK", 1, 5) + "GOSSIP-4"
	n.addScript("block/checks", 1, rules, func(s script) {
		s.publishMalformed("block", first.Block)
		s.publish("block", second.Block, "ignore:future_slot")
		s.publish("block", n.Origin.Block, "ignore:old_slot")
		s.run.SetClock(n.Config.SlotStartMs(2) - 500)
		s.publish("block", second.Block, "ignore:unknown_parent")
		s.publish("block", first.Block, "accept")
		s.expectHead(first)
		s.publish("block", &signedBlock{Header: first.Block.Header}, "ignore:duplicate")
		s.publish("block", n.buildBlock(first, 1, body{}), "reject:wrong_slot")
		s.publish("block", n.Alter(second.Block, func(b *signedBlock) { b.Header.Proposer ^= 1 }), "reject:wrong_proposer")
		s.publish("block", &signedBlock{Header: second.Block.Header}, "reject:bad_block_signature")
		s.publish("block", &signedBlock{Header: second.Block.Header, Signature: second.Block.Signature}, "reject:wrong_body_root")
		s.publish("block", second.Block, "accept")
		s.expectHead(second)
	})
	n.addScript("block/two_for_one_slot", 1, rules, func(s script) {
		s.importChain(first)
		s.publish("block", first.Block, "accept")
		failed := n.buildFailed(n.Origin, 1)
		s.publish("block", failed.Block, "accept")
		s.publish("block", failed.Block, "ignore:duplicate")
		third := n.Extend(n.Origin, 1, n.withPayment(n.Origin, 1))
		s.publish("block", third.Block, "ignore:duplicate")
		s.importBlock(third.Block, "ok")
	})
	n.addScript("block/failed_when_fetched", 1, rules, func(s script) {
		s.importBlock(n.buildFailed(n.Origin, 1).Block, "wrong_state_root")
		s.publish("block", n.buildFailed(n.Origin, 1).Block, "accept")
		s.expectHead(n.Origin)
	})
	n.addScript("block/old", 34, rules, func(s script) {
		s.publish("block", first.Block, "ignore:old_slot")
		s.importChain(first)
		s.publish("block", second.Block, "accept")
		tip := n.extendTo(second, 6)
		s.importChain(tip)
		s.publish("block", n.getAncestor(tip, 4).Block, "ignore:old_slot")
		s.publish("block", n.getAncestor(tip, 5).Block, "accept")
	})
}

func addVoteTopicCases(s *suite) {
	n := s.newNetwork()
	first := n.extendThrough(n.Origin, 1)
	vote := func(groupID uint64, edit func(v *types.Vote)) types.SignedVote {
		unsigned := types.Vote{Data: first.GetVoteData()}
		edit(&unsigned)
		return n.SignVote(first.State, groupID, unsigned)
	}
	atSlot := func(slot uint64) func(*types.Vote) { return func(v *types.Vote) { v.Data.Slot = slot } }
	rules := listRules("GOSSIP-VOTE", 1, 6) + "GOSSIP-4 FC-SETS-1"
	n.addScript("vote/checks", 40, rules, func(s script) {
		s.publishMalformed("vote_1", vote(1, atSlot(40)))
		s.publish("vote_0", vote(0, atSlot(41)), "ignore:future_slot")
		s.publish("vote_0", vote(0, atSlot(math.MaxUint64)), "ignore:future_slot")
		s.publish("vote_0", vote(9, func(v *types.Vote) { v.Data.Slot, v.Data.SetsRoot = 7, types.Root{} }), "ignore:old_slot")
		s.publish("vote_0", vote(0, atSlot(8)), "accept")
		s.publish("vote_0", vote(9, func(v *types.Vote) { v.Data.Slot, v.Data.SetsRoot = 40, types.Root{} }), "ignore:unknown_sets")
		s.publish("vote_0", vote(6, atSlot(40)), "reject:wrong_subnet")
		s.publish("vote_0", vote(1, atSlot(40)), "reject:wrong_subnet")
		s.publish("vote_1", vote(3, atSlot(40)), "reject:wrong_subnet")
		forged := vote(1, atSlot(40))
		forged.Signature = vote(4, atSlot(40)).Signature
		s.publish("vote_1", forged, "reject:bad_vote_signature")
		s.publish("vote_1", vote(1, atSlot(40)), "accept")
		s.publish("vote_1", forged, "ignore:duplicate")
		s.publish("vote_0", vote(1, atSlot(40)), "reject:wrong_subnet")
		s.publish("vote_1", vote(1, func(v *types.Vote) { v.Data.Slot, v.Commit = 40, true }), "accept")
		s.publish("vote_1", vote(1, func(v *types.Vote) { v.Data.Slot, v.Data.BlockRoot = 40, types.Root{1} }), "ignore:duplicate")
		s.run.SetClock(n.Config.SlotStartMs(41) - 500)
		s.publish("vote_1", vote(1, atSlot(41)), "accept")
	})
	n.addScript("vote/single_votes_make_no_certificate", 1, rules, func(s script) {
		s.importChain(first)
		for _, groupID := range (ids{0, 2, 3, 5}) {
			s.publish("vote_0", vote(groupID, atSlot(1)), "accept")
		}
		s.expectProposal(2, first, 0)
	})
	n.addScript("vote/pending_set", 2, rules, func(s script) {
		changed := n.replaceGroup(first, 0)
		signVote := func(groupID uint64) types.SignedVote {
			return n.SignVote(changed.State, groupID, types.Vote{Data: changed.GetVoteData()})
		}
		s.publish("vote_1", signVote(6), "ignore:unknown_sets")
		s.importChain(changed)
		s.publish("vote_1", signVote(6), "accept")
		s.publish("vote_0", signVote(0), "accept")
		s.publish("vote_1", n.SignVote(changed.State, 6, types.Vote{Data: first.GetVoteData()}), "reject:wrong_subnet")
	})
}

func addAggregateTopicCases(s *suite) {
	n := s.newNetwork()
	fifth := n.extendThrough(n.Origin, 4, 5)
	fourth, data := n.getAncestor(fifth, 4), fifth.GetVoteData()
	editData := func(edit func(d *types.VoteData)) types.VoteData {
		edited := data
		edit(&edited)
		return edited
	}
	rules := listRules("GOSSIP-AGGREGATE", 1, 6) + "GOSSIP-4 AGG-4"
	n.addScript("aggregate/checks", 37, rules, func(s script) {
		publishEdited := func(edit func(c *types.Certificate), result string) {
			certificate := n.Certify(fifth, ids{0}, ids{2})
			edit(&certificate)
			s.publish("aggregate", types.SubnetAggregate{Certificate: certificate}, result)
		}
		s.publishMalformed("aggregate", types.SubnetAggregate{})
		s.publishAggregate(0, editData(func(d *types.VoteData) { d.Slot = 38 }), nil, nil, "ignore:future_slot")
		s.publishAggregate(0, editData(func(d *types.VoteData) { d.Slot, d.SetsRoot = 4, types.Root{} }), nil, nil, "ignore:old_slot")
		s.publishAggregate(0, editData(func(d *types.VoteData) { d.SetsRoot = types.Root{} }), nil, nil, "ignore:unknown_sets")
		s.publishAggregate(0, data, nil, nil, "reject:wrong_certificate_bits")
		s.publishAggregate(0, data, ids{0}, ids{0}, "reject:wrong_certificate_bits")
		s.publishAggregate(0, data, ids{0}, ids{1}, "reject:wrong_certificate_bits")
		s.publishAggregate(2, data, ids{2}, nil, "reject:wrong_certificate_bits")
		s.publishAggregate(1<<32, data, ids{0}, nil, "reject:wrong_certificate_bits")
		publishEdited(func(c *types.Certificate) { c.Plain.Bits = c.Plain.Bits[:5] }, "reject:wrong_certificate_bits")
		publishEdited(func(c *types.Certificate) { c.Plain.Bits[3] = true }, "reject:bad_certificate_signature")
		publishEdited(func(c *types.Certificate) { c.Commit.Bits[0] = false }, "reject:bad_certificate_signature")
		publishEdited(func(c *types.Certificate) {
			c.Commit.Signature, c.Plain.Signature = c.Plain.Signature, c.Commit.Signature
		}, "reject:bad_certificate_signature")
		publishEdited(func(*types.Certificate) {}, "accept")
		publishEdited(func(c *types.Certificate) { c.Commit.Signature = types.BLSSignature{} }, "ignore:no_improvement")
	})
	n.addScript("aggregate/two_measures", 5, rules, func(s script) {
		s.importChain(fifth)
		s.publishAggregate(0, data, nil, ids{0, 2, 3}, "accept")
		s.publishAggregate(0, data, nil, ids{2, 3, 5}, "ignore:no_improvement")
		s.publishAggregate(0, data, ids{0, 2}, nil, "accept")
		s.publishAggregate(0, data, ids{3, 5}, ids{0}, "ignore:no_improvement")
		s.expectProposal(6, fifth, 0)
		s.publishAggregate(1, data, ids{1}, nil, "accept")
		s.expectProposal(6, fifth, 5)
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.publishAggregate(1, data, ids{1, 4}, nil, "accept")
		s.expectFinalized(fourth, 4, n.Origin)
	})
	n.addScript("aggregate/one_from_each_subnet", 5, rules, func(s script) {
		s.importChain(fifth)
		s.publishAggregate(0, data, ids{0}, nil, "accept")
		s.publishAggregate(0, data, ids{2, 3, 5}, nil, "accept")
		s.expectProposal(6, fifth, 0)
		s.publishAggregate(0, data, nil, ids{0, 2, 3, 5}, "accept")
		s.expectProposal(6, fifth, 5)
	})

	// Subnet 1 has groups 1 (active only), 4 (in both sets) and 6 (pending only). With groups 0, 2 and 3, only 4 makes a quorum.
	changing := n.extendTo(n.replaceGroup(n.Extend(n.Origin, 1, body{}), 1), 5)
	addDuringChange := func(name string, subnetVotes [][2]ids, finalized snapshot) {
		n.addScript("aggregate/set_change/"+name, 5, rules, func(s script) {
			s.importChain(changing)
			for _, votes := range subnetVotes {
				s.publish("aggregate", types.SubnetAggregate{Subnet: 1, Certificate: n.Certify(changing, votes[0], votes[1])}, "accept")
			}
			s.publish("aggregate", types.SubnetAggregate{Certificate: n.Certify(changing, ids{0, 2, 3}, nil)}, "accept")
			s.expectProposal(6, changing, 5)
			s.expectFinalized(finalized, finalized.Block.Header.Slot, n.Origin)
		})
	}
	n.addScript("aggregate/set_change/equal_signer_weight_does_not_replace", 5, rules, func(s script) {
		s.importChain(changing)
		s.publish("aggregate", types.SubnetAggregate{Subnet: 1, Certificate: n.Certify(changing, nil, ids{1})}, "accept")
		s.publish("aggregate", types.SubnetAggregate{Subnet: 1, Certificate: n.Certify(changing, ids{4}, nil)}, "accept")
		s.publish("aggregate", types.SubnetAggregate{Certificate: n.Certify(changing, nil, ids{0, 2, 3})}, "accept")
		s.expectProposal(6, changing, 0)
	})
	addDuringChange("equal_commit_weight_does_not_replace", [][2]ids{{{1}, nil}, {{4}, {6}}, {nil, {1, 4, 6}}}, n.Origin)
	addDuringChange("proof_in_the_second_combination", [][2]ids{{{1}, nil}, {{4}, {6}}}, n.getAncestor(changing, 4))
	n.addScript("aggregate/genesis_block_has_no_vote_data", 5, rules, func(s script) {
		for label := range byte(4) {
			s.publishAggregate(0, types.VoteData{BlockRoot: types.Root{label}, SetsRoot: data.SetsRoot}, ids{0}, nil, "accept")
		}
		s.publishAggregate(0, n.Origin.GetVoteData(), ids{0}, nil, "ignore:no_improvement")
	})
	n.addScript("aggregate/limit_of_unattached_data", 5, rules, func(s script) {
		unattached := func(label byte) types.VoteData {
			return editData(func(d *types.VoteData) { d.BlockRoot = types.Root{label} })
		}
		s.publishAggregate(0, unattached(1), nil, ids{0, 2}, "accept")
		s.publishAggregate(0, unattached(2), nil, ids{0}, "accept")
		s.publishAggregate(0, unattached(3), nil, ids{0}, "accept")
		s.publishAggregate(0, unattached(4), nil, ids{0, 2}, "accept")
		s.publishAggregate(0, data, ids{0}, nil, "ignore:no_improvement")
		s.publishAggregate(1, unattached(5), nil, ids{1}, "accept")
		s.importChain(fifth)
		s.publishAggregate(0, data, ids{0}, nil, "accept")
		s.publishAggregate(0, editData(func(d *types.VoteData) { d.Source.Slot++ }), ids{0}, nil, "ignore:no_improvement")
		s.publishAggregate(0, unattached(5), nil, ids{0, 2}, "accept")
		s.publishAggregate(0, unattached(2), ids{0}, nil, "ignore:no_improvement")
		s.publishAggregate(0, unattached(3), ids{0}, nil, "accept")
		s.publishAggregate(0, data, ids{0}, nil, "ignore:no_improvement")
	})
	n.addScript("aggregate/data_becomes_attached", 5, rules, func(s script) {
		s.publishAggregate(0, data, ids{0}, nil, "accept")
		for label := range byte(3) {
			s.publishAggregate(0, editData(func(d *types.VoteData) { d.BlockRoot = types.Root{label} }), ids{0}, nil, "accept")
		}
		fifthData := editData(func(d *types.VoteData) { d.BlockRoot = types.Root{9} })
		s.publishAggregate(0, fifthData, ids{0}, nil, "ignore:no_improvement")
		s.importChain(fifth)
		s.publishAggregate(0, fifthData, ids{0}, nil, "accept")
	})

	n = s.newNetwork(func(layout *builder.Layout) { layout.Stakes = [][]uint64{{1}, {5}, {1}, {3}} })
	n.addScript("aggregate/weight_is_stake", 1, rules, func(s script) {
		data := n.extendThrough(n.Origin, 1).GetVoteData()
		s.publishAggregate(0, data, ids{3}, nil, "accept")
		s.publishAggregate(0, data, ids{0, 2}, nil, "ignore:no_improvement")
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
		s.publish("route", buildRoute(n.Origin, 4, 1), "ignore:wrong_route_slot")
		s.publish("route", buildRoute(n.Origin, 14, 1), "ignore:wrong_route_slot")
		s.publish("route", buildRoute(n.Origin, 5, 0), "accept")
		s.publish("route", buildRoute(n.Origin, 5, 0), "ignore:duplicate")
		s.publish("route", buildRoute(n.Origin, 13, math.MaxUint64), "accept")
		s.publish("route", buildRoute(n.Origin, 13, 1), "ignore:duplicate")
		route := buildRoute(n.Origin, 6, 100).Route
		s.publish("route", types.SignedRoute{Route: route}, "reject:bad_route")
		route.Nodes = nil
		s.publish("route", n.SignRoute(n.Origin.State, route), "reject:bad_route")
		route.GroupID ^= 1
		s.publish("route", n.SignRoute(n.Origin.State, route), "ignore:wrong_proposer")
		for sequence := range uint64(8) {
			s.publish("route", buildRoute(n.Origin, 6, sequence), "accept")
		}
		s.publish("route", types.SignedRoute{Route: buildRoute(n.Origin, 6, 8).Route}, "ignore:duplicate")
	})

	// Promotion finalizes the block that added the group, so only a certificate with a false source leaves it unfinalized.
	changed := n.replaceGroup(n.Extend(n.Origin, 1, body{}), 1)
	falseData := changed.GetVoteData()
	falseData.Source = types.Justified{Slot: 4, Root: types.Root{1}}
	for index, head := range []snapshot{
		n.extendTo(changed, 6),
		n.Extend(changed, 3, withCertificate(n.CertifyData(changed.State.Core.Sets, falseData, ids{0, 2, 3, 4, 5}, nil))),
	} {
		slot := uint64(7)
		for n.GetProposer(&head.State.Core, slot) != 6 {
			slot++
		}
		n.addScript([]string{"route/finalized_new_group", "route/unfinalized_new_group"}[index], slot, rules, func(s script) {
			s.publish("route", buildRoute(head, slot, 1), "ignore:wrong_proposer")
			s.importChain(head)
			s.publish("route", types.SignedRoute{Route: buildRoute(head, slot, 1).Route}, []string{"reject:bad_route", "ignore:bad_route"}[index])
			s.publish("route", buildRoute(head, slot, 1), "accept")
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
	rules := listRules("GOSSIP-OPERATION", 1, 3) + "GOSSIP-4"
	n.addScript("operation/checks", 5, rules, func(s script) {
		s.publishMalformed("operation", issue(1))
		s.publish("operation", build(0, types.Issue{}, func(o *types.Operation) { o.Kind = types.KindRemoveMember }), "reject:malformed_operation")
		s.publish("operation", revoke(4), "ignore:wrong_authority")
		s.publish("operation", build(0, types.Issue{}, func(o *types.Operation) { o.Nonce = 1 }), "ignore:wrong_operation_nonce")
		s.publish("operation", build(0, types.Issue{}, func(o *types.Operation) { o.ExpirySlot = 5 }), "ignore:operation_expired")
		s.publish("operation", types.SignedOperation{Operation: issue(1).Operation}, "ignore:wrong_approvals")
		s.publish("operation", types.SignedOperation{Operation: issue(1).Operation, Approvals: issue(2).Approvals}, "ignore:bad_approval_signature")
		s.publish("operation", issue(math.MaxUint64), "ignore:supply_overflow")
		s.publish("operation", issue(1), "accept")
		s.publish("operation", types.SignedOperation{Operation: issue(1).Operation}, "ignore:duplicate")
		s.publish("operation", n.BuildOperation(state, 0, types.ChangeSet{Added: []types.NewGroup{n.Keys.NewGroup(0, 1000)}}), "accept")
		s.publish("operation", n.BuildOperation(state, 0, types.ChangeSet{Removed: ids{0, 1, 2, 3, 4, 5}}), "ignore:new_set_not_live")
		s.importChain(n.Extend(n.Origin, 5, withOperations(issue(1))))
	})
	n.addScript("operation/fifth_replaces_the_oldest", 0, rules, func(s script) {
		s.publish("operation", revoke(0), "accept")
		for amount := range uint64(5) {
			s.publish("operation", issue(amount), "accept")
		}
		s.publish("operation", revoke(0), "ignore:duplicate")
		s.publish("operation", issue(1), "ignore:duplicate")
		s.publish("operation", issue(0), "accept")
		s.publish("operation", issue(1), "accept")
	})
	n.addScript("operation/expiry", 4, rules, func(s script) {
		expiring := build(0, types.Issue{}, func(o *types.Operation) { o.ExpirySlot = 6 })
		s.publish("operation", expiring, "accept")
		s.setSlot(5)
		s.publish("operation", expiring, "ignore:duplicate")
		s.setSlot(6)
		s.publish("operation", expiring, "ignore:operation_expired")
	})
	n.addScript("operation/reorg_does_not_restore", 4, rules, func(s script) {
		s.publish("operation", issue(1), "accept")
		s.publish("operation", revoke(1), "accept")
		s.importChain(n.Extend(n.Origin, 1, withOperations(issue(2))))
		s.importChain(n.Extend(n.Origin, 2, body{}))
		s.publish("operation", issue(1), "accept")
		s.importChain(n.Extend(n.Origin, 1, withOperations(revoke(1))))
		s.publish("operation", revoke(1), "ignore:duplicate")
		s.importChain(n.Extend(n.Origin, 3, withOperations(revoke(1))))
		s.publish("operation", revoke(1), "ignore:wrong_operation_nonce")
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
		s.publish("block_evidence", types.BlockEvidence{First: blocks.First, Second: blocks.First}, "reject:not_conflicting")
		s.publish("vote_evidence", types.VoteEvidence{First: votes.First, Second: n.BuildVoteEvidence(state, 9, 0).Second}, "reject:not_conflicting")
		s.publish("block_evidence", n.BuildBlockEvidence(state, 6, 1), "ignore:unknown_group")
		forged := votes
		forged.Second.Signature = votes.First.Signature
		s.publish("vote_evidence", forged, "ignore:bad_evidence_signature")
		s.publish("vote_evidence", votes, "accept")
		s.publish("vote_evidence", forged, "ignore:duplicate")
		s.publish("block_evidence", n.BuildBlockEvidence(state, 3, 1), "ignore:duplicate")
		s.publish("block_evidence", blocks, "accept")
	})
	n.addScript("evidence/held_across_a_reorg", 2, rules, func(s script) {
		s.publish("vote_evidence", votes, "accept")
		s.importChain(n.Extend(n.Origin, 1, n.withConvictions(n.Origin, 2, 3)))
		s.publish("vote_evidence", votes, "ignore:already_convicted")
		s.publish("block_evidence", blocks, "ignore:already_convicted")
		s.importChain(n.Extend(n.Origin, 2, body{}))
		s.publish("vote_evidence", votes, "ignore:duplicate")
		s.publish("block_evidence", blocks, "accept")
	})
}
