package transition

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

func (t *blockTransition) processTransfers() error {
	transfers, results, accounts := t.block.Body.Transfers, t.block.Body.Results, t.state.Accounts
	count := t.core.SlotTransferCount + uint64(len(transfers))
	if limit := t.parentCore.GetBlockLimit(t.Config); count > limit {
		return rule.Errorf("STF-TRANSFER-1", rule.TooManyTransfers, "the slot's transfer count=%d, expected at most %d", count, limit)
	}
	if t.version >= types.Version3 {
		t.core.SlotTransferCount = count
	}
	if len(results) != len(transfers) {
		return rule.Errorf("STF-TRANSFER-2", rule.WrongResultCount, "result count=%d, expected %d", len(results), len(transfers))
	}

	for index, signed := range transfers {
		transfer := signed.Transfer
		senderIndex, _ := transfer.GetAccounts(t.core.Position)
		if senderIndex >= uint64(len(accounts)) {
			return rule.Errorf("STF-TRANSFER-3", rule.UnknownSender, "transfers[%d].sender=%d, expected below %d", index, senderIndex, len(accounts))
		}
		sender := accounts[senderIndex]
		if transfer.Nonce != sender.Nonce {
			return rule.Errorf("STF-TRANSFER-4", rule.WrongNonce, "transfers[%d].nonce=%d, expected %d", index, transfer.Nonce, sender.Nonce)
		}
		if transfer.PreviousHash != sender.PreviousHash {
			return rule.Errorf("STF-TRANSFER-5", rule.WrongPreviousHash, "transfers[%d].previous_hash=%#x, expected %#x",
				index, transfer.PreviousHash, sender.PreviousHash)
		}
		result := t.applyTransfer(transfer)
		if t.isProposal {
			results[index] = result
		}
		if results[index] != result {
			return rule.Errorf("STF-TRANSFER-6", rule.WrongResult, "results[%d]=%d, expected %d", index, results[index], result)
		}
	}

	if t.isProposal || t.isReplay {
		return nil
	}
	invalidIndex := parallel.FindInvalid(len(transfers), func(index int) bool {
		signed := &transfers[index]
		senderIndex, _ := signed.Transfer.GetAccounts(t.core.Position)
		key := accounts[senderIndex].PublicKey
		return !t.refusesKey(key) && types.VerifyEd(key, &signed.Transfer, t.GenesisRoot, signed.Signature)
	})
	return describeInvalidSignature(invalidIndex)
}

// describeInvalidSignature returns the error of STF-TRANSFER-7 for transfers[index], or nil if index is -1.
func describeInvalidSignature(index int) error {
	if index < 0 {
		return nil
	}
	return rule.Errorf("STF-TRANSFER-7", rule.BadTransferSignature, "transfers[%d].signature does not verify under its sender's key", index)
}

// applyTransfer advances the sender's nonce whatever the result, so that a transfer has only one (STF-LEDGER-1).
func (t *blockTransition) applyTransfer(transfer types.Transfer) (result uint8) {
	state := t.state
	senderIndex, recipientIndex := transfer.GetAccounts(t.core.Position)
	sender := t.editAccount(senderIndex)
	sender.Nonce++
	sender.PreviousHash = transfer.ID().NextPreviousHash()
	if t.version >= types.Version3 && transfer.Reference != [16]byte{} {
		if result, isIgnored := t.recordReference(sender.Member, transfer); isIgnored {
			return result
		}
	}
	if t.core.Position.GetSlot() > transfer.ExpirySlot {
		return types.ResultExpired
	}
	if recipientIndex >= uint64(len(state.Accounts)) {
		return types.ResultUnknownRecipient
	}
	recipient := t.editAccount(recipientIndex)
	if !isActiveMember(t.core, sender.Member) || !isActiveMember(t.core, recipient.Member) {
		return types.ResultInactiveMember
	}
	if t.version >= types.Version3 && t.isBlocked(senderIndex, recipientIndex) {
		return types.ResultBlocked
	}
	if transfer.Amount > sender.Balance {
		return types.ResultInsufficientFunds
	}
	sender.Balance -= transfer.Amount
	recipient.Balance += transfer.Amount
	return types.ResultSettled
}

// isBlocked implements STF-LEDGER-3 for two accounts that exist.
func (t *blockTransition) isBlocked(sender, recipient uint64) bool {
	debited, credited := &t.core.Ledgers[t.state.Accounts[sender].Member], &t.core.Ledgers[t.state.Accounts[recipient].Member]
	isDebitBlocked := debited.Suspension&types.SuspendDebits != 0 || slices.Contains(debited.DebitBlocked, sender)
	isCreditBlocked := credited.Suspension&types.SuspendCredits != 0 || slices.Contains(credited.CreditBlocked, recipient)
	return isDebitBlocked || isCreditBlocked
}
