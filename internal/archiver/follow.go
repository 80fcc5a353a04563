package archiver

import (
	"context"
	"errors"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// FollowChain writes each file once its blocks are final, and retries after failures until ctx ends.
// Scrubbing with the repairs from the nodes, and the repairs from every source, each have a goroutine. So a large, slow or forged
// archive delays no block that the nodes will prune.
func (e *Exporter) FollowChain(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	requestFullRepair := e.startWorker(ctx, &workers, e.repairFromAllSources)
	requestNodeRepair := e.startWorker(ctx, &workers, func(ctx context.Context) error {
		defer requestFullRepair() // Started together, both would download the same blocks.
		e.directory.scrubFiles(ctx, followScrubBytes)
		return e.repairFromNodes(ctx)
	})
	for isPending := true; ctx.Err() == nil; {
		finalized, err := e.findFinalizedPosition(ctx)
		if err == nil && (isPending || !finalized.IsBefore(e.getFileTarget(e.getNextPosition()))) {
			err = e.exportDueFiles(ctx, finalized)
			isPending = err != nil
			requestNodeRepair()
		}
		e.waitForNextAttempt(ctx, err)
	}
}

// exportDueFiles returns no error for blocks that the nodes lack. They become a gap.
func (e *Exporter) exportDueFiles(ctx context.Context, finalized types.Position) error {
	last := e.getLastFileTarget(finalized)
	err := e.exportRetainedBlocks(ctx, last)
	if errors.Is(err, sdk.ErrHistoryUnavailable) && !e.getNextPosition().IsAfter(last) { // repairFiles needs a file after the gap.
		err = e.exportRetainedBlocks(ctx, finalized)
	}
	if err != nil && !errors.Is(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	e.last.Store(&last)
	status := e.GetStatus()
	e.options.Logger.Info("exported", "slot", status.GetLastSlot(), "files", status.FileCount, "bytes", status.ByteCount)
	return nil
}

// startWorker runs job after each call of requestRun, and repeats it until it succeeds. The worker ends with ctx.
func (e *Exporter) startWorker(ctx context.Context, workers *sync.WaitGroup, job func(context.Context) error) (requestRun func()) {
	requests := make(chan struct{}, 1)
	requestRun = func() {
		select {
		case requests <- struct{}{}:
		default: // One is queued.
		}
	}
	workers.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-requests:
				if err := job(ctx); err != nil {
					e.waitForNextAttempt(ctx, err)
					requestRun()
				}
			}
		}
	})
	return requestRun
}

// repairFromAllSources returns nil if the archive lacks only what no source serves.
func (e *Exporter) repairFromAllSources(ctx context.Context) error {
	err := e.completeArchive(ctx, *e.last.Load(), nil)
	if err := e.GetStatus().CheckComplete(); err != nil && ctx.Err() == nil {
		e.options.Logger.Error("history is missing", "error", err)
	}
	return err
}

// waitForNextAttempt logs err, unless it is nil, and sleeps for a slot.
func (e *Exporter) waitForNextAttempt(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		e.options.Logger.Warn("retrying the export", "error", err)
	}
	slotDuration := time.Duration(e.options.Chain.Config.SlotDurationMs) * time.Millisecond
	_ = sdk.Sleep(ctx, max(slotDuration, sdk.PollInterval, sdk.GetRetryAfter(err))) // The caller tests ctx.
}

// getLastFileTarget returns the target of the last file that is due.
func (e *Exporter) getLastFileTarget(finalized types.Position) types.Position {
	slot := finalized.GetSlot()
	return types.NewPlainPosition(slot - slot%e.options.FileSlots)
}

// findFinalizedPosition asks several nodes, because one that is stuck behind gives no error.
func (e *Exporter) findFinalizedPosition(ctx context.Context) (types.Position, error) {
	sample, err := e.options.Nodes.SampleFinality(ctx)
	if err != nil {
		return types.Position{}, err
	}
	finalized, err := sdk.Call(ctx, e.options.Nodes, func(client *sdk.Client) (types.BlockHeader, error) {
		return e.verifier.GetFinalizedHeader(ctx, client)
	})
	return types.MaxPosition(finalized.Position, sample.HighestPosition), err
}
