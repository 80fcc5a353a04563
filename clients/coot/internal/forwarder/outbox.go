package forwarder

import (
	"slices"
	"unsafe"

	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// maxBatchLength keeps a batch from occupying a slow connection past its slot (FORWARD-3).
	maxBatchLength = 256
	// backupSenderLimit transfers of one sender go to a node that is only a backup.
	backupSenderLimit = 1024
)

// chunk has maxBatchLength consecutive entries of an outbox. A queued batch may alias them, so they never change.
type chunk struct {
	transfers [maxBatchLength]types.SignedTransfer
	// previousIndices has each transfer's index in the outbox of the slot before, or pool.NoIndex.
	previousIndices [maxBatchLength]int32
	// isExcess marks the transfers past backupSenderLimit.
	isExcess [maxBatchLength]bool
}

// outbox has the transfers of one slot, so that a new connection gets everything. The zero value is empty.
type outbox struct {
	chunks []*chunk
	length int
	// The first releasedCount transfers are due on every connection.
	releasedCount int
	senderCounts  map[uint64]int
}

func (o *outbox) countBytes() int { return len(o.chunks) * int(unsafe.Sizeof(chunk{})) }

// addTransfers accepts previousIndices that are nil, or one for each transfer.
func (o *outbox) addTransfers(transfers []types.SignedTransfer, previousIndices []int32) {
	if o.senderCounts == nil {
		o.senderCounts = map[uint64]int{}
	}
	for index := range transfers {
		offset, sender := o.length%maxBatchLength, transfers[index].Transfer.GetSender()
		if offset == 0 {
			o.chunks = append(o.chunks, new(chunk))
		}
		last := o.chunks[len(o.chunks)-1]
		o.senderCounts[sender]++
		last.transfers[offset], last.previousIndices[offset], last.isExcess[offset] = transfers[index], pool.NoIndex, o.senderCounts[sender] > backupSenderLimit
		if previousIndices != nil {
			last.previousIndices[offset] = previousIndices[index]
		}
		o.length++
	}
}

func (o *outbox) getTransfer(index int) *types.SignedTransfer {
	return &o.chunks[index/maxBatchLength].transfers[index%maxBatchLength]
}

// indexRange is the indices start..end-1 of an outbox.
type indexRange struct{ start, end int }

// delivery is what one connection has had of the outboxes of slot and of the slot before (FORWARD-3).
type delivery struct {
	slot uint64
	// isSent has an element for each index of this slot's outbox, and wasSent for each of the previous one. They may be shorter.
	isSent, wasSent []bool
	// Nothing before nextIndex is due, as long as isBackup stays the same.
	nextIndex int
	isBackup  bool
	// batches has the range of each batch that the connection has accepted for slot.
	batches []indexRange
}

// startSlot forgets the batches that the connection has not begun to write.
func (d *delivery) startSlot(slot uint64, connection Connection) {
	previous := *d
	*d = delivery{slot: slot}
	if previous.slot+1 != slot {
		return
	}
	d.wasSent = previous.isSent
	for _, discarded := range previous.batches[min(len(previous.batches), connection.CountBegunBatches(previous.slot)):] {
		clear(d.wasSent[discarded.start:discarded.end])
	}
}

func (d *delivery) isDue(entries *chunk, index int) bool {
	previousIndex := int(entries.previousIndices[index%maxBatchLength])
	isKeptByReceiver := previousIndex != pool.NoIndex && previousIndex < len(d.wasSent) && d.wasSent[previousIndex]
	return !d.isSent[index] && !isKeptByReceiver && (!d.isBackup || !entries.isExcess[index%maxBatchLength])
}

// sendDue sends what is due of the first endIndex transfers, until the connection refuses a batch.
func (d *delivery) sendDue(source *outbox, endIndex int, connection Connection) {
	for d.nextIndex < endIndex {
		entries, offset := source.chunks[d.nextIndex/maxBatchLength], d.nextIndex%maxBatchLength
		sent := indexRange{d.nextIndex, min(endIndex, d.nextIndex-offset+maxBatchLength)}
		transfers := entries.transfers[offset:][:sent.end-sent.start]
		dueIndices := make([]int, 0, maxBatchLength)
		for index := sent.start; index < sent.end; index++ {
			if d.isDue(entries, index) {
				dueIndices = append(dueIndices, index)
			}
		}
		if len(dueIndices) < len(transfers) {
			transfers = make([]types.SignedTransfer, len(dueIndices))
			for position, index := range dueIndices {
				transfers[position] = *source.getTransfer(index)
			}
		}
		if len(transfers) > 0 {
			if !connection.TrySendBatch(&types.TransferBatch{Slot: d.slot, Transfers: slices.Clip(transfers)}) {
				return
			}
			d.batches = append(d.batches, sent)
		}
		for _, index := range dueIndices {
			d.isSent[index] = true
		}
		d.nextIndex = sent.end
	}
}
