package generate

import (
	"fmt"
	"math"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

var segmentAt = types.NewSegmentPosition

func getPosition(block snapshot) types.Position { return block.Block.Header.Position }

// extendSegments adds count empty segments to the slot and view of tip.
func (n network) extendSegments(tip snapshot, count int) snapshot {
	for range count {
		tip = n.ExtendSegment(tip, body{})
	}
	return tip
}

// extendSlots adds segmentCount empty segments in each of slots, each with a full commit certificate for its parent.
func (n network) extendSlots(tip snapshot, segmentCount int, slots ...uint64) snapshot {
	for _, slot := range slots {
		tip = n.extendSegments(n.extendThrough(tip, slot), segmentCount-1)
	}
	return tip
}

func (n network) getParent(child snapshot) snapshot {
	return must(n.GetSnapshot(child.Block.Header.ParentRoot))
}

// withParentCertificate returns content with a full commit certificate for parent.
func (n network) withParentCertificate(parent snapshot, content body) body {
	content.Certificates = []types.Certificate{n.CertifyAll(parent)}
	return content
}

func withInterval(intervalMs uint64) func(*builder.Layout) {
	return func(layout *builder.Layout) { layout.SegmentIntervalMs = intervalMs }
}

func addPositionCases(s *suite) {
	const rules = "POSITION-1 POSITION-2 POSITION-3 POSITION-4 STF-HEADER-2 STF-INTERVAL-1 STF-SLOT-1 STF-SEGMENT-1 STF-SEGMENT-2"
	n := s.newNetwork()
	reject := func(name string, parent snapshot, position types.Position) {
		n.rejectAt("position/"+name, parent, position, n.withParentCertificate(parent, body{}), "STF-HEADER-2")
	}
	first := n.Extend(n.Origin, 1, body{})
	second := n.ExtendSegment(first, n.withPayment(first, 5))
	n.addPassing("position/first_segments", vectors.Transition{Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(second), IncludeState: true}, rules)
	n.acceptChain("position/full_slots", n.extendSlots(n.Origin, 4, 1, 2, 4, 5), rules)
	n.acceptChain("position/highest_slot", n.ExtendAt(n.extendSlots(first, 2, math.MaxUint32), segmentAt(math.MaxUint32, 3, 1), body{}), rules)
	changed := n.ExtendAt(second, segmentAt(1, 2, 1), body{})
	full := n.ExtendSegment(changed, body{})
	n.acceptChain("position/view_change_in_a_slot", n.extendThrough(full, 2), rules)
	n.acceptChain("position/slot_begins_with_a_view_change", n.extendSegments(n.ExtendAt(second, segmentAt(3, 3, 1), body{}), 3), rules)

	reject("plain", first, types.NewPlainPosition(2))
	reject("slot_zero", n.Origin, segmentAt(0, 0, 1))
	reject("finalize_offset", first, types.DecodePosition(types.MaxSlot+1))
	reject("of_the_parent", second, getPosition(second))
	reject("earlier_view", changed, segmentAt(1, 1, 1))
	reject("number_skipped", first, segmentAt(1, 0, 3))
	reject("new_slot_with_number_0", first, segmentAt(2, 0, 0))
	reject("new_slot_with_number_2", first, segmentAt(2, 0, 2))
	reject("new_view_with_number_0", first, segmentAt(1, 1, 0))
	reject("new_view_with_number_2", first, segmentAt(1, 1, 2))
	reject("limit_in_one_view", n.extendSegments(second, 2), segmentAt(1, 0, 5))
	reject("limit_over_all_views", full, segmentAt(1, 2, 3))
	reject("limit_before_a_view_change", full, segmentAt(1, 3, 1))

	n = s.newNetwork(withInterval(501))
	first = n.Extend(n.Origin, 1, body{})
	n.acceptChain("position/one_segment_a_slot", n.extendTo(first, 3), rules)
	reject("one_segment_a_slot/second_segment", first, segmentAt(1, 0, 2))
	reject("one_segment_a_slot/view_change_in_the_slot", first, segmentAt(1, 1, 1))
	reject("one_segment_a_slot/view_change_in_a_new_slot", first, segmentAt(2, 1, 1))

	n = s.newNetwork(withInterval(1))
	reject("after_31_segments", n.extendSlots(n.Origin, types.MaxSegments, 1), segmentAt(1, 1, 1))
}

func addSegmentProposerCases(s *suite) {
	n := s.newNetwork()
	accept := func(name string, tip snapshot, proposer uint64) {
		n.requireEqual(name, tip.Block.Header.Proposer, proposer)
		n.acceptChain("proposer/"+name, tip, "SET-7 STF-HEADER-3")
		forged := n.Alter(tip.Block, func(b *signedBlock) { b.Header.Proposer = (proposer + 1) % 6 })
		n.rejectBlock("proposer/"+name+"/other_group", n.getParent(tip), forged, "STF-HEADER-3")
	}
	first := n.Extend(n.Origin, 1, body{})
	accept("next_segment", n.ExtendSegment(first, body{}), first.Block.Header.Proposer)
	for view := uint64(1); view < types.ViewCount; view++ {
		accept(fmt.Sprintf("view_%d", view), n.ExtendAt(first, segmentAt(1, view, 1), body{}), n.getFirstDraw(first, 1+view))
	}

	// Group 5 has missed one certificate, so it is a proposer but no backup.
	absent := n.extendWithSigners(first, 1, 0, 1, 2, 3, 4)
	slot := n.findFirstDraw(absent, 4, 5)
	possible := n.GetPossibleProposers(&absent.State.Core, slot)
	accept("view_0_after_one_miss", n.extendThrough(absent, slot), 5)
	backup := n.ExtendAt(absent, segmentAt(slot-1, 1, 1), body{})
	accept("backup_after_one_miss", backup, possible[1])
	// That segment's certificate has reset `missed`, so a new draw would give group 5.
	accept("view_keeps_its_backup", n.ExtendSegment(backup, body{}), possible[1])
	n.addProposers("proposer/slots", absent)

	// The age of the justified slot is counted up to slot + view.
	slot = n.findFirstDraw(absent, 40, 5)
	for _, age := range (ids{types.MaxCertificateAge, types.MaxCertificateAge + 1}) {
		name := fmt.Sprintf("proposer/backup_%d_slots_after_the_justified_slot", age)
		tip := n.ExtendAt(n.extendWithSigners(n.Extend(absent, slot-age, body{}), 1, 0, 1, 2, 3, 4), segmentAt(slot-2, 2, 1), body{})
		n.requireEqual(name, tip.Block.Header.Proposer == 5, age > types.MaxCertificateAge)
		n.acceptChain(name, tip, "SET-7")
	}
}

func addSegmentCertificateCases(s *suite) {
	n := s.newNetwork()
	first := n.Extend(n.Origin, 1, body{})
	second := n.ExtendSegment(first, body{})
	uncertified, third := n.Extend(second, 2, body{}), segmentAt(1, 0, 3)
	certifyAt := func(target snapshot, position types.Position) body {
		data := target.GetVoteData()
		data.Position = position
		return withCertificate(n.CertifyData(target.State.Core.Sets, data, ids{0, 1, 2, 3}, nil))
	}
	const missing = "STF-SEGMENT-1"
	n.rejectAt("segment/without_a_certificate", second, third, body{}, missing)
	n.rejectAt("segment/certificate_of_the_grandparent", second, third, withCertificate(n.CertifyAll(first)), missing)
	n.rejectAt("segment/certificate_of_a_sibling_of_the_parent", second, third,
		withCertificate(n.CertifyAll(n.ExtendSegment(first, n.withPayment(first, 1)))), missing)
	n.rejectAt("segment/parent_root_at_another_position", second, third, certifyAt(second, segmentAt(1, 1, 1)), missing)
	n.rejectAt("segment/block_proof_of_the_parent", second, third, withCertificate(n.Finalize(second, ids{0, 1, 2, 3})), missing)
	n.rejectAt("segment/view_change_without_a_certificate", second, segmentAt(2, 1, 1), body{}, missing)
	n.rejectAt("segment/view_change_with_an_older_certificate", uncertified, segmentAt(3, 1, 1), withCertificate(n.CertifyAll(second)), missing)
	n.rejectAt("segment/view_change_on_genesis", n.Origin, segmentAt(1, 1, 1), withCertificate(n.CertifyAll(n.Origin)), "STF-CERT-1")
	n.rejectAt("segment/certificate_before_operations", second, third, n.withSequence(second, 0, types.Issue{}), missing)
	n.acceptChain("segment/view_change_after_a_stall", n.ExtendAt(second, segmentAt(200, 1, 1), body{}), "STF-SEGMENT-1 STF-CERT-1")

	n.acceptChain("segment/certificate_of_an_earlier_slot", n.Extend(uncertified, 33, withCertificate(n.CertifyAll(second))), "STF-CERT-1 STF-CERT-2")
	n.rejectAt("segment/certificate_33_slots_old", uncertified, segmentAt(34, 0, 1), withCertificate(n.CertifyAll(second)), "STF-CERT-1")
	n.rejectBody("segment/certificate_already_justified", uncertified, withCertificate(n.CertifyAll(first)), "STF-CERT-1")
	n.rejectBody("segment/plain_position_of_the_own_slot", uncertified, certifyAt(uncertified, types.NewPlainPosition(3)), "STF-CERT-1")
	n.rejectBody("segment/plain_position_before_the_justified_one", uncertified, certifyAt(second, types.NewPlainPosition(1)), "STF-CERT-1")
	n.rejectBody("segment/certificate_of_a_segment_that_is_not_last", uncertified, certifyAt(first, getPosition(second)), "STF-CERT-2")

	for _, c := range []struct {
		name    string
		content body
	}{
		{"operation", n.withSequence(second, 0, types.Issue{})},
		{"vote_evidence", n.withConvictions(second, 1)},
		{"block_evidence", body{BlockEvidence: []types.BlockEvidence{n.BuildBlockEvidence(second.State, 1, 1)}}},
	} {
		content := n.withParentCertificate(second, c.content)
		n.rejectAt("segment/later_one_with_"+c.name, second, third, content, "STF-SEGMENT-2")
		n.rejectAt("segment/later_view_with_"+c.name, second, segmentAt(1, 1, 1), content, "STF-SEGMENT-2")
		n.acceptChain("segment/first_view_change_with_"+c.name, n.ExtendAt(second, segmentAt(2, 1, 1), content), "STF-SEGMENT-2")
	}
	forged := n.withParentCertificate(second, n.withConvictions(second, 99))
	n.rejectAt("segment/first_check_before_evidence", second, third, forged, "STF-SEGMENT-2")
	forged.Certificates[0].Commit.Bits[0] = false
	n.rejectAt("segment/signature_before_first_check", second, third, forged, "STF-CERT-6")
	headers := types.BlockEvidence{First: first.Block.SignedHeader(), Second: second.Block.SignedHeader()}
	n.rejectBody("segment/two_positions_are_no_evidence", second, body{BlockEvidence: []types.BlockEvidence{headers}}, "STF-EVIDENCE-1")

	partial := n.ExtendSegment(second, withCertificate(n.Certify(second, ids{0, 1, 2, 3}, nil)))
	partial = n.ExtendSegment(n.extendWithSigners(partial, 1, 0, 1, 2, 4), body{})
	n.requireEqual("segment/counted_once_a_slot", partial.State.Core.Missed, []uint8{0, 0, 0, 1, 0, 1})
	n.requireEqual("segment/counted_once_a_slot", partial.State.Core.Participation, ids{1, 1, 1, 0, 1, 0})
	n.acceptChain("segment/counted_once_a_slot", partial, "STF-CERT-7")

	addSegmentCheckpointCases(s)
}

func addSegmentCheckpointCases(s *suite) {
	n := s.newNetwork()
	accept := func(name string, tip, checkpoint snapshot) {
		n.requireEqual(name, tip.State.Core.Justified.Root, checkpoint.Block.Root())
		n.acceptChain("checkpoint/"+name, tip, "STF-CERT-7")
	}
	beforeBoundary := n.extendSlots(n.Origin, 2, 3)
	accept("before_the_first_boundary", beforeBoundary, n.Origin)
	atBoundary := n.extendSlots(beforeBoundary, 2, 4)
	accept("in_the_boundary_slot", atBoundary, beforeBoundary)
	accept("after_an_empty_boundary_slot", n.extendSlots(beforeBoundary, 2, 6), beforeBoundary)
	accept("parent_certificate_after_a_stall", n.extendThrough(atBoundary, 200), beforeBoundary)
	accept("older_certificate", n.Extend(n.Extend(atBoundary, 5, body{}), 9, withCertificate(n.CertifyAll(atBoundary))), beforeBoundary)

	n = s.newNetwork(func(layout *builder.Layout) { layout.Config.SlotsPerEpoch, layout.Config.SlotsPerCheckpoint = 32, 32 })
	beforeBoundary = n.extendSlots(n.Origin, 2, 31)
	last := n.extendSlots(beforeBoundary, 2, 32, 63)
	accept("64_slots_back", n.Extend(n.Extend(last, 64, body{}), 95, withCertificate(n.CertifyAll(last))), beforeBoundary)

	n = s.newNetwork(func(layout *builder.Layout) { layout.Config.SlotsPerCheckpoint = 1 })
	beforeBoundary = n.extendSlots(n.Origin, 2, 1, 2)
	accept("in_every_slot", n.extendSlots(beforeBoundary, 2, 3), beforeBoundary)
}

func addAttendanceCases(s *suite) {
	n := s.newNetwork()
	earlier := n.Extend(n.Origin, 1, body{})
	first := n.Extend(earlier, 2, body{})
	last := n.extendSegments(first, 2)
	sets, own := last.State.Core.Sets, n.Certify(last, ids{0, 1}, ids{2, 3})
	withAttendance := func(attendance types.Certificate) body {
		return body{Certificates: []types.Certificate{own, attendance}}
	}
	certifyEdited := func(edit func(data *types.VoteData)) types.Certificate {
		data := first.GetVoteData()
		edit(&data)
		return n.CertifyData(sets, data, ids{1, 2}, ids{3, 4})
	}
	accept := func(name string, edit func(data *types.VoteData)) {
		tip := n.Extend(last, 3, withAttendance(certifyEdited(edit)))
		n.requireEqual(name, tip.State.Core.Missed, []uint8{0, 0, 0, 0, 0, 1})
		n.requireEqual(name, tip.State.Core.Participation, ids{1, 1, 1, 1, 1, 0})
		n.acceptChain("attendance/"+name, tip, "STF-CERT-9 STF-CERT-7 STF-HEADER-6 SSZ-5")
	}
	accept("first_segment", func(*types.VoteData) {})
	accept("block_of_another_chain", func(data *types.VoteData) { data.BlockRoot[0] ^= 1 })
	accept("plain_position_of_the_slot", func(data *types.VoteData) { data.Position = types.NewPlainPosition(2) })

	reject := func(name string, attendance types.Certificate, rule string) {
		n.rejectBody("attendance/"+name, last, withAttendance(attendance), rule)
	}
	reject("same_position", n.CertifyAll(last), "STF-CERT-9")
	reject("later_position", certifyEdited(func(data *types.VoteData) { data.Position = segmentAt(2, 1, 1) }), "STF-CERT-9")
	reject("earlier_slot", n.CertifyAll(earlier), "STF-CERT-9")
	reject("block_proof", n.Finalize(first, ids{0, 1, 2, 3}), "STF-CERT-9")
	reject("wrong_sets_root", certifyEdited(func(data *types.VoteData) { data.SetsRoot[0] ^= 1 }), "STF-CERT-3")
	reject("overlap", n.Certify(first, ids{0, 1, 2, 3}, ids{3}), "STF-CERT-4")
	reject("no_quorum", n.Certify(first, ids{4, 5}, nil), "STF-CERT-5")
	forged := n.Certify(first, ids{0, 1, 2, 3}, nil)
	forged.Commit.Bits[5] = true
	reject("extra_bit", forged, "STF-CERT-6")
	n.rejectAt("attendance/in_a_later_segment", last, segmentAt(2, 0, 4), withAttendance(n.CertifyAll(first)), "STF-SEGMENT-2")

	// Groups 0 to 3 hold only half of the new set, so the change needs the signers of both certificates.
	change := n.withSequence(last, 0, types.ChangeSet{Removed: ids{0, 1}})
	change.Certificates = []types.Certificate{own}
	n.rejectBody("attendance/set_change_without_it", last, change, "GOV-SET-7")
	change.Certificates = append(change.Certificates, n.CertifyAll(first))
	n.acceptSets("attendance/set_change_with_it", n.Extend(last, 3, change), 0, ids{2, 3, 4, 5}, "GOV-SET-7")
}

func addSegmentSetCases(s *suite) {
	n := s.newNetwork()
	const rules = "STF-CERT-8 STF-REMOVE-1 SET-7"
	// The change removes the proposer of slot 4. Its third segment certifies the second, whose source is in slot 4.
	first := n.Extend(n.Origin, 1, body{})
	removed := n.getFirstDraw(first, 4)
	changed := n.applyOperation(first, 0, types.ChangeSet{Removed: ids{removed}})
	pendingIDs := builder.GetGroupIDs(types.Sets{Active: changed.State.Core.Sets.Pending})
	beforePromotion := n.extendSlots(changed, 2, 4)
	n.acceptSets("sets/pending_in_the_boundary_slot", beforePromotion, 0, pendingIDs, rules)
	promoted := n.extendSegments(beforePromotion, 2)
	n.requireEqual("sets/promotion_inside_a_slot", promoted.Block.Header.Proposer, removed)
	n.acceptSets("sets/promotion_inside_a_slot", promoted, 1, nil, rules)
	n.acceptSets("sets/view_change_after_a_promotion", n.ExtendAt(n.getParent(promoted), segmentAt(4, 1, 1), body{}), 1, nil, rules)

	plain := n.Certify(beforePromotion, nil, ids{0, 1, 2, 3, 4, 5})
	third := n.ExtendSegment(beforePromotion, withCertificate(plain))
	attended := body{Certificates: []types.Certificate{n.Certify(third, nil, ids{0, 1, 2, 3, 4, 5}), n.CertifyAll(beforePromotion)}}
	n.acceptSets("sets/attendance_does_not_promote", n.Extend(third, 5, attended), 0, pendingIDs, rules)
	attended.Certificates[0] = n.CertifyAll(third)
	n.acceptSets("sets/attendance_beside_a_promotion", n.Extend(third, 5, attended), 1, nil, rules)

	// A change in the boundary's own slot is after that boundary.
	late := n.extendSlots(n.applyOperation(n.extendThrough(first, 3), 0, types.ChangeSet{Removed: ids{5}}), 3, 5)
	n.acceptSets("sets/change_in_the_boundary_slot", late, 0, ids{0, 1, 2, 3, 4}, rules)
	n.acceptSets("sets/change_in_the_boundary_slot/promoted", n.extendSlots(late, 3, 8), 1, nil, rules)

	convicted := n.Extend(first, 2, n.withConvictions(first, 4))
	n.acceptSets("sets/removal_in_a_later_segment", n.extendSegments(convicted, 1), 0, ids{0, 1, 2, 3, 5}, rules)
}

func addSlotLimitCases(s *suite) {
	n := s.newNetwork()
	const rules = "STF-TRANSFER-1 STF-LIMIT-1"
	reject := func(name string, parent snapshot, position types.Position, transferCount int) {
		n.rejectAt("slot_limit/"+name, parent, position, n.withParentCertificate(parent, n.withPayments(parent, transferCount)), "STF-TRANSFER-1")
	}
	first := n.Extend(n.Origin, 1, n.withPayments(n.Origin, 10))
	full := n.extendSegments(n.ExtendSegment(first, n.withPayments(first, 6)), 1)
	n.acceptChain("slot_limit/reached_in_two_slots", n.Extend(full, 2, n.withPayments(full, 16)), rules)
	reject("exceeded", first, segmentAt(1, 0, 2), 7)
	reject("exceeded_in_another_view", full, segmentAt(1, 1, 1), 1)

	changeLimit := func(limit uint64) snapshot {
		content := n.withSequence(n.Origin, 0, types.SetBlockLimit{BlockLimit: limit})
		content.Transfers = n.withPayments(n.Origin, 3).Transfers
		return n.Extend(n.Origin, 1, content)
	}
	raised := changeLimit(17)
	n.acceptChain("slot_limit/raised_inside_a_slot", n.ExtendSegment(raised, n.withPayments(raised, 14)), rules)
	reject("lowered_below_the_count", changeLimit(2), segmentAt(1, 0, 2), 0)
}
