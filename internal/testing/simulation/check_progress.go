package simulation

import (
	"fmt"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// finalityTimeoutSlots bounds the time from the last fault to the finality of a newer block.
	finalityTimeoutSlots = 40
	// recoveryTimeoutSlots bounds the time until every node, signer and transfer has recovered. It
	// covers a ban of 32 slots that starts with the last fault.
	recoveryTimeoutSlots = 80
	// failoverSlots is the time that a signer has to replace a node (SIGNER-NODES-1).
	failoverSlots = 4
	// memorySlackBytes is growth in a stall that is taken as noise.
	memorySlackBytes = 4096
)

// checkRecovery ends the run once everything has recovered from the faults.
func (w *world) checkRecovery() {
	if w.nowMs <= w.plan.endMs {
		return
	}
	endSlot := uint64(w.chain.Config.SlotAt(w.plan.endMs))
	elapsedSlots := int(w.getSlot()) - int(endSlot)
	hasResumed := w.history.finalized.header.Position.GetSlot() > endSlot
	if hasResumed && w.result.RecoverySlots == 0 {
		w.result.RecoverySlots = elapsedSlots
	}
	var problems []string
	for _, node := range w.nodes {
		if view := node.current.view; view.State != Ready || node.image.finalized.header.Position.GetSlot() <= endSlot {
			problems = append(problems, fmt.Sprintf("%s has state=%d head=%s finalized=%s",
				node.name, view.State, w.history.describeBlock(view.HeadRoot), w.history.describeBlock(view.FinalizedRoot)))
		}
	}
	for groupID, group := range w.history.groups {
		if group.lastVoteSlot <= endSlot || w.history.finalized.hasFinalizeRound() && group.lastFinalizeSlot <= endSlot {
			problems = append(problems, fmt.Sprintf("signer%d has its last block vote in slot=%d and its last finalize vote in slot=%d",
				groupID, group.lastVoteSlot, group.lastFinalizeSlot))
		}
	}
	check := "LIVENESS"
	if len(problems) == 0 {
		check = "HOLD-2"
	}
	w.result.TransferCount = 0
	for _, bank := range w.banks {
		w.result.TransferCount += len(bank.transfers)
		if nonce := bank.getFinalizedNonce(); nonce < len(bank.transfers) {
			problems = append(problems, fmt.Sprintf("account=%d has finalized nonce=%d, expected %d (%s acknowledged %d)",
				bank.node.index, nonce, len(bank.transfers), bank.node.name, bank.acknowledgedCount))
		}
	}
	w.isFinished = len(problems) == 0
	if !w.isFinished && (elapsedSlots >= recoveryTimeoutSlots || !hasResumed && elapsedSlots >= finalityTimeoutSlots) {
		w.reportViolation(check, "%d slots after the last fault: %s", elapsedSlots, strings.Join(problems, "; "))
	}
}

// checkAtSlotEnds calls check at the end of each slot that lies wholly within period.
func (w *world) checkAtSlotEnds(period interval, check func(slot uint64)) {
	for slot := w.chain.Config.SlotAt(period.startMs-1) + 1; w.getSlotStartMs(slot+1) <= period.endMs; slot++ {
		w.scheduleAt(w.getSlotStartMs(slot+1)-1, func() { check(uint64(slot)) })
	}
}

// expectFinalityInEachSlot checks that each of nodes, once started, finalizes a block within each version 2
// slot, except one of the group that a set change added, which has no signer.
func (w *world) expectFinalityInEachSlot(period interval, nodes []*nodeMachine) {
	w.checkAtSlotEnds(period, func(slot uint64) {
		for _, node := range nodes {
			finalized := node.image.finalized
			if finalized == nil {
				continue
			}
			hasSigner := w.chain.GetProposer(&finalized.State.Core, slot) < groupCount
			if hasSigner && finalized.State.Core.GetVersion(slot) >= types.Version2 && finalized.header.Position.GetSlot() < slot {
				w.reportViolation("LATENCY", "%s has finalized=%s at the end of slot=%d, expected that slot's block",
					node.name, w.history.describeBlock(finalized.root), slot)
			}
		}
	})
}

// expectFailover checks that every slot has a block, every group's vote and finality while only one client's nodes are faulty.
func (w *world) expectFailover(period interval, healthyNodes []*nodeMachine) {
	period.startMs += failoverSlots*slotMs + 1
	w.checkAtSlotEnds(period, func(slot uint64) {
		for groupID := range uint64(groupCount) {
			if _, hasVoted := w.history.signedVotes[groupPosition{groupID, w.history.finalized.State.Core.GetInitialPosition(slot)}]; !hasVoted {
				w.reportViolation("SIGNER-NODES-1", "signer%d has no vote for slot=%d, although the nodes of two clients were healthy", groupID, slot)
			}
		}
	})
	w.expectFinalityInEachSlot(period, healthyNodes)
}

// expectBoundedMemory compares each node's memory at the end of a stall with the stall's first half.
// Linear growth doubles the first half's range; half of that range is tolerated.
func (w *world) expectBoundedMemory(stall interval) {
	for _, node := range w.nodes {
		var samples []uint64
		for timeMs := stall.startMs; timeMs < stall.endMs; timeMs += slotMs {
			w.scheduleAt(timeMs, func() {
				if node.current != nil {
					samples = append(samples, node.current.adapter.GetMemoryBytes())
				}
			})
		}
		w.scheduleAt(stall.endMs, func() {
			if len(samples) < w.options.StallSlots {
				return // The node joined during the stall.
			}
			early, late := samples[:len(samples)/2], samples[len(samples)-len(samples)/16-1:]
			if limit := slices.Max(early) + (slices.Max(early)-slices.Min(early))/2 + memorySlackBytes; slices.Min(late) > limit {
				w.reportViolation("NODE-MEMORY-1", "%s uses at least %d bytes at the end of a stall of %d slots, expected at most %d (%d to %d in its first half)",
					node.name, slices.Min(late), len(samples), limit, slices.Min(early), slices.Max(early))
			}
		})
	}
}
