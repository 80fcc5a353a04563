package archiver

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
)

// FollowChain writes each file once its blocks are final, and retries after failures until ctx ends.
func (e *Exporter) FollowChain(ctx context.Context) {
	for isPending := true; ctx.Err() == nil; {
		finalized, err := e.findFinalizedPosition(ctx)
		if err == nil && (isPending || !finalized.IsBefore(e.getFileTarget(e.getNextPosition()))) {
			e.scheduleRetainedBlocks()
			err = e.ExportUntil(ctx, e.getLastFileTarget(finalized))
			e.reportStatus()
			e.directory.scrubFiles(ctx, followScrubBytes)
			isPending = err != nil
		}
		if err != nil && ctx.Err() == nil {
			e.options.Logger.Warn("retrying the export", "error", err)
		}
		_ = sdk.Sleep(ctx, max(e.getSlotDuration(), sdk.PollInterval, sdk.GetRetryAfter(err))) // The loop tests ctx.
	}
}

func (e *Exporter) getSlotDuration() time.Duration {
	return time.Duration(e.options.Chain.Config.SlotDurationMs) * time.Millisecond
}

// getLastFileTarget returns the target of the last file that is due.
func (e *Exporter) getLastFileTarget(finalized types.Position) types.Position {
	slot := finalized.GetSlot()
	return types.NewPlainPosition(slot - slot%e.options.FileSlots)
}

func (e *Exporter) scheduleRetainedBlocks() {
	e.retainedDueTime = time.Now().Add(time.Duration(e.options.FileSlots) * e.getSlotDuration())
}

// exportRetainedBlocks interrupts the work on earlier blocks once in the time of a file, to store those that the nodes will prune.
// A large, slow or forged archive then loses none of them.
func (e *Exporter) exportRetainedBlocks(ctx context.Context) {
	if e.retainedDueTime.IsZero() || time.Now().Before(e.retainedDueTime) {
		return
	}
	e.retainedDueTime = time.Time{} // exportRange calls this function too.
	defer e.scheduleRetainedBlocks()
	finalized, err := e.findFinalizedPosition(ctx)
	if earliestSlot := e.options.Nodes.GetNodeHistory(ctx).EarliestNodeSlot; err == nil && earliestSlot <= finalized.GetSlot() {
		from := types.MaxPosition(e.getNextPosition(), types.NewPlainPosition(earliestSlot))
		err = e.exportRange(ctx, archive.Range{From: from, End: endOfChain}, e.getLastFileTarget(finalized))
	}
	if err != nil && ctx.Err() == nil {
		e.options.Logger.Warn("retrying the export of the latest blocks", "error", err)
	}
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

func (e *Exporter) reportStatus() {
	status := e.GetStatus()
	e.options.Logger.Info("exported", "slot", status.GetLastSlot(), "files", status.FileCount, "bytes", status.ByteCount)
	if err := status.CheckComplete(); err != nil {
		e.options.Logger.Error("history is missing", "error", err)
	}
}
