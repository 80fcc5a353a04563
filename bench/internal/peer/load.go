package peer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// batchInterval is the least time between two requests of a bank without a backlog, unless it is tuned for latency.
	batchInterval = 50 * time.Millisecond
	// refusalPause follows a full mempool.
	refusalPause = 200 * time.Millisecond
)

// Load is a trace, signed in advance, with one queue for each bank.
type Load struct {
	network *Network
	// queues[m] has member m's transfers, and offsets the times of all.
	queues  [][]timedTransfer
	offsets []time.Duration

	mutex                           sync.Mutex
	expected                        workload.Ledger
	acknowledgedCount, refusedCount uint64
}

type timedTransfer struct {
	types.SignedTransfer
	offset time.Duration
}

// NewLoad signs every row, and checks that the network refuses a forged signature.
func (n *Network) NewLoad(ctx context.Context, source traffic.Source) (*Load, error) {
	accounts, rows := n.options.Accounts, slices.Collect(source)
	l := &Load{network: n, queues: make([][]timedTransfer, accounts.MemberCount), expected: workload.NewLedger(accounts.AccountCount, accounts.InitialBalance)}
	signer := load.Signer{GetAccountKey: accounts.Seed.DeriveAccountKey, ExpirySlot: math.MaxUint64}
	transfers, _ := signer.SignRows(rows)
	for index, row := range rows {
		member := row.Sender % accounts.MemberCount
		l.queues[member], l.offsets = append(l.queues[member], timedTransfer{transfers[index], row.Offset}), append(l.offsets, row.Offset)
	}
	forged := sdk.SignTransfer(accounts.Seed.DeriveAccountKey(1), types.Transfer{Sender: 0, Recipient: 1, Amount: 1}, types.Root{})
	responses, err := n.nodes[0].submitTransfers(ctx, []types.SignedTransfer{forged})
	if err == nil && responses[0].Result.Code != codeBadSignature {
		err = fmt.Errorf("a forged signature got %+v, expected code=%d", responses[0], codeBadSignature)
	}
	return l, err
}

// GetProgress counts the rows that are due as submitted. A committed transfer is final.
func (l *Load) GetProgress(ctx context.Context, start time.Time) (load.Progress, error) {
	committedCount, err := l.network.GetCommittedCount(ctx)
	dueCount, _ := slices.BinarySearch(l.offsets, time.Since(start))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return load.Progress{Submitted: uint64(dueCount), Acknowledged: l.acknowledgedCount, Included: committedCount, Finalized: committedCount}, err
}

// Run sends until end, and drops the rows that are still queued then. It checks that every
// acknowledged transfer is committed on every validator, and returns the number of refused requests.
func (l *Load) Run(ctx context.Context, start, end time.Time) (refusedCount uint64, err error) {
	group, groupContext := errgroup.WithContext(ctx)
	for member, queue := range l.queues {
		group.Go(func() error {
			return l.sendQueue(groupContext, l.getBankNode(member), queue, start, end)
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return l.refusedCount, l.network.checkAccounts(ctx, l.acknowledgedCount, l.expected)
}

func (l *Load) getBankNode(member int) *client { return l.network.nodes[member%len(l.network.nodes)] }

// GetLatencies returns, for each row from minOffset on, the time from when it was due until its bank's validator committed it.
// It needs Options.LowLatency, and follows Run.
func (l *Load) GetLatencies(ctx context.Context, start time.Time, minOffset time.Duration) (latencies []time.Duration, err error) {
	for member, queue := range l.queues {
		node := l.getBankNode(member)
		values, err := node.queryLedger(ctx, "commit_times")
		if err != nil {
			return nil, err
		}
		commitTimes := map[[2]uint64]time.Time{}
		for commit := range slices.Chunk(values[1:], 3) {
			commitTimes[[2]uint64(commit)] = time.UnixMicro(int64(commit[2]))
		}
		for _, row := range queue {
			commitTime, isCommitted := commitTimes[[2]uint64{row.Transfer.Sender, row.Transfer.Nonce}]
			if !isCommitted {
				return nil, fmt.Errorf("%s has not committed id=%s, expected every row", node.url, row.Transfer.ID())
			}
			if row.offset >= minOffset {
				latencies = append(latencies, commitTime.Sub(start)-row.offset)
			}
		}
	}
	return latencies, nil
}

// sendQueue keeps one request in flight, so that a sender's transfers arrive in order.
func (l *Load) sendQueue(ctx context.Context, node *client, queue []timedTransfer, start, end time.Time) error {
	var batch []types.SignedTransfer
	for batchSize := l.network.options.BatchSize; time.Now().Before(end) && len(batch)+len(queue) > 0; {
		for now := time.Since(start); len(batch) < batchSize && len(queue) > 0 && queue[0].offset <= now; queue = queue[1:] {
			batch = append(batch, queue[0].SignedTransfer)
		}
		next := time.Now()
		switch {
		case len(batch) == batchSize:
		case l.network.options.LowLatency == nil:
			next = next.Add(batchInterval)
		case len(queue) > 0:
			next = start.Add(queue[0].offset)
		}
		if len(batch) > 0 {
			var err error
			if batch, err = l.submitBatch(ctx, node, batch); err != nil {
				return err
			}
		}
		if len(batch) > 0 {
			next = time.Now().Add(refusalPause)
		}
		if err := sdk.Sleep(ctx, time.Until(next)); err != nil {
			return err
		}
	}
	return nil
}

// submitBatch returns the transfers that a full mempool refused, and those behind them.
func (l *Load) submitBatch(ctx context.Context, node *client, batch []types.SignedTransfer) (refused []types.SignedTransfer, err error) {
	responses, err := node.submitTransfers(ctx, batch)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, answer := range responses {
		switch {
		case answer.Error == nil && answer.Result.Code == codeOK:
			l.expected.ApplyTransfer(batch[index].Transfer)
			l.acknowledgedCount++
		case answer.Result.Code == codeMempoolFull, len(refused) > 0 && answer.Result.Code == codeWrongNonce:
			refused = append(refused, batch[index])
		default:
			return nil, fmt.Errorf("%s answered id=%s with code=%d and error=%v, expected acceptance or a full mempool",
				node.url, batch[index].Transfer.ID(), answer.Result.Code, answer.Error)
		}
	}
	if len(refused) > 0 {
		l.refusedCount++
	}
	return refused, nil
}
