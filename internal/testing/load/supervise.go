package load

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// overdueSlots after an acknowledgement without an inclusion, a bank asks whether its node still holds the transfer.
	overdueSlots = 3
	// maxLagSlots is how long a bank stays with a node whose head or finality is behind another bank's.
	maxLagSlots = 4
	// maxIdleBlocks may pass without any of a bank's waiting transfers before it tries another node.
	maxIdleBlocks = 8
	// returnSlots is the first interval at which a bank that has failed over probes its own node.
	returnSlots = 4
)

// statusCheck is a finalized transfer whose status the bank has yet to query.
type statusCheck struct {
	row   uint64
	id    types.TransferID
	block *block
	index uint32
}

// superviseNode finds the failures that give no error: a silent or partitioned node, and a lost disk.
func (b *bank) superviseNode(ctx context.Context) {
	var lagging *session
	var laggingSince time.Time
	for sdk.Sleep(ctx, b.slotDuration/2) == nil {
		current := b.getSession()
		if !b.isBehindOtherBanks() {
			lagging = nil
		} else if lagging != current {
			lagging, laggingSince = current, time.Now()
		}
		err := errors.Join(b.checkOverdueEntries(current), b.checkFinalStatuses(current))
		if err == nil && lagging != nil && time.Since(laggingSince) >= maxLagSlots*b.slotDuration {
			err = fmt.Errorf("the node has been behind other nodes for %d slots", maxLagSlots)
		}
		if err != nil && !errors.Is(err, sdk.ErrRateLimited) {
			b.failOver(ctx, current, err)
		}
	}
}

var errOwnNodeIsBack = errors.New("its own node has caught up")

// returnToOwnNode keeps the load from collecting on the nodes that never fail. The interval
// doubles with each return, because a node may answer the probe and still be useless.
func (b *bank) returnToOwnNode(ctx context.Context) {
	for interval := returnSlots * b.slotDuration; sdk.Sleep(ctx, interval) == nil; {
		current := b.getSession()
		if current.position == 0 {
			continue
		}
		headSlot, finalizedSlot := b.getSlots()
		status, err := b.nodes[0].API.GetSyncStatus(ctx)
		if err == nil && status.State == sdk.NodeReady && status.HeadSlot >= headSlot && status.FinalizedSlot >= finalizedSlot {
			b.switchNode(ctx, current, 0, errOwnNodeIsBack)
			interval *= 2
		}
	}
}

func (b *bank) getSlots() (headSlot, finalizedSlot uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.branch) > 0 {
		return b.branch[len(b.branch)-1].slot, b.finalizedSlot
	}
	return b.finalizedSlot, b.finalizedSlot
}

// isBehindOtherBanks stands for a bank that compares its node with others. It allows
// one slot, so that a node that is merely the last to hear of each block is not behind.
func (b *bank) isBehindOtherBanks() bool {
	headSlot, finalizedSlot := b.getSlots()
	return slices.ContainsFunc(b.banks, func(other *bank) bool {
		otherHeadSlot, otherFinalizedSlot := other.getSlots()
		return otherHeadSlot > headSlot+1 || otherFinalizedSlot > finalizedSlot+1
	})
}

// checkOverdueEntries queries the oldest waiting transfer of each sender, and resubmits from it if the node has lost it.
func (b *bank) checkOverdueEntries(current *session) error {
	overdue, idleBlockCount := b.findOverdueEntries()
	if len(overdue) == 0 {
		return nil
	}
	if idleBlockCount >= maxIdleBlocks && !b.DisableResubmission {
		return fmt.Errorf("%d blocks included none of the transfers that the node acknowledged", idleBlockCount)
	}
	ids := make([]types.TransferID, len(overdue))
	for index, e := range overdue {
		ids[index] = e.id
	}
	requestTime := time.Now()
	statuses, err := current.API.GetTransferStatuses(current.ctx, ids)
	at := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, status := range statuses {
		e := overdue[index]
		b.reportAnswer(requestTime, at, current.Index, e.row, SourceStatusQuery, status)
		switch status.Code {
		case sdk.ErrTransferNotFound:
			b.rewindQueue(b.queues[e.id.Sender()], e.id.Nonce())
		case sdk.ErrSyncing, sdk.ErrDiverged:
			err = status.Err()
		case "":
			e.acknowledgedAt = at.Sub(b.Start)
		}
	}
	return err
}

func (b *bank) findOverdueEntries() (overdue []*entry, idleBlockCount int) {
	deadline := time.Since(b.Start) - overdueSlots*b.slotDuration
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isWaiting := false
	for _, queue := range b.queues {
		if e := queue.getEntry(queue.includedNonce); e != nil && queue.includedNonce < queue.sendNonce {
			isWaiting = true
			if e.acknowledgedAt < deadline && e.offset < deadline && len(overdue) < sdk.MaxBatchSize {
				overdue = append(overdue, e)
			}
		}
	}
	if !isWaiting {
		b.idleBlockCount = 0
	}
	return overdue, b.idleBlockCount
}

// checkFinalStatuses compares the node's final statuses with the finalized blocks.
func (b *bank) checkFinalStatuses(current *session) error {
	for {
		b.mutex.Lock()
		checks := b.uncheckedRows[:min(len(b.uncheckedRows), sdk.MaxBatchSize)]
		b.mutex.Unlock()
		if len(checks) == 0 {
			return nil
		}
		ids := make([]types.TransferID, len(checks))
		for index, check := range checks {
			ids[index] = check.id
		}
		requestTime := time.Now()
		statuses, err := current.API.GetTransferStatuses(current.ctx, ids)
		if err != nil {
			return err
		}
		postponed := b.compareStatuses(current, requestTime, checks, statuses)
		b.mutex.Lock()
		b.uncheckedRows = append(b.uncheckedRows[len(checks):], postponed...)
		clear(checks) // The array would keep their blocks alive.
		b.mutex.Unlock()
		if len(postponed) > 0 {
			return nil
		}
	}
}

// compareStatuses returns the checks that the node has not finalized yet, which happens after a failover.
func (b *bank) compareStatuses(current *session, requestTime time.Time, checks []statusCheck, statuses []sdk.TransferStatus) (postponed []statusCheck) {
	at, checkedCount := time.Now(), uint64(0)
	for index, check := range checks {
		actual, expected := statuses[index], check.block.getStatus(check.id, check.index, true)
		b.reportAnswer(requestTime, at, current.Index, check.row, SourceStatusQuery, actual)
		switch {
		case actual.Code == sdk.ErrHistoryUnavailable: // A node that joined later need not know.
		case !actual.Finalized:
			postponed = append(postponed, check)
		case reflect.DeepEqual(actual, expected):
			checkedCount++
		default:
			b.addProblem(fmt.Errorf("STATUS-1: node=%d gave %s, expected %s", current.Index, formatJSON(actual), formatJSON(expected)))
		}
	}
	b.statistics.update(func(s *statistics) { s.report.CheckedStatusCount += checkedCount })
	return postponed
}

func (b *bank) hasUncheckedRows() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.uncheckedRows) > 0
}
