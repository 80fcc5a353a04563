package checker

import (
	"math"
	"sync"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/internal/testing/traffic"
)

func (t *transfer) getInclusionSeconds() float64 { return toSeconds(t.IntendedMs, t.includedMs) }
func (t *transfer) getFinalitySeconds() float64  { return toSeconds(t.IntendedMs, t.finalMs) }

func (w window) containsTransfer(submitted *transfer) bool {
	return w.containsTime(submitted.IntendedMs)
}

// summarizeLatency returns NaN values if no transfer is selected.
func (a *audit) summarizeLatency(getSeconds func(*transfer) float64, isSelected func(*transfer) bool) Latency {
	var seconds []float64
	for index := range a.transfers {
		if submitted := &a.transfers[index]; isSelected(submitted) {
			seconds = append(seconds, getSeconds(submitted))
		}
	}
	return summarizeSeconds(seconds)
}

func summarizeSeconds(seconds []float64) Latency {
	return Latency{Number(getQuantile(seconds, 0.5)), Number(getQuantile(seconds, 0.99)), Number(getQuantile(seconds, 1))}
}

func (a *audit) summarizeLatencies(isSelected func(*transfer) bool) (latencies Latencies) {
	var goroutines sync.WaitGroup
	goroutines.Go(func() { latencies.InclusionLatency = a.summarizeLatency((*transfer).getInclusionSeconds, isSelected) })
	latencies.FinalityLatency = a.summarizeLatency((*transfer).getFinalitySeconds, isSelected)
	goroutines.Wait()
	return latencies
}

// measureLatencies fills the result's latencies, overall and for each phase of a load that has several.
func (a *audit) measureLatencies() {
	a.findInclusionTimes()
	var counts [math.MaxUint8 + 1]int
	for index := range a.transfers {
		counts[a.transfers[index].Phase]++
	}
	if len(a.transfers) > 0 {
		a.result.Latencies = a.summarizeLatencies(func(*transfer) bool { return true })
	}
	a.result.Phases = map[string]Latencies{}
	for phase := range traffic.PhaseCount {
		if 0 < counts[phase] && counts[phase] < len(a.transfers) {
			a.result.Phases[phase.String()] = a.summarizeLatencies(func(submitted *transfer) bool { return submitted.Phase == phase })
		}
	}
}

// findInclusionTimes takes the time at which the node that first acknowledged a transfer imported the block
// in which it became final. If that node never announced the block, the median node counts.
func (a *audit) findInclusionTimes() {
	importTimes := make([]map[int]int64, len(a.finalized))
	allTimes := make([][]int64, len(a.finalized))
	for _, event := range a.Events {
		if height, ok := a.heightOfRoot[event.Root]; ok && event.Kind == recording.KindImport {
			if importTimes[height] == nil {
				importTimes[height] = map[int]int64{}
			}
			importTimes[height][event.Node] = getOr(importTimes[height], event.Node, event.TimeMs)
			allTimes[height] = append(allTimes[height], event.TimeMs)
		}
	}
	for index := range a.transfers {
		submitted := &a.transfers[index]
		submitted.includedMs = submitted.finalMs
		if times := allTimes[submitted.height]; len(times) > 0 && submitted.finalMs != never {
			submitted.includedMs = min(submitted.finalMs, getOr(importTimes[submitted.height], submitted.firstNode, times[len(times)/2]))
		}
	}
}

// getMember returns the member of a transfer's sender, or math.MaxUint64 for an unknown account.
func (a *audit) getMember(submitted *transfer) uint64 {
	if sender := submitted.ID.Sender(); sender < uint64(len(a.lastState.Accounts)) {
		return a.lastState.Accounts[sender].Member
	}
	return math.MaxUint64
}

// findBulkPeriod returns the time from the submission of a bulk file until the inclusion of its last row, and its member.
func (a *audit) findBulkPeriod(w window) (pending window, member uint64) {
	pending = window{interval: interval{never, 0}}
	for index := range a.transfers {
		if submitted := &a.transfers[index]; submitted.Phase == traffic.PhaseBulk && w.containsTransfer(submitted) {
			pending.fromMs, pending.toMs, member = min(pending.fromMs, submitted.IntendedMs), max(pending.toMs, submitted.includedMs), a.getMember(submitted)
		}
	}
	return pending, member
}

// measureFinalityDuringBulk returns the p99 of all other transfers, also those of the file's member, that are due while a bulk file is pending.
func (a *audit) measureFinalityDuringBulk(w window) float64 {
	pending, _ := a.findBulkPeriod(w)
	return float64(a.summarizeLatency((*transfer).getFinalitySeconds, func(submitted *transfer) bool {
		return pending.containsTransfer(submitted) && submitted.Phase != traffic.PhaseBulk
	}).P99)
}

// measureInclusionDuringBulk returns the p99 of the other members' transfers that are due while a bulk file is pending.
func (a *audit) measureInclusionDuringBulk(w window) float64 {
	pending, member := a.findBulkPeriod(w)
	return float64(a.summarizeLatency((*transfer).getInclusionSeconds, func(submitted *transfer) bool {
		return pending.containsTransfer(submitted) && a.getMember(submitted) != member
	}).P99)
}

// measureOmittingBlocks returns the p99, over transfers, of the finalized blocks that precede a
// transfer's own although their slot began more than half a slot after it was due.
func (a *audit) measureOmittingBlocks(w window) float64 {
	return float64(a.summarizeLatency(func(submitted *transfer) float64 {
		if submitted.height == 0 {
			return math.Inf(1)
		}
		expectedHeight := a.getHeightAt(uint64(a.config.SlotAt(submitted.IntendedMs+a.slotMs/2))) + 1
		return float64(max(submitted.height-expectedHeight, 0))
	}, w.containsTransfer).P99)
}
