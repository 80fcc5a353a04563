package generate

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

func addBlockFinalityCases(s *suite) {
	n := s.newNetwork()
	tip := n.extendTo(n.Origin, 14)
	at := func(slot uint64) snapshot { return n.getAncestor(tip, slot) }
	const rules = "FC-FINAL-1 FC-FINAL-2 FC-FINAL-4 PROOF-KIND-1 FC-SETS-1"
	n.addScript("block_proof/in_every_slot", 1, rules, func(s script) {
		for slot := uint64(1); slot <= 10; slot++ {
			s.setSlot(slot)
			s.importChain(at(slot))
			s.addQuorum(at(slot), true)
			s.addBlockProof(at(slot))
			s.expectFinalized(at(slot), slot, at(slot/8*8))
			s.expectProposal(slot+1, at(slot), slot)
		}
		s.setSlot(110)
		s.expectProposal(111, at(10), 10)
	})
	n.addScript("block_proof/invalid", 2, rules, func(s script) {
		s.importChain(at(1))
		s.addCertificate(n.Finalize(at(1), ids{0, 1, 2}), rule.NoQuorum)
		forged := n.Finalize(at(1), ids{0, 1, 2, 3})
		forged.Commit = n.CertifyAll(at(1)).Commit
		s.addCertificate(forged, rule.BadCertificateSignature)
		s.addCertificate(n.Finalize(n.replaceGroup(at(1), 1), ids{0, 2, 3, 4}), rule.UnknownSets)
		s.expectFinalized(n.Origin, 0, n.Origin)
	})
	n.addScript("block_proof/before_its_block", 7, rules, func(s script) {
		s.addBlockProof(at(2))
		s.addBlockProof(at(3))
		s.addBlockProof(at(1))
		s.importChain(at(2))
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.importChain(at(3))
		s.expectFinalized(at(3), 3, n.Origin)
		s.expectHighest(0)
	})
	n.addScript("block_proof/ordered_by_horizon", 14, rules, func(s script) {
		s.addRecord(n.buildFullRecord(at(8)), "ok")
		s.addRecord(n.buildBlockRecord(at(5)), "ok")
		s.importChain(at(5))
		s.expectFinalized(at(5), 5, n.Origin)
		s.importChain(at(9))
		s.expectFinalized(at(5), 5, n.Origin)
		s.addRecord(n.buildFullRecord(at(12)), "ok")
		s.addBlockProof(at(7))
		s.expectFinalized(at(8), 8, at(8))
		s.addBlockProof(at(9))
		s.expectFinalized(at(9), 9, at(8))
	})
	n.addScript("block_proof/epoch_proof_adds_empty_slots", 14, rules, func(s script) {
		s.importChain(at(6))
		s.addBlockProof(at(6))
		s.importChain(n.extendThrough(at(6), 9, 10, 11))
		s.expectFinalized(at(6), 8, at(6))
	})
	n.addScript("block_proof/prunes_the_head", 5, rules, func(s script) {
		s.importChain(at(2))
		s.importChain(n.extendThrough(at(1), 3))
		s.addBlockProof(at(2))
		s.expectHead(at(2))
	})
	n.addScript("block_proof/for_a_failed_block", 5, "FC-DIVERGE-2", func(s script) {
		failed := n.buildFailed(n.Origin, 1)
		s.importBlock(failed.Block, rule.WrongStateRoot)
		s.addBlockProof(failed)
		s.expectDiverged(true)
	})
	n.addScript("block_proof/as_a_handoff", 9, "PROOF-HANDOFF-2", func(s script) {
		changed := n.replaceGroup(at(1), 1)
		promoted := n.extendTo(changed, 7)
		s.importChain(changed)
		s.addRecord(n.buildBlockRecord(promoted), rule.UnknownSet)
		s.addBlockProof(changed)
		s.addRecord(n.buildBlockRecord(n.getAncestor(promoted, 5)), "ok")
		s.addRecord(n.buildBlockRecord(promoted), "ok")
		s.importChain(promoted)
		s.expectFinalized(promoted, 7, n.Origin)
	})
	n.addScript("record/in_the_future", 3, "FC-FINAL-5", func(s script) {
		s.importChain(at(3))
		s.addRecord(n.BuildBlockRecord(at(4), ids{0}), rule.NoQuorum)
		s.addRecord(n.buildBlockRecord(at(4)), rule.FutureSlot)
		s.addRecord(n.buildFullRecord(n.extendThrough(at(3), 9, 10)), rule.FutureSlot)
		s.setSlot(4)
		s.importChain(at(4))
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.addRecord(n.buildFullRecord(at(5)), "ok")
		s.expectFinalized(at(4), 4, n.Origin)
	})
}

func addRetiredSetCases(s *suite) {
	n := s.newNetwork()
	tip, handoffs := n.buildTwoHandoffs()
	first := n.getAncestor(tip, 1)
	n.addScript("retired_set/after_a_promotion", 30, "PROOF-8", func(s script) {
		s.importChain(tip)
		s.addRecord(n.buildFullRecord(n.extendThrough(first, 20, 21)), rule.RetiredSet)
		s.addRecord(n.buildBlockRecord(n.extendThrough(first, 17)), rule.RetiredSet)
		s.addRecord(n.buildBlockRecord(n.extendThrough(n.getAncestor(tip, 6), 17)), rule.RetiredSet)
		s.addRecord(n.buildBlockRecord(n.extendThrough(first, 320)), rule.RetiredSet)
		s.addRecord(n.BuildBlockRecord(n.extendThrough(first, 17), ids{0}), rule.NoQuorum)
		s.addRecord(n.buildBlockRecord(n.extendThrough(first, 16)), "ok")
		s.addRecord(handoffs[0], "ok")
		s.expectFinalized(n.getAncestor(tip, 16), 16, n.getAncestor(tip, 16))
		s.addRecord(n.buildBlockRecord(tip), "ok")
		s.expectFinalized(tip, 18, n.getAncestor(tip, 16))
	})
	n.addScript("retired_set/finalized_change_cannot_be_dropped", 30, "PROOF-8", func(s script) {
		s.importChain(n.getAncestor(tip, 2))
		s.addBlockProof(n.getAncestor(tip, 2))
		s.addRecord(n.buildBlockRecord(n.extendThrough(first, 3)), rule.RetiredSet)
		s.addRecord(n.buildBlockRecord(n.extendThrough(n.replaceGroup(first, 2), 3)), rule.RetiredSet)
		s.addRecord(n.buildBlockRecord(n.getAncestor(tip, 3)), "ok")
	})
}

func addHighestCertificateCases(s *suite) {
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	second, sibling := n.extendPlain(first, 2), n.extendPlain(first, 3)
	const rules = "FC-CERT-2 FC-CERT-3 FC-BUILD-1 FC-BUILD-2"
	for _, delay := range (ids{0, 1, 2, 12, 13, 16, 17, 31}) {
		n.addScript(fmt.Sprintf("highest/stranded_after_a_delay_of_%d", delay), 2+delay, rules, func(s script) {
			s.importChain(second)
			s.addQuorum(second, false)
			s.setSlot(3 + delay)
			s.importChain(sibling)
			s.expectHead(sibling)
			s.addQuorum(second, true)
			dueSlot := max(2+min(5*delay, 64), 4)
			if delay > 16 {
				dueSlot = 4 + delay
			} else if delay > 0 {
				s.expectProposal(dueSlot-1, sibling, 0)
			}
			s.expectProposal(dueSlot, second, 2)
			s.setSlot(500)
			s.expectProposal(501, second, 2)
		})
	}
	n.addScript("highest/too_old_for_the_head", 2, rules, func(s script) {
		child := n.Extend(second, 3, body{})
		s.importChain(second)
		s.addQuorum(second, false)
		s.setSlot(3)
		s.importChain(child)
		s.expectProposal(34, child, 2)
		s.expectProposal(35, second, 2)
		s.setSlot(40)
		including := n.Extend(child, 4, withCertificate(n.Certify(second, nil, ids{0, 1, 2, 3})))
		s.importChain(including)
		s.expectProposal(41, including, 0)
	})
	n.addScript("highest/delay_counts_until_the_block_arrives", 2, rules, func(s script) {
		s.addQuorum(second, false)
		s.expectHighest(0)
		s.setSlot(4)
		s.importChain(sibling)
		s.expectHighest(1)
		s.importChain(second)
		s.expectHighest(2)
		s.expectProposal(11, sibling, 0)
		s.expectProposal(12, second, 2)
	})
	n.addScript("highest/cache_expires_before_the_block", 2, rules, func(s script) {
		s.addQuorum(second, false)
		s.setSlot(35)
		s.importChain(second)
		s.expectHighest(1)
	})
	n.addScript("highest/only_for_its_blocks_slot_and_sets", 9, rules, func(s script) {
		changed := n.replaceGroup(first, 1)
		s.importChain(changed)
		data := changed.GetVoteData()
		data.Position = types.NewPlainPosition(5)
		s.addCertificate(n.CertifyData(changed.State.Core.Sets, data, nil, ids{0, 2, 3, 4}), "ok")
		data.Position, data.SetsRoot = types.NewPlainPosition(2), first.Block.Header.SetsRoot
		s.addCertificate(n.CertifyData(first.State.Core.Sets, data, nil, ids{0, 2, 3, 4}), "ok")
		s.expectHighest(1)
	})
	n.addScript("highest/replaced_after_finality", 10, rules, func(s script) {
		checkpoint := n.Extend(first, 8, body{})
		removed, kept := n.Extend(first, 9, body{}), n.ExtendCertified(checkpoint, 9, body{})
		s.importChain(kept)
		s.importChain(removed)
		s.addQuorum(removed, false)
		s.expectHighest(9)
		// This block finalizes checkpoint, and only then is its certificate for kept tested.
		s.importChain(n.ExtendCertified(kept, 10, body{}))
		s.expectProperty("finalized root", s.run.Store.GetFinalized().Block.Root(), checkpoint.Block.Root())
		s.expectHighest(9)
	})
	n.addScript("highest/first_of_equals", 2, rules, func(s script) {
		competing := n.Extend(first, 2, body{})
		s.importChain(second)
		s.importChain(competing)
		s.addQuorum(competing, false)
		s.addQuorum(second, false)
		s.addQuorum(first, false)
		s.expectProposal(4, competing, 2)
	})
}

func addVersion2GossipCases(s *suite) {
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	absent := n.extendWithSigners(first, 4, 0, 1, 2, 3, 4)
	slot := n.findFirstDraw(absent, 6, 5)
	skipping := n.Extend(absent, slot, body{})
	n.addScript("gossip/absent_proposer", slot, "GOSSIP-ROUTE-2 GOSSIP-BLOCK-5 SET-5", func(s script) {
		buildRoute := func(groupID, sequence uint64) types.SignedRoute {
			return n.SignRoute(first.State, types.Route{GroupID: groupID, Slot: slot, Sequence: sequence,
				Nodes: []types.RouteNode{{DirectAddress: []byte("127.0.0.1:9001")}}})
		}
		substitute := skipping.Block.Header.Proposer
		s.publishMessage("route", buildRoute(substitute, 1), "ignore:wrong_proposer")
		for sequence, head := range []snapshot{n.getAncestor(absent, 2), absent} {
			s.importChain(head)
			s.publishMessage("route", buildRoute(substitute, uint64(sequence)), "accept")
			s.publishMessage("route", buildRoute(5, uint64(sequence)), "accept")
			s.publishMessage("route", buildRoute((substitute+1)%5, uint64(sequence)), "ignore:wrong_proposer")
		}
		s.publishMessage("block", n.Alter(skipping.Block, func(b *signedBlock) { b.Header.Proposer = 5 }), "reject:wrong_proposer")
		s.publishMessage("block", skipping.Block, "accept")
		s.publishMessage("block", n.Extend(n.getAncestor(absent, 4), slot, body{}).Block, "accept")
	})
	n.addScript("gossip/block_limit_of_the_parent", 3, "GOSSIP-MANIFEST-3 STF-LIMIT-1", func(s script) {
		raised := n.applyOperation(first, 0, types.SetBlockLimit{BlockLimit: 3000})
		s.importChain(raised)
		s.publishMessage("manifest", n.buildManifest(n.Extend(first, 3, body{}).Block, 17), "reject:too_many_transfers")
		s.publishMessage("manifest", n.buildManifest(n.Extend(raised, 3, body{}).Block, 3001), "reject:too_many_transfers")
		s.publishMessage("manifest", n.buildManifest(n.Extend(raised, 3, body{}).Block, 3000), "accept")
	})
	n.addScript("rollback/parameters", 5, "FC-HEAD-1 FC-IMPORT-5", func(s script) {
		content := n.withSequence(first, 1, types.SetBlockLimit{BlockLimit: 1}, types.SetAccountAllowance{Member: 1, Allowance: 2}, newOpenAccounts(2))
		discarded := must(n.extendSignedBy(first, nil, ids{0, 1, 2, 3}, content))
		s.importChain(first)
		s.importBlock(n.Alter(discarded.Block, func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 }), rule.WrongStateRoot)
		dependent := n.withSequence(first, 1, newOpenAccounts(3))
		dependent.Transfers = n.withPayments(first, 2).Transfers
		for _, tip := range []snapshot{discarded, n.ExtendCertified(first, 3, dependent), n.Extend(discarded, 4, body{})} {
			s.importChain(tip)
			s.expectHead(tip)
		}
	})
}
