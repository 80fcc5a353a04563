package core

import (
	"encoding/binary"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxSentBatchTransfers keeps a batch from occupying a slow connection past its slot (FORWARD-3, step 3).
const maxSentBatchTransfers = 256

// listIndex maps the fingerprint of each transfer of a list to its last index there. It is immutable.
type listIndex map[uint64]int32

// getFingerprint takes bytes of both halves of the signature. A collision would only delay a transfer by a slot.
func getFingerprint(signed *types.SignedTransfer) uint64 {
	return binary.LittleEndian.Uint64(signed.Signature[:]) ^ binary.LittleEndian.Uint64(signed.Signature[32:])
}

func newListIndex(transfers []types.SignedTransfer) listIndex {
	index := make(listIndex, len(transfers))
	for i := range transfers {
		index[getFingerprint(&transfers[i])] = int32(i)
	}
	return index
}

// previousLists indexes the two lists of the slot before a plan's. All connections share it.
type previousLists struct{ transfers, backupTransfers listIndex }

// Delivery is what one target gets for a slot, in order.
type Delivery struct {
	Slot                  uint64
	IsBackup, IsStreaming bool
	Transfers             []types.SignedTransfer
	// ViewChangeRoot, unless zero, names a view change by the target's group. Nothing from before it counts as sent (SEGMENT-FORWARD-1, step 3).
	ViewChangeRoot types.Root
	previous       previousLists
}

// GetDelivery returns the delivery to one of the plan's targets.
func (p *ForwardPlan) GetDelivery(target ForwardTarget) Delivery {
	transfers := p.lists.transfers
	if target.IsBackup {
		transfers = p.lists.backupTransfers
	} else if target.isStandby {
		transfers = transfers[:p.lists.standbyCount]
	}
	return Delivery{p.Slot, target.IsBackup, p.IsStreaming, transfers, target.viewChangeRoot, p.previous}
}

// listProgress says what a connection has got of one slot's list.
type listProgress struct {
	slot     uint64
	isBackup bool
	// The first passedCount transfers were sent, except those that isLeftOut marks.
	passedCount int
	isLeftOut   []bool
}

// hasSent takes the index of the list's slot.
func (p *listProgress) hasSent(lists previousLists, signed *types.SignedTransfer) bool {
	list := lists.transfers
	if p.isBackup {
		list = lists.backupTransfers
	}
	index, isListed := list[getFingerprint(signed)]
	return isListed && int(index) < p.passedCount && (int(index) >= len(p.isLeftOut) || !p.isLeftOut[index])
}

// DeliveryCursor sends each transfer once on one connection for each slot and view change, and not for two slots in
// a row (FORWARD-3, step 2). Its zero value has sent none.
type DeliveryCursor struct {
	current, previous listProgress
	viewChangeRoot    types.Root
	// lateCount transfers were in the list before the connection began it, so the slot's segments may have included them.
	lateCount int
}

// TakeBatch returns the next transfers of delivery that the connection lacks, and counts them as sent. It returns none
// once the delivery's slot has started.
func (d *DeliveryCursor) TakeBatch(c *Core, delivery Delivery) (batch []types.SignedTransfer) {
	if int64(delivery.Slot) <= c.Chain.GetClockSlot() {
		return nil
	}
	d.followDelivery(&delivery)
	for len(batch) == 0 && d.current.passedCount < len(delivery.Transfers) {
		start := d.current.passedCount
		if start == 0 && delivery.IsStreaming {
			d.lateCount = len(delivery.Transfers)
		}
		d.current.passedCount = min(start+maxSentBatchTransfers, len(delivery.Transfers))
		batch = d.dropRepeated(&delivery, start)
		if start < d.lateCount {
			batch = c.Pool.DropIncluded(batch)
		}
	}
	return batch
}

func (d *DeliveryCursor) followDelivery(delivery *Delivery) {
	started := listProgress{slot: delivery.Slot, isBackup: delivery.IsBackup}
	switch {
	case delivery.ViewChangeRoot != types.Root{} && delivery.ViewChangeRoot != d.viewChangeRoot:
		*d = DeliveryCursor{current: started, viewChangeRoot: delivery.ViewChangeRoot}
	case delivery.Slot == d.current.slot+1:
		d.previous, d.current, d.lateCount = d.current, started, 0
	case delivery.Slot != d.current.slot:
		d.previous, d.current, d.lateCount = listProgress{}, started, 0
	case delivery.IsBackup != d.current.isBackup:
		d.current, d.lateCount = started, 0
	}
}

// dropRepeated returns the passed transfers from start on, without those that were sent for the previous slot. It copies only if it drops one.
func (d *DeliveryCursor) dropRepeated(delivery *Delivery, start int) []types.SignedTransfer {
	current, batch, isCopy := &d.current, delivery.Transfers[start:d.current.passedCount], false
	for index := start; index < current.passedCount && d.previous.passedCount > 0; index++ {
		if signed := &delivery.Transfers[index]; d.previous.hasSent(delivery.previous, signed) {
			current.isLeftOut = append(append(current.isLeftOut, make([]bool, index-len(current.isLeftOut))...), true)
			if !isCopy {
				batch, isCopy = delivery.Transfers[start:index:index], true
			}
		} else if isCopy {
			batch = append(batch, *signed)
		}
	}
	return batch
}
