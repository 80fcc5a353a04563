package generate

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

func addVersion3UpgradeCases(s *suite) {
	const rules = "STF-VERSION-1 STF-EXTEND-2 STF-HEADER-2 STF-INTERVAL-1"
	n := s.newNetwork()
	scheduled := n.Extend(n.Origin, 1, n.withSequence(n.Origin, 0, types.RemoveMember{Member: 3}, newUpgrade(3, 2),
		types.AdmitMember{PublicKey: n.Keys.NewEdKey()}))
	lastOld := n.extendThrough(scheduled, upgradeSlot-2, upgradeSlot-1)
	first := n.extendThrough(lastOld, upgradeSlot)
	n.addPassing("first_block", vectors.Transition{Genesis: n.encodedGenesis, Blocks: n.encodeAncestry(first), IncludeState: true}, rules)
	n.acceptChain("first_block_after_a_stall", n.extendThrough(lastOld, 200, 201), rules)
	second := n.extendThrough(first, upgradeSlot+1)
	n.requireEqual("checkpoint_of_version_2", second.State.Core.Justified.Root, lastOld.Block.Root())
	n.acceptChain("checkpoint_of_version_2", second, rules+" STF-CERT-7")
	n.acceptChain("older_certificate_of_version_2", n.Extend(n.Extend(lastOld, upgradeSlot, body{}), 20, withCertificate(n.CertifyAll(lastOld))), rules)
	n.acceptChain("set_change_across_the_upgrade", n.extendTo(n.replaceGroup(n.extendThrough(scheduled, 13), 1), 19), rules+" STF-CERT-8")

	reject := func(name string, parent snapshot, position types.Position) {
		n.rejectAt(name, parent, position, n.withParentCertificate(parent, body{}), "STF-HEADER-2")
	}
	reject("plain_position_at_the_date", lastOld, types.NewPlainPosition(upgradeSlot))
	reject("segment_before_the_date", scheduled, segmentAt(upgradeSlot-1, 0, 1))
	reject("segment_in_the_slot_of_a_plain_parent", lastOld, segmentAt(upgradeSlot-1, 0, 1))
	reject("view_change_as_the_first_block", lastOld, segmentAt(upgradeSlot, 1, 1))
	reject("second_segment_before_an_interval", first, segmentAt(upgradeSlot, 0, 2))
	n.acceptChain("interval_in_the_first_block", n.extendSegments(n.applyOperation(lastOld, 0, types.SetSegmentInterval{SegmentIntervalMs: 300}), 2), rules)

	beforeLast := n.getParent(lastOld)
	for _, payload := range []types.Payload{types.SetSegmentInterval{SegmentIntervalMs: 1}, types.SuspendMember{Member: 4}, types.BlockAccounts{}} {
		n.rejectOperation(fmt.Sprintf("kind_%d/in_version_2", payload.Kind()), beforeLast, 1, payload, "GOV-1")
		n.acceptOperation(fmt.Sprintf("kind_%d/in_the_first_block", payload.Kind()), lastOld, 1, payload, rules)
	}

	// Version 2 reads both words whole and records no reference.
	paid := n.extendWithResults("words", beforeLast, []uint8{0, 0, 3}, newReferenced(0, 1, 0, 0), newReferenced(0, 1, 0, 0), newReferenced(0, 2, 0, 1))
	n.acceptResults("words/reference_of_version_2_is_not_in_the_window", paid, []uint8{0, 5, 0}, newReferenced(0, 1, 0, 0), newReferenced(0, 1, 0, 0),
		newReferenced(0, 2, 7, 1))
	n.rejectBody("words/writer_in_version_2", beforeLast, body{Transfers: n.ChainTransfers(beforeLast.State, newReferenced(0, 1, 7, 0))}, "STF-TRANSFER-3")

	n.addScript("gossip/operation_for_the_first_block", upgradeSlot-2, "GOSSIP-OPERATION-1 GOSSIP-OPERATION-3", func(s script) {
		operation := n.BuildOperation(scheduled.State, 0, types.SuspendMember{Member: 4, Suspension: 1})
		s.importChain(scheduled)
		s.publishMessage("operation", operation, "ignore:malformed_operation")
		s.setSlot(upgradeSlot - 1)
		s.publishMessage("operation", operation, "accept")
	})
	n.addScript("gossip/two_certificates", upgradeSlot, "GOSSIP-BLOCK-5", func(s script) {
		s.importChain(beforeLast)
		twice := n.buildBlock(beforeLast, upgradeSlot-1, body{Certificates: []types.Certificate{n.CertifyAll(beforeLast), n.CertifyAll(scheduled)}})
		s.publishMessage("block", twice, "reject:too_many_certificates")
		s.publishMessage("manifest", n.buildManifest(twice, 1), "reject:too_many_certificates")
		s.importBlock(twice, rule.TooManyCertificates)
	})
	n.addScript("fork_choice/failed_first_block", upgradeSlot, "FC-IMPORT-5 STF-EXTEND-2", func(s script) {
		s.importChain(beforeLast)
		s.importBlock(n.buildFailed(beforeLast, upgradeSlot).Block, rule.WrongStateRoot)
		s.importChain(first)
		s.expectHead(first)
	})
}

// addPostponedUpgradeCases has a branch of version 3 beside later blocks of version 2, whose positions are lower as integers.
func addPostponedUpgradeCases(s *suite) {
	const rules = "POSITION-3 FC-HEAD-1 FC-IMPORT-2 FC-CERT-2 FC-FINAL-2 FC-BUILD-2"
	n := s.newNetwork()
	common := n.extendThrough(n.applyOperation(n.Origin, 0, newUpgrade(3, 2)), 14)
	kept, postponed := n.extendPlain(common, 15), n.applyOperation(common, 0, newUpgrade(3, 4))
	upgraded := n.extendPlain(kept, 16)
	n.addScript("postponed/rank", 21, rules, func(s script) {
		for _, tip := range []snapshot{
			n.extendPlain(postponed, 16), upgraded, n.extendPlain(postponed, 17),
			n.extendPlain(upgraded, 17), n.extendPlain(postponed, 17, 18), n.extendPlain(upgraded, 17, 18), n.extendPlain(postponed, 17, 18, 19),
		} {
			s.importChain(tip)
			s.expectHead(tip)
		}
	})
	later := n.extendPlain(postponed, 18)
	n.addScript("postponed/highest_certificate", 18, rules, func(s script) {
		s.importChain(upgraded)
		s.importChain(later)
		s.addQuorum(upgraded, false)
		s.expectHighest(getPosition(upgraded).Encode())
		s.addQuorum(later, false)
		s.expectHighest(18)
		s.addQuorum(upgraded, false)
		s.expectHighest(18)
		s.expectProposal(20, later, 18)
	})
	n.addScript("postponed/version_2_finalized", 20, rules, func(s script) {
		s.importChain(later)
		s.addBlockProof(later)
		s.importBlock(upgraded.Block, rule.FinalizedSlot)
		s.publishMessage("block", upgraded.Block, "ignore:old_slot")
		s.importBlock(n.extendPlain(upgraded, 18).Block, rule.UnknownParent)
	})
	n.addScript("postponed/version_3_finalized", 20, rules, func(s script) {
		s.importChain(upgraded)
		s.addBlockProof(upgraded)
		s.expectFinalized(upgraded, getPosition(upgraded).Encode(), kept)
		s.importBlock(n.extendPlain(postponed, 16).Block, rule.FinalizedSlot)
		s.importBlock(later.Block, rule.UnknownParent)
	})
	n.addScript("postponed/reorg_between_shapes", 40, rules+" STF-EXTEND-2", func(s script) {
		paid := n.extendWithResults(s.caseName, kept, []uint8{0}, newReferenced(0, 1, 7, 0))
		old := n.extendWithResults(s.caseName, n.Extend(postponed, 17, body{}), []uint8{0, 0}, newReferenced(0, 1, 0, 0), newReferenced(0, 1, 0, 0))
		returned := n.extendWithResults(s.caseName, n.Extend(paid, 19, body{}), []uint8{5}, newReferenced(4, 1, 8, 0))
		upgradedLater := n.extendWithResults(s.caseName, n.Extend(old, 31, body{}), []uint8{0}, newReferenced(4, 1, 8, 0))
		for _, tip := range []snapshot{paid, old, returned, upgradedLater} {
			s.importChain(tip)
			s.expectHead(tip)
		}
	})
}

func addUpgradeBundleCases(s *suite) {
	n := s.newNetwork()
	lastOld := n.extendThrough(n.applyOperation(n.Origin, 0, newUpgrade(3, 2)), 15)
	tip := n.extendSlots(n.applyOperation(lastOld, 0, types.SetSegmentInterval{SegmentIntervalMs: 250}), 2, 17)
	bundle := n.acceptBlockBundle("bundle/first_anchor_has_the_extended_shape", tip, lastOld)
	n.requireEqual("bundle/first_anchor", bundle.Anchor.Manifest.Core.Shape, types.ExtendedShape)
	n.acceptBlockBundle("bundle/second_anchor", n.extendThrough(tip, 24), tip)
}

func addUnsupportedVersionCases(s *suite) {
	n := s.newNetwork()
	for _, version := range (ids{3, 5}) {
		n.rejectOperation(fmt.Sprintf("version_4/schedule_version_%d", version), n.Origin, 0, newUpgrade(version, 4), "GOV-UPGRADE-1")
	}
	next := n.applyOperation(n.Origin, 0, newUpgrade(4, 4))
	last := n.extendSlots(next, 2, 31)
	unsupported := n.Extend(last, 32, body{})
	plain, _ := n.TryExtendAt(last, types.NewPlainPosition(32), body{})
	blocks := append(n.encodeAncestry(last), vectors.Encode(plain.Block), vectors.Encode(unsupported.Block),
		vectors.Encode(n.Alter(unsupported.Block, func(b *signedBlock) { b.Header.Proposer = 99 })))
	n.addFailing("version_4/unsupported", vectors.Transition{Genesis: n.encodedGenesis, Blocks: blocks}, "STF-HEADER-2 STF-VERSION-2")

	n.addScript("version_4/fork_choice", 31, "FC-UPGRADE-1 FC-BUILD-1", func(s script) {
		expectRequired := func(expected bool) {
			s.expectProperty("is_upgrade_required", s.run.Store.IsUpgradeRequired(), expected)
		}
		s.importChain(next)
		s.expectProposal(31, next, 0)
		s.expectProperty("proposal", s.run.Propose(32), "none")
		s.run.SetClock(n.Config.SlotStartMs(32) - 1)
		expectRequired(false)
		s.setSlot(32)
		expectRequired(true)
		unsupported := n.Extend(next, 32, body{})
		s.publishMessage("block", unsupported.Block, "ignore:unsupported_version")
		s.publishMessage("manifest", n.buildManifest(unsupported.Block, 1), "ignore:unsupported_version")
		s.importBlock(unsupported.Block, rule.UnsupportedVersion)
		s.addRecord(n.BuildBlockRecord(unsupported, builder.GetGroupIDs(next.State.Core.Sets)), "ok")
		s.expectDiverged(false)
		s.importChain(n.applyOperation(next, 0, newUpgrade(4, 5)))
		expectRequired(false)
	})
}
