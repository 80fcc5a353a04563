package differential

import (
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/transition"
)

func getPosition(block snapshot) types.Position { return block.Block.Header.Position }

// chooseInterval returns a valid segment interval, usually one that gives a slot only a few segments.
func (g *generator) chooseInterval(config types.Config) uint64 {
	return config.SlotDurationMs / sample.Choose[uint64](g.Random, 1, 2, 2, 3, 3, 4, 6, 31, 100)
}

// chooseSlot returns a later slot for a child of parent. It often skips to the last slots before an upgrade.
func (n *network) chooseSlot(parent snapshot) uint64 {
	upgradeSlot, slot := parent.State.Core.UpgradeSlot, getPosition(parent).GetSlot()
	if upgradeSlot > slot+3 && upgradeSlot < slot+200 && n.OneIn(2) {
		return upgradeSlot - n.Uint64N(4)
	}
	return slot + n.chooseGap()
}

// choosePosition returns the position of a child of parent, in parent's slot or in laterSlot. It is after parent's, and usually valid.
func (n *network) choosePosition(parent snapshot, laterSlot uint64) types.Position {
	core, current := &parent.State.Core, getPosition(parent)
	segmentLimit, view := core.GetSegmentLimit(n.Config), current.GetView()
	hasRoom := core.SlotSegmentCount < segmentLimit || n.OneIn(8)
	if current.IsSegment() && hasRoom && !n.OneIn(n.slotRate) {
		if view+1 < types.ViewCount && n.OneIn(4) {
			return types.NewSegmentPosition(current.GetSlot(), view+1+n.Uint64N(types.ViewCount-view-1), 1)
		}
		return current.GetSuccessor()
	}
	if core.GetVersion(laterSlot) >= types.Version3 && (segmentLimit > 1 || n.OneIn(4)) && n.OneIn(6) {
		return types.NewSegmentPosition(laterSlot, 1+n.Uint64N(types.ViewCount-1), 1)
	}
	return core.GetInitialPosition(laterSlot)
}

// chooseNearbyPosition returns a position of either form in the slot of position or the next. It is seldom valid.
func (n *network) chooseNearbyPosition(position types.Position) types.Position {
	slot := position.GetSlot() + n.Uint64N(2)
	if n.OneIn(4) {
		return types.NewPlainPosition(slot)
	}
	return types.NewSegmentPosition(slot, n.Uint64N(types.ViewCount), sample.Choose(n.Random, 0, 1, 1, 2, position.GetNumber(), types.MaxSegments))
}

// newCertificates returns a certificate for parent or an earlier block, or none. Few of them are too old.
// An attendance certificate often follows one for a segment that is not its slot's first.
func (n *network) newCertificates(parent snapshot, position types.Position) []types.Certificate {
	target, isParentRequired := parent, !position.IsInitial() && !n.OneIn(12)
	for !isParentRequired && target.Block.Root() != n.GenesisRoot && n.OneIn(10) {
		target = n.getParent(target)
	}
	isUsable := isParentRequired || transition.CheckCertificateContext(parent, position.GetSlot(), target.GetVoteData()) == nil
	if target.Block.Root() == n.GenesisRoot || !isParentRequired && n.OneIn(n.missingCertificateRate) || !isUsable && !n.OneIn(4) {
		return nil
	}
	certificates, attended := []types.Certificate{n.newCertificate(target)}, n.getParent(target)
	mayAttend := getPosition(attended).GetSlot() == getPosition(target).GetSlot() && position.GetSlot() > getPosition(parent).GetSlot()
	if attended.Block.Root() != n.GenesisRoot && (mayAttend && n.OneIn(2) || n.OneIn(60)) {
		certificates = append(certificates, n.newCertificate(attended))
	}
	return certificates
}
