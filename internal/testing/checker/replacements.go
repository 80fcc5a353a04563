package checker

import (
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// findReplacements returns the number of transfers that are not the first of their row. Once a chain has moved to
// protocol version 3, an outbox replaces each earlier transfer that it must send again by one with a writer.
func (a *audit) findReplacements() (replacementCount int) {
	a.replacedRows, a.forkedSenders = map[uint64][]int{}, map[uint64]bool{}
	firstIndices := make(map[uint64]int, len(a.transfers))
	for index := range a.transfers {
		submitted := &a.transfers[index]
		firstIndex, isRepeated := firstIndices[submitted.Row]
		if !isRepeated || submitted.Row == 0 {
			firstIndices[submitted.Row] = index
			continue
		}
		if first := &a.transfers[firstIndex]; first.ID.Sender() != submitted.ID.Sender() ||
			first.Recipient != submitted.Recipient || first.Amount != submitted.Amount {
			a.addViolation(Transfers, "row=%d was signed as %+v and as %+v, expected the same sender, recipient and amount",
				submitted.Row, first.Submission, submitted.Submission)
		}
		if a.replacedRows[submitted.Row] == nil {
			a.replacedRows[submitted.Row] = []int{firstIndex}
		}
		a.replacedRows[submitted.Row], a.forkedSenders[submitted.ID.Sender()] = append(a.replacedRows[submitted.Row], index), true
		replacementCount++
	}
	return replacementCount
}

// findUpgradeHeight returns the height of the first finalized version 3 block. It returns -1 if there is none, or if the chain began with version 3.
func (a *audit) findUpgradeHeight() int {
	if a.Genesis.GetProtocolVersion() >= types.Version3 {
		return -1
	}
	return slices.IndexFunc(a.finalized, func(block finalizedBlock) bool { return block.header.Position.IsSegment() })
}

// isAfterUpgrade reports whether some node had finalized the first version 3 block of an upgrade by timeMs.
func (a *audit) isAfterUpgrade(timeMs int64) bool {
	height := a.findUpgradeHeight()
	return height >= 0 && a.finalityTimes[height] <= timeMs+maxQueryLagMs
}

// isExpectedConflict reports whether answer says that another chain of a forked sender is in the way.
// Only a transfer that the finalized chain lacks can be superseded.
func (a *audit) isExpectedConflict(submitted *transfer, answer recording.Answer) bool {
	isSuperseded := answer.Reason == sdk.ReasonSuperseded && submitted.height == 0 && !answer.IsProved
	isRefused := slices.Contains([]sdk.Code{sdk.ErrNonceReused, sdk.ErrNonceConflict, sdk.ErrWrongPreviousHash}, sdk.Code(answer.Error))
	return (isSuperseded || isRefused) && a.forkedSenders[submitted.ID.Sender()] && a.isAfterUpgrade(answer.TimeMs)
}

// isRefusedBeforeUpgrade reports whether answer is unknown_sender from a node that had not finalized
// a version 3 block while another had. Such a node reads a writer as part of the sender (SIGN-WORDS-1).
func (a *audit) isRefusedBeforeUpgrade(answer recording.Answer) bool {
	if sdk.Code(answer.Error) != sdk.ErrUnknownSender || !a.isAfterUpgrade(answer.TimeMs) {
		return false
	}
	claim, hasClaim := a.getPrecedingClaim(answer.Node, getRequestTime(answer), answer.TimeMs)
	return !hasClaim || claim.height < a.findUpgradeHeight()
}

// checkRepeatedSubmissions tests that a row was signed again only in an upgrade.
func (a *audit) checkRepeatedSubmissions() {
	if len(a.replacedRows)+a.repeatedSubmissionCount > 0 && a.findUpgradeHeight() < 0 {
		a.addViolation(Transfers, "replaced_row_count=%d repeated_submission_count=%d, expected each row to be signed once without an upgrade to version 3",
			len(a.replacedRows), a.repeatedSubmissionCount)
	}
}

// removeReplacedTransfers keeps one transfer of each row, and tests that the ledger decided no other. It invalidates transferIndex.
func (a *audit) removeReplacedTransfers() {
	isRemoved := map[types.TransferID]bool{}
	for row, indices := range a.replacedRows {
		kept := &a.transfers[indices[0]]
		for _, index := range indices[1:] {
			other := &a.transfers[index]
			if other.isDecided() {
				if kept.isDecided() {
					a.addViolation(Transfers, "row=%d was decided as id=%s and id=%s, expected one final result", row, kept.ID, other.ID)
				}
				kept, other = other, kept
			}
			isRemoved[other.ID] = true
		}
	}
	if len(isRemoved) > 0 {
		a.transfers = slices.DeleteFunc(a.transfers, func(submitted transfer) bool { return isRemoved[submitted.ID] })
	}
	a.transferIndex = nil
}

func (t *transfer) isDecided() bool { return t.height > 0 && !types.IsIgnored(t.result) }
