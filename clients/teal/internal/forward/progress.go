package forward

import (
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const noncesPerWord = 32

// nonceSet has one word for each noncesPerWord consecutive nonces of a sender.
type nonceSet map[uint64]uint32

func locateNonce(transfer *types.TransferRecord) (key uint64, bit uint32) {
	return transfer.GetSender()<<32 | uint64(uint32(transfer.GetNonce()/noncesPerWord)), 1 << (transfer.GetNonce() % noncesPerWord)
}

// progress is what one connection has been sent (FORWARD-3 step 2).
type progress struct {
	plan       *pool.Plan
	batchCount int
	// slot and resendNumber are those of the latest delivery.
	slot, resendNumber uint64
	// written has what was sent for slot, and omitted what the receiver still keeps from the slot before or from another plan.
	written, omitted nonceSet
}

func (p *progress) followDelivery(latest *delivery) {
	switch {
	case latest.resendNumber != p.resendNumber || p.written == nil || latest.slot != p.slot && latest.slot != p.slot+1:
		p.written, p.omitted = nonceSet{}, nonceSet{}
	case latest.slot != p.slot:
		p.written, p.omitted = nonceSet{}, p.written
	case latest.plan != p.plan: // A backup has become the proposer, or the reverse.
		for key, bits := range p.written {
			p.omitted[key] |= bits
		}
	}
	if latest.plan != p.plan {
		p.plan, p.batchCount = latest.plan, 0
	}
	p.slot, p.resendNumber = latest.slot, latest.resendNumber
}

// takeBatch returns at most pool.MaxBatchTransfers transfers of latest that the connection must write next, or none.
func (p *progress) takeBatch(latest *delivery) (transfers types.Transfers) {
	p.followDelivery(latest)
	for _, batch := range latest.batches[p.batchCount:] {
		if transfers.Len()+batch.Len() > pool.MaxBatchTransfers {
			break
		}
		p.batchCount++
		if len(p.omitted) > 0 {
			batch = pool.FilterTransfers(batch, func(transfer *types.TransferRecord) bool {
				key, bit := locateNonce(transfer)
				return p.omitted[key]&bit == 0
			})
		}
		if len(transfers) == 0 {
			transfers = batch[:len(batch):len(batch)]
		} else {
			transfers = append(transfers, batch...)
		}
	}
	for index := range transfers.Len() {
		key, bit := locateNonce(transfers.Get(index))
		p.written[key] |= bit
	}
	latest.plan.NoteSent(p.batchCount)
	return transfers
}
