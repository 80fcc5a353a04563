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
	ProtocolVersion uint64
	Upgrade         *upgradeView
	Time            string
	ClockSlot       int64
	Verdict         verdict
	Figures         []figure
	Timeline        timeline
	blockUse        blockUse
	nodesView
	stakeView
}

// figure is a headline number. Points is an optional polyline in a 100 by 24 box.
type figure struct {
	ID, Label, Value, Unit, Detail, Points string
	Level                                  level
}

func buildView(o *observation) *view {
	canonical, finalized := o.getBranches()
	v := &view{
		Time: formatTime(o.time), ClockSlot: o.clockSlot, Timeline: buildTimeline(o, canonical, finalized),
		nodesView: buildNodesView(o), stakeView: buildStakeView(o, canonical),
		ProtocolVersion: o.getProtocol().Version, Upgrade: buildUpgradeView(o), blockUse: measureBlockUse(o, canonical),
	}
	v.Verdict = evaluateNetwork(o, v)
	ready := figure{ID: "ready", Label: "Nodes ready", Value: formatCount(v.ReadyCount), Unit: "of " + formatCount(len(o.nodes)), Detail: v.describeUnready()}
	v.Figures = slices.Concat(
		[]figure{buildLatencyFigure(o), buildThroughputFigure(o, canonical), buildPendingFigure(o), buildFullBlocksFigure(o, v.blockUse)},
		buildFinalityFigures(o), []figure{buildVotingFigure(o), ready})
	return v
}

func (o *observation) formatSlots(slotCount int64) string {
	return formatDuration(time.Duration(slotCount*int64(o.network.Config.SlotDurationMs)) * time.Millisecond)
}

func buildVotingFigure(o *observation) figure {
	result := figure{ID: "participation", Label: "Voting", Value: missingValue, Detail: "no recent vote observed"}
	voting := o.voting
	if voting == nil || o.isStalled() && len(voting.AbsentGroups) == 0 {
		return result
	}
	result.Value, result.Unit = fmt.Sprintf("%.1f%%", voting.GetPercent()), "of stake"
	result.Detail = fmt.Sprintf("%.1f points above two thirds", voting.GetMarginPercent())
	switch {
	case !voting.HasQuorum():
		result.Level, result.Detail = levelBad, fmt.Sprintf("%.1f points below two thirds", -voting.GetMarginPercent())
	case len(voting.AbsentGroups) > 0:
		result.Level = levelWarning
	}
	return result
}

func buildFinalityFigures(o *observation) []figure {
	slot := figure{ID: "finalized", Label: "Finalized slot", Value: missingValue}
	delay := figure{ID: "delay", Label: "Finality delay", Value: missingValue}
	if o.finalized != nil {
		slot.Value, slot.Detail = formatCount(o.finalized.FinalizedSlot), fmt.Sprintf("epoch %d", o.finalized.FinalizedEpoch)
		delay.Value, delay.Unit, delay.Detail = formatCount(o.getDelaySlots()), formatCountWithNoun(o.getDelaySlots(), "slot"), o.formatSlots(o.getDelaySlots())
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
	if o.head == nil || o.lacksFinalizedBlock(o.head) {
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
	if last := canonical.blocksBySlot[endSlot-1]; last != nil && last.last.Position.IsSegment() && int64(endSlot-1) >= o.clockSlot {
		endSlot-- // The current slot may still get segments.
	}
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
	result.Value = fmt.Sprintf("%.1f", rate)
	if rate >= 100 {
		result.Value = formatCount(int(rate + 0.5))
	}
	result.Unit, result.Detail = "transfers/s", "included in the last "+formatQuantity(slotCount, "slot")
	return result
}
