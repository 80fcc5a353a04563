package model

import (
	"slices"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// slotFault is what goes wrong in the first slot of a recovery, or 0. Earlier slots need no such list: the trees
// have every proposal, and the histories every vote and lock, that any timeout, poll or lock deadline allows.
type slotFault int

const (
	// silentProposer leaves the slot to a backup (SEGMENT-VIEW-1).
	silentProposer slotFault = iota + 1
	// lateCertificate reaches the builder only after its wait (SEGMENT-PARENT-1).
	lateCertificate
)

// listFailoverStarts returns each fault, and the silent proposer once for each honest backup.
func listFailoverStarts(honestCount int) []recoveryStart {
	starts := []recoveryStart{{}, {fault: lateCertificate}}
	for backup := range honestCount {
		starts = append(starts, recoveryStart{fault: silentProposer, backup: backup})
	}
	return starts
}

// getFailoverSlotLimit returns the number of slots within which a new block must be final. A fault costs at
// most its own slot. A silent proposer costs none, unless a vote is further from the highest certificate
// than its child, or the chain has no certificate to continue from.
func (r *recovery) getFailoverSlotLimit(signers []signerState, view nodeView, start recoveryStart) uint64 {
	isPastChild := func(signer signerState) bool { return !r.isAtMostChild(signer.rule.LastVote, view.certified) }
	if start.fault == lateCertificate || start.fault == silentProposer && (view.certified == 0 || slices.ContainsFunc(signers, isPastChild)) {
		return 2
	}
	return 1
}

// isAtMostChild reports whether vote is for the block at index parent, for a child of it, or earlier.
func (r *recovery) isAtMostChild(vote protection.BlockID, parent int) bool {
	return !vote.Position.IsAfter(r.tree.blocks[parent].getPosition()) || r.tree.blocks[getBlockIndex(vote.Root)].parent == parent
}

// proposeInFaultySlot reports whether the slot gets a block.
func (r *recovery) proposeInFaultySlot(slot uint64, start recoveryStart) bool {
	switch {
	case start.fault == silentProposer:
		return r.proposeViewChange(slot, r.signers[start.backup].rule.LastVote)
	case start.fault == lateCertificate || r.tree.bounds.Mutation == NoParentWait:
		certified := r.view.certified
		r.view.certified = 0
		r.proposeBlock(slot)
		r.view.certified = certified
	default:
		r.proposeBlock(slot)
	}
	return true
}

// proposeViewChange follows step 1 of SEGMENT-VIEW-1. The nodes have converged and no other segment of the
// slot exists, so its poll withholds no vote. CheckPolls covers the contested case.
func (r *recovery) proposeViewChange(slot uint64, lastVote protection.BlockID) bool {
	t, parent := r.tree, r.view.certified
	isEligible := parent != 0 && r.isAtMostChild(lastVote, parent)
	switch t.bounds.Mutation {
	case BackupNeedsVoteForParent:
		isEligible = isEligible && lastVote != (protection.BlockID{}) && t.blocks[getBlockIndex(lastVote.Root)].ancestors.contains(parent)
	case BackupRefusesAfterChild:
		isEligible = isEligible && !lastVote.Position.IsAfter(t.blocks[parent].getPosition())
	}
	if !isEligible {
		return false
	}
	r.appendBlock(types.NewSegmentPosition(slot, 1, 1), parent, parent)
	return true
}
