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
	if err := p.enqueueFromLog(head, func(types.Position) bool { return false }); err != nil {
		return err
	}
	return p.fillWindow(head, p.getWindow())
}

// enqueueFromLog queues the held transfers that head has not passed, except those for which isKept is
// true. It reads the log in parts, and again while a transfer that came before its predecessor may
// have become usable.
func (p *Pool) enqueueFromLog(head *state.State, isKept func(types.Position) bool) error {
	p.generation++
	var part []heldlog.Record
	for {
		p.detached = map[uint64]sequence{}
		partCount, startCount := 1, p.count
		err := p.scanPending(head, func(record *heldlog.Record) {
			transfer := record.GetTransfer()
			account := head.GetAccount(transfer.GetSender())
			if account == nil {
				p.markDetached(transfer.GetSender(), nil)
			} else if !p.hasOverflow && !isKept(transfer.GetPosition()) {
				if part = append(part, *record); len(part) == reloadPartRecords {
					p.extendQueues(head, part)
					part, partCount = part[:0], partCount+1
				}
			}
		})
		if err != nil {
			return err
		}
		p.extendQueues(head, part)
		if part = part[:0]; partCount == 1 || len(p.detached) == 0 || p.hasOverflow || p.count == startCount {
			return nil
		}
	}
}

func (p *Pool) markDetached(sender uint64, account *types.AccountRecord) {
	if len(p.detached) < maxDetachedSenders {
		p.detached[sender] = getSequence(account)
	}
}

// link is what a transfer needs of its predecessor.
type link struct {
	position     types.Position
	previousHash [8]byte
}

func getLink(transfer *types.TransferRecord) link {
	return link{transfer.GetPosition(), transfer.GetPreviousHash()}
}

// getSuccessorLink returns the link of the transfers that continue a transfer.
func getSuccessorLink(position types.Position, hash types.Root) link {
	return link{types.Position{Sender: position.Sender, Nonce: position.Nonce + 1}, [8]byte(hash[:])}
}

// extendQueues appends to each queue the longest chain in records that continues it.
func (p *Pool) extendQueues(head *state.State, records []heldlog.Record) {
	batch := verifyRecords(p.network, head, records)
	indices := batch.listValid()
	slices.SortStableFunc(indices, func(a, b int) int {
		return cmp.Compare(batch.transfers.Get(a).GetNonce(), batch.transfers.Get(b).GetNonce())
	})
	type chainStart struct{ index, length int }
	longest := make(map[link]chainStart, len(indices))
	for _, index := range slices.Backward(indices) {
		transfer := batch.transfers.Get(index)
		if length := 1 + longest[getSuccessorLink(transfer.GetPosition(), batch.hashes[index])].length; length >= longest[getLink(transfer)].length {
			longest[getLink(transfer)] = chainStart{index, length}
		}
	}
	for _, index := range indices {
		transfer := batch.transfers.Get(index)
		account := head.GetAccount(transfer.GetSender())
		nonce, previousHash := p.getExpected(transfer.GetSender(), account)
		if transfer.GetNonce() != nonce || transfer.GetPreviousHash() != previousHash || longest[getLink(transfer)].index != index {
			continue
		}
		if p.hasOverflow = p.count >= p.limit; p.hasOverflow {
			return
		}
		p.enqueue(account, transfer, batch.hashes[index], false)
	}
	for index, hash := range batch.hashes {
		if position := batch.transfers.Get(index).GetPosition(); !p.isQueued(position, hash) {
			p.markDetached(position.Sender, head.GetAccount(position.Sender))
		}
	}
}
