package differential

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// generateTransition returns a chain in which some blocks are preceded by a mutant of themselves,
// so that the original also shows that the rejection left nothing behind.
func (g *generator) generateTransition() vectors.Case {
	n := g.newNetwork()
	run := vectors.StartTransition(n.encodeGenesis())
	for range 3 + g.IntN(14) {
		parent := run.Head
		slot := n.chooseSlot(parent)
		isStalled := len(parent.State.Core.Sets.Pending) > 0 && g.OneIn(8)
		if isStalled {
			slot += types.MaxCertificateAge + g.Uint64N(100)
		}
		position := n.choosePosition(parent, slot)
		body := n.newBody(parent, position)
		if isStalled && g.OneIn(2) {
			n.addEvidence(&body, parent.State)
		}
		child, _ := n.TryExtendAt(parent, position, body)
		if !g.OneIn(3) || run.ApplyBlock(n.mutateBlock(parent, child.Block)) != "ok" {
			run.ApplyBlock(vectors.Encode(child.Block))
		}
		if run.Head != parent {
			firstDraw := n.GetPossibleProposers(&parent.State.Core, slot)[0]
			g.countIf(position.IsInitial() && run.Head.Block.Header.Proposer != firstDraw, "skipped_proposers")
			g.countTransitionEvents(parent, n.Remember(run.Head.Block, run.Head.State))
		}
	}
	g.events["blocks"] += uint64(len(run.Input.Blocks))
	return vectors.AssembleCase(g.name, run.Input, run.GetOutput(), run.Failures)
}

func (g *generator) countTransitionEvents(parent, child snapshot) {
	before, after, body := &parent.State.Core, &child.State.Core, &child.Block.Body
	hasConviction := len(body.BlockEvidence)+len(body.VoteEvidence) > 0
	isStalled := after.Position.GetSlot()-after.Justified.Position.GetSlot() > types.MaxCertificateAge
	isPromoted := after.Sets.SetNumber > before.Sets.SetNumber
	g.events["blocks_accepted"]++
	g.countIf(after.GetVersion(after.Position.GetSlot()) > before.GetVersion(before.Position.GetSlot()), "upgrades")
	g.countIf(after.SlotSegmentCount > 1, "later_segments")
	g.countIf(after.Position.GetView() > 0 && after.Position.GetNumber() == 1, "view_changes")
	g.countIf(isPromoted && after.SlotSegmentCount > 1, "promotions_inside_a_slot")
	g.countIf(len(body.Certificates) > 1, "attendance_certificates")
	g.countIf(slices.Contains(body.Results, types.ResultDuplicate), "duplicate_references")
	g.countIf(slices.Contains(body.Results, types.ResultUnchecked), "unchecked_references")
	g.countIf(slices.Contains(body.Results, types.ResultBlocked), "blocked_transfers")
	g.countIf(after.Shape == types.LedgerShape && before.Shape < types.LedgerShape, "upgrades_to_version_3")
	g.countIf(hasConviction, "convictions")
	g.countIf(isPromoted, "promotions")
	g.countIf(isPromoted && len(after.Sets.Pending) > 0, "promotion_and_next_change_in_one_block")
	g.countIf(hasConviction && len(before.Sets.Pending) > 0 && isStalled, "conviction_during_set_change_during_stall")
}

// mutateBlock returns the encoding of a nearly valid variant of block.
func (n *network) mutateBlock(parent snapshot, block *types.SignedBlock) vectors.Bytes {
	switch n.IntN(13) {
	case 0:
		return n.CorruptEncoding(block)
	case 1:
		unsigned := ssz.Clone(block)
		n.MutateValue(unsigned)
		return vectors.Encode(unsigned)
	case 2, 3:
		return vectors.Encode(n.Alter(block, func(b *types.SignedBlock) { n.MutateValue(&b.Header) }))
	case 7:
		moved, _ := n.TryExtendAt(parent, n.chooseNearbyPosition(block.Header.Position), *ssz.Clone(&block.Body))
		return vectors.Encode(moved.Block)
	case 4, 5, 6:
		// The results and the header are computed again, so only the changed item can be at fault.
		body := ssz.Clone(&block.Body)
		n.mutateSignedItem(parent, body)
		mutant, _ := n.TryExtendAt(parent, block.Header.Position, *body)
		return vectors.Encode(mutant.Block)
	}
	return vectors.Encode(n.Alter(block, func(b *types.SignedBlock) {
		for range sample.Choose(n.Random, 1, 1, 2, 3) {
			n.mutateBody(&b.Body)
		}
	}))
}

// mutateBody usually changes an item that body has, rather than one of its empty lists.
func (n *network) mutateBody(body *types.BlockBody) {
	items := []any{body}
	items = appendPointers(items, body.Certificates)
	items = appendPointers(items, body.BlockEvidence)
	items = appendPointers(items, body.VoteEvidence)
	items = appendPointers(items, body.Operations)
	if len(body.Transfers) > 0 {
		items = append(items, &body.Transfers[n.IntN(len(body.Transfers))])
	}
	if len(body.Results) > 0 {
		items = append(items, &body.Results[n.IntN(len(body.Results))])
	}
	n.MutateValue(sample.Choose(n.Random, items...))
}

func appendPointers[T any](pointers []any, list []T) []any {
	for index := range list {
		pointers = append(pointers, &list[index])
	}
	return pointers
}

// mutateSignedItem changes a certificate or a transfer and signs it again, which reaches the checks behind the signature.
func (n *network) mutateSignedItem(parent snapshot, body *types.BlockBody) {
	switch sets := parent.State.Core.Sets; {
	case len(body.Certificates) > 0 && n.OneIn(2):
		index := n.IntN(len(body.Certificates))
		data := body.Certificates[index].Data
		if n.OneIn(3) {
			data.Position = n.chooseNearbyPosition(data.Position)
		} else {
			n.MutateValue(&data)
		}
		body.Certificates[index] = n.CertifyData(sets, data, builder.GetGroupIDs(sets), nil)
	case len(body.Transfers) > 0 && !n.OneIn(3):
		index := n.IntN(len(body.Transfers))
		transfer := body.Transfers[index].Transfer
		n.MutateValue(&transfer)
		body.Transfers = slices.Replace(body.Transfers, index, index+1, n.SignTransfer(parent.State, transfer))
	default:
		n.mutateBody(body)
	}
}
