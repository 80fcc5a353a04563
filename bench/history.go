package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/sdk"
)

const (
	historySlotDuration = time.Second
	// historyWindow transfers may wait for inclusion while the history is filled. It is also the block limit.
	historyWindow = 200_000
	// historyInitialBalance keeps the busiest sender funded, as checkFinalStatus expects. It spends about 1,300 minor units for each transfer of the chain.
	historyInitialBalance = 100_000_000_000_000
	// The cost is measured over two epochs of standard blocks.
	historySlotCount = 64 + warmUpSlots
	historyRate      = 2000
	// The status queries draw from every historySampleInterval-th transfer.
	historySampleInterval = 1000
	historyQueryCount     = 500
	// historyDiskShare of max-disk-mib ends the filling, and leaves room for the measurement and for compaction.
	historyDiskShare = 0.92
	// historyGCPercent trades the generator's memory for its CPU time, which limits the filling.
	historyGCPercent = 400
)

// historyResult is one node's cost after TransferCount finalized transfers.
type historyResult struct {
	TransferCount  uint64     `json:"transfers"`
	Load           loadResult `json:"load"`
	StatusMs       float64    `json:"mean_status_query_ms"`
	RestartSeconds float64    `json:"restart_seconds"`
	DiskBytes      int64      `json:"disk_bytes"`
}

func (r historyResult) String() string {
	return fmt.Sprintf("%d transfers: %s; status of a random transfer %.2f ms; restart %.2f s; disk %d MiB, %.0f bytes a transfer",
		r.TransferCount, r.Load.describeCost(), r.StatusMs, r.RestartSeconds, r.DiskBytes>>20, float64(r.DiskBytes)/float64(r.TransferCount))
}

// historyRun grows the chain of a network with one node, so that the disk holds one copy.
type historyRun struct {
	*benchmark
	network       *network
	transferCount uint64

	mutex   sync.Mutex // Guards samples during a fill.
	samples []load.Signed
}

func (b *benchmark) runHistory(ctx context.Context, client string) error {
	defer debug.SetGCPercent(debug.SetGCPercent(historyGCPercent))
	options := b.newNetworkOptions(client, historyWindow)
	options.NodeCount, options.SlotDuration, options.InitialBalance = 1, historySlotDuration, historyInitialBalance
	return b.withNetwork(ctx, options, nil, func(ctx context.Context, n *network) error {
		r, deadline := &historyRun{benchmark: b, network: n}, time.Now().Add(b.maxFillDuration)
		isAtLimit := func() bool {
			return time.Now().After(deadline) || float64(n.peakDiskMiB.Load()) > historyDiskShare*float64(b.maxDiskMiB)
		}
		for _, count := range b.historyCounts {
			if err := r.fillHistory(ctx, uint64(count), isAtLimit); err != nil {
				return err
			}
			result, err := r.measureNode(ctx)
			if err != nil {
				return err
			}
			if err := b.recordResult(client, "", result); err != nil || isAtLimit() {
				return err
			}
		}
		return nil
	})
}

// fillHistory sends transfers as fast as the node includes them, and checks every result.
func (r *historyRun) fillHistory(ctx context.Context, targetCount uint64, isAtLimit func() bool) error {
	directory := r.network.GetDirectory()
	rows, rowsError := workload.Generate(r.seed+r.transferCount, historyRate, 0, directory.AccountCount)
	options, optionsError := load.NewOptions(directory)
	if err := errors.Join(rowsError, optionsError); err != nil {
		return err
	}
	options.StatusCheckInterval = historySampleInterval
	options.Hooks.OnSigned = func(signed load.Signed) {
		if signed.Row%historySampleInterval == 0 {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.samples = append(r.samples, signed)
		}
	}
	prepared, err := load.Prepare(ctx, options)
	if err != nil {
		return err
	}
	prepared.Start = time.Now()
	var waitError error
	report, err := prepared.Run(ctx, func(yield func(traffic.Row) bool) {
		for row := range rows {
			if r.transferCount%historySampleInterval == 0 {
				waitError = workload.WaitUntil(ctx, "the node includes transfers", time.Minute, func() bool {
					progress := prepared.GetProgress()
					return progress.Submitted < progress.Included+historyWindow
				})
			}
			row.Offset = time.Since(prepared.Start)
			if waitError != nil || r.transferCount >= targetCount || isAtLimit() || !yield(row) {
				return
			}
			r.transferCount++
		}
	})
	if err != nil {
		return err
	}
	return errors.Join(waitError, report.Err())
}

// measureNode restarts the node first, so that its memory is not that of the fill's large blocks.
func (r *historyRun) measureNode(ctx context.Context) (result historyResult, err error) {
	if len(r.samples) == 0 {
		return result, errors.New("the history is empty, expected history, max-fill-duration and max-disk-mib to allow a transfer")
	}
	if result.RestartSeconds, err = r.restartNode(ctx); err != nil {
		return result, err
	}
	if result.Load, err = r.offerLoad(ctx, r.network, historyRate, historySlotCount); err != nil {
		return result, err
	}
	r.transferCount += result.Load.Report.Transfers.Submitted
	result.TransferCount, result.DiskBytes = r.transferCount, getDiskBytes(r.network.GetDirectory().GetDataPath(0, devnetdir.NodeProcess))
	random, startedAt := rand.New(rand.NewPCG(r.seed, r.transferCount)), time.Now()
	for range historyQueryCount {
		sample := r.samples[random.IntN(len(r.samples))]
		status, err := r.network.clients[0].GetTransferStatus(ctx, sample.ID)
		if err := errors.Join(err, checkFinalStatus(status, sample.ID, sample.Transfer.Transfer.Amount)); err != nil {
			return result, err
		}
	}
	result.StatusMs = 1000 * time.Since(startedAt).Seconds() / historyQueryCount
	return result, nil
}

// restartNode returns the time from process start to ready. It first waits until the
// next epoch checkpoint is final, so that the node replays none of the fill's blocks.
func (r *historyRun) restartNode(ctx context.Context) (seconds float64, err error) {
	n, targets := r.network, []devnet.Target{{Process: devnetdir.NodeProcess}}
	epoch := n.GetDirectory().Network.Config.Epoch(n.getNextSlot())
	err = workload.WaitUntil(ctx, "the next epoch is final", 5*time.Minute, func() bool {
		status, err := n.clients[0].GetSyncStatus(ctx)
		return err == nil && status.FinalizedEpoch > epoch
	})
	if err := errors.Join(err, sdk.Sleep(ctx, 2*n.slotDuration), n.Stop(targets)); err != nil {
		return 0, err
	}
	n.clients[0].Close()
	n.clients, n.nodePIDs, n.signerPIDs, n.profileURL = nil, nil, nil, ""
	startedAt := time.Now()
	if err := n.Start(targets); err != nil {
		return 0, err
	}
	if err := n.attachNode(0, r.layout.Nodes...); err != nil {
		return 0, err
	}
	err = waitUntilReady(ctx, n.clients[0])
	return time.Since(startedAt).Seconds(), err
}
