package checker

import (
	"iter"
	"maps"
	"math"
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

// clientMeasure is a measure of the nodes of one client. An expectation bounds the highest client's value.
type clientMeasure func(a *audit, w window, client string) float64

func getClientMeasures() map[string]clientMeasure {
	return map[string]clientMeasure{
		"cpu_ms_per_slot":    (*audit).measureCPU,
		"cpu_ms_per_segment": (*audit).measureSegmentCPU,
		"cpu_growth_ratio":   (*audit).measureCPUGrowth,
		"peak_anonymous_mib": (*audit).measurePeakMemory,
		"memory_ratio":       (*audit).measureMemoryRatio,
		"live_heap_mib":      (*audit).measureLiveHeap,
		"live_heap_ratio":    func(a *audit, w window, client string) float64 { return float64(a.compareLiveHeap(w, client).Ratio) },
		"block_copies":       (*audit).measureBlockCopies,
	}
}

func (m clientMeasure) measureEach(a *audit, w window) map[string]Number {
	values := map[string]Number{}
	for _, client := range a.getClientNames() {
		values[client] = Number(m(a, w, client))
	}
	return values
}

// measureHighest leaves out the clients that have nothing to measure.
func (m clientMeasure) measureHighest(a *audit, w window) float64 {
	var values []float64
	for _, value := range m.measureEach(a, w) {
		values = append(values, float64(value))
	}
	return getQuantile(values, 1)
}

func (a *audit) getClientNames() []string {
	names := map[string]bool{}
	for _, node := range a.Manifest.Nodes {
		names[node.Client] = true
	}
	return slices.Sorted(maps.Keys(names))
}

func (a *audit) getClientEvents(kind recording.Kind, client string) iter.Seq[*recording.Event] {
	return func(yield func(*recording.Event) bool) {
		for index := range a.Events {
			if event := &a.Events[index]; event.Kind == kind && a.Manifest.Nodes[event.Node].Client == client && !yield(event) {
				return
			}
		}
	}
}

// measureCPU returns the mean of the slots in which a node ran. It leaves out joiners, which have no signer.
// A sample that follows missed samples of the same process covers their slots too.
func (a *audit) measureCPU(w window, client string) float64 {
	var cpuMs, slotCount float64
	previousSamples := map[int]*recording.Event{}
	for event := range a.getClientEvents(recording.KindUsage, client) {
		previous := previousSamples[event.Node]
		previousSamples[event.Node] = event
		// A node's first sample only starts the measurement.
		if previous == nil || !w.containsSlot(event.Slot) || a.Manifest.Nodes[event.Node].IsJoiner {
			continue
		}
		cpuMs += event.CPUMs
		if a.hasStarted(event.Node, previous.TimeMs, event.TimeMs) ||
			a.hasFault(event.Node, recording.ProcessNode, previous.TimeMs, event.TimeMs, recording.Kill, recording.Pause, recording.Wipe) {
			slotCount++
		} else {
			slotCount += float64(event.Slot - previous.Slot)
		}
	}
	return cpuMs / slotCount
}

// measureEarlyAndLateCPU returns measureCPU of the first and of the last quarter of the window.
func (a *audit) measureEarlyAndLateCPU(w window, client string) (earlyMs, lateMs float64) {
	offset := (w.toSlot - w.fromSlot) / 4
	return a.measureCPU(window{fromSlot: w.fromSlot, toSlot: w.fromSlot + offset}, client),
		a.measureCPU(window{fromSlot: w.toSlot - offset, toSlot: w.toSlot}, client)
}

func (a *audit) measureCPUGrowth(w window, client string) float64 {
	earlyMs, lateMs := a.measureEarlyAndLateCPU(w, client)
	return lateMs / earlyMs
}

// measurePeakMemory returns NaN on other hosts, where anonymous memory is not sampled.
func (a *audit) measurePeakMemory(w window, client string) float64 {
	var peaks []float64
	for event := range a.getClientEvents(recording.KindUsage, client) {
		if w.containsSlot(event.Slot) && event.AnonymousBytes > 0 {
			peaks = append(peaks, float64(event.AnonymousBytes)/mebibyte)
		}
	}
	return getQuantile(peaks, 1)
}

// measurePeakMemoryBefore returns NaN for a window that starts with the run.
func (a *audit) measurePeakMemoryBefore(w window, client string) float64 {
	if w.fromSlot <= a.Manifest.BaseSlot+1 {
		return math.NaN()
	}
	return a.measurePeakMemory(window{toSlot: w.fromSlot - 1}, client)
}

func (a *audit) measureMemoryRatio(w window, client string) float64 {
	return a.measurePeakMemory(w, client) / a.measurePeakMemoryBefore(w, client)
}

func (a *audit) measureBlockCopies(w window, client string) float64 {
	var receivedBytes, importedBytes float64
	for event := range a.getClientEvents(recording.KindCounters, client) {
		if w.overlapsPeriod(event.StartMs, event.TimeMs) {
			receivedBytes, importedBytes = receivedBytes+event.ReceivedBlockBytes, importedBytes+event.ImportedBlockBytes
		}
	}
	return receivedBytes / importedBytes
}

// measureStallCosts takes memory until the end of the recording, so that it includes the catch-up.
func (a *audit) measureStallCosts(stall interval) map[string]StallCost {
	during := window{fromSlot: uint64(max(a.config.SlotAt(stall.fromMs), 0)), toSlot: uint64(max(a.config.SlotAt(stall.toMs)-1, 0))}
	since := window{fromSlot: during.fromSlot, toSlot: math.MaxUint64}
	costs := map[string]StallCost{}
	for _, client := range a.getClientNames() {
		earlyMs, lateMs := a.measureEarlyAndLateCPU(during, client)
		costs[client] = StallCost{
			EarlyCPUMsPerSlot: Number(earlyMs), LateCPUMsPerSlot: Number(lateMs), MemoryRatio: Number(a.measureMemoryRatio(since, client)),
			HealthyPeakMiB: Number(a.measurePeakMemoryBefore(since, client)), PeakMiB: Number(a.measurePeakMemory(since, client)),
			LiveHeap: a.compareLiveHeap(since, client),
		}
	}
	return costs
}
