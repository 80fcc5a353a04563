package generate

import (
	"math"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

func addImportCases(s *suite) {
	n := s.newNetwork()
	first := n.extendThrough(n.Origin, 1)
	second := n.extendThrough(first, 2)
	n.addScript("import/checks", 0, listRules("FC-IMPORT", 1, 5), func(s script) {
		s.run.SetClock(n.Config.SlotStartMs(1) - 501)
		s.importBlock(first.Block, rule.FutureSlot)
		s.importBlock(second.Block, rule.FutureSlot)
		s.importBlock(n.buildBlock(first, math.MaxUint64, body{}), rule.FutureSlot)
		s.importBlock(n.Origin.Block, rule.FinalizedSlot)
		s.run.SetClock(n.Config.SlotStartMs(1) - 500)
		s.importBlock(first.Block, "ok")
		s.importBlock(&signedBlock{Header: first.Block.Header}, rule.Duplicate)
		s.setSlot(3)
		s.importBlock(n.extendThrough(second, 3).Block, rule.UnknownParent)
		s.importBlock(n.buildBlock(first, 1, body{}), rule.WrongSlot)
		s.importBlock(n.buildFailed(first, 2).Block, rule.WrongStateRoot)
		s.citeFailure("FC-IMPORT-5")
		s.expectProperty("result", s.run.ImportBlock(encodeTruncated(second.Block, 1)), string(rule.Malformed))
		s.expectHead(first)
	})
	n.addScript("import/forged_copy_does_not_block_the_real_one", 3, "FC-IMPORT-5", func(s script) {
		s.importChain(first)
		s.importBlock(&signedBlock{Header: second.Block.Header, Body: second.Block.Body}, rule.BadBlockSignature)
		s.importBlock(&signedBlock{Header: second.Block.Header, Signature: second.Block.Signature}, rule.WrongBodyRoot)
		s.addQuorum(second, false)
		s.expectDiverged(false)
		s.importChain(second)
	})
	n.addScript("head/rank", 12, "FC-HEAD-1", func(s script) {
		tall := n.Extend(n.Extend(n.Extend(first, 2, body{}), 3, body{}), 4, body{})
		s.importChain(tall)
		s.importChain(n.Extend(first, 9, body{}))
		s.expectHead(tall)
		later := n.Extend(n.getAncestor(tall, 3), 5, body{})
		s.importChain(later)
		s.expectHead(later)
		s.importChain(n.Extend(n.getAncestor(tall, 3), 5, n.withPayment(first, 1)))
		s.expectHead(later)
		s.importChain(second)
		s.expectHead(second)
		overtaking := n.Extend(tall, 6, withCertificate(n.CertifyAll(first)))
		s.importChain(overtaking)
		s.expectHead(overtaking)
	})
	n.addScript("head/votes_have_no_weight", 3, "FC-HEAD-1", func(s script) {
		competing := n.Extend(n.Origin, 1, n.withPayment(n.Origin, 1))
		s.importChain(first)
		s.importChain(competing)
		s.addQuorum(competing, true)
		s.expectHead(first)
	})
	n.addScript("head/reorg_between_ledgers_and_sets", 30, "FC-HEAD-1 FC-IMPORT-5", func(s script) {
		left := n.applyOperation(n.replaceGroup(first, 1), 1, types.OpenAccounts{PublicKeys: []types.EdKey{n.Keys.NewEdKey()}})
		right := n.ExtendCertified(first, 4, n.withConvictions(first, 2))
		for slot := uint64(5); slot < 17; slot += 2 {
			for _, tip := range []*snapshot{&left, &right} {
				transfers := n.ChainTransfers(tip.State, builder.NewTransfer(0, 8, 100), builder.NewTransfer(1, 0, slot))
				*tip = n.Extend(*tip, max(slot, left.Block.Header.Position.GetSlot()+1),
					body{Transfers: transfers, Certificates: []types.Certificate{n.Certify(*tip, nil, ids{0, 1, 2, 3, 4, 5, 6})}})
				s.importChain(*tip)
				s.expectHead(*tip)
			}
		}
	})
}

func addFinalityCases(s *suite) {
	n := s.newNetwork()
	tip := n.extendTo(n.Origin, 14)
	at := func(slot uint64) snapshot { return n.getAncestor(tip, slot) }
	const rules = "FC-FINAL-1 FC-FINAL-2 FC-FINAL-4 "
	n.addScript("finality/from_blocks", 14, rules, func(s script) {
		s.importChain(at(5))
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.importChain(at(6))
		s.expectFinalized(at(4), 4, n.Origin)
		s.importChain(tip)
		s.expectFinalized(at(12), 12, at(8))
		s.importBlock(at(12).Block, rule.FinalizedSlot)
		s.importBlock(n.Extend(at(11), 13, body{}).Block, rule.UnknownParent)
	})
	n.addScript("finality/certificates_too_old_to_cache", 1000, rules, func(s script) {
		s.importChain(at(10))
		s.expectFinalized(at(8), 8, at(8))
	})
	n.addScript("finality/plain_votes_do_not_finalize", 14, rules, func(s script) {
		s.importChain(n.extendPlain(n.Origin, 1, 4, 5, 6, 8, 9, 10))
		s.expectFinalized(n.Origin, 0, n.Origin)
	})
	n.addScript("finality/empty_boundaries_and_epochs", 60, rules, func(s script) {
		sparse := n.extendThrough(n.Origin, 5, 6, 7)
		s.importChain(sparse)
		s.expectFinalized(n.Origin, 4, n.Origin)
		later := n.extendThrough(sparse, 30, 31, 32)
		s.importChain(later)
		s.expectFinalized(sparse, 28, sparse)
		s.importChain(n.Extend(sparse, 8, body{}))
		s.expectHead(later)
	})
	n.addScript("finality/prunes_the_head", 14, rules+"FC-HEAD-1", func(s script) {
		competing := n.extendPlain(at(3), 6, 7, 8)
		s.importChain(at(5))
		s.importChain(competing)
		s.expectHead(competing)
		s.addRecord(n.buildFullRecord(at(5)), "ok")
		s.expectFinalized(at(4), 4, n.Origin)
		s.expectHead(at(5))
		s.importBlock(n.extendPlain(competing, 9).Block, rule.UnknownParent)
		s.importBlock(competing.Block, rule.UnknownParent)
	})
	n.addScript("finality/from_votes_for_an_unknown_block", 6, rules, func(s script) {
		s.importChain(at(4))
		s.addQuorum(at(5), true)
		s.expectFinalized(at(4), 4, n.Origin)
	})
	n.addScript("finality/only_the_highest_proof_waits", 14, rules, func(s script) {
		s.addRecord(n.buildFullRecord(at(5)), "ok")
		s.addRecord(n.buildFullRecord(at(13)), "ok")
		s.addRecord(n.buildFullRecord(at(9)), "ok")
		s.importChain(at(5))
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.importChain(at(8))
		s.expectFinalized(at(4), 4, n.Origin)
		s.importChain(at(12))
		s.expectFinalized(at(12), 12, at(8))
		s.addRecord(n.buildFullRecord(at(9)), "ok")
		s.expectFinalized(at(12), 12, at(8))
	})
	n.addScript("finality/first_proof_of_a_boundary_waits", 14, rules, func(s script) {
		competing := n.extendThrough(n.Origin, 4, 5)
		s.addRecord(n.buildFullRecord(at(5)), "ok")
		s.addRecord(n.buildFullRecord(competing), "ok")
		s.importChain(competing)
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.importChain(at(4))
		s.expectFinalized(at(4), 4, n.Origin)
	})
	n.addScript("finality/proof_for_the_finalized_boundary_changes_nothing", 14, rules, func(s script) {
		skipping := n.extendThrough(at(3), 5)
		s.importChain(at(5))
		s.addRecord(n.buildFullRecord(n.extendThrough(skipping, 6)), "ok")
		s.addRecord(n.buildFullRecord(at(5)), "ok")
		s.expectFinalized(at(3), 4, n.Origin)
	})
	n.addScript("finality/checkpoint_is_not_taken_from_the_head", 14, rules, func(s script) {
		s.importChain(at(3))
		s.addRecord(n.buildFullRecord(n.extendThrough(at(1), 9, 10)), "ok")
		s.expectHead(at(3))
		s.expectFinalized(at(1), 8, at(1))
	})
	cancelling := s.newCancellingNetwork(4, 5)
	cancelling.addScript("finality/cancelling_plain_votes", 6, rules+"SET-4", func(s script) {
		fifth := s.extendThrough(s.Origin, 4, 5)
		certificate := s.Certify(fifth, ids{0, 1, 2, 3}, ids{4, 5})
		s.importChain(fifth)
		s.addCertificate(certificate, "ok")
		s.expectFinalized(s.getAncestor(fifth, 4), 4, s.Origin)
		s.expectProposal(6, fifth, 5)
		// The cached certificate must not vouch for another one with the same vote data.
		forged := ssz.Clone(&certificate)
		forged.Plain.Bits[5] = false
		s.importBlock(s.buildBlock(fifth, 6, withCertificate(*forged)), rule.BadCertificateSignature)
		s.importChain(s.Extend(fifth, 6, withCertificate(certificate)))
	})
	s.newCancellingNetwork(0, 1, 2, 3).addScript("finality/cancelling_quorum_is_no_proof", 6, rules+"SET-6", func(s script) {
		fifth, quorum := s.extendThrough(s.Origin, 4, 5), ids{0, 1, 2, 3}
		s.importChain(fifth)
		s.addCertificate(s.Certify(fifth, quorum, nil), "ok")
		s.addCertificate(s.Finalize(fifth, quorum), "ok")
		s.addRecord(s.BuildRecord(fifth, quorum), rule.BadCertificateSignature)
		s.importChain(must(s.extendSignedBy(fifth, quorum, nil, body{})))
		s.expectFinalized(s.Origin, 0, s.Origin)
	})
	n.addScript("finality/invalid_records", 14, "", func(s script) {
		s.importChain(at(5))
		s.addRecord(n.BuildRecord(at(5), ids{0, 1, 2}), rule.NoQuorum)
		s.expectProperty("result", s.run.AddRecord(vectors.Bytes{1}), string(rule.Malformed))
		s.expectFinalized(n.Origin, 0, n.Origin)
	})

	changed, handoffs := n.buildTwoHandoffs()
	latest := n.buildFullRecord(changed)
	n.addScript("handoff/from_records", 18, "PROOF-HANDOFF-2", func(s script) {
		s.addRecord(handoffs[1], rule.UnknownSet)
		s.addRecord(n.buildFullRecord(n.getAncestor(changed, 3)), "ok")
		s.addRecord(handoffs[1], rule.UnknownSet)
		s.addRecord(handoffs[0], "ok")
		s.addRecord(latest, rule.UnknownSet)
		s.addRecord(handoffs[1], "ok")
		s.addRecord(latest, "ok")
		s.importChain(n.getAncestor(changed, 16))
		s.expectFinalized(n.getAncestor(changed, 16), 16, n.getAncestor(changed, 16))
	})
	n.addScript("handoff/from_blocks", 18, "PROOF-HANDOFF-2", func(s script) {
		s.importChain(n.getAncestor(changed, 9))
		s.addRecord(latest, rule.UnknownSet)
		s.importChain(n.getAncestor(changed, 10))
		s.addRecord(latest, "ok")
	})
	n.addScript("handoff/from_votes", 18, "PROOF-HANDOFF-2", func(s script) {
		fifth := n.getAncestor(changed, 5)
		s.importChain(fifth)
		s.addCertificate(n.Certify(fifth, ids{0, 2, 3, 5}, nil), "ok")
		s.addRecord(handoffs[1], "ok")
	})

	n = s.newNetwork(func(layout *builder.Layout) { layout.Config.SlotsPerCheckpoint = 1 })
	tip = n.extendThrough(n.Origin, 1, 2, 3, 7, 9, 10, 11)
	n.addScript("finality/checkpoint_in_every_slot", 11, rules, func(s script) {
		s.importChain(tip)
		s.expectFinalized(at(9), 9, at(7))
	})
}

func addProposalCases(s *suite) {
	n := s.newNetwork()
	first := n.extendThrough(n.Origin, 1)
	second, competing := n.Extend(first, 2, body{}), n.Extend(n.Origin, 2, body{})
	const rules = "FC-BUILD-1 FC-BUILD-2 FC-CERT-1"
	n.addScript("propose/on_the_head", 2, rules, func(s script) {
		s.expectProperty("proposal", s.run.Propose(0), "none")
		s.expectProposal(1, n.Origin, 0)
		s.importChain(second)
		s.expectProperty("proposal", s.run.Propose(2), "none")
		s.expectProposal(3, second, 0)
		s.addQuorum(first, false)
		s.expectProposal(3, second, 1)
		s.expectProposal(2, first, 1)
		s.addQuorum(second, false)
		s.expectProposal(4, second, 2)
	})
	n.addScript("propose/on_the_certified_block_of_the_previous_slot", 2, rules, func(s script) {
		s.importChain(second)
		s.addQuorum(competing, false)
		s.expectProposal(3, second, 0)
		s.importChain(competing)
		s.expectProposal(3, competing, 2)
		s.expectProposal(4, second, 0)
		s.addQuorum(second, true)
		s.expectProposal(3, competing, 2)
		s.addQuorum(competing, true)
		s.expectProposal(3, competing, 2)
		s.expectProposal(4, second, 2)
	})
	n.addScript("propose/certificate_from_an_orphan", 5, rules, func(s script) {
		s.importChain(n.extendPlain(first, 3))
		s.expectProposal(2, first, 1)
		s.expectProposal(5, n.extendPlain(first, 3), 0)
	})
	n.addScript("propose/certificate_age", 1, rules, func(s script) {
		s.importChain(first)
		s.addQuorum(first, false)
		s.expectProposal(33, first, 1)
		s.expectProposal(34, first, 0)
		s.setSlot(33)
		s.expectProposal(33, first, 1)
		s.setSlot(34)
		s.expectProposal(33, first, 0)
	})
	n.addScript("propose/certificate_too_old_when_imported", 34, rules, func(s script) {
		s.importChain(n.extendPlain(first, 3))
		s.expectProperty("proposal", s.run.Propose(2), "none")
	})
	n.addScript("propose/certificate_under_other_sets", 3, rules, func(s script) {
		unchanged := n.Extend(first, 2, body{})
		changed := n.Extend(unchanged, 3, body{Certificates: []types.Certificate{n.CertifyAll(first)}, VoteEvidence: n.withConvictions(first, 1).VoteEvidence})
		s.importChain(changed)
		s.addQuorum(unchanged, false)
		s.expectProposal(4, changed, 0)
	})
}

func addDivergenceCases(s *suite) {
	n := s.newNetwork()
	first := n.extendThrough(n.Origin, 1)
	failed := n.buildFailed(first, 2)
	descendant := n.Extend(failed, 3, body{})
	grandchild := n.Extend(descendant, 4, body{})
	add := func(name string, isDiverged bool, write func(s script)) {
		n.addScript("diverge/"+name, 9, "FC-DIVERGE-1 FC-DIVERGE-2", func(s script) {
			s.importChain(first)
			write(s)
			s.expectDiverged(isDiverged)
		})
	}
	fail := func(s script) {
		s.expectDiverged(false)
		s.importBlock(failed.Block, rule.WrongStateRoot)
	}
	add("not_without_a_certificate", false, func(s script) {
		fail(s)
		fail(s)
		s.importBlock(descendant.Block, rule.UnknownParent)
		s.addCertificate(n.Certify(failed, ids{0, 2}, ids{3}), rule.NoQuorum)
		s.expectProposal(2, first, 0)
	})
	add("certificate_after_the_block", true, func(s script) {
		s.publishMessage("block", failed.Block, "accept")
		s.addQuorum(failed, false)
		s.expectDiverged(true)
		s.importChain(n.Extend(first, 5, body{}))
	})
	add("certificate_before_the_block", true, func(s script) {
		s.addQuorum(failed, false)
		fail(s)
	})
	add("not_by_a_certificate_that_is_no_longer_cached", false, func(s script) {
		s.addQuorum(failed, false)
		s.setSlot(35)
		fail(s)
	})
	add("certificate_in_a_descendant", true, func(s script) {
		fail(s)
		s.publishMessage("block", n.extendPlain(failed, 3).Block, "ignore:unknown_parent")
	})
	add("body_of_a_descendant_is_not_checked", true, func(s script) {
		fail(s)
		s.importBlock(&signedBlock{Header: descendant.Block.Header, Signature: descendant.Block.Signature, Body: n.extendPlain(failed, 3).Block.Body},
			rule.UnknownParent)
	})
	add("not_by_an_invalid_certificate_in_a_descendant", false, func(s script) {
		fail(s)
		s.importBlock(n.buildBlock(failed, 3, withCertificate(n.Certify(failed, ids{0, 1, 2}, nil))), rule.UnknownParent)
		forged := n.CertifyAll(failed)
		forged.Commit.Signature = n.CertifyAll(first).Commit.Signature
		s.importBlock(n.buildBlock(failed, 3, withCertificate(forged)), rule.UnknownParent)
	})
	add("certificate_for_a_second_descendant", true, func(s script) {
		fail(s)
		s.addQuorum(grandchild, false)
		s.importBlock(grandchild.Block, rule.UnknownParent)
		s.importBlock(descendant.Block, rule.UnknownParent)
		s.expectDiverged(false)
		s.importBlock(grandchild.Block, rule.UnknownParent)
	})
	add("not_by_an_unsigned_descendant", false, func(s script) {
		fail(s)
		s.importBlock(&signedBlock{Header: descendant.Block.Header, Body: descendant.Block.Body}, rule.UnknownParent)
		s.importBlock(n.Alter(descendant.Block, func(b *signedBlock) { b.Header.Proposer = 6 }), rule.UnknownParent)
		s.addQuorum(descendant, false)
	})
	fifth := n.extendThrough(first, 4, 5)
	add("not_by_an_adopted_proof", false, func(s script) {
		lateFailed := n.buildFailed(fifth, 6)
		s.addRecord(n.buildFullRecord(lateFailed), "ok")
		s.importChain(fifth)
		s.importBlock(lateFailed.Block, rule.WrongStateRoot)
	})
	add("not_by_a_discarded_proof", false, func(s script) {
		failedSource := n.buildFailed(first, 4)
		s.addRecord(n.buildFullRecord(n.extendPlain(failedSource, 5)), "ok")
		s.addRecord(n.buildFullRecord(n.extendPlain(first, 5, 6)), "ok")
		s.expectFinalized(first, 4, n.Origin)
		s.importBlock(failedSource.Block, rule.WrongStateRoot)
	})
	finalizing := n.buildFullRecord(n.extendPlain(n.Extend(failed, 5, body{}), 6))
	add("source_of_a_record", true, func(s script) {
		fail(s)
		s.addRecord(finalizing, "ok")
	})
	add("source_of_the_waiting_proof", true, func(s script) {
		s.addRecord(finalizing, "ok")
		fail(s)
	})
	n.addScript("diverge/certificate_of_a_descendant_finalizes_but_is_not_cached", 9, "FC-DIVERGE-1 FC-FINAL-2", func(s script) {
		fifth := n.extendThrough(n.Origin, 4, 5)
		s.importChain(fifth)
		meant := n.extendThrough(fifth, 6)
		bad := n.Remember(n.Alter(meant.Block, func(b *signedBlock) { b.Header.Height++ }), meant.State)
		s.importBlock(bad.Block, rule.WrongHeaderSummary)
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.importBlock(n.buildBlock(bad, 7, meant.Block.Body), rule.UnknownParent)
		s.expectFinalized(n.getAncestor(fifth, 4), 4, n.Origin)
		s.expectProposal(8, fifth, 0)
		s.expectDiverged(false)
	})
}
