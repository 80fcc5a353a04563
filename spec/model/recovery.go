package model

import (
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxCertificateAge is MAX_CERTIFICATE_AGE, scaled down so that it binds within a small tree.
const maxCertificateAge = 2

// nodeView is what all honest nodes have once they are connected.
type nodeView struct {
	head int
	// certified is the block of the highest certificate, or 0 if there is none.
	certified int
	// hasEpochProof is true if that certificate contains one.
	hasEpochProof bool
}

// recoveryStart describes how the faults end.
type recoveryStart struct {
	emptySlots uint64
	// isRestart is true if every node and signer starts again from its disk.
	isRestart bool
	fault     slotFault
	// backup is the group that continues after a silentProposer.
	backup int
}

// recovery is a synchronous run with honest proposers, in which the Byzantine groups are silent.
// After a slotFault in the first slot, its blocks are initial segments, which are all that a stalled network makes.
type recovery struct {
	signerRules
	quorum    *quorumRule
	signers   []signerState
	histories []history
	view      nodeView
}

func newRecovery(t *tree) *recovery {
	return &recovery{signerRules: signerRules{tree: t}, quorum: newQuorumRule(t.bounds, ""), histories: make([]history, t.bounds.HonestCount)}
}

// runSlots reports whether new blocks get a block proof and an epoch proof before the tree is full,
// and how many slots the block proof took, those of the fence included. It restores the tree.
func (r *recovery) runSlots(signers []signerState, view nodeView, start recoveryStart) (slotCount uint64, hasRecovered bool) {
	t := r.tree
	oldCount := t.blockCount
	defer func() { t.blockCount = oldCount }()
	firstSlot := t.blocks[oldCount].getSlot() + 1 + start.emptySlots
	r.signers, r.view = append(r.signers[:0], signers...), view
	if start.isRestart {
		r.restartAll(firstSlot)
	}
	for slot := firstSlot; t.blockCount < MaxBlocks; slot++ {
		if slot > firstSlot {
			r.proposeBlock(slot)
		} else if !r.proposeInFaultySlot(slot, start) {
			continue
		}
		quorums := r.runVoteRounds()
		if slotCount == 0 && quorums.finalizeVotes.contains(t.blockCount) {
			slotCount = slot + 1 - firstSlot
		}
		if slotCount > 0 && quorums.commits.contains(t.blockCount) && t.blocks[t.blockCount].justified > oldCount {
			return slotCount, true
		}
	}
	return slotCount, false
}

func (r *recovery) restartAll(slot uint64) {
	t := r.tree
	head := &t.blocks[r.view.head]
	if t.bounds.Mutation == CertificateLostInRestart || t.bounds.Mutation == CertifiedBlockLostInRestart && !head.ancestors.contains(r.view.certified) {
		r.view.certified = 0
	}
	certified := types.MaxPosition(head.getSource(), t.blocks[r.view.certified].getPosition())
	if t.bounds.Mutation == FenceLockAtSlotEnd && certified.IsSegment() {
		certified = getSlotEnd(certified)
	}
	fence := protection.ComputeFence(protection.FenceInput{ClockSlot: int64(slot), PeerSlot: int64(slot), CertifiedPosition: certified})
	for group := range r.signers {
		r.signers[group] = r.restartSigner(r.signers[group])
		r.signers[group].rule.Merge(fence)
	}
}

// canInclude reports whether the initial block of this slot and parent may carry the highest certificate.
func (r *recovery) canInclude(slot uint64, parent int) bool {
	t, certified := r.tree, r.view.certified
	isExempt := certified == parent && t.bounds.Mutation != NoParentExemption
	position, _ := t.findChildPosition(parent, slot, 0)
	return t.isCertificateValid(position, parent, certified) && (isExempt || slot-t.blocks[certified].getSlot() <= maxCertificateAge)
}

// proposeBlock follows FC-BUILD-1 and FC-BUILD-2, with a stranded certificate that is already due.
func (r *recovery) proposeBlock(slot uint64) {
	t, parent := r.tree, r.view.head
	head, certified := &t.blocks[parent], &t.blocks[r.view.certified]
	isStranded := certified.getPosition().IsAfter(head.getSource()) && !r.canInclude(slot, parent)
	if t.bounds.Mutation == StrandedComparedBySlot && certified.getSlot() == head.getSource().GetSlot() {
		isStranded = false
	}
	isContinuedByHead := head.getSlot() == slot-1 && head.ancestors.contains(r.view.certified)
	if certified.getSlot() == slot-1 && !isContinuedByHead || isStranded && t.bounds.Mutation != NoStrandedParent {
		parent = r.view.certified
	}
	included := none
	if r.canInclude(slot, parent) {
		included = r.view.certified
	}
	position, _ := t.findChildPosition(parent, slot, 0)
	r.appendBlock(position, parent, included)
}

func (r *recovery) appendBlock(position types.Position, parent, included int) {
	t := r.tree
	t.blockCount++
	t.writeBlock(position, parent, included, r.view.hasEpochProof && t.canPromote(parent, included))
	if t.isOutranked(r.view.head, 1<<t.blockCount) {
		r.view.head = t.blockCount
	}
}

// runVoteRounds offers the newest block to every signer, and reports its certificate if one forms.
func (r *recovery) runVoteRounds() history {
	newest := r.tree.blockCount
	r.quorum.updateSets(r.tree)
	for group := range r.signers {
		r.castVote(&r.signers[group])
		r.histories[group] = r.signers[group].history
	}
	quorums := r.quorum.combineHistories(r.histories)
	if !quorums.votes.contains(newest) {
		return quorums
	}
	r.view.certified, r.view.hasEpochProof = newest, quorums.commits.contains(newest)
	for group := range r.signers {
		r.lockEarly(&r.signers[group], newest)
		r.histories[group] = r.signers[group].history
	}
	return r.quorum.combineHistories(r.histories)
}
