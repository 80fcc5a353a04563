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
		body := n.newBody(parent, slot)
		if isStalled && g.OneIn(2) {
			n.addEvidence(&body, parent.State)
		}
		child, _ := n.TryExtend(parent, slot, body)
		if !g.OneIn(3) || run.ApplyBlock(n.mutateBlock(parent, child.Block)) != "ok" {
			run.ApplyBlock(vectors.Encode(child.Block))
		}
		if run.Head != parent {
			g.countIf(run.Head.Block.Header.Proposer != n.GetPossibleProposers(&parent.State.Core, slot)[0], "skipped_proposers")
			g.countTransitionEvents(parent, n.Remember(run.Head.Block, run.Head.State))
		}
	}
	g.events["blocks"] += uint64(len(run.Input.Blocks))
	return vectors.AssembleCase(g.name, run.Input, run.GetOutput(), run.Failures)
}

func (g *generator) countTransitionEvents(parent, child snapshot) {
	before, after, body := &parent.State.Core, &child.State.Core, &child.Block.Body
	hasConviction := len(body.BlockEvidence)+len(body.VoteEvidence) > 0
	isStalled := after.Position.Unreviewed()-after.Justified.Position.Unreviewed() > types.MaxCertificateAge
	isPromoted := after.Sets.SetNumber > before.Sets.SetNumber
	g.events["blocks_accepted"]++
	g.countIf(after.GetVersion(after.Position.Unreviewed()) > before.GetVersion(before.Position.Unreviewed()), "upgrades")
	g.countIf(hasConviction, "convictions")
	g.countIf(isPromoted, "promotions")
	g.countIf(isPromoted && len(after.Sets.Pending) > 0, "promotion_and_next_change_in_one_block")
	g.countIf(hasConviction && len(before.Sets.Pending) > 0 && isStalled, "conviction_during_set_change_during_stall")
}

// mutateBlock returns the encoding of a nearly valid variant of block.
func (n *network) mutateBlock(parent snapshot, block *types.SignedBlock) vectors.Bytes {
	switch n.IntN(12) {
	case 0:
		return n.CorruptEncoding(block)
	case 1:
		unsigned := ssz.Clone(block)
		n.MutateValue(unsigned)
		return vectors.Encode(unsigned)
	case 2, 3:
		return vectors.Encode(n.Alter(block, func(b *types.SignedBlock) { n.MutateValue(&b.Header) }))
	case 4, 5, 6:
		// The results and the header are computed again, so only the changed item can be at fault.
		body := ssz.Clone(&block.Body)
		n.mutateSignedItem(parent, body)
		mutant, _ := n.TryExtend(parent, block.Header.Position.Unreviewed(), *body)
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
		data := body.Certificates[0].Data
		n.MutateValue(&data)
		body.Certificates[0] = n.CertifyData(sets, data, builder.GetGroupIDs(sets), nil)
	case len(body.Transfers) > 0 && !n.OneIn(3):
		index := n.IntN(len(body.Transfers))
		transfer := body.Transfers[index].Transfer
		n.MutateValue(&transfer)
		body.Transfers = slices.Replace(body.Transfers, index, index+1, n.SignTransfer(parent.State, transfer))
	default:
		n.mutateBody(body)
	}
}
