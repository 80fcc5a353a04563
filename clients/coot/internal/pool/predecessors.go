package pool

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

var errHeadChanged = errors.New("the head changed during the submission")

// heldBatch collects the log entries of one submission, in order.
type heldBatch struct {
	*Pool
	entries []LogEntry
}

func (b *heldBatch) flushEntries() {
	if len(b.entries) > 0 {
		b.log.Append(b.entries)
		b.entries = b.entries[:0]
	}
}

// addSubmission adds an accepted transfer, after those of its predecessors in unfinalized blocks that the log may lack (HOLD-5).
func (b *heldBatch) addSubmission(current *submission, account *state.Account) error {
	transfer := &current.Signed.Transfer
	start := describeSender(b.view.FinalizedState.Accounts.Get(transfer.GetSender())).link
	if tail := b.heldTails[transfer.GetSender()]; tail.nonce > start.nonce && b.isOnChain(transfer.GetSender(), tail, account) {
		start = tail
	}
	end := getAccountLink(account)
	if transfer.Nonce < end.nonce {
		end = getLink(transfer)
	}
	if err := b.addIncluded(transfer.GetSender(), start, end, account); err != nil {
		return err
	}
	if transfer.Nonce >= start.nonce {
		b.heldTails[transfer.GetSender()] = getSuccessorLink(transfer, current.Hash)
	}
	if current.isValid {
		current.Key = *current.checkedKey
	}
	b.entries = append(b.entries, current.LogEntry)
	return nil
}

// isOnChain reports whether tail follows the sender's queue or one of its transfers in the head's chain.
func (p *Pool) isOnChain(sender uint64, tail link, account *state.Account) bool {
	if tail.nonce >= account.Nonce {
		return tail == p.queues.getTail(sender, account) || tail == getAccountLink(account)
	}
	found, err := p.chain.Tree.FindTransfers([]types.TransferID{{Sender: sender, Nonce: tail.nonce}})
	return err == nil && found[0].Block != nil && getLink(&found[0].Signed.Transfer) == tail
}

// addIncluded adds the sender's transfers in the head's chain that lead from next to end.
func (b *heldBatch) addIncluded(sender uint64, next, end link, account *state.Account) error {
	for next.nonce < end.nonce {
		entries, err := b.readIncluded(sender, next.nonce, min(end.nonce-next.nonce, lookupBatchLength), account)
		if err != nil {
			return err
		}
		for index := range entries {
			transfer := &entries[index].Signed.Transfer
			if getLink(transfer) != next {
				return errHeadChanged
			}
			next = getSuccessorLink(transfer, entries[index].Hash)
		}
		if next.nonce == end.nonce && next != end {
			return errHeadChanged
		}
		b.entries = append(b.entries, entries...)
		if len(b.entries) >= maxPartLength {
			b.flushEntries()
		}
	}
	return nil
}

// readIncluded returns consecutive transfers of the head's chain. Those that an earlier key signed have no Key.
func (p *Pool) readIncluded(sender, firstNonce, count uint64, account *state.Account) ([]LogEntry, error) {
	ids, transfers := make([]types.TransferID, count), make([]types.SignedTransfer, count)
	for index := range count {
		ids[index] = types.TransferID{Sender: sender, Nonce: firstNonce + index}
	}
	inclusions, err := p.chain.Tree.FindTransfers(ids)
	if err != nil {
		return nil, fmt.Errorf("read the transfers of sender=%d from nonce=%d: %w", sender, firstNonce, err)
	}
	for index, inclusion := range inclusions {
		if inclusion.Block == nil {
			return nil, errHeadChanged
		}
		transfers[index] = inclusion.Signed
	}
	entries, checks := make([]LogEntry, count), make([]verify.TransferCheck, count)
	for index, hash := range types.HashTransfers(transfers) {
		entries[index] = LogEntry{Signed: transfers[index], Hash: hash, Key: account.PublicKey}
		checks[index] = entries[index].makeCheck(&account.PublicKey)
	}
	for _, index := range p.chain.Processor.FindRefusedTransfers(checks) {
		entries[index].Key = types.EdKey{}
	}
	return entries, nil
}
