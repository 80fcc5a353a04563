package generate

import (
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

func encodePosition(block snapshot) uint64 { return getPosition(block).Encode() }

// extendPlainAt is ExtendAt with a certificate that contains no finality proof.
func (n network) extendPlainAt(parent snapshot, position types.Position, content body) snapshot {
	content.Certificates = []types.Certificate{n.Certify(parent, nil, ids{0, 1, 2, 3})}
	return n.ExtendAt(parent, position, content)
}

func addSegmentImportCases(s *suite) {
	const rules = "FC-IMPORT-1 FC-IMPORT-2 FC-HEAD-1 FC-FINAL-1 FC-FINAL-2 FC-FINAL-4 FC-FINAL-5 FC-CERT-2"
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	second := n.ExtendSegment(first, body{})
	third, changed := n.ExtendSegment(second, body{}), n.ExtendAt(first, segmentAt(1, 1, 1), body{})
	n.addScript("segment/each_is_finalized", 0, rules, func(s script) {
		s.importBlock(first.Block, rule.FutureSlot)
		s.addRecord(n.buildBlockRecord(first), rule.FutureSlot)
		s.setSlot(1)
		for _, tip := range []snapshot{first, second, third} {
			s.importChain(tip)
			s.addQuorum(tip, true)
			s.expectHighest(encodePosition(tip))
			s.addBlockProof(tip)
			s.expectFinalized(tip, encodePosition(tip), n.Origin)
		}
		s.importBlock(second.Block, rule.FinalizedSlot)
		s.importBlock(changed.Block, rule.UnknownParent)
	})
	n.addScript("segment/rank", 2, rules, func(s script) {
		// A view change beats its sibling, a certificate beats the view change, and a later slot beats an equal height.
		for _, tip := range []snapshot{second, changed, n.extendThrough(first, 2), third, n.ExtendSegment(changed, body{})} {
			s.importChain(tip)
			s.expectHead(tip)
		}
		s.addBlockProof(second)
		s.expectHead(third)
	})
	n.addScript("segment/waiting_proofs_in_one_slot", 1, rules, func(s script) {
		s.addBlockProof(second)
		s.addRecord(n.buildBlockRecord(third), "ok")
		s.addBlockProof(first)
		s.importChain(second)
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.importChain(third)
		s.expectFinalized(third, encodePosition(third), n.Origin)
	})
	n.addScript("segment/epoch_proof_and_block_proof", 9, rules, func(s script) {
		checkpoint := n.extendSlots(first, 2, 7)
		atBoundary := n.extendSlots(checkpoint, 2, 8)
		s.importChain(atBoundary)
		s.addBlockProof(checkpoint)
		s.expectFinalized(checkpoint, encodePosition(checkpoint), n.Origin)
		s.addQuorum(atBoundary, true)
		s.expectFinalized(checkpoint, 8, checkpoint)
		s.addBlockProof(n.getParent(atBoundary))
		s.expectFinalized(n.getParent(atBoundary), segmentAt(8, 0, 1).Encode(), checkpoint)
		s.addRecord(n.buildFullRecord(n.extendThrough(atBoundary, 9)), "ok")
		s.expectFinalized(n.getParent(atBoundary), segmentAt(8, 0, 1).Encode(), checkpoint)
	})
	n.addScript("segment/attendance_has_no_effect", 6, rules+" FC-CERT-1 STF-CERT-9", func(s script) {
		checkpoint := n.extendPlain(first, 3)
		attended := n.extendPlainAt(n.extendPlain(checkpoint, 4), segmentAt(4, 0, 2), body{})
		last := n.extendPlainAt(attended, segmentAt(4, 0, 3), body{})
		s.importChain(n.Extend(last, 5, body{Certificates: []types.Certificate{n.Certify(last, nil, ids{0, 1, 2, 3}), n.CertifyAll(attended)}}))
		s.expectFinalized(n.Origin, 0, n.Origin)
		s.addQuorum(attended, true)
		s.expectFinalized(checkpoint, 4, n.Origin)
	})
	n.addScript("segment/retired_set_in_the_finalized_slot", 9, "PROOF-8", func(s script) {
		convicted := n.Extend(first, 2, n.withConvictions(first, 4))
		pending := n.extendSegments(convicted, 1)
		s.importChain(pending)
		s.addBlockProof(pending)
		s.addRecord(n.buildBlockRecord(convicted), "ok")
		s.addRecord(n.buildBlockRecord(n.extendSlots(first, 3, 2)), rule.RetiredSet)
	})
	n.addScript("segment/diverged", 1, "FC-DIVERGE-1 FC-DIVERGE-2", func(s script) {
		failed := n.Remember(n.Alter(second.Block, func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 }), second.State)
		s.importChain(first)
		s.importBlock(failed.Block, rule.WrongStateRoot)
		s.expectDiverged(false)
		s.importBlock(n.ExtendSegment(failed, body{}).Block, rule.UnknownParent)
		s.expectDiverged(true)
	})
}

func addSegmentProposalCases(s *suite) {
	const rules = "FC-BUILD-1 FC-BUILD-2 FC-CERT-1 FC-CERT-3"
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	second, changed := n.ExtendSegment(first, body{}), n.ExtendAt(first, segmentAt(1, 1, 1), body{})
	third := n.ExtendSegment(second, body{})
	n.addScript("proposal/head_continues_the_certified_segment", 1, rules, func(s script) {
		s.importChain(third)
		s.expectProperty("proposal", s.run.Propose(1), "none")
		s.expectProposal(2, third, 0)
		s.addQuorum(third, false)
		s.expectProposal(2, third, encodePosition(third))
	})
	n.addScript("proposal/certified_segment_beside_the_head", 1, rules, func(s script) {
		s.importChain(second)
		s.importChain(changed)
		s.expectProposal(2, changed, 0)
		s.addQuorum(second, false)
		s.expectProposal(2, second, encodePosition(second))
		s.importChain(third)
		s.addQuorum(changed, false)
		s.expectHead(third)
		s.expectProposal(2, changed, encodePosition(changed))
		// The highest certificate is stranded, and due at once.
		s.expectProposal(3, changed, encodePosition(changed))
	})
	n.addScript("proposal/certificate_without_its_segment", 1, rules, func(s script) {
		s.importChain(first)
		s.addQuorum(third, false)
		s.addQuorum(first, false)
		s.expectProposal(2, first, encodePosition(first))
	})
	n.addScript("proposal/head_in_a_later_slot", 2, rules, func(s script) {
		s.addQuorum(second, false)
		head := n.Extend(second, 2, body{})
		s.importChain(head)
		s.expectProposal(2, second, encodePosition(second))
		s.expectProposal(3, head, encodePosition(second))
		s.expectProposal(34, second, encodePosition(second))
	})
	n.addScript("proposal/highest_certificate_of_the_last_slot", 2, rules, func(s script) {
		s.importChain(third)
		s.importChain(changed)
		s.addQuorum(changed, false) // It is a slot late, so it is not yet due.
		s.expectProposal(2, changed, encodePosition(changed))
		s.expectProposal(3, third, 0)
	})
	n.addScript("proposal/highest_certificate_of_the_same_slot", 2, rules, func(s script) {
		certified := n.Extend(first, 2, body{})
		s.importChain(certified)
		s.addQuorum(certified, false)
		s.importChain(third)
		s.expectHead(third)
		// The highest certificate is stranded and due, and its block cannot be a parent in its own slot.
		s.expectProperty("proposal", s.run.Propose(2), "none")
	})
	n.addScript("proposal/cache_expires_by_slot", 1, rules, func(s script) {
		s.addQuorum(second, false)
		s.setSlot(34)
		s.importChain(second)
		s.expectHighest(encodePosition(first))
	})
	n.addScript("proposal/due_is_counted_in_slots", 3, rules, func(s script) {
		head := n.extendThrough(first, 2)
		s.importChain(head)
		s.importChain(second)
		s.addQuorum(second, false)
		s.expectProposal(10, head, 0)
		s.expectProposal(11, second, encodePosition(second))
	})
}

// addEarlyHeadCases has slots so short that the clock's tolerance admits a head after the slot of a proposal.
// They are above 64, so that a client that fills recent_roots for a negative gap overwrites every entry.
func addEarlyHeadCases(s *suite) {
	n := s.newNetwork(func(layout *builder.Layout) { layout.Config.SlotDurationMs, layout.SegmentIntervalMs = 100, 100 })
	certified := n.extendPlain(n.Origin, 1, 74, 75)
	n.addScript("proposal/head_after_the_slot", 75, "FC-BUILD-1 FC-CERT-3", func(s script) {
		s.importChain(n.Extend(certified, 78, body{}))
		s.addQuorum(certified, false)
		// The highest certificate is unincluded and due, but it is on the head's chain and so not stranded.
		s.expectProperty("proposal", s.run.Propose(77), "none")
		s.expectProperty("proposal", s.run.Propose(78), "none")
	})
}

// addFinalityFirstCases has a certificate that is below the highest until its own epoch proof removes that one's block.
func addFinalityFirstCases(s *suite) {
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	removed, kept := n.Extend(first, 10, body{}), n.extendPlain(first, 7, 8, 9)
	n.addScript("highest/finality_applies_first", 10, "FC-CERT-2 FC-FINAL-2", func(s script) {
		s.importChain(kept)
		s.importChain(removed)
		s.addQuorum(removed, false)
		s.expectHighest(encodePosition(removed))
		s.addQuorum(kept, true)
		s.expectHighest(encodePosition(kept))
		s.setSlot(60)
		s.expectProposal(61, kept, encodePosition(kept))
	})
}

func addSegmentGossipCases(s *suite) {
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, n.withPayments(n.Origin, 3))
	second := n.ExtendSegment(first, body{})
	third := n.ExtendSegment(second, body{})
	n.addScript("gossip/one_equivocation_for_each_slot", 1, "GOSSIP-BLOCK-3", func(s script) {
		s.publishMessage("block", first.Block, "accept")
		s.publishMessage("block", second.Block, "accept")
		s.publishMessage("block", second.Block, "ignore:duplicate")
		s.publishMessage("block", n.ExtendSegment(first, n.withPayment(first, 1)).Block, "accept")
		s.publishMessage("block", n.ExtendSegment(first, n.withPayment(first, 2)).Block, "ignore:duplicate")
		s.publishMessage("block", third.Block, "accept")
		s.publishMessage("block", n.ExtendSegment(second, n.withPayment(second, 1)).Block, "ignore:duplicate")
		s.publishMessage("block", n.Extend(n.Origin, 1, body{}).Block, "ignore:duplicate")
	})
	n.addScript("gossip/stale_view_change", 2, "GOSSIP-BLOCK-7", func(s script) {
		s.importChain(n.ExtendAt(first, segmentAt(1, 3, 1), body{}))
		s.publishMessage("block", n.ExtendAt(first, segmentAt(1, 1, 1), body{}).Block, "accept")
		s.importChain(third)
		stale := n.ExtendAt(first, segmentAt(1, 2, 1), body{})
		s.publishMessage("block", stale.Block, "ignore:stale_view_change")
		s.publishMessage("manifest", n.buildManifest(stale.Block, 1), "ignore:stale_view_change")
		s.publishMessage("block", n.Alter(stale.Block, func(b *signedBlock) { b.Header.ParentRoot[0] ^= 1 }), "ignore:stale_view_change")
		s.publishMessage("block", n.extendThrough(first, 2).Block, "accept")
		s.importChain(n.Extend(third, 2, body{}))
		s.publishMessage("block", n.ExtendAt(second, segmentAt(1, 3, 1), body{}).Block, "ignore:stale_view_change")
		s.importBlock(stale.Block, "ok")
		s.publishMessage("block", n.ExtendSegment(stale, body{}).Block, "accept")
	})
	n.addScript("gossip/preview_after_a_segment", 1, "GOSSIP-PREVIEW-2", func(s script) {
		s.importChain(second)
		for slot, result := range []string{"ignore:wrong_route_slot", "ignore:wrong_proposer"} {
			s.publishMessage("preview", n.SignPreview(n.Keys.NewEdKey(), types.Preview{Slot: uint64(1 + slot), PartRoots: make([]types.Root, 1)}), result)
		}
	})
	n.addScript("gossip/segment_checks", 1, "GOSSIP-BLOCK-1 GOSSIP-BLOCK-2 GOSSIP-BLOCK-5 GOSSIP-MANIFEST-3", func(s script) {
		s.importChain(first)
		s.publishMessage("block", n.extendThrough(first, 2).Block, "ignore:future_slot")
		s.publishMessage("block", n.Alter(second.Block, func(b *signedBlock) { b.Header.Position = segmentAt(1, 0, 3) }), "reject:wrong_slot")
		s.publishMessage("block", n.Alter(second.Block, func(b *signedBlock) { b.Header.Proposer ^= 1 }), "reject:wrong_proposer")
		s.publishMessage("manifest", n.buildManifest(second.Block, 14), "reject:too_many_transfers")
		s.publishMessage("manifest", n.buildManifest(second.Block, 13), "accept")
		s.addBlockProof(first)
		s.publishMessage("block", first.Block, "ignore:old_slot")
		s.publishMessage("block", second.Block, "accept")
		full := n.extendSegments(third, 1)
		s.importChain(full)
		excess, _ := n.TryExtendAt(full, segmentAt(1, 0, 5), n.withParentCertificate(full, body{}))
		s.publishMessage("block", excess.Block, "reject:wrong_slot")
		s.setSlot(2)
		s.publishMessage("manifest", n.buildManifest(n.extendThrough(full, 2).Block, 16), "accept")
		s.setSlot(34)
		s.publishMessage("block", n.ExtendAt(third, segmentAt(1, 1, 1), body{}).Block, "ignore:old_slot")
	})
}
