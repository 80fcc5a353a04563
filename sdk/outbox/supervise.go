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

// supervisor finds the queues that no event will advance.
type supervisor struct {
	*environment
	payments   *paymentTable
	gate       *sendGate
	scheduler  *scheduler
	session    *nodeSession
	sequencer  *sequencer
	head       *headReader
	answers    *answerHandler
	deliveries *deliveryTracker
}

// superviseQueues handles, twice a slot, what no event announces: a node that has lost its disk,
// a rotated key, and blocked queues when no block comes.
func (s *supervisor) superviseQueues() {
	defer s.nodes.SetBacklog(false)
	lastSequences := make([]uint64, 2*overdueSlots) // Of the latest iterations, oldest first.
	for sdk.Sleep(s.ctx, s.slotDuration/2) == nil {
		var overdue []batchItem
		var node *sdk.Client
		err := s.updateState(s.ctx, func() {
			s.deliveries.checkFailures()
			s.session.checkRecovery()
			s.sequencer.evictIdleSigners(maxIdleSigners)
			s.nodes.SetBacklog(!s.payments.isIncludedThrough(lastSequences[0]))
			lastSequences = append(lastSequences[1:], s.payments.lastSequence)
			s.scheduler.unblockQueues()
			overdue, node = s.listOverdue(), s.session.node
		})
		if err == nil && len(overdue) > 0 {
			err = s.queryStatuses(s.ctx, node, overdue)
		}
		if err != nil && s.ctx.Err() == nil {
			s.warnings.addRetry(err)
		}
	}
}

// listOverdue returns the oldest pending transfer of each sender that has waited too long. In a backlog, the interval doubles with each query.
func (s *supervisor) listOverdue() (overdue []batchItem) {
	hasReconnected := s.head.hasReconnected.Swap(false)
	for _, q := range s.payments.queues {
		if hasReconnected { // The node may have restarted without its disk.
			q.queryCount = 0
		}
		interval := overdueSlots * s.slotDuration << min(q.queryCount, maxBackoffShift)
		if q.heldCount > q.includedCount && time.Since(q.heldAt) > interval && len(overdue) < maxOverdueQueries {
			q.queryCount++
			q.heldAt = time.Now()
			oldest := q.pending[q.includedCount]
			overdue = append(overdue, batchItem{queue: q, transfer: oldest, uetr: oldest.getPayment().UETR})
		}
	}
	return overdue
}

func (s *supervisor) queryStatuses(ctx context.Context, node *sdk.Client, items []batchItem) error {
	ids := make([]types.TransferID, len(items))
	for index, item := range items {
		ids[index] = item.transfer.id
	}
	requestTime := time.Now()
	answers, err := sdk.Call(ctx, s.nodes, func(client *sdk.Client) ([]sdk.TransferStatus, error) {
		if client != node {
			return nil, nil // The new node gets every transfer anyway.
		}
		return client.GetTransferStatuses(ctx, ids)
	})
	if len(answers) == 0 {
		return err
	}
	s.reportExchange(Exchange{Client: node, RequestTime: requestTime, Answers: answers}, items)
	return s.updateState(ctx, func() {
		for itemIndex, item := range items {
			q, answer := item.queue, &answers[itemIndex]
			index := q.findIndex(item.transfer)
			switch {
			case index < 0 || s.session.node != node:
			case isAcknowledgement(answer, item.transfer):
				s.answers.applyAcknowledgement(q, index, answer)
			case answer.Code == sdk.ErrTransferNotFound:
				s.gate.resetGate(q)
				s.scheduler.rewindQueue(q, q.includedCount)
			default:
				s.answers.applyRefusal(q, index, answer)
			}
		}
	})
}
