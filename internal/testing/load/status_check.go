package load

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// checkFinalStatuses compares the node's final statuses with the proved results. An outbox never asks for them.
func (b *bank) checkFinalStatuses(ctx context.Context) {
	for sdk.Sleep(ctx, b.slotDuration/2) == nil {
		for hasMore := true; hasMore; {
			hasMore = b.checkStatusBatch(ctx)
		}
	}
}

func (b *bank) checkStatusBatch(ctx context.Context) (hasMore bool) {
	b.mutex.Lock()
	checks := b.uncheckedRows[:min(len(b.uncheckedRows), sdk.MaxBatchSize)]
	b.mutex.Unlock()
	if len(checks) == 0 {
		return false
	}
	postponed, err := sdk.Call(ctx, b.nodes, func(client *sdk.Client) ([]statusEvent, error) { return b.compareStatuses(ctx, client, checks) })
	if err != nil {
		return false // The checks remain for the next attempt.
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.uncheckedRows = append(b.uncheckedRows[len(checks):], postponed...)
	return len(postponed) == 0
}

// compareStatuses returns the checks that the node has not finalized yet, which happens after a failover.
func (b *bank) compareStatuses(ctx context.Context, client *sdk.Client, checks []statusEvent) (postponed []statusEvent, err error) {
	ids := make([]types.TransferID, len(checks))
	for index := range checks {
		ids[index] = checks[index].ID
	}
	requestTime := time.Now()
	statuses, err := client.GetTransferStatuses(ctx, ids)
	if err != nil {
		return nil, err
	}
	at, node, checkedCount := time.Now(), b.indexByNode[client], uint64(0)
	for index, check := range checks {
		actual := statuses[index]
		b.reportAnswer(Answer{RequestTime: requestTime, Time: at, Node: node, Row: check.row, Source: SourceStatusQuery, TransferStatus: actual})
		switch {
		case actual.Code == sdk.ErrHistoryUnavailable: // A node that joined later need not know.
		case !actual.Finalized:
			postponed = append(postponed, check)
		case reflect.DeepEqual(actual, check.TransferStatus):
			checkedCount++
		default:
			b.addNodeProblem(node, fmt.Errorf("STATUS-1: node=%d gave %s, expected %s", node, formatJSON(actual), formatJSON(check.TransferStatus)))
		}
	}
	b.statistics.applyChange(func(s *statistics) { s.report.CheckedStatusCount += checkedCount })
	return postponed, nil
}

func (b *bank) hasUncheckedRows() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.uncheckedRows) > 0
}
