package simulation

import (
	"fmt"
	"slices"
	"strings"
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
	hasResumed := w.history.finalized.header.Slot > endSlot
	if hasResumed && w.result.RecoverySlots == 0 {
		w.result.RecoverySlots = elapsedSlots
	}
	var problems []string
	for _, node := range w.nodes {
		if view := node.current.view; view.State != Ready || node.image.finalized.header.Slot <= endSlot {
			problems = append(problems, fmt.Sprintf("%s has state=%d head=%s finalized=%s", node.name, view.State, w.history.describe(view.HeadRoot), w.history.describe(view.FinalizedRoot)))
		}
	}
	for groupID, vote := range w.history.lastVotes {
		if vote.Slot <= endSlot {
			problems = append(problems, fmt.Sprintf("signer%d last voted in slot=%d", groupID, vote.Slot))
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
	if w.isFinished = len(problems) == 0; !w.isFinished && (elapsedSlots >= recoveryTimeoutSlots || !hasResumed && elapsedSlots >= finalityTimeoutSlots) {
		w.fail(check, "%d slots after the last fault: %s", elapsedSlots, strings.Join(problems, "; "))
	}
}

// expectFailover checks that every slot has a block and every group's vote while only one client's nodes are faulty.
func (w *world) expectFailover(period interval) {
	w.scheduleAt(period.endMs, func() {
		for slot := w.chain.Config.SlotAt(period.startMs) + failoverSlots + 1; slot < w.getSlot(); slot++ {
			for groupID := range uint64(groupCount) {
				if _, hasVoted := w.history.signedVotes[groupSlot{groupID, uint64(slot)}]; !hasVoted {
					w.fail("SIGNER-NODES-1", "signer%d has no vote for slot=%d, although the nodes of two clients were healthy", groupID, slot)
				}
			}
		}
	})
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
				w.fail("NODE-MEMORY-1", "%s uses at least %d bytes at the end of a stall of %d slots, expected at most %d (%d to %d in its first half)",
					node.name, slices.Min(late), len(samples), limit, slices.Min(early), slices.Max(early))
			}
		})
	}
}
