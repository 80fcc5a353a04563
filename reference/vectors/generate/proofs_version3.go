package generate

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

func (n network) acceptBundle(name string, proof record, anchor snapshot, handoffs ...record) *types.CheckpointBundle {
	bundle := must(proofs.BuildCheckpoint(n.Config, types.Handoffs{Records: handoffs}, proof, n.GetSnapshot))
	n.requireEqual(name, bundle.Block.Root(), anchor.Block.Root())
	n.addPassing(name, vectors.Bundle{Genesis: n.encodedGenesis, Bundle: vectors.Encode(bundle)}, listRules("CHECKPOINT", 1, 4)+"CHECKPOINT-CHUNK-1 FC-FINAL-4")
	return bundle
}

// acceptBlockBundle is acceptBundle for the block proof of source.
func (n network) acceptBlockBundle(name string, source, anchor snapshot, handoffs ...record) *types.CheckpointBundle {
	return n.acceptBundle(name, n.buildBlockRecord(source), anchor, handoffs...)
}

// acceptReceipt adds the receipt of the first transfer of paying.
func (n network) acceptReceipt(name string, proof record, paying snapshot, linkCount int) *types.Receipt {
	receipt := must(proofs.BuildReceipt(n.Chain, types.Handoffs{}, proof, paying.Block, 0, n.GetHeader))
	n.requireEqual(name, len(receipt.Links), linkCount)
	n.addPassing(name, vectors.Receipt{Genesis: n.encodedGenesis, Receipt: vectors.Encode(receipt)}, listRules("RECEIPT", 1, 4))
	return receipt
}

func addSegmentBundleCases(s *suite) {
	type bundle = types.CheckpointBundle
	n := s.newNetwork()
	paid := n.extendWithResults("bundle", n.Origin, []uint8{0, 0}, newReferenced(0, 1, 7, 0), newReferenced(3, 2, 8, 0))
	anchor := n.extendSlots(n.applyOperation(paid, 1, types.BlockAccounts{DebitBlocked: ids{1}, CreditBlocked: ids{5, 1}}), 2, 7)
	source := n.extendSlots(anchor, 2, 8)
	n.acceptBlockBundle("anchor_is_genesis", anchor, n.Origin)
	n.acceptBlockBundle("source_is_the_first_segment_of_the_epoch", n.getParent(source), anchor)
	n.acceptBundle("epoch_proof_whose_source_is_the_anchor", n.buildFullRecord(source), anchor)
	changed := n.replaceGroup(paid, 1)
	promoted := n.extendSlots(changed, 4, 4)
	n.acceptBlockBundle("after_a_handoff", n.extendThrough(promoted, 9), promoted, n.buildBlockRecord(changed))
	admitted := n.applyOperation(paid, 0, types.AdmitMember{PublicKey: n.Keys.NewEdKey()})
	n.acceptBlockBundle("new_member", n.extendThrough(admitted, 8), admitted)

	valid := n.acceptBlockBundle("source_inside_a_slot", source, anchor)
	reject := func(name, rule string, edit func(b *bundle)) {
		edited := ssz.Clone(valid)
		edit(edited)
		s.addFailing(name, vectors.Bundle{Genesis: n.encodedGenesis, Bundle: vectors.Encode(edited)}, rule)
	}
	reject("anchor_in_the_first_slot_of_the_epoch", "CHECKPOINT-1", func(b *bundle) { b.Anchor.Headers = b.Anchor.Headers[:1] })
	reject("anchor_is_not_the_last_segment", "CHECKPOINT-1", func(b *bundle) { b.Anchor.Headers = append(b.Anchor.Headers, n.getParent(anchor).Block.Header) })
	reject("wrong_ledger", "CHECKPOINT-2", func(b *bundle) { b.Anchor.Manifest.Core.Ledgers[3].OtherHeight++ })
	reject("wrong_reference_root", "CHECKPOINT-2", func(b *bundle) { b.Anchor.Manifest.ReferenceChunkRoots[3][0] ^= 1 })
	reject("missing_reference_root", "CHECKPOINT-2", func(b *bundle) { b.Anchor.Manifest.ReferenceChunkRoots = b.Anchor.Manifest.ReferenceChunkRoots[:3] })
	reject("extra_padding_reference_root", "CHECKPOINT-2", func(b *bundle) {
		b.Anchor.Manifest.ReferenceChunkRoots = append(b.Anchor.Manifest.ReferenceChunkRoots, ssz.Merkleize(nil, 12))
	})
	reject("extended_shape", "CHECKPOINT-2", func(b *bundle) { b.Anchor.Manifest.Core.Shape = types.ExtendedShape })
	reject("wrong_entry", "CHECKPOINT-3", func(b *bundle) { b.Chunks[5][20] ^= 1 })
	reject("window_without_its_last_zero_entry", "CHECKPOINT-3", func(b *bundle) { b.Chunks[2] = b.Chunks[2][:len(b.Chunks[2])-24] })
	reject("windows_swapped", "CHECKPOINT-3", func(b *bundle) { slices.Reverse(b.Chunks[2:]) })
	reject("missing_window", "CHECKPOINT-3", func(b *bundle) { b.Chunks = b.Chunks[:5] })

	n = s.newNetwork(withInterval(1))
	anchor = n.extendThrough(n.Origin, 7)
	n.acceptBlockBundle("more_than_32_headers", n.extendSlots(anchor, 17, 8, 9), anchor)
}

func addSegmentReceiptCases(s *suite) {
	type receipt = types.Receipt
	n := s.newNetwork(func(layout *builder.Layout) { layout.ProtocolVersion = types.Version3 })
	paying := n.extendWithResults("receipt", n.extendSlots(n.Origin, 2, 2), []uint8{0}, newReferenced(0, 1, 7, 9))
	second := n.ExtendSegment(paying, body{Transfers: n.ChainTransfers(paying.State, newReferenced(4, 1, 8, 0))})
	last := n.ExtendAt(second, segmentAt(3, 1, 1), body{Transfers: n.ChainTransfers(second.State, newReferenced(0, 2, 7, 0))})
	next := n.extendSlots(last, 2, 4)
	n.acceptReceipt("v3/in_the_source_segment", n.buildBlockRecord(paying), paying, 0)
	n.acceptReceipt("v3/duplicate_in_the_parent_of_the_source", n.buildBlockRecord(last), second, 1)
	n.acceptReceipt("v3/in_the_last_segment_of_an_earlier_slot", n.buildBlockRecord(next), last, 1)
	n.acceptReceipt("v3/epoch_proof", n.buildFullRecord(next), paying, 2)
	n.acceptReceipt("v3/after_a_stall", n.buildBlockRecord(n.extendSlots(next, 2, 68)), paying, 4)
	valid := n.acceptReceipt("v3/in_the_first_segment_of_an_earlier_slot", n.buildBlockRecord(next), paying, 3)

	reject := func(name, rule string, edit func(r *receipt)) {
		edited := ssz.Clone(valid)
		edit(edited)
		s.addFailing("v3/"+name, vectors.Receipt{Genesis: n.encodedGenesis, Receipt: vectors.Encode(edited)}, rule)
	}
	reject("parent_link_with_a_branch", "RECEIPT-2", func(r *receipt) { r.Links[1].Branch[5][31] = 1 })
	reject("parent_link_with_index_65", "RECEIPT-2", func(r *receipt) { r.Links[1].Index++ })
	reject("parent_link_skips_a_segment", "RECEIPT-2", func(r *receipt) { r.Links = slices.Delete(r.Links, 1, 2) })
	reject("last_parent_link_omitted", "RECEIPT-3", func(r *receipt) { r.Links = r.Links[:2] })
	reject("other_writer", "RECEIPT-3", func(r *receipt) { r.Transfer.Transfer.Writer++ })

	n = s.newVersion2Network()
	paying = n.Extend(n.Origin, 1, n.withPayment(n.Origin, 7))
	upgraded := n.extendThrough(n.applyOperation(paying, 0, newUpgrade(3, 2)), upgradeSlot)
	n.acceptReceipt("upgrade/transfer_of_version_2", n.buildBlockRecord(upgraded), paying, 1)
}
