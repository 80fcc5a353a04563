package outbox

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// overdueSlots without an inclusion, the outbox asks whether the node still holds a sender's transfers.
const overdueSlots = 2

// maxOverdueQueries senders are asked about in one request.
const maxOverdueQueries = 2048

// superviseChains handles, twice a slot, what no event announces: a node that has lost its disk,
// a rotated key, and blocked chains when no block comes.
func (o *Outbox) superviseChains() {
	defer o.nodes.SetBacklog(false)
	lastSequences := make([]uint64, 2*overdueSlots) // Of the latest iterations, oldest first.
	for sdk.Sleep(o.ctx, o.slotDuration/2) == nil {
		var overdue []batchItem
		var node *sdk.Client
		err := o.update(o.ctx, func() {
			o.checkFailures()
			o.checkRecovery()
			o.nodes.SetBacklog(!o.isIncludedThrough(lastSequences[0]))
			lastSequences = append(lastSequences[1:], o.store.lastSequence)
			o.unblockChains()
			overdue, node = o.listOverdue(), o.node
		})
		if err == nil && len(overdue) > 0 {
			err = o.queryStatuses(o.ctx, node, overdue)
		}
		if err != nil && o.ctx.Err() == nil {
			o.warnings.addRetry(err)
		}
	}
}

func (o *Outbox) checkFailures() {
	for _, c := range o.chains {
		if c.failure != nil {
			for _, d := range o.listDeliveries() {
				d.checkFailures()
			}
			return
		}
	}
}

// listOverdue returns the oldest pending transfer of each sender that has waited too long. In a backlog, the interval doubles with each query.
func (o *Outbox) listOverdue() (overdue []batchItem) {
	hasReconnected := o.hasReconnected.Swap(false)
	for _, c := range o.chains {
		if hasReconnected { // The node may have restarted without its disk.
			c.queryCount = 0
		}
		interval := overdueSlots * o.slotDuration << min(c.queryCount, maxBackoffShift)
		if c.heldCount > c.includedCount && time.Since(c.checkedAt) > interval && len(overdue) < maxOverdueQueries {
			c.queryCount++
			c.checkedAt = time.Now()
			oldest := c.links[c.includedCount]
			overdue = append(overdue, batchItem{chain: c, link: oldest, uetr: oldest.getUETR()})
		}
	}
	return overdue
}

func (o *Outbox) queryStatuses(ctx context.Context, node *sdk.Client, items []batchItem) error {
	ids := make([]types.TransferID, len(items))
	for index, item := range items {
		ids[index] = item.link.id
	}
	requestTime := time.Now()
	answers, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) ([]sdk.TransferStatus, error) {
		if client != node {
			return nil, nil // The new node gets every transfer anyway.
		}
		return client.GetTransferStatuses(ctx, ids)
	})
	if len(answers) == 0 {
		return err
	}
	o.reportExchange(Exchange{Client: node, RequestTime: requestTime, Answers: answers}, items)
	return o.update(ctx, func() {
		for index, item := range items {
			c, answer := item.chain, &answers[index]
			position := c.findPosition(item.link)
			switch {
			case position < 0 || o.node != node:
			case isAcknowledgement(answer, item.link):
				o.applyAcknowledgement(c, position, answer)
			case answer.Code == sdk.ErrTransferNotFound:
				o.resetCheck(c)
				o.rewindChain(c, c.includedCount)
			default:
				o.applyRefusal(c, position, answer)
			}
		}
	})
}
