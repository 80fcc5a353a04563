package pool

import (
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// ReleaseFinalized deletes the held transfers whose nonce is finalized (HOLD-2), and marks those
// that are superseded (HOLD-3). Calls must not overlap.
func (p *Pool) ReleaseFinalized() {
	const maxBatchWrites = 4096
	// Updating the queues indexes any logged transfer that conflicts with the chain, so the cursor
	// below sees every transfer that can be superseded.
	var finalized *state.State
	p.runLocked(func(view *chain.View) { finalized = view.FinalizedState })
	p.chain.Store.HeldLog.Release(newNonceGetter(finalized), &p.mutex)
	// Only a new finalized state releases or supersedes a transfer. In a stall, the scan would read the whole backlog in each slot.
	if finalized.Core.Height+1 == p.nextReleaseHeight {
		return
	}
	p.nextReleaseHeight = finalized.Core.Height + 1
	cursor := p.chain.Store.NewHeldCursor()
	defer cursor.Close()
	// superseded holds the continuations that follow a superseded transfer of the current sender.
	superseded := map[continuation]bool{}
	markedSenders := map[uint64]bool{}
	for held := cursor.Seek(types.TransferID{}); held != nil; {
		p.chain.Store.Write(func(batch *store.Batch) {
			for writeCount := 0; held != nil && writeCount < maxBatchWrites; writeCount++ {
				sender, wasMarked := held.Transfer.GetSender(), held.IsSuperseded
				if releaseHeld(batch, held, finalized.GetAccount(sender), superseded) {
					if held.IsSuperseded && !wasMarked {
						markedSenders[sender] = true
					}
					held = cursor.Next()
				} else {
					held = cursor.Seek(types.TransferID{Sender: sender + 1})
				}
				if held != nil && held.Transfer.GetSender() != sender {
					clear(superseded)
				}
			}
		})
	}
	p.runLocked(func(*chain.View) {
		l := p.newLookup()
		defer l.close()
		for sender := range markedSenders {
			if q := p.queues[sender]; q != nil && q.staleCount > 0 {
				p.recountStale(q, l.getCursor(sender))
			}
		}
	})
}

// releaseHeld deletes or marks one transfer. It returns false if the sender's later ones need neither.
func releaseHeld(batch *store.Batch, held *store.Held, account *types.Account, superseded map[continuation]bool) bool {
	current := getTransferContinuation(&held.Transfer)
	switch {
	case account == nil || current.nonce > account.Nonce && len(superseded) == 0:
		return false
	case current.nonce < account.Nonce:
		batch.DeleteHeld(held.GetID())
	case isSuperseded(held, account) || superseded[current]:
		superseded[current.getNext(&held.Hash)] = true
		if !held.IsSuperseded {
			held.IsSuperseded = true
			batch.PutHeld(held)
		}
	}
	return true
}

// isSuperseded also covers a transfer that ReleaseFinalized has not marked yet.
func isSuperseded(held *store.Held, finalized *types.Account) bool {
	return held.IsSuperseded || finalized != nil && held.Transfer.Nonce == finalized.Nonce && held.Transfer.PreviousHash != finalized.PreviousHash
}

func newNonceGetter(finalized *state.State) store.FinalizedNonces {
	return func(sender uint64) uint64 {
		if !finalized.HasAccount(sender) {
			return 0
		}
		return finalized.Accounts.GetTail(int(sender)).Nonce
	}
}

// indexSenders is HeldLog.Index. The caller holds p.mutex.
func (p *Pool) indexSenders(senders ...uint64) (hasCopied bool) {
	return p.chain.Store.HeldLog.Index(senders, newNonceGetter(p.view.FinalizedState))
}
