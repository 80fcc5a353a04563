package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// endpointResult describes sequential calls of one endpoint on node 0. Wall times include the SDK's
// encoding and decoding. The CPU time is the whole node's, and so includes what the calls set off.
type endpointResult struct {
	CallCount        int     `json:"call_count"`
	MedianMs         float64 `json:"median_ms"`
	MaxMs            float64 `json:"max_ms"`
	NodeCPUMsPerCall float64 `json:"node_cpu_ms_per_call"`
}

func (r endpointResult) String() string {
	return fmt.Sprintf("median %.2f ms, max %.2f ms, node CPU %.2f ms a call (%d calls)", r.MedianMs, r.MaxMs, r.NodeCPUMsPerCall, r.CallCount)
}

// batchCase is a batch size, and enough calls for the 10 ms resolution of the CPU time.
type batchCase struct{ size, callCount int }

func getBatchCases() []batchCase { return []batchCase{{1, 500}, {100, 100}, {sdk.MaxBatchSize, 8}} }

// endpointRun holds the transfers that the calls submit and then query.
type endpointRun struct {
	*benchmark
	network   *network
	client    *sdk.Client
	random    *rand.Rand
	transfers []types.SignedTransfer
	ids       []types.TransferID
	expected  workload.Ledger
}

func (b *benchmark) runEndpoints(ctx context.Context, client string) error {
	options := b.newNetworkOptions(client, 100_000)
	options.SlotsPerCheckpoint = 2
	return b.withNetwork(ctx, options, nil, func(ctx context.Context, n *network) error {
		r := &endpointRun{benchmark: b, network: n, client: n.clients[0], random: rand.New(rand.NewPCG(b.seed, 1)),
			expected: workload.NewLedger(options.AccountCount, options.InitialBalance)}
		for _, step := range []func(context.Context) error{r.signTransfers, r.timeSubmissions, r.waitForFinality,
			r.timeStatuses, r.timeAccounts, r.timeFeed, r.timeEvents, n.checkAgreement} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// timeCalls records the time of callCount calls. call checks its answer.
func (r *endpointRun) timeCalls(label string, callCount int, call func() error) error {
	return r.recordDurations(label, callCount, func() (time.Duration, error) {
		startedAt := time.Now()
		err := call()
		return time.Since(startedAt), err
	})
}

func (r *endpointRun) recordDurations(label string, callCount int, call func() (time.Duration, error)) error {
	first, firstError := cores.ReadProcess(r.network.nodePIDs[0])
	milliseconds := make([]float64, callCount)
	for index := range milliseconds {
		duration, err := call()
		if err != nil {
			return fmt.Errorf("%s: %w", label, err)
		}
		milliseconds[index] = 1000 * duration.Seconds()
	}
	last, lastError := cores.ReadProcess(r.network.nodePIDs[0])
	if err := errors.Join(firstError, lastError); err != nil {
		return err
	}
	slices.Sort(milliseconds)
	result := endpointResult{callCount, milliseconds[callCount/2], milliseconds[callCount-1], 1000 * (last.CPUTime - first.CPUTime).Seconds() / float64(callCount)}
	return r.recordResult(r.network.GetDirectory().Clients[0], label, result)
}

func (r *endpointRun) signTransfers(context.Context) error {
	directory, rowCount := r.network.GetDirectory(), 0
	for _, batch := range getBatchCases() {
		rowCount += batch.size * batch.callCount
	}
	source, err := workload.Generate(r.seed, standardRate, 0, directory.AccountCount)
	if err != nil {
		return err
	}
	var rows []traffic.Row
	for row := range source {
		rows = append(rows, row)
		if len(rows) == rowCount {
			break
		}
	}
	signer := load.Signer{GenesisRoot: directory.GenesisRoot, GetAccountKey: directory.Seed.DeriveAccountKey, ExpirySlot: math.MaxUint64}
	r.transfers, r.ids = signer.SignRows(rows)
	for _, signed := range r.transfers {
		r.expected.ApplyTransfer(signed.Transfer)
	}
	return nil
}

func (r *endpointRun) timeSubmissions(ctx context.Context) error {
	next := 0
	for _, batch := range getBatchCases() {
		err := r.timeCalls(fmt.Sprintf("submit %d", batch.size), batch.callCount, func() error {
			statuses, err := r.client.SubmitTransfers(ctx, r.transfers[next:next+batch.size])
			for _, status := range statuses {
				if status.ID != r.ids[next] || status.Status != sdk.StatusPending {
					return fmt.Errorf("answer=%+v, expected id=%s and status=pending", status, r.ids[next])
				}
				next++
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForFinality waits for every transfer, one batch after another.
func (r *endpointRun) waitForFinality(ctx context.Context) error {
	for ids := range slices.Chunk(r.ids, sdk.MaxBatchSize) {
		err := workload.WaitUntil(ctx, "the submitted transfers are final", 32*r.network.slotDuration, func() bool {
			statuses, err := r.client.GetTransferStatuses(ctx, ids)
			if err != nil || slices.ContainsFunc(statuses, func(status sdk.TransferStatus) bool { return !status.Finalized }) {
				_ = sdk.Sleep(ctx, r.network.slotDuration/2) // WaitUntil tests ctx.
				return false
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func checkFinalStatus(status sdk.TransferStatus, id types.TransferID, amount uint64) error {
	expected := sdk.StatusSettled
	if amount == traffic.UnfundedAmount {
		expected = sdk.StatusRejected
	}
	if status.ID != id || status.Status != expected || !status.Finalized {
		return fmt.Errorf("answer=%+v, expected id=%s and the final status=%s", status, id, expected)
	}
	return nil
}

// timeStatuses queries finalized transfers in random order.
func (r *endpointRun) timeStatuses(ctx context.Context) error {
	for _, batch := range getBatchCases() {
		indices, ids := make([]int, batch.size), make([]types.TransferID, batch.size)
		err := r.timeCalls(fmt.Sprintf("status %d", batch.size), batch.callCount, func() (err error) {
			for position := range indices {
				indices[position] = r.random.IntN(len(r.ids))
				ids[position] = r.ids[indices[position]]
			}
			statuses := make([]sdk.TransferStatus, 1)
			if batch.size == 1 {
				statuses[0], err = r.client.GetTransferStatus(ctx, ids[0])
			} else {
				statuses, err = r.client.GetTransferStatuses(ctx, ids)
			}
			for position := 0; position < len(statuses) && err == nil; position++ {
				err = checkFinalStatus(statuses[position], ids[position], r.transfers[indices[position]].Transfer.Amount)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *endpointRun) timeAccounts(ctx context.Context) error {
	timeState := func(label string, getAccount func(context.Context, uint64) (sdk.Account, error)) error {
		return r.timeCalls(label, 1000, func() error {
			index := r.transfers[r.random.IntN(len(r.transfers))].Transfer.Sender
			account, err := getAccount(ctx, index)
			if err != nil {
				return err
			}
			return r.expected.CheckAccount(index, workload.Account{Balance: account.Balance, Nonce: account.Nonce})
		})
	}
	return errors.Join(timeState("account finalized", r.client.GetAccount), timeState("account head", r.client.GetHeadAccount))
}

// timeFeed reads the first 10,000 items of member 0, in small pages and in one.
func (r *endpointRun) timeFeed(ctx context.Context) error {
	idByTransfer := map[types.Transfer]types.TransferID{}
	for index, signed := range r.transfers {
		if transfer := signed.Transfer; transfer.Sender%workload.MemberCount == 0 || transfer.Recipient%workload.MemberCount == 0 {
			idByTransfer[transfer] = r.ids[index]
		}
	}
	for _, batch := range getBatchCases()[1:] {
		var cursor sdk.Cursor
		err := r.timeCalls(fmt.Sprintf("feed %d", batch.size), batch.callCount, func() error {
			page, err := r.client.GetFeedPage(ctx, 0, cursor, batch.size)
			if err == nil && len(page.Items) != batch.size {
				err = fmt.Errorf("item count=%d from cursor=%s, expected %d", len(page.Items), cursor, batch.size)
			}
			for index := 0; index < len(page.Items) && err == nil; index++ {
				item := &page.Items[index]
				err = checkFinalStatus(item.TransferStatus, idByTransfer[item.GetTransfer()], item.Amount)
			}
			if batch.size < sdk.MaxBatchSize {
				cursor = page.NextCursor
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// timeEvents measures from the start of a slot until the last subscriber has its head event. The blocks
// are empty, and the CPU time is a whole slot's.
func (r *endpointRun) timeEvents(ctx context.Context) error {
	for _, subscriberCount := range []int{1, 200} {
		if err := r.timeSubscribers(ctx, subscriberCount); err != nil {
			return err
		}
	}
	return nil
}

func (r *endpointRun) timeSubscribers(ctx context.Context, subscriberCount int) error {
	streams := make([]*sdk.EventStream, subscriberCount)
	for index := range streams {
		var err error
		if streams[index], err = r.client.SubscribeEvents(ctx, sdk.TopicHead); err != nil {
			return err
		}
		defer streams[index].Close()
	}
	return r.recordDurations(fmt.Sprintf("head event to %d subscribers", subscriberCount), 3, func() (time.Duration, error) {
		var group errgroup.Group
		firstSlot, events := r.network.getNextSlot(), make([]sdk.Event, subscriberCount)
		for index, stream := range streams {
			group.Go(func() (err error) {
				for events[index].Slot < firstSlot && err == nil {
					events[index], err = stream.Next()
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
		delay := time.Since(r.network.getSlotStart(events[0].Slot))
		header, err := r.client.GetHeader(ctx, sdk.AtPosition(events[0].Position))
		if err == nil && slices.ContainsFunc(events, func(event sdk.Event) bool { return event.Block != header.Root }) {
			err = fmt.Errorf("a head event at slot=%d names another block, expected %s", events[0].Slot, header.Root)
		}
		return delay, err
	})
}
