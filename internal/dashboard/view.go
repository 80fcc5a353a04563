package dashboard

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/health"
)

const (
	// throughputSlots is the number of complete slots that the throughput covers.
	throughputSlots = 16
	maxDelayHistory = 120
	missingValue    = "–"
)

// level is a CSS class.
type level string

const (
	levelGood    level = "good"
	levelWarning level = "warning"
	levelBad     level = "bad"
)

// view is the input of the overview template.
type view struct {
	RefreshSeconds int64
	Time           string
	ClockSlot      int64
	Verdict        verdict
	Figures        []figure
	Timeline       timeline
	nodesView
	stakeView
}

type verdict struct {
	Level         level
	Title, Detail string
}

// figure is a headline number. Points is an optional polyline in a 100 by 24 box.
type figure struct {
	ID, Label, Value, Unit, Detail, Points string
	Level                                  level
}

func buildView(o *observation) *view {
	canonical, finalized := o.getBranches()
	v := &view{
		Time: o.time.UTC().Format(time.DateTime), ClockSlot: o.clockSlot, Timeline: buildTimeline(o, canonical, finalized),
		nodesView: buildNodesView(o, finalized), stakeView: buildStakeView(o, canonical),
	}
	v.Verdict = evaluateNetwork(o, v)
	v.Figures = append(buildFinalityFigures(o), buildThroughputFigure(o, canonical), buildLatencyFigure(o), v.Participation, figure{
		ID: "ready", Label: "Nodes ready", Value: formatCount(v.ReadyCount), Unit: "of " + formatCount(len(o.nodes)),
		Detail: v.describeUnready(),
	})
	return v
}

func (o *observation) isStalled() bool {
	return o.finalized != nil && o.getDelaySlots() > health.GetMaxFinalityDelaySlots(o.network.Config)
}

func (o *observation) formatSlots(slotCount int64) string {
	return formatDuration(time.Duration(slotCount*int64(o.network.Config.SlotDurationMs)) * time.Millisecond)
}

// evaluateNetwork returns the most serious finding.
func evaluateNetwork(o *observation, v *view) verdict {
	switch {
	case o.finalized == nil:
		return verdict{levelBad, "No node answers", "The list of nodes below has each error."}
	case v.ConflictCount > 0:
		return verdict{levelBad, "Finalized roots conflict", "Nodes have finalized different chains. Stop booking payments, and follow the root mismatch runbook."}
	case o.isStalled():
		return verdict{levelBad, "Finality has stalled", fmt.Sprintf("The finalized block is %s old. Transfers wait until two thirds of the stake vote; see the stall runbook.", o.formatSlots(o.getDelaySlots()))}
	case v.DivergedCount > 0:
		return verdict{levelWarning, "Nodes have diverged", "They reject a block that the network has certified; see the root mismatch runbook."}
	case o.clockSlot < 0:
		return verdict{levelGood, "Waiting for genesis", "The chain starts in " + o.formatSlots(-o.clockSlot) + "."}
	case o.finalized.FinalizedSlot == 0:
		return verdict{levelGood, "Starting", "The first checkpoint is not due yet."}
	}
	return verdict{levelGood, "Finalizing", "No node reports a conflicting root."}
}

func buildFinalityFigures(o *observation) []figure {
	slot := figure{ID: "finalized", Label: "Finalized slot", Value: missingValue}
	delay := figure{ID: "delay", Label: "Finality delay", Value: missingValue}
	if o.finalized != nil {
		slot.Value, slot.Detail = formatCount(o.finalized.FinalizedSlot), fmt.Sprintf("epoch %d", o.finalized.FinalizedEpoch)
		delay.Value, delay.Unit, delay.Detail = formatCount(o.getDelaySlots()), pluralize(o.getDelaySlots(), "slot"), o.formatSlots(o.getDelaySlots())
		delay.Points = plotHistory(o.delayHistory, health.GetMaxFinalityDelaySlots(o.network.Config))
	}
	if o.head != nil {
		slot.Detail += " · head at " + formatCount(o.head.HeadSlot)
	}
	if o.isStalled() {
		delay.Level = levelBad
	}
	return []figure{slot, delay}
}

func plotHistory(values []int64, minScale int64) string {
	var points strings.Builder
	scale := float64(max(slices.Max(values), minScale))
	for index, value := range values {
		fmt.Fprintf(&points, "%.1f,%.1f ", 100*float64(index)/float64(max(len(values)-1, 1)), 23-22*float64(value)/scale)
	}
	return points.String()
}

// getCompleteSlots returns the window's slots whose block or absence is known. There are none if endSlot <= firstSlot.
func (o *observation) getCompleteSlots(canonical branch) (firstSlot, endSlot uint64) {
	firstSlot, endSlot = o.getWindow()
	if o.head == nil {
		return 0, 0
	}
	if canonical.blocksBySlot[endSlot] != nil {
		endSlot++
	}
	return max(firstSlot, canonical.firstKnownSlot, 1), endSlot
}

func buildThroughputFigure(o *observation, canonical branch) figure {
	result := figure{ID: "throughput", Label: "Throughput", Value: missingValue}
	firstSlot, endSlot := o.getCompleteSlots(canonical)
	if endSlot <= firstSlot {
		return result
	}
	slotCount, transferCount := min(endSlot-firstSlot, throughputSlots), 0
	for slot := endSlot - slotCount; slot < endSlot; slot++ {
		if known := canonical.blocksBySlot[slot]; known != nil {
			transferCount += known.transferCount
		}
	}
	rate := 1000 * float64(transferCount) / float64(slotCount*o.network.Config.SlotDurationMs)
	if result.Value = fmt.Sprintf("%.1f", rate); rate >= 100 {
		result.Value = formatCount(int(rate + 0.5))
	}
	result.Unit, result.Detail = "transfers/s", "included in the last "+formatQuantity(slotCount, "slot")
	return result
}

func buildLatencyFigure(o *observation) figure {
	result := figure{ID: "latency", Label: "Slot start to finality", Value: missingValue, Detail: "no finalization observed yet"}
	if o.isStalled() {
		result.Value, result.Level, result.Detail = "> "+o.formatSlots(o.getDelaySlots()-1), levelBad, "the oldest slot still waits"
	} else if count := len(o.latencies); count > 0 {
		result.Value, result.Unit = formatDuration(o.latencies[count/2]), "median"
		result.Detail = fmt.Sprintf("maximum %s in %s", formatDuration(o.latencies[count-1]), formatQuantity(count, "slot"))
	}
	return result
}
