package checker

import (
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// transfer is what the history says about one submitted transfer.
type transfer struct {
	recording.Submission
	// height is that of the finalized block that includes it, or 0.
	height int
	result uint8
	// firstNode is the first node that acknowledged it, and lastNode the latest, at heldMs. Both start as -1.
	firstNode, lastNode int
	heldMs              int64
	// acknowledgedMs is when firstNode answered.
	acknowledgedMs int64
	// finalMs is when the bank had proved the result. In a recording of a release that marked no proofs, it is when a node first gave it.
	finalMs  int64
	isProved bool
	// includedMs is set by findInclusionTimes.
	includedMs int64
}

func (a *audit) readSubmissions() {
	a.transferIndex = map[types.TransferID]int{}
	for submission, err := range a.Submissions {
		if err != nil {
			a.addViolation(Recording, "%v", err)
			break
		}
		if index, ok := a.transferIndex[submission.ID]; ok {
			if submission.Row != 0 && a.transfers[index].Submission == submission {
				a.repeatedSubmissionCount++
				continue
			}
			a.addViolation(Transfers, "two rows have the same id=%s, expected separate transfers", submission.ID)
		}
		a.transferIndex[submission.ID] = len(a.transfers)
		a.transfers = append(a.transfers, transfer{Submission: submission, firstNode: -1, lastNode: -1, acknowledgedMs: never, finalMs: never})
	}
	if rowCount := len(a.transfers) - a.findReplacements(); rowCount != a.Manifest.RowCount {
		a.addViolation(Recording, "submission_count=%d, expected row_count=%d", rowCount, a.Manifest.RowCount)
	}
}

// recordInclusions matches the transfers of the next finalized block with the submissions.
func (a *audit) recordInclusions(block *types.SignedBlock) {
	for transferIndex, signed := range block.Body.Transfers {
		id := signed.Transfer.ID()
		index, ok := a.transferIndex[id]
		if !ok {
			if !a.Manifest.IsExternal {
				a.addViolation(Transfers, "finalized block slot=%d includes id=%s, which no bank submitted", block.Header.Position.GetSlot(), id)
			}
			continue
		}
		submitted := &a.transfers[index]
		if submitted.height != 0 || submitted.Recipient != signed.Transfer.Recipient || submitted.Amount != signed.Transfer.Amount {
			a.addViolation(Transfers, "finalized block slot=%d includes id=%s with recipient=%d amount=%d, expected one inclusion with recipient=%d amount=%d",
				block.Header.Position.GetSlot(), id, signed.Transfer.Recipient, signed.Transfer.Amount, submitted.Recipient, submitted.Amount)
		}
		submitted.height, submitted.result = len(a.finalized), block.Body.Results[transferIndex]
	}
}

// checkAnswers tests every answer to a bank against the finalized chain, and that every transfer got a final one.
func (a *audit) checkAnswers() {
	answerCount := 0
	for answer, err := range a.Answers {
		if err != nil {
			a.addViolation(Recording, "%v", err)
			break
		}
		answerCount++
		index, ok := a.transferIndex[answer.ID]
		if !ok || answer.Node < 0 || answer.Node >= len(a.Manifest.Nodes) {
			a.addViolation(Recording, "the answer of node=%d for id=%s has no submission or no such node", answer.Node, answer.ID)
			continue
		}
		a.countObservation(Transfers)
		a.checkAnswer(&a.transfers[index], answer)
	}
	if answerCount != a.Manifest.AnswerCount {
		a.addViolation(Recording, "answer_count=%d, expected %d", answerCount, a.Manifest.AnswerCount)
	}
	for _, problem := range a.Manifest.BankProblems {
		a.addViolation(Transfers, "the load generator reports: %s", problem)
	}
	a.checkRepeatedSubmissions()
	a.removeReplacedTransfers()
	counts := &a.result.Transfers
	counts.Submitted = len(a.transfers)
	a.markExercised(Transfers, counts.Submitted > 0)
	// Every recording that numbers its rows also marks proofs.
	recordsProofs := slices.ContainsFunc(a.transfers, func(submitted transfer) bool { return submitted.isProved || submitted.Row != 0 })
	for index := range a.transfers {
		switch submitted := &a.transfers[index]; {
		case submitted.finalMs == never, recordsProofs && !submitted.isProved:
			submitted.finalMs = never
			counts.Unresolved++
			a.addViolation(Transfers, "id=%s, due at time_ms=%d, has no final result: last acknowledged by node=%d, on the finalized chain=%t",
				submitted.ID, submitted.IntendedMs, submitted.lastNode, submitted.height > 0)
		case types.IsIgnored(submitted.result): // Each row has its own reference, and each member one writer.
			counts.Unresolved++
			a.addViolation(Transfers, "id=%s has result=%d, expected the ledger to decide its payment (STF-LEDGER-2)", submitted.ID, submitted.result)
		case submitted.result == types.ResultSettled:
			counts.Settled++
		case submitted.result == types.ResultExpired:
			counts.Expired++
		default:
			counts.Rejected++
		}
	}
}

func (a *audit) checkAnswer(submitted *transfer, answer recording.Answer) {
	// A lying node may answer anything. What its bank then accepts as proved must still be right.
	if !answer.IsProved && a.hasFault(answer.Node, recording.ProcessNode, getRequestTime(answer), answer.TimeMs, recording.LieToBanks) {
		return
	}
	if a.isExpectedConflict(submitted, answer) || a.isRefusedBeforeUpgrade(answer) {
		return
	}
	switch answer.Status {
	case "":
		a.checkRefusal(submitted, answer)
		return
	case "pending", "included":
		if answer.IsFinalized {
			a.addViolation(P5, "%s answers id=%s with status=%s and finalized=true (STATUS-1)", a.describeNode(answer.Node, answer.TimeMs), answer.ID, answer.Status)
		}
		a.checkNotFinalYet(submitted, answer)
		if answer.Status == "included" {
			a.checkInclusion(submitted, answer)
		}
		if answer.IsSubmission {
			submitted.lastNode, submitted.heldMs = answer.Node, answer.TimeMs
		}
	default:
		a.checkFinalAnswer(submitted, answer)
	}
	if submitted.firstNode < 0 {
		submitted.firstNode, submitted.acknowledgedMs = answer.Node, answer.TimeMs
	}
}

func (a *audit) checkFinalAnswer(submitted *transfer, answer recording.Answer) {
	block := a.finalized[submitted.height]
	status, reason := types.DescribeResult(submitted.result)
	if submitted.height == 0 {
		status, reason = "none", ""
	}
	if !answer.IsFinalized || answer.Status != status || answer.Reason != reason ||
		answer.BlockSlot != block.header.Position.GetSlot() || answer.BlockRoot != block.root {
		a.addViolation(Transfers, "%s answers id=%s with status=%s reason=%q finalized=%t block_slot=%d block_root=%s, "+
			"expected status=%s reason=%q block_slot=%d block_root=%s (STATUS-1)",
			a.describeNode(answer.Node, answer.TimeMs), answer.ID, answer.Status, answer.Reason, answer.IsFinalized,
			answer.BlockSlot, answer.BlockRoot, status, reason, block.header.Position.GetSlot(), block.root)
		return
	}
	a.checkFinalityLabel(answer.Node, answer.TimeMs, answer.BlockSlot, submitted.height)
	switch {
	case submitted.isProved:
	case answer.IsProved:
		submitted.finalMs, submitted.isProved = answer.TimeMs, true
	default:
		submitted.finalMs = min(submitted.finalMs, answer.TimeMs)
	}
}

// checkRefusal tests an error code. A bank's transfers are valid and form one chain, so no code that calls one invalid is right.
func (a *audit) checkRefusal(submitted *transfer, answer recording.Answer) {
	switch sdk.Code(answer.Error) {
	case sdk.ErrMalformedTransfer, sdk.ErrAmountOverflow, sdk.ErrBadSignature, sdk.ErrNonceReused,
		sdk.ErrNonceConflict, sdk.ErrWrongPreviousHash, sdk.ErrUnknownSender, sdk.ErrUnknownRecipient:
		a.addViolation(Transfers, "%s refuses the valid transfer id=%s with error=%s", a.describeNode(answer.Node, answer.TimeMs), answer.ID, answer.Error)
	case sdk.ErrTransferNotFound:
		a.checkNotFinalYet(submitted, answer)
		a.checkNotHeld(submitted, answer)
	case sdk.ErrSyncing, sdk.ErrDiverged, sdk.ErrUpgradeRequired:
		if !answer.IsSubmission {
			a.checkNotFinalYet(submitted, answer)
		}
	case sdk.ErrHistoryUnavailable:
		a.checkHistoryUnavailable(submitted, answer)
	}
}
