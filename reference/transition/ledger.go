package transition

import (
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

func (t *blockTransition) processTransfers() error {
	transfers, results, accounts := t.block.Body.Transfers, t.block.Body.Results, t.state.Accounts
	if limit := t.parentCore.GetBlockLimit(t.Config); uint64(len(transfers)) > limit {
		return rule.Errorf("STF-TRANSFER-1", rule.TooManyTransfers, "transfer count=%d, expected at most %d", len(transfers), limit)
	}
	if len(results) != len(transfers) {
		return rule.Errorf("STF-TRANSFER-2", rule.WrongResultCount, "result count=%d, expected %d", len(results), len(transfers))
	}

	for index, signed := range transfers {
		transfer := signed.Transfer
		if transfer.Sender >= uint64(len(accounts)) {
			return rule.Errorf("STF-TRANSFER-3", rule.UnknownSender, "transfers[%d].sender=%d, expected below %d", index, transfer.Sender, len(accounts))
		}
		sender := accounts[transfer.Sender]
		if transfer.Nonce != sender.Nonce {
			return rule.Errorf("STF-TRANSFER-4", rule.WrongNonce, "transfers[%d].nonce=%d, expected %d", index, transfer.Nonce, sender.Nonce)
		}
		if transfer.PreviousHash != sender.PreviousHash {
			return rule.Errorf("STF-TRANSFER-5", rule.WrongPreviousHash, "transfers[%d].previous_hash=%#x, expected %#x", index, transfer.PreviousHash, sender.PreviousHash)
		}
		result := applyTransfer(t.state, transfer)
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
		key := accounts[signed.Transfer.Sender].PublicKey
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
func applyTransfer(state *types.State, transfer types.Transfer) (result uint8) {
	sender := &state.Accounts[transfer.Sender]
	sender.Nonce++
	sender.PreviousHash = transfer.ID().NextPreviousHash()
	if state.Core.Position.Unreviewed() > transfer.ExpirySlot {
		return types.ResultExpired
	}
	if transfer.Recipient >= uint64(len(state.Accounts)) {
		return types.ResultUnknownRecipient
	}
	recipient := &state.Accounts[transfer.Recipient]
	if !isActiveMember(&state.Core, sender.Member) || !isActiveMember(&state.Core, recipient.Member) {
		return types.ResultInactiveMember
	}
	if transfer.Amount > sender.Balance {
		return types.ResultInsufficientFunds
	}
	sender.Balance -= transfer.Amount
	recipient.Balance += transfer.Amount
	return types.ResultSettled
}
