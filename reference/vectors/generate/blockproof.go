package generate

import (
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

func (s *suite) newVersion2Network() network {
	return s.newNetwork(func(layout *builder.Layout) { layout.ProtocolVersion = types.Version2 })
}

// buildBlockRecord returns the record in which every group finalizes target.
func (n network) buildBlockRecord(target snapshot) record {
	return n.BuildBlockRecord(target, builder.GetGroupIDs(target.State.Core.Sets))
}

func addBlockRecordCases(s *suite) {
	n := s.newVersion2Network()
	newInput := func(r record, handoffs ...record) vectors.Record {
		return vectors.Record{Genesis: n.encodedGenesis, Handoffs: vectors.Encode(types.Handoffs{Records: handoffs}), Record: vectors.Encode(r)}
	}
	tip, handoffs := n.buildTwoHandoffs()
	recordAt := func(slot uint64) record { return n.buildBlockRecord(n.getAncestor(tip, slot)) }
	const rules = "PROOF-KIND-1 SIGN-FINALIZE-1 PROOF-7"
	s.addPassing("v2/block_proof", newInput(recordAt(1)), rules)
	s.addPassing("v2/block_proofs_as_handoffs", newInput(n.buildFullRecord(tip), recordAt(2), recordAt(7)), rules+" PROOF-HANDOFF-1")
	s.addPassing("v2/epoch_proofs_as_handoffs", newInput(recordAt(18), handoffs...), rules)
	s.addPassing("v2/set_signs_after_its_handoff", newInput(recordAt(5), recordAt(2)), rules)
	s.addFailing("v2/quorum_of_the_active_set_only", newInput(n.BuildBlockRecord(n.getAncestor(tip, 2), ids{0, 1, 2, 3})), "PROOF-6")
	s.addFailing("v2/quorum_of_the_pending_set_only", newInput(n.BuildBlockRecord(n.getAncestor(tip, 2), ids{0, 2, 3, 6})), "PROOF-6")
	forged := recordAt(1)
	forged.Proof.Commit = n.CertifyAll(n.getAncestor(tip, 1)).Commit
	s.addFailing("v2/block_votes_as_finalize_votes", newInput(forged), "PROOF-7")

	n = s.newCancellingNetwork(0, 1, 2, 3)
	first := n.Extend(n.Origin, 1, body{})
	s.addFailing("cancelling_keys/epoch_proof_at_infinity", newInput(n.BuildRecord(first, ids{0, 1, 2, 3})), "PROOF-7")
	s.addFailing("cancelling_keys/block_proof_at_infinity", newInput(n.BuildBlockRecord(first, ids{0, 1, 2, 3})), "PROOF-7")
	s.addPassing("cancelling_keys/beside_another_key", newInput(n.BuildRecord(first, ids{0, 1, 2, 3, 4})), "PROOF-7")
}

func addBlockBundleCases(s *suite) {
	n := s.newVersion2Network()
	build := func(target snapshot, handoffs ...record) *types.CheckpointBundle {
		return ssz.Clone(must(proofs.BuildCheckpoint(n.Config, types.Handoffs{Records: handoffs}, n.buildBlockRecord(target), n.GetSnapshot)))
	}
	add := func(name string, bundle *types.CheckpointBundle, failingRule string) {
		s.addCase(name, vectors.Bundle{Genesis: n.encodedGenesis, Bundle: vectors.Encode(bundle)}, failingRule, "PROOF-KIND-1")
	}
	tip, handoffs := n.buildTwoHandoffs()
	add("v2/source_after_the_anchor", build(n.getAncestor(tip, 15), handoffs...), "")
	add("v2/source_is_the_anchor", build(n.getAncestor(tip, 16), handoffs...), "")
	forged := build(tip, handoffs...)
	forged.Anchor.Manifest.Core.Missed[6]++
	add("v2/wrong_missed", forged, "CHECKPOINT-2")
	forged = build(tip, handoffs...)
	forged.Anchor.Manifest.Core.Shape = types.BaseShape
	add("v2/wrong_shape", forged, "CHECKPOINT-2")

	n = s.newNetwork()
	tip = n.extendTo(n.applyOperation(n.extendThrough(n.Origin, 8), 0, newUpgrade(2, 3)), 25)
	add("upgrade/anchor_of_the_base_shape", build(n.getAncestor(tip, 10)), "")
	add("upgrade/anchor_before_the_date", build(n.getAncestor(tip, 17)), "")
	add("upgrade/anchor_of_version_2", build(tip), "")
}

func addBlockReceiptCases(s *suite) {
	n := s.newVersion2Network()
	add := func(name string, paying, target snapshot, handoffs ...record) {
		receipt := must(proofs.BuildReceipt(n.Chain, types.Handoffs{Records: handoffs}, n.buildBlockRecord(target), paying.Block, 0, n.GetHeader))
		s.addPassing(name, vectors.Receipt{Genesis: n.encodedGenesis, Receipt: vectors.Encode(receipt)}, listRules("RECEIPT", 1, 4)+"PROOF-KIND-1")
	}
	paying := n.Extend(n.Origin, 3, n.withPayment(n.Origin, 7))
	add("v2/in_the_source_block", paying, paying)
	changed := n.replaceGroup(paying, 1)
	add("v2/after_a_handoff", paying, n.extendTo(changed, 9), n.buildBlockRecord(changed))

	n = s.newNetwork()
	paying = n.Extend(n.Origin, 3, n.withPayment(n.Origin, 7))
	add("upgrade/transfer_of_version_1", paying, n.extendThrough(n.applyOperation(paying, 0, newUpgrade(2, 2)), 17))

	n = s.newCancellingNetwork(0, 1, 2, 3)
	paying = n.Extend(n.Origin, 3, n.withPayment(n.Origin, 7))
	receipt := must(proofs.BuildReceipt(n.Chain, types.Handoffs{}, n.BuildBlockRecord(paying, ids{0, 1, 2, 3}), paying.Block, 0, n.GetHeader))
	s.addFailing("proof_at_infinity", vectors.Receipt{Genesis: n.encodedGenesis, Receipt: vectors.Encode(receipt)}, "PROOF-7")
}
