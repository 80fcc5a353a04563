package transition

import (
	"runtime"

	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// processTransfers checks and applies the transfers, except for their signatures (STF-TRANSFER-1 to STF-TRANSFER-6).
func (e *execution) processTransfers(body *types.BlockBody, hashes []ssz.Hash) error {
	if limit := e.parent.GetSchedule().GetTransferRoom(&e.rules.Config, e.state.Core.Position); len(body.Transfers) > limit {
		return rule.NewError("STF-TRANSFER-1", rule.CodeTooManyTransfers, "transfer count=%d, expected at most %d", len(body.Transfers), limit)
	}
	e.countTransfers(len(body.Transfers))
	if len(body.Results) != len(body.Transfers) {
		return rule.NewError("STF-TRANSFER-2", rule.CodeWrongResultCount, "result count=%d, expected %d", len(body.Results), len(body.Transfers))
	}
	for index := range body.Transfers {
		if index%prefetchLength == 0 {
			e.prefetchAccounts(body.Transfers[index:min(index+prefetchLength, len(body.Transfers))])
		}
		result, err := e.applyTransfer(&body.Transfers[index].Transfer, &hashes[index])
		if err != nil {
			return err
		}
		if result != body.Results[index] {
			return rule.NewError("STF-TRANSFER-6", rule.CodeWrongResult, "results[%d]=%d, expected %d", index, body.Results[index], result)
		}
	}
	return nil
}

func (e *execution) countTransfers(count int) {
	if e.version.HasSegments() {
		e.state.Core.SlotTransferCount += uint64(count)
	}
}

// prefetchLength transfers touch at most 170 KB of pages and nodes, which fit the L2 cache.
const prefetchLength = 128

// prefetchAccounts reads the transfers' accounts in a loop without dependencies, so that the
// processor overlaps the cache misses that applyTransfer and the state root would take one after another.
func (e *execution) prefetchAccounts(transfers []types.SignedTransfer) {
	var sum uint64
	for index := range transfers {
		if sender, recipient := transfers[index].Transfer.GetAccounts(e.version.HasLedgers()); e.state.HasAccount(max(sender, recipient)) {
			sum += e.state.Accounts.GetTail(int(sender)).Member + e.state.Accounts.GetTail(int(recipient)).Member
			sum += uint64(e.state.Accounts.GetKey(int(sender))[0] + e.state.Accounts.GetKey(int(recipient))[0])
		}
	}
	runtime.KeepAlive(sum)
}

// applyTransfer implements STF-TRANSFER-3 to STF-TRANSFER-5 and STF-LEDGER-1. On error, the state is unchanged.
func (e *execution) applyTransfer(transfer *types.Transfer, hash *ssz.Hash) (result uint8, err error) {
	hasLedgers := e.version.HasLedgers()
	senderIndex, recipientIndex := transfer.GetAccounts(hasLedgers)
	if !e.state.HasAccount(senderIndex) {
		return 0, rule.NewError("STF-TRANSFER-3", rule.CodeUnknownSender, "sender=%d, expected below %d", senderIndex, e.state.Accounts.Len())
	}
	sender := e.state.Accounts.GetTail(int(senderIndex))
	switch {
	case transfer.Nonce != sender.Nonce:
		return 0, rule.NewError("STF-TRANSFER-4", rule.CodeWrongNonce, "sender=%d has nonce=%d, expected %d", senderIndex, transfer.Nonce, sender.Nonce)
	case transfer.PreviousHash != sender.PreviousHash:
		return 0, rule.NewError("STF-TRANSFER-5", rule.CodeWrongPreviousHash, "sender=%d has previous_hash=%#x, expected %#x", senderIndex,
			transfer.PreviousHash, sender.PreviousHash)
	}
	sender = e.state.Accounts.EditTail(int(senderIndex))
	sender.Nonce++
	sender.PreviousHash = [8]byte(hash[:])
	if hasLedgers && transfer.Reference != (types.Reference{}) {
		if result, isIgnored := e.checkReference(sender.Member, transfer); isIgnored {
			return result, nil
		}
		e.state.AddReference(sender.Member, types.NewWindowEntry(transfer.Reference, transfer.GetWriter(), e.state.Core.Height))
	}
	if e.slot > transfer.ExpirySlot {
		return types.ResultExpired, nil
	}
	if !e.state.HasAccount(recipientIndex) {
		return types.ResultUnknownRecipient, nil
	}
	switch recipientMember := e.state.Accounts.GetTail(int(recipientIndex)).Member; {
	case !e.state.IsActiveMember(sender.Member) || !e.state.IsActiveMember(recipientMember):
		return types.ResultInactiveMember, nil
	case hasLedgers && (e.state.IsDebitBlocked(sender.Member, senderIndex) || e.state.IsCreditBlocked(recipientMember, recipientIndex)):
		return types.ResultBlocked, nil
	case transfer.Amount > sender.Balance:
		return types.ResultInsufficientFunds, nil
	}
	sender.Balance -= transfer.Amount
	e.state.Accounts.EditTail(int(recipientIndex)).Balance += transfer.Amount
	return types.ResultSettled, nil
}

// checkReference ignores a transfer whose reference is in member's window, or may have left it above
// the height that the signer has searched. The signer knows its own writer's entries (STF-LEDGER-2).
func (e *execution) checkReference(member uint64, transfer *types.Transfer) (result uint8, isIgnored bool) {
	if e.state.HasReference(member, transfer.Reference) {
		return types.ResultDuplicate, true
	}
	ledger := &e.state.Core.Ledgers[member]
	requiredHeight := ledger.EvictedHeight
	if transfer.GetWriter() == ledger.EvictedWriter {
		requiredHeight = ledger.OtherHeight
	}
	return types.ResultUnchecked, transfer.GetCheckedHeight() < requiredHeight
}

// verifyTransfers verifies each transfer's signature under its sender's key in the parent state (STF-TRANSFER-7).
func (e *execution) verifyTransfers(block *types.Block, options Options) error {
	r, parent, transfers := e.rules, e.parent, block.Body.Transfers
	for index := range transfers {
		if sender := transfers[index].Transfer.GetSender(); e.version.RejectsWeakKeys() && edbatch.IsSmallOrderKey(parent.Accounts.GetKey(int(sender))) {
			return rule.NewError("STF-TRANSFER-7", rule.CodeBadTransferSignature, "sender=%d has a weak key", sender)
		}
	}
	var indices []int
	if options.ListUnverified != nil {
		indices = options.ListUnverified(parent, block)
	} else {
		indices = make([]int, len(transfers))
		for i := range indices {
			indices[i] = i
		}
	}
	if !r.VerifyTransfers(parent, block, indices) {
		return rule.NewError("STF-TRANSFER-7", rule.CodeBadTransferSignature, "a signature among the %d transfers of block %s does not verify",
			len(transfers), block.Root)
	}
	return nil
}

// VerifyTransfers reports whether the block's transfers at indices all verify under their senders' keys in s.
func (r *Rules) VerifyTransfers(s *state.State, block *types.Block, indices []int) bool {
	return r.Ed25519.VerifyAll(len(indices), r.newItemGetter(s, block.Body.Transfers, block.GetTransferHashes(), indices))
}
