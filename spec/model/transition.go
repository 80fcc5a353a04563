package model

import "puddlewick.example/puddlewick/protocol/types"

// forEachExtension appends each valid next block in turn and calls visit, until visit returns false.
func (t *tree) forEachExtension(visit func() bool) {
	last := t.blocks[t.blockCount].getPosition()
	t.blockCount++
	defer func() { t.blockCount-- }()
	for slot := max(last.GetSlot(), 1); slot <= last.GetSlot()+1; slot++ {
		for parent := range t.blockCount {
			for view := range max(t.bounds.ViewCount, 1) {
				position, isValid := t.findChildPosition(parent, slot, view)
				isInOrder := position.IsAfter(last) || position == last && t.bounds.HasEquivocation
				if isValid && isInOrder && !t.visitCertificates(position, parent, visit) {
					return
				}
			}
		}
	}
}

// findChildPosition is STF-HEADER-2 without the segment limit, which only removes trees.
func (t *tree) findChildPosition(parent int, slot, view uint64) (position types.Position, isValid bool) {
	parentPosition := t.blocks[parent].getPosition()
	switch {
	case slot < t.blocks[parent].upgradeSlot:
		return types.NewPlainPosition(slot), view == 0 && slot > parentPosition.GetSlot()
	case slot == parentPosition.GetSlot() && view == parentPosition.GetView():
		position = parentPosition.GetSuccessor()
	default:
		position = types.NewSegmentPosition(slot, view, 1)
	}
	return position, position.IsAfter(parentPosition)
}

func (t *tree) visitCertificates(position types.Position, parent int, visit func() bool) bool {
	for certified := none; certified < t.blockCount; certified++ {
		if certified != parent && !position.IsInitial() { // STF-SEGMENT-1
			continue
		}
		if certified != none && !t.isCertificateValid(position, parent, certified) {
			continue
		}
		if !t.visitBlock(position, parent, certified, false, visit) {
			return false
		}
		if t.canPromote(parent, certified) && !t.visitBlock(position, parent, certified, true, visit) {
			return false
		}
	}
	return true
}

// isCertificateValid is STF-CERT-1 to STF-CERT-3 without the age limit, which only removes trees.
func (t *tree) isCertificateValid(position types.Position, parent, certified int) bool {
	parentBlock, certifiedPosition := &t.blocks[parent], t.blocks[certified].getPosition()
	if !parentBlock.getSource().IsBefore(certifiedPosition) || !certifiedPosition.IsBefore(position) || t.blocks[certified].sets != parentBlock.sets {
		return false
	}
	switch t.bounds.Mutation {
	case CertificateInNonDescendant:
		return true
	case CertificateMatchedBySlot:
		return t.hasAncestorInSlot(parent, certified)
	default:
		return t.findAncestor(parent, getSlotEnd(certifiedPosition)) == certified
	}
}

// canPromote reports whether the certificate promotes the pending set if it contains a finality proof (STF-CERT-8).
func (t *tree) canPromote(parent, certified int) bool {
	if certified == none || t.blocks[parent].sets.pending == none {
		return false
	}
	horizon := t.getBoundary(t.blocks[certified].getSource())
	switch t.bounds.Mutation {
	case PromotionOnAnyProof:
		return true
	case PromotionOnJustification:
		horizon = t.getBoundary(t.blocks[certified].getPosition())
	case PromotionComparedBySlot:
		horizon = getSlotEnd(horizon)
	}
	return !horizon.IsBefore(t.blocks[parent].pendingPosition)
}

// visitBlock writes the newest block and calls visit without a change and with each possible one.
func (t *tree) visitBlock(position types.Position, parent, certified int, isPromoting bool, visit func() bool) bool {
	b := t.writeBlock(position, parent, certified, isPromoting)
	if !t.visitSetChanges(b, visit) {
		return false
	}
	if position.IsSegment() || b.upgradeSlot != t.bounds.UpgradeSlot {
		return true
	}
	b = t.writeBlock(position, parent, certified, isPromoting)
	b.upgradeSlot += t.bounds.SlotsPerCheckpoint
	return t.visitSetChanges(b, visit)
}

// visitSetChanges allows a change in any segment, since STF-REMOVE-1 runs in each.
func (t *tree) visitSetChanges(b *block, visit func() bool) bool {
	if !visit() {
		return false
	}
	if b.sets.pending != none { // One change is pending at a time (GOV-SET-2).
		return true
	}
	// Sets are introduced in index order, and any earlier one may return. GOV-SET-7 only removes behaviours.
	usedSetCount := b.usedSetCount
	for pending := range min(usedSetCount+1, len(t.bounds.Sets)) {
		if pending == b.sets.active {
			continue
		}
		b.sets.pending, b.pendingPosition, b.usedSetCount = pending, b.getPosition(), max(usedSetCount, pending+1)
		if !visit() {
			return false
		}
	}
	return true
}

// writeBlock derives the newest block's state from its parent's (STF-SLOT-1, STF-CERT-7, STF-CERT-8).
func (t *tree) writeBlock(position types.Position, parent, certified int, isPromoting bool) *block {
	b, previous, parentBlock := &t.blocks[t.blockCount], &t.blocks[t.blockCount-1], &t.blocks[parent]
	b.parent, b.certified, b.ancestors = parent, certified, parentBlock.ancestors|1<<t.blockCount
	b.justified, b.sets, b.pendingPosition, b.upgradeSlot = parentBlock.justified, parentBlock.sets, parentBlock.pendingPosition, parentBlock.upgradeSlot
	b.requiredCertificates, b.requiredProofs, b.usedSetCount = previous.requiredCertificates, previous.requiredProofs, previous.usedSetCount
	b.view.Rank = types.Rank{JustifiedPosition: parentBlock.getSource(), Height: parentBlock.view.Rank.Height + 1, Position: position}
	b.view.ParentRoot = parentBlock.view.Root
	copy(b.recentRoots[:], parentBlock.recentRoots[:parentBlock.getSlot()])
	for earlierSlot := parentBlock.getSlot(); earlierSlot < position.GetSlot(); earlierSlot++ {
		b.recentRoots[earlierSlot] = parentBlock.view.Root
	}
	if certified != none {
		b.view.Rank.JustifiedPosition = t.blocks[certified].getPosition()
		boundary := t.getBoundary(b.getSource())
		if t.bounds.Mutation == CheckpointInBoundarySlot {
			boundary = getSlotEnd(boundary)
		}
		b.justified = t.findAncestor(parent, boundary)
		b.requiredCertificates |= 1 << certified
	}
	if isPromoting {
		b.sets, b.pendingPosition = sets{number: b.sets.number + 1, active: b.sets.pending, pending: none}, types.Position{}
		if t.bounds.Mutation != PromotionOnJustification {
			b.requiredProofs |= 1 << certified
		}
	}
	return b
}
