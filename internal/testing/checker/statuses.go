package checker

import (
	"cmp"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

// getRequestTime returns when the bank sent the request for answer. The node evaluated it after
// everything that had arrived by then. Without start_ms, the request is assumed to have taken maxQueryLagMs.
func getRequestTime(answer recording.Answer) int64 {
	return cmp.Or(answer.StartMs, answer.TimeMs-maxQueryLagMs)
}

// checkNotFinalYet tests an answer that STATUS-1 allows only until the node finalizes the transfer.
func (a *audit) checkNotFinalYet(submitted *transfer, answer recording.Answer) {
	claim, ok := a.getPrecedingClaim(answer.Node, getRequestTime(answer), answer.TimeMs)
	if ok && submitted.height > 0 && claim.height >= submitted.height {
		a.addViolation(Transfers, "%s answers id=%s with %s, expected the final result that it had at time_ms=%d (STATUS-1)",
			a.describeNode(answer.Node, answer.TimeMs), answer.ID, cmp.Or(answer.Status, answer.Error), claim.timeMs)
	}
}

// checkInclusion tests the block of an included status. The history has only the header of an
// orphaned block, so it can refute that block only if one of its ancestors has the transfer.
func (a *audit) checkInclusion(submitted *transfer, answer recording.Answer) {
	header, isSigned := a.signedHeaders[answer.BlockRoot]
	if !isSigned || header.Position.GetSlot() != answer.BlockSlot {
		a.addViolation(Transfers, "%s answers id=%s with block_slot=%d block_root=%s, which nobody signed",
			a.describeNode(answer.Node, answer.TimeMs), answer.ID, answer.BlockSlot, answer.BlockRoot)
		return
	}
	including := a.finalized[submitted.height]
	if submitted.height > 0 && answer.BlockRoot == including.root {
		return
	}
	_, isFinalized := a.heightOfRoot[answer.BlockRoot]
	if isFinalized || submitted.height > 0 && a.getAncestor(answer.BlockRoot, including.header.Position) == including.root {
		a.addViolation(Transfers, "%s answers id=%s with block_slot=%d block_root=%s, which does not include it (STATUS-1)",
			a.describeNode(answer.Node, answer.TimeMs), answer.ID, answer.BlockSlot, answer.BlockRoot)
	}
}

// checkNotHeld tests transfer_not_found. A query that was sent before the acknowledgement arrived may have overtaken the submission.
func (a *audit) checkNotHeld(submitted *transfer, answer recording.Answer) {
	isAfterAcknowledgement := submitted.heldMs < getRequestTime(answer) || a.hasStarted(answer.Node, submitted.heldMs, answer.TimeMs)
	if answer.Node == submitted.lastNode && isAfterAcknowledgement &&
		!a.hasLostData(answer.Node, recording.ProcessNode, submitted.heldMs-a.slotMs, answer.TimeMs) {
		a.addViolation(Transfers, "%s has lost id=%s, which it acknowledged at time_ms=%d (HOLD-2)",
			a.describeNode(answer.Node, answer.TimeMs), answer.ID, submitted.heldMs)
	}
}

// checkHistoryUnavailable tests that the node can lack the transfer's block: it has pruned the
// block, or it may have synced from a checkpoint since the block's slot.
func (a *audit) checkHistoryUnavailable(submitted *transfer, answer recording.Answer) {
	if submitted.height == 0 {
		return // checkAnswers reports a transfer without a result.
	}
	blockSlot, retainEpochs := a.finalized[submitted.height].header.Position.GetSlot(), a.Manifest.Nodes[answer.Node].RetainEpochs
	a.checkFinalityLabel(answer.Node, answer.TimeMs, blockSlot, submitted.height)
	pruningSlot := (blockSlot/a.config.SlotsPerEpoch + retainEpochs) * a.config.SlotsPerEpoch
	if retainEpochs > 0 && answer.TimeMs >= a.config.SlotStartMs(pruningSlot) {
		return
	}
	if a.hasFollowedChain(answer.Node, a.config.SlotStartMs(blockSlot), answer.TimeMs) {
		a.addViolation(Transfers, "%s answers id=%s with history_unavailable, expected block_slot=%d in its store with retain_epochs=%d (STATUS-1)",
			a.describeNode(answer.Node, answer.TimeMs), answer.ID, blockSlot, retainEpochs)
	}
}
