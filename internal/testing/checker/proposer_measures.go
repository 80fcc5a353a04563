package checker

import (
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// measureCorrectBlockShare is measureBlockShare over only the slots whose proposer is a correct group.
// A backup's block does not count, since it would hide the loss of that group's own.
func (a *audit) measureCorrectBlockShare(w window) float64 {
	correctGroups, blockSlots := a.getCorrectGroups(), a.getBestChainSlots()
	var blockCount, slotCount float64
	for slot := w.fromSlot; slot <= w.toSlot; slot++ {
		if !correctGroups[a.getProposer(slot)] {
			continue
		}
		slotCount++
		if blockSlots[slot] {
			blockCount++
		}
	}
	return blockCount / slotCount
}

// getCorrectGroups returns the ids of the groups, other than those of joiners, for which no fault
// of the run applied to their signer or to one of its member's nodes. A slow signer is correct, and so is
// a node that cannot be dialled.
func (a *audit) getCorrectGroups() map[uint64]bool {
	groupIDs := map[uint64]bool{}
	for groupID, node := range a.getGroupNodes() {
		nodes := append([]int{node}, a.Manifest.Nodes[node].SignerNodes...)
		isFaulty := slices.ContainsFunc(a.Manifest.Faults, func(fault recording.Fault) bool {
			isBenign := fault.Action == recording.DelayVotes || fault.Action == recording.RefuseInbound
			return !isBenign && slices.ContainsFunc(nodes, func(node int) bool { return slices.Contains(fault.Nodes, node) })
		})
		if !isFaulty && !a.Manifest.Nodes[node].IsJoiner {
			groupIDs[groupID] = true
		}
	}
	return groupIDs
}

// countSkippedCorrectGroups counts the correct groups that the schedule skipped (SET-3).
func (a *audit) countSkippedCorrectGroups(w window) (count float64) {
	for groupID := range a.getCorrectGroups() {
		isSkipped := slices.ContainsFunc(a.finalized, func(block finalizedBlock) bool {
			return w.containsSlot(block.header.Position.GetSlot()) && groupID < uint64(len(block.missed)) && block.missed[groupID] >= types.MaxMissed
		})
		if isSkipped {
			count++
		}
	}
	return count
}

// measureCorrectMissed returns the most consecutive certificates of finalized blocks that lack one correct group.
func (a *audit) measureCorrectMissed(w window) float64 {
	correctGroups := a.getCorrectGroups()
	var counts []float64
	for _, block := range a.finalized {
		for groupID, count := range block.missed {
			if w.containsSlot(block.header.Position.GetSlot()) && correctGroups[uint64(groupID)] {
				counts = append(counts, float64(count))
			}
		}
	}
	return getQuantile(counts, 1)
}

// measureRecoveredProposerShare returns the share of slots with a signed block, among those of
// proposers whose nodes lied to them before the window. Other faults may keep that block from the chain.
func (a *audit) measureRecoveredProposerShare(w window) float64 {
	nodes := a.getGroupNodes()
	var signedCount, slotCount float64
	for slot := w.fromSlot; slot <= w.toSlot; slot++ {
		groupID := a.getProposer(slot)
		if a.countLyingClients(nodes[groupID], interval{0, w.fromMs}) == 0 {
			continue
		}
		slotCount++
		if slices.ContainsFunc(a.Signatures, func(signature recording.Signature) bool {
			return signature.Header != nil && signature.GetSlot() == slot && signature.GroupID == groupID
		}) {
			signedCount++
		}
	}
	return signedCount / slotCount
}
