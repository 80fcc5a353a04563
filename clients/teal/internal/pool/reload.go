package pool

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Reload rebuilds the queues from the log (HOLD-2, HOLD-4).
func (p *Pool) Reload(head *state.State) error {
	p.queues, p.hasOverflow, p.headHeight = map[uint64]*queue{}, false, head.Core.Height
	p.count, p.loadedCount, p.memberCounts, p.memberLoadedCounts = 0, 0, [types.MaxMembers]int{}, [types.MaxMembers]int{}
	p.detached, p.unplanned = detachments{}, nil
	p.updateLimits(head)
	p.generation++
	p.ResendAll()
	if err := p.enqueueFromLog(head, func(types.SenderNonce) bool { return true }); err != nil {
		return err
	}
	return p.fillWindow(head, p.getWindow())
}

// enqueueFromLog queues the selected held transfers that head has not passed, and adds those that it
// cannot queue to the detached ones. It reads the log in batches, and again while a transfer that came
// before its predecessor may have become usable.
func (p *Pool) enqueueFromLog(head *state.State, isSelected func(types.SenderNonce) bool) error {
	var batch []heldlog.Record
	for {
		unqueued, batchCount, startCount := newDetachmentScan(), 1, p.count
		err := p.scanPending(head, func(record *heldlog.Record) {
			switch senderNonce := record.GetTransfer().GetSenderNonce(); {
			case p.hasOverflow || !isSelected(senderNonce):
			case !p.isWithinOneBatch(head, senderNonce):
				unqueued.addRecord(head, record)
			default:
				batch = append(batch, *record)
				if len(batch) == reloadBatchRecords {
					p.extendQueues(head, batch, unqueued)
					batch, batchCount = batch[:0], batchCount+1
				}
			}
		})
		if err != nil {
			return err
		}
		p.extendQueues(head, batch, unqueued)
		batch = batch[:0]
		if batchCount == 1 || len(unqueued.detachments) == 0 || p.hasOverflow || p.count == startCount {
			for sender, detached := range unqueued.detachments {
				detached.staleCount = max(0, detached.staleCount-p.detached[sender].staleCount) // Some were counted before.
				p.detached.mergeDetachment(sender, detached)
			}
			return nil
		}
		if len(unqueued.detachments) < maxDetachedSenders {
			isSelected = func(senderNonce types.SenderNonce) bool {
				detached, found := unqueued.detachments[senderNonce.Sender]
				return found && senderNonce.Nonce >= detached.minNonce
			}
		}
	}
}

// isWithinOneBatch reports whether one batch of the log can extend a sender's queue to senderNonce.
func (p *Pool) isWithinOneBatch(head *state.State, senderNonce types.SenderNonce) bool {
	account := head.GetAccount(senderNonce.Sender)
	if account == nil {
		return false
	}
	nonce, _ := p.getExpected(senderNonce.Sender, account)
	return senderNonce.Nonce < nonce+reloadBatchRecords
}

// predecessorKey is what a transfer needs of its predecessor.
type predecessorKey struct {
	senderNonce  types.SenderNonce
	previousHash [8]byte
}

func getPredecessorKey(transfer *types.TransferRecord) predecessorKey {
	return predecessorKey{transfer.GetSenderNonce(), transfer.GetPreviousHash()}
}

// getSuccessorKey returns the predecessorKey of the transfers that continue a transfer.
func getSuccessorKey(senderNonce types.SenderNonce, hash types.Root) predecessorKey {
	return predecessorKey{types.SenderNonce{Sender: senderNonce.Sender, Nonce: senderNonce.Nonce + 1}, [8]byte(hash[:])}
}

// extendQueues appends to each queue the longest chain in records that continues it, and adds the
// other records to unqueued.
func (p *Pool) extendQueues(head *state.State, records []heldlog.Record, unqueued detachmentScan) {
	batch := verifyRecords(p.network, head, records)
	indices := batch.listValid()
	slices.SortStableFunc(indices, func(a, b int) int {
		return cmp.Compare(batch.transfers.Get(a).GetNonce(), batch.transfers.Get(b).GetNonce())
	})
	type chainStart struct{ index, length int }
	longest := make(map[predecessorKey]chainStart, len(indices))
	for _, index := range slices.Backward(indices) {
		transfer := batch.transfers.Get(index)
		if length := 1 + longest[getSuccessorKey(transfer.GetSenderNonce(),
			batch.hashes[index])].length; length >= longest[getPredecessorKey(transfer)].length {
			longest[getPredecessorKey(transfer)] = chainStart{index, length}
		}
	}
	for _, index := range indices {
		transfer := batch.transfers.Get(index)
		account := head.GetAccount(transfer.GetSender())
		nonce, previousHash := p.getExpected(transfer.GetSender(), account)
		if transfer.GetNonce() != nonce || transfer.GetPreviousHash() != previousHash || longest[getPredecessorKey(transfer)].index != index {
			continue
		}
		p.hasOverflow = p.count >= p.limit
		if p.hasOverflow {
			return
		}
		p.enqueueTransfer(account, transfer, batch.hashes[index], false)
	}
	for index, hash := range batch.hashes {
		if senderNonce := batch.transfers.Get(index).GetSenderNonce(); !p.isQueued(senderNonce, hash) {
			unqueued.addRecord(head, &records[index])
		}
	}
}
