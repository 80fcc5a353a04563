package scenario

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// drainSlots is how long after the last slot transfers may take to become final.
	drainSlots = 128
	// recoverySlots is how long after that, or after the last fault, nodes may take to catch up.
	recoverySlots = 64
	// minProgressInterval thins out the progress lines of short slots.
	minProgressInterval = 5 * time.Second
)

// faultDriver is what differs between a network that the runner started and one that it only records.
type faultDriver interface {
	// runSlot applies the faults of a slot, and returns at the start of the next.
	runSlot(ctx context.Context, slot uint64) error
	// isBusy reports whether the run must go on after slot for a fault to end.
	isBusy(slot uint64) bool
	// hasFailed reports whether a node has exited for good, so that waiting for it is useless.
	hasFailed(node int) bool
}

// driver takes a recorded network through the slots of a scenario.
type driver struct {
	*recorder
	scenario     *Scenario
	faults       faultDriver
	progress     io.Writer
	lastProgress time.Time
	transfers    atomic.Pointer[load.Progress]
}

type loadOutcome struct {
	report *load.Report
	err    error
}

// startLoad replays source from the start of slot 1, and sends one outcome.
func (d *driver) startLoad(ctx context.Context, source traffic.Source, options load.Options) <-chan loadOutcome {
	options.Start, options.DrainSlots, options.DisableResubmission = d.getSlotStart(1), math.MaxUint64, !d.scenario.IsResubmissionEnabled
	options.Hooks = load.Hooks{
		OnSigned: func(signed load.Signed) {
			transfer := signed.Transfer.Transfer
			d.writer.Submissions.Append(recording.Submission{
				ID: signed.ID, Recipient: transfer.Recipient, Amount: transfer.Amount,
				IntendedMs: signed.IntendedTime.UnixMilli(), Phase: signed.Phase, Row: signed.Row + 1,
			})
		},
		OnAnswer: func(answer load.Answer) {
			if answer.Source == load.SourceHeadEvent {
				return // The node's own events are recorded.
			}
			var startMs int64
			if !answer.RequestTime.IsZero() {
				startMs = answer.RequestTime.UnixMilli()
			}
			d.writer.Answers.Append(recording.Answer{
				ID: answer.ID, Node: answer.Node, StartMs: startMs, TimeMs: answer.Time.UnixMilli(), IsSubmission: answer.Source == load.SourceSubmission,
				Status: string(answer.Status), Reason: answer.Reason, Error: string(answer.Code), IsFinalized: answer.Finalized,
				BlockSlot: answer.BlockSlot, BlockRoot: answer.BlockRoot, IsProved: answer.Source == load.SourceFinalizedEvent,
			})
		},
		OnProgress: func(progress load.Progress) { d.transfers.Store(&progress) },
	}
	deadline := d.getSlotStart(d.scenario.SlotCount + drainSlots + 1)
	outcomes := make(chan loadOutcome, 1)
	go func() {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		report, err := load.Run(ctx, source, options)
		outcomes <- loadOutcome{report, err}
	}()
	return outcomes
}

// runScenario returns once the slots, the load and the faults have ended, the nodes have caught up, and their last state is recorded.
func (d *driver) runScenario(ctx context.Context, source traffic.Source, options load.Options) error {
	d.transfers.Store(&load.Progress{})
	loadContext, cancelLoad := context.WithCancel(ctx)
	defer cancelLoad()
	outcomes := d.startLoad(loadContext, source, options)
	slot := uint64(0)
	var err error
	for ; err == nil && (slot <= d.scenario.SlotCount || len(outcomes) == 0 || d.faults.isBusy(slot)); slot++ {
		err = d.runSlot(ctx, slot)
	}
	cancelLoad()
	outcome := <-outcomes
	if err != nil {
		return err
	} else if outcome.err != nil {
		return fmt.Errorf("replay the transfers: %w", outcome.err)
	}
	d.manifest.BankProblems, d.manifest.DrainedMs = outcome.report.Problems, time.Now().UnixMilli()
	// The probes of the next slot see everything that was finalized by DrainedMs.
	var finalizedSlot uint64
	for firstSlot := slot; slot < firstSlot+recoverySlots; slot++ {
		if err := d.runSlot(ctx, slot); err != nil {
			return err
		}
		if slot == firstSlot {
			finalizedSlot = d.summarizeNetwork().finalizedSlot
		}
		if d.haveNodesReached(finalizedSlot) {
			break
		}
	}
	return d.recordEnd(ctx)
}

func (d *driver) runSlot(ctx context.Context, slot uint64) error {
	if err := sdk.Sleep(ctx, time.Until(d.getSlotStart(slot))); err != nil {
		return err
	}
	if slot > 0 && time.Since(d.lastProgress) >= minProgressInterval-d.slotDuration/2 {
		d.lastProgress = time.Now()
		summary, transfers := d.summarizeNetwork(), d.transfers.Load()
		fmt.Fprintf(d.progress, "slot %d of %d: %d of %d nodes ready, head %d, finalized %d; %d transfers submitted, %d final\n",
			slot, d.scenario.SlotCount, summary.readyCount, summary.nodeCount, summary.headSlot, summary.finalizedSlot, transfers.Submitted, transfers.Finalized)
	}
	return d.faults.runSlot(ctx, slot)
}

func (d *driver) haveNodesReached(finalizedSlot uint64) bool {
	for node, o := range d.getObservers() {
		probe := o.lastProbe.Load()
		isCaughtUp := probe != nil && probe.StartMs >= d.manifest.DrainedMs && probe.State == recording.StateReady && probe.FinalizedSlot >= finalizedSlot
		if !isCaughtUp && !d.manifest.HasOpenFault(node) && !d.faults.hasFailed(node) {
			return false
		}
	}
	return true
}
